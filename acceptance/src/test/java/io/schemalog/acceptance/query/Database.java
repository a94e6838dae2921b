package io.schemalog.acceptance.query;

import java.util.List;
import org.assertj.core.api.SoftAssertions;

/** Something that runs SQL. */
interface Database {
  /** Runs {@code sql} as a text statement if {@code arguments} is null, and else prepared. */
  StatementOutcome execute(String sql, List<Object> arguments);

  default StatementOutcome execute(String sql) {
    return execute(sql, null);
  }

  /** Runs each line of {@code script} here and on {@code reference}, ignoring the order of rows. */
  default void assertSameOutcomes(String script, Database reference) {
    SoftAssertions.assertSoftly(softly ->
        script
            .lines()
            .forEach(sql ->
                softly
                    .assertThat(execute(sql).sortRows())
                    .as(sql)
                    .isEqualTo(reference.execute(sql).sortRows())));
  }
}
