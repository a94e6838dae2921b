package io.schemalog.sql.ddl.syntax;

import static java.util.stream.Collectors.joining;

import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.TokenCursor;
import java.util.List;

/**
 * A foreign key without its name.
 *
 * @param parentColumns empty if the statement omits them, which means the parent's primary key
 * @param actions the {@code ON DELETE} and {@code ON UPDATE} clauses that change rows, each after a
 *     space. InnoDB treats {@code RESTRICT} and {@code NO ACTION} alike, as the default.
 */
public record ForeignKeySpec(
    List<String> columns, TableName parent, List<String> parentColumns, String actions) {

  /** Parses a result of {@link #toSql}. */
  public static ForeignKeySpec parse(String sql) {
    TokenCursor cursor = new TokenCursor(sql);
    cursor.expect("FOREIGN", "KEY");
    return KeyParser.readReferences(cursor, cursor.readParenthesizedList(cursor::readIdentifier));
  }

  public String toSql() {
    String database = parent.database();
    return "FOREIGN KEY %s REFERENCES %s%s%s%s"
        .formatted(
            formatNames(columns),
            database == null ? "" : quote(database) + ".",
            quote(parent.name()),
            parentColumns.isEmpty() ? "" : " " + formatNames(parentColumns),
            actions);
  }

  private static String formatNames(List<String> names) {
    return names.stream().map(ForeignKeySpec::quote).collect(joining(", ", "(", ")"));
  }

  private static String quote(String name) {
    return "`" + name.replace("`", "``") + "`";
  }
}
