package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.QueryResponse.RolledBack;
import io.schemalog.protocol.query.QueryResponse.Written;
import io.schemalog.protocol.query.ReadMode;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PredicateLockTest {
  private static final String CASES =
      """
      SELECT * FROM job WHERE id = 5 FOR UPDATE                  | INSERT INTO job VALUES (5, 0)           | true
      SELECT * FROM job WHERE id = 5 FOR UPDATE                  | INSERT INTO job VALUES (6, 0)           | false
      SELECT * FROM job WHERE id IN (5, 10) FOR UPDATE           | INSERT INTO job VALUES (5, 0)           | true
      SELECT * FROM job WHERE id = 10 AND state = 7 FOR UPDATE   | UPDATE job SET state = 7 WHERE id = 10  | true
      SELECT COUNT(*) FROM job WHERE state = 1 LIMIT 1 FOR UPDATE | INSERT INTO job VALUES (99, 1)         | true
      SELECT * FROM job WHERE state = 1 FOR UPDATE               | INSERT INTO job VALUES (5, 2)           | false
      UPDATE job SET state = 3 WHERE state = 1                   | UPDATE job SET state = 1 WHERE id = 30  | true
      DELETE FROM job WHERE id > 25                              | INSERT INTO job VALUES (1, 0), (40, 0)  | true
      DELETE FROM job WHERE id > 25                              | DELETE FROM job WHERE id = 10           | false
      SELECT * FROM job WHERE state = 1 ORDER BY id LIMIT 1 FOR UPDATE | INSERT INTO job VALUES (5, 1)     | true
      SELECT * FROM job WHERE state = 1 ORDER BY id LIMIT 1 FOR UPDATE | INSERT INTO job VALUES (15, 1)    | false
      SELECT * FROM job WHERE state = 1 ORDER BY id LIMIT 3 FOR UPDATE | INSERT INTO job VALUES (99, 1)    | true
      DELETE FROM job ORDER BY state DESC LIMIT 1                | INSERT INTO job VALUES (5, 3)           | true
      DELETE FROM job ORDER BY state DESC LIMIT 1                | INSERT INTO job VALUES (5, 1)           | false
      DELETE FROM job WHERE state = 1 LIMIT 1                    | INSERT INTO job VALUES (5, 1)           | true
      DELETE FROM job WHERE state = 1 LIMIT 1                    | INSERT INTO job VALUES (15, 1)          | false
      SELECT * FROM job ORDER BY state LIMIT 1 FOR UPDATE        | INSERT INTO job VALUES (5, 1)           | true
      SELECT * FROM job ORDER BY state LIMIT 1 FOR UPDATE        | INSERT INTO job VALUES (15, 1)          | false
      SELECT * FROM job WHERE state = 1                          | INSERT INTO job VALUES (5, 1)           | false
      """;

  private final ServerFixture server =
      ServerFixture.startPrimary("CREATE TABLE job (id INT PRIMARY KEY, state INT)");
  private final RouterFixture reader = new RouterFixture(server);
  private final RouterFixture writer = new RouterFixture(server);

  @BeforeEach
  void insertJobs() {
    writer.write("INSERT INTO job VALUES (10, 1), (20, 1), (30, 2)");
  }

  @ParameterizedTest
  @CsvSource(delimiter = '|', textBlock = CASES)
  void writeWaitsOnlyIfItsRowWouldHaveBeenSelected(String selection, String write, boolean waits) {
    reader.begin().call(selection);
    assertWaitsForCommit(writer.submit(write), reader, waits);
  }

  @ParameterizedTest
  @CsvSource(delimiter = '|', textBlock = CASES)
  void selectionWaitsOnlyForAnUncommittedRowThatMatches(
      String selection, String write, boolean waits) {
    writer.begin().write(write);
    assertWaitsForCommit(reader.begin().submit(selection), writer, waits);
  }

  @Test
  void readCommittedLocksNoCondition() {
    server.await(
        reader.submit(
            reader.begin().plan("DELETE FROM job WHERE id > 25", ReadMode.READ_COMMITTED)));
    assertWaitsForCommit(writer.submit("INSERT INTO job VALUES (40, 0)"), reader, false);
  }

  @Test
  void oneOfTwoInsertsIntoEachOthersConditionIsADeadlock() {
    String select = "SELECT * FROM job WHERE state = 7 FOR UPDATE";
    reader.begin().call(select);
    writer.begin().call(select);
    CompletableFuture<QueryResponse> first = reader.submit("INSERT INTO job VALUES (1, 7)");
    assertThat(writer.call("INSERT INTO job VALUES (2, 7)"))
        .isInstanceOfSatisfying(
            RolledBack.class,
            response -> assertThat(response.error().error()).isEqualTo(SqlError.CONFLICT));
    assertThat(server.await(first)).isInstanceOf(Written.class);
  }

  @ParameterizedTest
  @CsvSource({"'ADD note TEXT', 40, 4000", "'ADD note TEXT, ADD KEY (state)', 4000, 1"})
  void manyConditionsBlockNoUnrelatedWrite(String clauses, int statementCount, int noteLength) {
    server.applyDdl("ALTER TABLE job " + clauses);
    server.runUntilIdle();
    reader.begin();
    for (int count = 0; count < statementCount; count++) {
      reader.call("UPDATE job SET note = '" + "x".repeat(noteLength) + "' WHERE state = 1 LIMIT 1");
    }
    assertWaitsForCommit(writer.submit("UPDATE job SET note = 'y' WHERE id = 30"), reader, false);
  }

  @ParameterizedTest
  @CsvSource(delimiter = '|', textBlock = CASES)
  void indexDoesNotChangeWhichWriteWaits(String selection, String write, boolean waits) {
    server.applyDdl("ALTER TABLE job ADD KEY (state)");
    server.runUntilIdle();
    writeWaitsOnlyIfItsRowWouldHaveBeenSelected(selection, write, waits);
  }

  @Test
  void aWriteThatIsTooLargeToCheckWaits() {
    reader.begin().call("SELECT * FROM job WHERE state = 7 FOR UPDATE");
    String rows =
        IntStream.range(100, 30_000)
            .mapToObj(id -> "(" + id + ", 0)")
            .collect(Collectors.joining(","));
    assertWaitsForCommit(writer.submit("INSERT INTO job VALUES " + rows), reader, true);
  }

  @ParameterizedTest
  @CsvSource({"READ_INDEX", "READ_COMMITTED"})
  void snapshotIncludesTheCommitThatReleasedALock(ReadMode mode) {
    writer
        .begin()
        .write("UPDATE job SET state = 5 WHERE id = 10", "INSERT INTO job VALUES (40, 9)");
    CompletableFuture<QueryResponse> update =
        reader.submit(reader.begin().plan("UPDATE job SET state = 6 WHERE id = 10", mode));
    writer.submitCommit();
    assertThat(update).isDone();
    QueryResponse rows =
        server.await(reader.submit(reader.plan("SELECT MAX(state) FROM job", mode)));
    assertThat(reader.decodeRows(rows)).containsExactly("9");
  }

  private void assertWaitsForCommit(
      CompletableFuture<QueryResponse> response, RouterFixture holder, boolean waits) {
    server.runUntilIdle();
    assertThat(response.isDone()).isEqualTo(!waits);
    assertThat(holder.commit()).isInstanceOf(Written.class);
    assertThat(server.await(response)).isInstanceOfAny(Written.class, QueryResponse.Rows.class);
  }
}
