package io.schemalog.binlog.schema;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.SqlException;
import io.schemalog.sql.ddl.syntax.ShownLabels;
import io.schemalog.sql.ddl.text.TableText;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@code SHOW CREATE TABLE} in {@code database}, without the {@code AUTO_INCREMENT} value and
 * with all digits of each FLOAT default and all characters of each default label. The session's
 * time zone must be UTC.
 */
public record ShownTexts(MysqlSession session, String database) {
  /** A request for this many tables ends well within its timeout. */
  private static final int MAX_HASHED_TABLES = 200;

  private static final int NO_SUCH_TABLE_ERROR = 1146;
  private static final Pattern COUNTER =
      Pattern.compile("(?m)^(\\)[^'\\n]*? ENGINE=\\w+) AUTO_INCREMENT=\\d+");

  /** The result lacks views, and names that do not exist. */
  public Map<String, String> readTexts(Collection<String> tables) throws SQLException {
    Map<String, String> texts = new TreeMap<>();
    for (String table : tables) {
      String sql = readText(table);
      if (sql != null) {
        texts.put(table, sql);
      }
    }
    return texts;
  }

  /** Returns a hash of the texts of the first tables whose names sort after {@code afterName}. */
  public Map<String, String> hashTexts(String afterName) throws SQLException {
    Map<String, String> hashes =
        readTexts(
            session
                .queryRows(
                    "SELECT table_name FROM information_schema.tables WHERE table_schema = ? AND table_type = 'BASE TABLE'",
                    database)
                .stream()
                .map(List::getFirst)
                .filter(table -> table.compareTo(afterName) > 0)
                .sorted()
                .limit(MAX_HASHED_TABLES)
                .toList());
    hashes.replaceAll((_, sql) -> TableText.computeHash(sql));
    return hashes;
  }

  /** Returns the unchanged text, or null for a view too. */
  @Nullable String showTable(String table) throws SQLException {
    try {
      String sql = session.queryRows("SHOW CREATE TABLE " + quoteTable(table)).getFirst().get(1);
      return sql.startsWith("CREATE TABLE ") ? sql : null;
    } catch (SQLException failure) {
      if (failure.getErrorCode() == NO_SUCH_TABLE_ERROR) {
        return null;
      }
      throw failure;
    }
  }

  String quoteTable(String table) {
    return quoteIdentifier(database) + "." + quoteIdentifier(table);
  }

  private @Nullable String readText(String table) throws SQLException {
    String shown = showTable(table);
    String sql = shown == null ? null : COUNTER.matcher(shown).replaceFirst("$1");
    return sql != null && (sql.contains("` float ") || sql.contains(" DEFAULT 0x"))
        ? completeDefaults(table, sql)
        : sql;
  }

  private String completeDefaults(String table, String sql) throws SQLException {
    TableText text;
    try {
      text = new TableText(sql);
    } catch (SqlException _) {
      // Whoever uses the text reports this.
      return sql;
    }
    String exactSql = sql;
    for (Column column :
        FirstDefinitions.readFloatDefaults(session, quoteTable(table), text.getDefinition())
            .columns()) {
      String line = requireNonNull(text.findPart("column " + column.name())).sql();
      String type = column.type().toSql();
      if (!column.type().labels().isEmpty()) {
        // The parser has taken the characters of a label from the default, which has them in hex.
        exactSql = exactSql.replace(line, line.replace(ShownLabels.formatLabel(type), type));
      } else if (column.defaultValue() instanceof ColumnDefault.Literal(Float value, boolean _)
          && !text.getDefinition().columns().contains(column)) {
        exactSql =
            exactSql.replace(
                line, line.replaceFirst(" DEFAULT '[^']*'", " DEFAULT '" + value + "'"));
      }
    }
    return exactSql;
  }
}
