package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A server answers its half of a quorum read only if no unapplied entry could change the rows. */
final class QuorumReadTest {
  private final ServerFixture server =
      ServerFixture.startPrimary(
          "CREATE TABLE item (id INT PRIMARY KEY, a INT, KEY by_a (a))",
          "CREATE TABLE note (id INT PRIMARY KEY, body TEXT)",
          "CREATE TABLE other (id INT PRIMARY KEY)");
  private final RouterFixture router = new RouterFixture(server);

  @BeforeEach
  void insertRows() {
    router.write("INSERT INTO item VALUES (1, 10), (3, 30), (5, 50)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "UPDATE item SET a = 0 WHERE id = 3; id = 3",
        "DELETE FROM item WHERE id = 3; id IN (1, 3)",
        "INSERT INTO item VALUES (2, 20); id = 2",
        "INSERT INTO item VALUES (2, 20); id BETWEEN 1 AND 2",
        "INSERT INTO item VALUES (9, 90); id > 4",
        "UPDATE item SET a = 10 WHERE id = 5; a = 10",
        "UPDATE item SET a = 10 WHERE id = 5; a + 0 = 10"
      })
  void declinesRowsThatAnUnappliedWriteAffects(String write, String condition) {
    logWithoutCommit(write);
    assertThat(read("SELECT * FROM item WHERE " + condition))
        .isInstanceOf(QueryResponse.ServerBehind.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id = 1", "id < 3", "id IN (1, 2, 4)"})
  void answersOtherRowsOfTheTable(String condition) {
    logWithoutCommit("UPDATE item SET a = 0 WHERE id = 3");
    assertThat(router.decodeRows(read("SELECT * FROM item WHERE " + condition)))
        .containsExactly("1|10");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE item ADD b INT",
        "TRUNCATE TABLE item",
        "DROP TABLE item",
        "RENAME TABLE item TO moved"
      })
  void declinesOnlyTheTableOfAnUnappliedSchemaChange(String ddl) {
    server.submitDdl(ddl);
    while (server.log.lastIndex() == server.log.appliedIndex()) {
      server.log.completeConfirmations();
      assertThat(server.loop.runIteration()).isTrue();
    }
    assertThat(read("SELECT * FROM item WHERE id = 1"))
        .isInstanceOf(QueryResponse.ServerBehind.class);
    assertThat(read("SELECT * FROM other")).isInstanceOf(QueryResponse.Rows.class);
  }

  @Test
  void replicaAnswersWithItsTerm() {
    server.log.becomeReplica();
    assertThat(read("SELECT * FROM item WHERE a = 30"))
        .isInstanceOfSatisfying(
            QueryResponse.Rows.class, rows -> assertThat(rows.term()).isEqualTo(server.log.term()));
  }

  @Test
  void declinesALargeResultInItsFirstStep() {
    router.insertRows("note", 1000, "%1$d, '" + "x".repeat(1000) + "'");
    assertThat(read("SELECT * FROM note WHERE id <= 10")).isInstanceOf(QueryResponse.Rows.class);
    assertThat(read("SELECT * FROM note")).isInstanceOf(QueryResponse.ServerBehind.class);
  }

  private void logWithoutCommit(String write) {
    router.submit(write);
    server.runWithoutCommitting();
    assertThat(server.log.lastIndex()).isGreaterThan(server.log.appliedIndex());
  }

  private QueryResponse read(String sql) {
    return router.submit(router.plan(sql, ReadMode.QUORUM)).getNow(null);
  }
}
