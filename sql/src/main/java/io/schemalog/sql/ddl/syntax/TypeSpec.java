package io.schemalog.sql.ddl.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column type as written, with synonyms replaced.
 *
 * @param arguments the numbers in parentheses
 * @param labels the values of an {@code ENUM} or {@code SET}: each a {@code String}, or a {@code
 *     byte[]} in the column's character set
 * @param binaryCollation whether the {@code BINARY} attribute was written
 */
public record TypeSpec(
    TypeName name,
    List<Long> arguments,
    List<Object> labels,
    boolean unsigned,
    boolean zerofill,
    @Nullable String characterSet,
    @Nullable String collation,
    boolean binaryCollation) {

  TypeSpec withCollation(String newCollation) {
    return new TypeSpec(
        name, arguments, labels, unsigned, zerofill, characterSet, newCollation, binaryCollation);
  }
}
