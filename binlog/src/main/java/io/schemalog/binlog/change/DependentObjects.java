package io.schemalog.binlog.change;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.render.SqlText;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import io.schemalog.sql.parser.Token;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the views and triggers that need a column of {@code table}, whose definition is {@code
 * before}. MySQL shows them only to an account with {@code SHOW VIEW} and {@code TRIGGER}.
 */
record DependentObjects(MysqlSession session, String table, TableDefinition before) {
  private static final Pattern STRING_OR_COMMENT =
      Pattern.compile("(?s)'(?:[^'\\\\]++|\\\\.)*+'|\"[^\"]*+\"|/\\*.*?\\*/|(?:#|-- )[^\\n]*");
  private static final Pattern DECLARATION =
      Pattern.compile("(?iU)\\bDECLARE\\s+`?(\\w++(?:`?\\s*,\\s*`?\\w++)*+)");
  private static final String DOT = "[`\"]?\\s*[.]\\s*[`\"]?";

  /**
   * Throws an {@link SqlException} if a view fails once the table's name means {@code after}, or
   * nothing.
   */
  void checkViews(@Nullable TableDefinition after) throws SQLException {
    for (List<String> view :
        queryIfColumnIsRemoved(
            "SELECT v.table_name, view_definition FROM information_schema.view_table_usage u JOIN information_schema.views v ON v.table_schema = view_schema AND v.table_name = view_name WHERE u.table_schema = DATABASE() AND u.table_name = ?",
            after)) {
      if (after == null) {
        throw createError("view " + view.getFirst(), "table " + table);
      }
      // Each query block can give an alias to another table.
      for (String block : splitQueryBlocks(view.getLast())) {
        // MySQL stores a reference as `database`.`table` `alias`.
        Pattern.compile(
                Pattern.quote("." + SqlText.quoteIdentifier(table)) + "(?![.])(?: `([^`]+)`)?")
            .matcher(block)
            .results()
            .map(match -> Pattern.quote(Objects.requireNonNullElse(match.group(1), table)))
            .forEach(alias -> checkText("view " + view.getFirst(), block, alias + DOT, after));
      }
    }
  }

  /**
   * Throws an {@link SqlException} if a trigger of the table fails once that is altered to {@code
   * after}.
   */
  void checkTriggers(TableDefinition after) throws SQLException {
    for (List<String> trigger :
        queryIfColumnIsRemoved(
            "SELECT trigger_name, action_statement FROM information_schema.triggers WHERE event_object_schema = DATABASE() AND event_object_table = ?",
            after)) {
      checkText("trigger " + trigger.getFirst(), trigger.getLast(), "(NEW|OLD)" + DOT, after);
      Pattern.compile(
              "(?iU)\\bSELECT\\b[^;]*\\b(FROM|JOIN)\\s+`?" + Pattern.quote(table) + "\\b[^;]*")
          .matcher(removeNonColumns(trigger.getLast()))
          .results()
          .forEach(query ->
              checkText("trigger " + trigger.getFirst(), query.group(), "(?<![.@]`?)", after));
    }
  }

  /** Returns a trigger's {@code body} without its strings, comments and local variables. */
  private static String removeNonColumns(String body) {
    String sql = STRING_OR_COMMENT.matcher(body).replaceAll(" ");
    for (MatchResult declaration : DECLARATION.matcher(sql).results().toList()) {
      sql =
          sql.replaceAll(
              "(?iU)\\b(" + declaration.group(1).replaceAll("[\\s`,]+", "|") + ")\\b", " ");
    }
    return sql;
  }

  /** Splits {@code sql} at the set operators outside parentheses. */
  private static List<String> splitQueryBlocks(String sql) {
    List<String> blocks = new ArrayList<>();
    int startOffset = 0;
    int depth = 0;
    for (Token token : StoredExpression.parse(sql).tokens()) {
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
      if (depth == 0 && Stream.of("UNION", "INTERSECT", "EXCEPT").anyMatch(token::matches)) {
        blocks.add(sql.substring(startOffset, token.start()));
        startOffset = token.end();
      }
    }
    blocks.add(sql.substring(startOffset));
    return blocks;
  }

  private List<List<String>> queryIfColumnIsRemoved(String sql, @Nullable TableDefinition after)
      throws SQLException {
    return listRemovedNames(after).isEmpty() ? List.of() : session.queryRows(sql, table);
  }

  private List<String> listRemovedNames(@Nullable TableDefinition after) {
    return before.columns().stream()
        .map(Column::name)
        .filter(name -> after == null || after.findColumn(name) == null)
        .toList();
  }

  /** Throws if {@code sql} has a removed column's name after a match of {@code prefixPattern}. */
  private void checkText(
      String object, String sql, String prefixPattern, @Nullable TableDefinition after) {
    for (String column : listRemovedNames(after)) {
      if (Pattern.compile("(?iU)(?<![\\w$])" + prefixPattern + Pattern.quote(column) + "(?![\\w$])")
          .matcher(sql)
          .find()) {
        throw createError(object, "column " + table + "." + column);
      }
    }
  }

  private static SqlException createError(String object, String subject) {
    return new SqlException(
        SqlError.ROLLOUT_STOPPED,
        "The %s uses %s, and would fail; change it first, or pass --allow-breaking"
            .formatted(object, subject));
  }
}
