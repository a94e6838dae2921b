package io.schemalog.acceptance.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlError;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Runs one seed's statements on Schemalog and on MySQL, and fails at the first difference. A
 * statement that Schemalog refuses as unsupported is not sent to MySQL.
 */
final class DdlDifferentialRun {
  /** What happened to a statement. */
  enum Outcome {
    BOTH_ACCEPTED,
    BOTH_REFUSED,
    /** A statement with several faults can be refused for a different one. */
    BOTH_REFUSED_WITH_DIFFERENT_NUMBERS,
    UNSUPPORTED
  }

  private static final int STATEMENT_COUNT = 60;
  private static final Pattern ALTER_TABLE = Pattern.compile("ALTER TABLE (\\w+)");
  private static final Pattern ZERO_FIELD = Pattern.compile("[\\[ ]0+(\\.0+)?[,\\]]");

  private final DdlTarget actual;
  private final DdlTarget expected;
  private final long seed;
  private final Map<Outcome, Integer> outcomeCounts;
  private final List<String> acceptedStatements = new ArrayList<>();

  DdlDifferentialRun(
      DdlTarget actual, DdlTarget expected, long seed, Map<Outcome, Integer> outcomeCounts) {
    this.actual = actual;
    this.expected = expected;
    this.seed = seed;
    this.outcomeCounts = outcomeCounts;
  }

  /** Seeds from {@code -Dddl.firstSeed}, as many as {@code -Dddl.seedCount} says. */
  static LongStream listSeeds(int defaultCount) {
    long firstSeed = Long.getLong("ddl.firstSeed", 1);
    return LongStream.range(
        firstSeed, firstSeed + Integer.getInteger("ddl.seedCount", defaultCount));
  }

  void runStatements(boolean includesWrites) throws SQLException {
    RandomStatements statements = new RandomStatements(seed, !includesWrites);
    // Connector/J otherwise asks for each value in its column's character set.
    expected.execute("SET NAMES utf8mb4");
    Map<String, TableState> tables = Map.of();
    for (int count = 0; count < STATEMENT_COUNT; count++) {
      String ddl = statements.generateDdl(tables);
      outcomeCounts.merge(executeOnBoth(ddl, tables), 1, Integer::sum);
      tables = compareTables(ddl, tables);
      if (includesWrites) {
        for (Map.Entry<String, TableState> table : tables.entrySet()) {
          executeOnBoth(statements.generateWrite(table.getKey(), table.getValue()), tables);
        }
        tables = compareTables("the writes after " + ddl, tables);
      }
    }
  }

  private Outcome executeOnBoth(String sql, Map<String, TableState> before) {
    SQLException actualFailure = tryExecute(actual, sql);
    if (actualFailure != null && isDocumentedRefusal(sql, actualFailure, before)) {
      return Outcome.UNSUPPORTED;
    }
    SQLException expectedFailure = tryExecute(expected, sql);
    if ((actualFailure == null) != (expectedFailure == null)) {
      throw createFailure(sql, before, actualFailure, expectedFailure);
    }
    if (actualFailure == null) {
      acceptedStatements.add(sql);
      return Outcome.BOTH_ACCEPTED;
    }
    if (actualFailure.getErrorCode() != expectedFailure.getErrorCode()
        && Boolean.getBoolean("ddl.printErrors")) {
      System.out.printf(
          "NUMBER %d vs MySQL %d: %s | %s%n",
          actualFailure.getErrorCode(),
          expectedFailure.getErrorCode(),
          sql,
          expectedFailure.getMessage());
    }
    return actualFailure.getErrorCode() == expectedFailure.getErrorCode()
        ? Outcome.BOTH_REFUSED
        : Outcome.BOTH_REFUSED_WITH_DIFFERENT_NUMBERS;
  }

  /** The refusals in docs/ddl.md, among them conversions for which MySQL invents a value. */
  private static boolean isDocumentedRefusal(
      String sql, SQLException failure, Map<String, TableState> before) {
    int number = failure.getErrorCode();
    Matcher alter = ALTER_TABLE.matcher(sql);
    TableState table = alter.lookingAt() ? before.get(alter.group(1)) : null;
    if (table == null || number == SqlError.NOT_SUPPORTED.number()) {
      return number == SqlError.NOT_SUPPORTED.number();
    }
    String clauses = sql.toUpperCase(Locale.ROOT);
    boolean hasZeroValue = table.rows().stream().anyMatch(ZERO_FIELD.asPredicate());
    boolean failedOnBlob =
        table.columns().stream()
            .anyMatch(column ->
                column.type().endsWith("blob")
                    && failure.getMessage().contains("'" + column.field() + "'"));
    return (number == SqlError.INVALID_USE_OF_NULL.number() && clauses.contains(" TIMESTAMP"))
        || (number == SqlError.DATA_TRUNCATED.number() && clauses.contains(" ENUM") && hasZeroValue)
        || (number == SqlError.INCORRECT_VALUE.number() && failedOnBlob);
  }

  private Map<String, TableState> compareTables(String sql, Map<String, TableState> before)
      throws SQLException {
    Map<String, TableState> expectedTables = expected.readTables();
    Map<String, TableState> actualTables = actual.readTables();
    for (String table : RandomStatements.TABLES) {
      if (!Objects.equals(actualTables.get(table), expectedTables.get(table))) {
        throw createFailure(sql, before, actualTables.get(table), expectedTables.get(table));
      }
    }
    assertThat(actualTables.keySet())
        .as("seed %d: %s", seed, sql)
        .isEqualTo(expectedTables.keySet());
    return expectedTables;
  }

  private AssertionError createFailure(
      String sql, Map<String, TableState> before, Object actualResult, Object expectedResult) {
    String tables =
        before.entrySet().stream()
            .filter(table -> sql.contains(table.getKey()))
            .map(table -> table.getValue().createTable() + " " + table.getValue().rows())
            .collect(Collectors.joining("\n"));
    return new AssertionError(
        "seed %d: %s\nbefore: %s\nSchemalog: %s\nMySQL: %s\nhistory:\n%s;"
            .formatted(
                seed,
                sql,
                tables,
                actualResult,
                expectedResult,
                String.join(";\n", acceptedStatements)));
  }

  private static SQLException tryExecute(DdlTarget target, String sql) {
    try {
      target.execute(sql);
      return null;
    } catch (SQLException failure) {
      return failure;
    }
  }
}
