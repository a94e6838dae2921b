package io.schemalog.binlog.schema;

import static java.util.stream.Collectors.joining;

import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.control.InspectedTable;
import io.schemalog.sql.ddl.render.AlterClauses;
import io.schemalog.sql.ddl.render.DefinitionParts;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import io.schemalog.sql.parser.TokenCursor;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares recorded definitions with those of a MySQL server. Confined to one thread. */
public final class TableInspector {

  /** Two strings have no common collation or character set. */
  private static final Set<Integer> CHARSET_ERRORS = Set.of(1267, 1300, 3854);

  /** The server shows each of these characters, or each of its bytes, as "?". */
  private static final Pattern SUPPLEMENTARY_CHARACTER = Pattern.compile("[^\\x{0}-\\x{FFFF}]");

  private final MysqlSession session;
  private final String database;
  private final LoggedDdl resolver;

  public TableInspector(MysqlSession session, MysqlConnector connector, String database)
      throws SQLException {
    this.session = session;
    this.database = database;
    this.resolver = FirstDefinitions.createResolver(session, database, new ServerFacts(connector));
  }

  public InspectedTable inspectTable(String table, @Nullable TableDefinition recorded)
      throws SQLException {
    ShownTexts texts = new ShownTexts(session, database);
    String sql = texts.showTable(table);
    if (sql == null) {
      return new InspectedTable(
          "", recorded == null ? List.of() : List.of(DefinitionParts.WHOLE_TABLE));
    }
    TableDefinition shown = findDefinition(sql);
    return new InspectedTable(
        readOptions(sql),
        recorded == null || shown == null
            ? List.of(DefinitionParts.WHOLE_TABLE)
            : listDifferences(texts.quoteTable(table), recorded, shown));
  }

  /** Returns those of the constant {@code conditions} that the server evaluates to false. */
  public List<String> listFalseConditions(Collection<String> conditions) throws SQLException {
    List<String> falseConditions = new ArrayList<>();
    for (String condition : conditions) {
      try {
        if (session.queryRows("SELECT 1 WHERE " + condition).isEmpty()) {
          falseConditions.add(condition);
        }
      } catch (SQLException failure) {
        if (!CHARSET_ERRORS.contains(failure.getErrorCode())) {
          throw failure;
        }
      }
    }
    return falseConditions;
  }

  private static String readOptions(String shownSql) {
    TokenCursor cursor = new TokenCursor(shownSql);
    cursor.expect("CREATE", "TABLE");
    cursor.readTableName();
    cursor.readParenthesizedTokens();
    cursor.rewindTo(cursor.getIndex() - 1);
    return shownSql.substring(cursor.readToken().end());
  }

  private List<String> listDifferences(
      String quotedTable, TableDefinition recorded, TableDefinition shown) throws SQLException {
    Map<String, String> recordedParts =
        DefinitionParts.mapSql(AlterClauses.withExactDefaults(recorded));
    Map<String, String> shownParts =
        DefinitionParts.mapSql(
            AlterClauses.withExactDefaults(
                FirstDefinitions.readFloatDefaults(session, quotedTable, shown)));
    List<String> parts = new ArrayList<>();
    recordedParts.forEach((part, sql) -> {
      String shownSql = shownParts.remove(part);
      if (shownSql == null
          || !(isSameText(sql, shownSql)
              || isSameText(
                  normalizeExpressions(sql, quotedTable, recorded),
                  normalizeExpressions(shownSql, quotedTable, shown)))) {
        parts.add(part);
      }
    });
    parts.addAll(shownParts.keySet());
    if (!listCommonColumns(recorded, shown).equals(listCommonColumns(shown, recorded))) {
      parts.add(DefinitionParts.COLUMN_ORDER);
    }
    return parts;
  }

  /** Gives the expressions in {@code partSql} MySQL's own spelling, which the history lacks. */
  private String normalizeExpressions(String partSql, String quotedTable, TableDefinition table) {
    String alternatives =
        StoredExpression.listSql(table).stream()
            .map(sql ->
                sql.replaceFirst("(?s)^(?:GENERATED ALWAYS AS|CHECK) (\\(.*\\))[ A-Z]*$", "$1"))
            .sorted(Comparator.comparingInt(String::length).reversed())
            .map(Pattern::quote)
            .collect(joining("|"));
    return alternatives.isEmpty()
        ? partSql
        : Pattern.compile(alternatives)
            .matcher(partSql)
            .replaceAll(match ->
                Matcher.quoteReplacement(explainExpression(session, match.group(), quotedTable)));
  }

  /** The last note of EXPLAIN is the query as MySQL has parsed it. */
  static String explainExpression(MysqlSession session, String sql, String quotedTable) {
    try {
      session.execute(
          "EXPLAIN FORMAT=TRADITIONAL SELECT %s AS e FROM %s WHERE FALSE"
              .formatted(sql.replaceFirst(" array\\)$", ")"), quotedTable));
      return session.queryRows("SHOW WARNINGS").stream()
          .map(List::getLast)
          .reduce(sql, (_, last) -> last);
    } catch (SQLException _) {
      return sql;
    }
  }

  private @Nullable TableDefinition findDefinition(String shownSql) {
    try {
      return resolver.resolveShownTable(shownSql);
    } catch (SqlException _) {
      return null;
    }
  }

  private static boolean isSameText(String recorded, String shown) {
    return Stream.of("$0", "?", "????")
        .anyMatch(text -> SUPPLEMENTARY_CHARACTER.matcher(recorded).replaceAll(text).equals(shown));
  }

  private static List<String> listCommonColumns(TableDefinition table, TableDefinition other) {
    return table.columns().stream()
        .map(Column::name)
        .filter(name -> other.findColumn(name) != null)
        .toList();
  }
}
