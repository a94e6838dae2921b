package io.schemalog.router.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.statistics.Execution;
import io.schemalog.protocol.statistics.Failures;
import io.schemalog.router.web.monitor.Problem;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StatementProblemsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1054 | 3000 | 900000 | 0     | CRITICAL 3,000 statements got error 1054 (unknown column) on invoice
          1054 | 3000 | 3000   | 20000 | ''
          1054 | 2    | 2      | 0     | ''
          1114 | 1    | 5000   | 0     | CRITICAL 1 statement got error 1114 (table full) on invoice
          9002 | 50   | 5000   | 0     | WARNING 50 statements got error 9002 (no primary) on invoice
          1062 | 3000 | 900000 | 0     | ''
          1452 | 3000 | 4000   | 0     | WARNING 3,000 statements got error 1452 on invoice
          """)
  void onlyCurrentAndUnusualErrorsAreProblems(
      int number, long count, long shapeCount, long ageMillis, String expected) {
    Execution latest = new Execution("SELECT ?", "router0", 1, "app@10.0.0.1", 3, 0, 1, number);
    Failures failures =
        new Failures(
            List.of("invoice"),
            count,
            shapeCount,
            BitSet.valueOf(new long[] {8}),
            latest,
            ageMillis);

    List<Problem> problems = StatementProblems.findStatementProblems(List.of(failures), 60_000);

    assertThat(problems.stream().map(problem -> problem.severity() + " " + problem.title()))
        .isEqualTo(expected.isEmpty() ? List.of() : List.of(expected));
    assertThat(problems)
        .allMatch(
            problem -> problem.details().getFirst().contains("on shard 3. The latest, from app@"));
  }
}
