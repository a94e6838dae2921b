package io.schemalog.binlog.copy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class NonBlockingDdlTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE d.t MODIFY a BIGINT -- note     | ALTER TABLE d.t LOCK=NONE, MODIFY a BIGINT -- note
          ALTER TABLE t ADD `lock` INT, LOCK DEFAULT  | ALTER TABLE t ADD `lock` INT, LOCK NONE
          ALTER TABLE t FORCE, ALGORITHM=COPY         | ALTER TABLE t LOCK=NONE, FORCE, ALGORITHM=COPY
          ALTER TABLE t PARTITION BY HASH (a)         | ALTER TABLE t LOCK=NONE PARTITION BY HASH (a)
          ALTER TABLE t REMOVE PARTITIONING           | ALTER TABLE t LOCK=NONE REMOVE PARTITIONING
          CREATE FULLTEXT INDEX i ON t (a) -- note    | CREATE FULLTEXT INDEX i ON t (a) LOCK=NONE -- note
          """)
  void addsTheClauseWhereMysqlAcceptsIt(String sql, String expectedSql) {
    assertThat(NonBlockingDdl.addLockClause(sql)).isEqualTo(expectedSql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t RENAME TO u, ALGORITHM=INPLACE",
        "ALTER TABLE t ADD a INT, ALGORITHM=INSTANT",
        "ALTER TABLE t MODIFY a BIGINT, LOCK=SHARED",
        "ALTER TABLE t TRUNCATE PARTITION p",
        "DROP TABLE t"
      })
  void leavesAStatementThatCopiesNothingOrChoosesItsLock(String sql) {
    assertThat(NonBlockingDdl.addLockClause(sql)).isNull();
  }
}
