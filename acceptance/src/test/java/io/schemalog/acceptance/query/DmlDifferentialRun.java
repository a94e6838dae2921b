package io.schemalog.acceptance.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;

/**
 * Sends the same random queries to a reference and a candidate, and collects their differences.
 *
 * <p>The candidate gets every second one as a prepared statement. The reference always gets text,
 * because MySQL first casts an argument to the column's type and can then contradict itself: {@code
 * unsigned_column >= ?} with -1 selects no row. Likewise only the candidate has secondary indexes,
 * since some of MySQL's results change with them: {@code MAX(enum_column)}, for one.
 */
record DmlDifferentialRun(Database reference, Database candidate) {
  private static final String READ_ALL = "SELECT * FROM item ORDER BY tenant, id";

  /** Returns the differences. It stops at the first in a write, after which the tables differ. */
  List<String> findDifferences(long seed, int queryCount) {
    for (Database database : List.of(reference, candidate)) {
      assertThat(database.execute("DROP TABLE IF EXISTS item").errorNumber()).isZero();
      assertThat(database.execute(SampleColumn.CREATE_TABLE).errorNumber()).isZero();
    }
    assertThat(candidate.execute(SampleColumn.ADD_INDEXES).errorNumber()).isZero();
    RandomQueries queries = new RandomQueries(seed);
    List<String> differences = new ArrayList<>();
    for (int index = 0; index < queryCount; index++) {
      RandomQueries.Generated query = queries.generateQuery();
      boolean prepared = index % 2 == 1;
      boolean isWrite = !query.sql().startsWith("SELECT");
      StatementOutcome actual =
          prepared
              ? candidate.execute(query.preparedSql(), query.arguments())
              : candidate.execute(query.sql());
      String difference = findDifference(reference.execute(query.sql()), actual, query.ordered());
      if (isWrite && difference == null) {
        difference = findDifference(reference.execute(READ_ALL), candidate.execute(READ_ALL), true);
      }
      if (difference != null) {
        differences.add(
            "seed %d, query %d, %s: %s%n%s"
                .formatted(seed, index, prepared ? "prepared" : "text", query.sql(), difference));
        if (isWrite) {
          break;
        }
      }
    }
    return differences;
  }

  private static String findDifference(
      StatementOutcome expected, StatementOutcome actual, boolean ordered) {
    if (ordered ? expected.equals(actual) : expected.sortRows().equals(actual.sortRows())) {
      return null;
    }
    return "  expected %s%n  actual   %s"
        .formatted(describeOutcome(expected, actual), describeOutcome(actual, expected));
  }

  private static String describeOutcome(StatementOutcome outcome, StatementOutcome other) {
    return "error %d, %d affected, %d rows%s, only here: %s"
        .formatted(
            outcome.errorNumber(),
            outcome.affectedRows(),
            outcome.rows().size(),
            outcome.labels().equals(other.labels()) ? "" : " of " + outcome.labels(),
            outcome.rows().stream().filter(row -> !other.rows().contains(row)).limit(2).toList());
  }
}
