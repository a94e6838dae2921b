package io.schemalog.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnAlias;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A comment before a rollout's ALTER TABLE on MySQL, with all the aliases that the table then has.
 * MySQL knows no alias, and its binary log so orders their changes with all other DDL.
 *
 * @param sql the statement without the comment
 * @param aliases by the stored name of their columns
 */
public record AliasComment(String sql, Map<String, ColumnAlias> aliases) {
  private static final Pattern COMMENT =
      Pattern.compile("/\\* schemalog aliases (\\p{XDigit}+) \\*/ ");

  /**
   * Returns what precedes the text of {@code change}, which is empty unless its table has aliases.
   *
   * @param tables returns the definition of a table before the change
   */
  public static String formatPrefix(
      SchemaChange change, Function<String, @Nullable TableDefinition> tables) {
    if (change.tables().size() != 1
        || !(change.tables().getFirst() instanceof TableChange.Alter alter)) {
      return "";
    }
    TableDefinition before = tables.apply(alter.sourceName());
    if (!alter.definition().hasAliases() && (before == null || !before.hasAliases())) {
      return "";
    }
    ByteWriter writer = new ByteWriter();
    writer.writeList(
        alter.definition().columns().stream().filter(column -> column.alias() != null).toList(),
        (column, target) -> {
          target.writeString(column.name());
          requireNonNull(column.alias()).encode(target);
        });
    return "/* schemalog aliases " + HexFormat.of().formatHex(writer.toByteArray()) + " */ ";
  }

  /** Returns null unless {@code text} begins with such a comment. */
  public static @Nullable AliasComment parse(String text) {
    Matcher comment = COMMENT.matcher(text);
    if (!comment.lookingAt()) {
      return null;
    }
    ByteReader reader = new ByteReader(HexFormat.of().parseHex(comment.group(1)));
    Map<String, ColumnAlias> aliases = new HashMap<>();
    for (int count = reader.readLength(); count > 0; count--) {
      aliases.put(reader.readString(), ColumnAlias.decode(reader));
    }
    return new AliasComment(text.substring(comment.end()), aliases);
  }

  /** Returns {@code change} with these aliases, except those whose names a column has taken. */
  public TableChange applyTo(TableChange change) {
    if (!(change instanceof TableChange.Alter alter)) {
      return change;
    }
    TableDefinition definition = alter.definition();
    List<Column> columns =
        definition.columns().stream()
            .map(column -> {
              ColumnAlias alias = aliases.get(column.name());
              return column.withAlias(
                  alias == null || definition.findColumn(alias.name()) != null ? null : alias);
            })
            .toList();
    return new TableChange.Alter(
        alter.name(),
        alter.expectedIndex(),
        alter.sourceName(),
        definition.withColumns(columns),
        alter.fillValues(),
        alter.autoIncrementStart());
  }
}
