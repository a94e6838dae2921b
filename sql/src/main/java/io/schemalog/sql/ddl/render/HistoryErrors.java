package io.schemalog.sql.ddl.render;

import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where recorded definitions differed from MySQL's own when a rollout started. Release 0.4.0
 * misread some DDL, and DDL under {@code sql_log_bin=0} is not recorded at all.
 *
 * @param isComplete false if a shard was not compared, as before release 0.4.1
 * @param omittedClauses the {@link UnrecordedClauses} of one shard's parts
 */
public record HistoryErrors(
    List<Difference> differences, boolean isComplete, Map<Difference, String> omittedClauses) {
  public static final HistoryErrors NONE = new HistoryErrors(List.of(), true, Map.of());
  public static final HistoryErrors UNKNOWN = new HistoryErrors(List.of(), false, Map.of());

  /**
   * A {@code part}, as {@link DefinitionParts} names and hashes it, of the history's {@code table}.
   */
  public record Difference(String table, String part, int recordedHash) {}

  /**
   * Omits the parts that were recorded anew before the rollout met {@code originals}. Those
   * differed because of DDL that was not yet saved, or have been replaced.
   */
  public HistoryErrors retainRecorded(Map<String, TableDefinition> originals) {
    Predicate<Difference> isRecorded =
        difference ->
            difference.recordedHash()
                == DefinitionParts.hashPart(originals.get(difference.table()), difference.part());
    Map<Difference, String> clauses = new HashMap<>(omittedClauses);
    clauses.keySet().removeIf(isRecorded.negate());
    return new HistoryErrors(differences.stream().filter(isRecorded).toList(), isComplete, clauses);
  }

  /** Returns {@link #omittedClauses} by table and part. */
  public Map<String, Map<String, String>> groupOmittedClauses() {
    Map<String, Map<String, String>> clauses = new HashMap<>();
    omittedClauses.forEach((key, sql) ->
        clauses.computeIfAbsent(key.table(), _ -> new HashMap<>()).put(key.part(), sql));
    return clauses;
  }

  /**
   * Returns why DDL from {@code from} to {@code to} may write such an error into MySQL, or null.
   *
   * @param from null if the DDL creates {@code table}
   */
  public @Nullable String findProblem(
      String table, @Nullable TableDefinition from, TableDefinition to) {
    String options =
        from != null
            ? null
            : omittedClauses.get(
                new Difference(
                    table,
                    DefinitionParts.WHOLE_TABLE,
                    DefinitionParts.hashPart(to, DefinitionParts.WHOLE_TABLE)));
    if (options != null && UnrecordedClauses.needsPrivilege(options)) {
      return "its UNION, DIRECTORY or general TABLESPACE cannot be checked with the privileges of a revert";
    }
    Predicate<String> isWritten = part -> from == null || DefinitionParts.isWritten(part, from, to);
    return Stream.concat(
            differences.stream()
                .filter(difference -> difference.table().equals(table))
                .map(Difference::part)
                .filter(isWritten)
                .map(part -> "MySQL's definition of " + part + " differed from the recorded one"),
            (isComplete ? List.<String>of() : listAmbiguousParts(to))
                .stream()
                    .filter(isWritten)
                    .map(part ->
                        "release 0.4.0 may have recorded "
                            + part
                            + " without its WITH PARSER or implicit ON UPDATE, or ignored its sql_mode or character set"))
        .findFirst()
        .orElse(null);
  }

  /** Returns the parts for which release 0.4.0 recorded different definitions alike. */
  private static List<String> listAmbiguousParts(TableDefinition table) {
    List<String> parts = new ArrayList<>();
    table.indexes().stream()
        .filter(index -> index.kind() == IndexDefinition.Kind.FULLTEXT && index.parser().isEmpty())
        .forEach(index -> parts.add("index " + index.name()));
    table.columns().stream()
        .filter(column -> column.type().kind() == TypeKind.TIMESTAMP)
        .limit(1)
        .filter(column ->
            !column.nullable()
                && !column.onUpdateCurrentTimestamp()
                && column.defaultValue().equals(ColumnDefault.NONE))
        .forEach(column -> parts.add("column " + column.name()));
    table.columns().stream()
        .filter(column ->
            column.defaultValue() instanceof ColumnDefault.Literal(String text, boolean _)
                && !isAscii(text)
                && Stream.ofNullable(column.type().collation())
                    .anyMatch(collation -> !collation.charset().startsWith("utf8")))
        .forEach(column -> parts.add("column " + column.name()));
    List<String> expressions =
        StoredExpression.listSql(table).stream().filter(HistoryErrors::dependsOnSession).toList();
    DefinitionParts.mapSql(table)
        .forEach((part, sql) -> {
          if (expressions.stream().anyMatch(sql::contains)) {
            parts.add(part);
          }
        });
    return parts;
  }

  private static boolean isAscii(String text) {
    return text.chars().allMatch(unit -> unit < 0x80);
  }

  /**
   * Finds {@code REAL}, non-ASCII literals, and a {@code NOT} that is no part of another operator.
   */
  private static boolean dependsOnSession(String sql) {
    TokenCursor cursor = new TokenCursor(sql);
    while (!cursor.isAtEnd()) {
      Token token = cursor.readToken();
      if (token.matches("REAL")
          || (token.kind() == Token.Kind.STRING && !isAscii(token.value()))
          || (token.matches("NOT")
              && !cursor.isAtAny(
                  "BETWEEN",
                  "ENFORCED",
                  "FALSE",
                  "IN",
                  "LIKE",
                  "NULL",
                  "REGEXP",
                  "RLIKE",
                  "TRUE",
                  "UNKNOWN"))) {
        return true;
      }
    }
    return false;
  }
}
