package io.schemalog.sql.ddl.syntax;

import org.jspecify.annotations.Nullable;

/**
 * A column definition as written. Keys and constraints written on it become clauses of their own.
 *
 * @param nullable null if neither {@code NULL} nor {@code NOT NULL} was written or implied
 * @param onUpdatePrecision the precision of {@code ON UPDATE CURRENT_TIMESTAMP}, if present
 * @param generation the {@code GENERATED ALWAYS AS} clause, as {@code SHOW CREATE TABLE} spells it
 */
public record ColumnSpec(
    String name,
    TypeSpec type,
    @Nullable Boolean nullable,
    @Nullable DefaultSpec defaultValue,
    @Nullable Integer onUpdatePrecision,
    boolean autoIncrement,
    String comment,
    @Nullable String generation,
    boolean invisible,
    @Nullable Integer srid) {
  public ColumnSpec withDefault(@Nullable DefaultSpec value) {
    return new ColumnSpec(
        name,
        type,
        nullable,
        value,
        onUpdatePrecision,
        autoIncrement,
        comment,
        generation,
        invisible,
        srid);
  }
}
