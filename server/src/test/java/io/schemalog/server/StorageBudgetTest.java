package io.schemalog.server;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.query.QueryResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Admission against a storage limit of 16 MiB. */
class StorageBudgetTest {
  private static final String MEBIBYTE = "'" + "x".repeat(1 << 20) + "'";

  private final ServerFixture server =
      ServerFixture.startPrimary(
          "CREATE TABLE document (id INT PRIMARY KEY, body MEDIUMTEXT)",
          "CREATE TABLE item (id INT PRIMARY KEY, n INT)");
  private final RouterFixture router = new RouterFixture(server);

  @AfterEach
  void checkThatNothingIsReservedAndTheLogFits() throws IOException {
    server.runUntilIdle();
    assertThat(server.context.memory().getReservedBytes()).isZero();
    assertThat(server.context.rows().getSnapshotBytes()).isZero();
    ServerFixture restored =
        ServerFixture.restoreReplica(server.writeCheckpoint(), server.state.getAppliedPosition());
    assertThat(restored.context.rows().getSizeBytes()).isLessThan(ServerFixture.MAX_STORED_BYTES);
  }

  @Test
  void countsWritesThatAreLoggedButNotApplied() {
    List<CompletableFuture<QueryResponse>> inserts =
        IntStream.range(0, 20)
            .mapToObj(
                id -> router.submit("INSERT INTO document VALUES (" + id + "," + MEBIBYTE + ")"))
            .toList();
    server.runWithoutCommitting();
    server.runUntilIdle();
    assertThat(inserts.stream().filter(insert -> insert.join() instanceof QueryResponse.Written))
        .hasSize(15);
  }

  @Test
  void defaultCountsForRowsThatAreLoggedButNotApplied() {
    String values =
        String.join("), (", IntStream.range(0, 5000).mapToObj(String::valueOf).toList());
    var insert = router.submit("INSERT INTO item (id) VALUES (" + values + ")");
    server.runWithoutCommitting();
    var change = server.submitDdl(createAddColumn(4000));
    server.runWithoutCommitting();
    assertFull(server.await(change));
    assertThat(insert.join()).isInstanceOf(QueryResponse.Written.class);
  }

  @Test
  void commitIsRefusedIfAnotherTransactionTookTheRoom() {
    RouterFixture other = new RouterFixture(server).begin();
    other.insertRows("document", 9, "-%1$d, " + MEBIBYTE);
    router.insertRows("document", 9, "%1$d, " + MEBIBYTE);
    assertThat(((QueryResponse.RolledBack) other.commit()).error().error())
        .isEqualTo(SqlError.TABLE_FULL);
    assertThat(router.queryRows("SELECT COUNT(*) FROM document")).containsExactly("9");
  }

  @Test
  void newPrimaryMeasuresTypeChangeBeforeItAdmitsLargeWrites() {
    router.insertRows("item", 40_000, "%1$d, 1");
    assertSaved("ALTER TABLE item MODIFY n BINARY(255)");
    ServerFixture successor = ServerFixture.startReplica();
    server.log.entries.forEach(successor.log.entries::add);
    successor.log.becomePrimary();
    QueryResponse response =
        new RouterFixture(successor)
            .call("INSERT INTO document VALUES (1, '" + "x".repeat(5 << 20) + "')");
    assertThat(((QueryResponse.Failed) response).error().error()).isEqualTo(SqlError.TABLE_FULL);
  }

  @Test
  void writesDuringValidationCannotFillItsIndexesBeyondTheLimit() {
    assertSaved("CREATE TABLE note (id INT PRIMARY KEY, body VARBINARY(1000))");
    router.insertRows("note", 100, "%1$d, ''");
    var insert =
        router.submit(
            IntStream.range(1, 3000)
                .mapToObj(id -> "(" + -id + ", '" + "x".repeat(1000) + "')")
                .collect(Collectors.joining(",", "INSERT INTO note VALUES ", "")));
    server.runWithoutCommitting();
    var change =
        server.submitDdl(
            IntStream.range(980, 1000)
                .mapToObj(length -> "ADD KEY (body(" + length + "))")
                .collect(Collectors.joining(",", "ALTER TABLE note ", "")));
    server.runWithoutCommitting();
    do {
      assertThat(server.context.rows().getSizeBytes())
          .isLessThan(ServerFixture.MAX_STORED_BYTES * 9 / 8);
    } while (server.log.commitAndConfirm() || server.loop.runIteration());
    assertFull(change.join());
    assertThat(insert.join()).isInstanceOf(QueryResponse.Written.class);
  }

  @Test
  void indexAfterTypeChangeNeitherFailsNorBlocksWrites() {
    router.insertRows("item", 40_000, "%1$d, 1");
    assertSaved("ALTER TABLE item MODIFY n DECIMAL(14,2)");
    var change = server.submitDdl("ALTER TABLE item ADD KEY (n), ADD KEY (id, n), ADD KEY (n, id)");

    int blockedCount = 0;
    for (int iteration = 1; !change.isDone() && iteration < 100_000; iteration++) {
      var _ = router.submit("INSERT INTO item VALUES (%d, 1)".formatted(-iteration));
      var _ = server.loop.runIteration();
      var _ = server.log.commitAndConfirm();
      blockedCount += server.context.rows().getBudget().hasRoomForWrite(100) ? 0 : 1;
    }

    assertThat(server.await(change)).isInstanceOf(ChangeOutcome.Saved.class);
    assertThat(blockedCount).isZero();
  }

  @Test
  void droppedDefaultStopsCounting() {
    router.insertRows("item", 3000, "%1$d, 1");
    for (int round = 0; round < 3; round++) {
      assertSaved(createAddColumn(4000));
      assertFull(server.applyDdl(createAddColumn(4000).replace("extra", "other")));
      assertSaved("ALTER TABLE item DROP extra");
    }
  }

  @Test
  void historyCountsButDroppingAlwaysWorks() {
    ChangeOutcome outcome;
    int length = 16_000;
    do {
      outcome =
          server.applyDdl(
              "ALTER TABLE item MODIFY n VARCHAR(16000) DEFAULT '" + "x".repeat(length--) + "'");
    } while (outcome instanceof ChangeOutcome.Saved && length > 15_000);
    assertFull(outcome);
    assertSaved("ALTER TABLE item DROP n");
    assertSaved("TRUNCATE item");
    assertSaved("DROP TABLE item");
  }

  @Test
  void droppingColumnsAndCommentedTablesCannotGrowTheHistoryWithoutBound() {
    String labels = "ENUM('" + "x".repeat(250) + "')";
    assertSaved(
        IntStream.range(0, 1000)
            .mapToObj(ordinal -> "c" + ordinal + " " + labels)
            .collect(joining(",", "CREATE TABLE wide (id INT PRIMARY KEY, ", ")")));
    router.write("INSERT INTO wide (id) VALUES (1)");
    ChangeOutcome outcome;
    int ordinal = 0;
    do {
      outcome = server.applyDdl("ALTER TABLE wide DROP c" + ordinal++);
    } while (outcome instanceof ChangeOutcome.Saved && ordinal < 100);
    assertFull(outcome);
    assertFull(server.applyDdl("DROP /* " + "x".repeat(1 << 20) + " */ TABLE wide"));
    for (int count = 0; count < 1000; count++) {
      assertThat(server.applyDdl("TRUNCATE item")).isNotInstanceOf(ChangeOutcome.Rejected.class);
    }
    assertThat(server.applyDdl("TRUNCATE item")).isInstanceOf(ChangeOutcome.NoEffect.class);
    assertSaved("TRUNCATE wide");
    assertThat(router.queryRows("SELECT id FROM wide")).isEmpty();
    assertSaved("DROP TABLE wide");
  }

  @Test
  void replicaWaitsWhileItsCheckpointRetainsTooMuch() throws IOException {
    router.insertRows("document", 15, "%1$d, " + MEBIBYTE);
    ServerFixture replica = ServerFixture.startReplica();
    replica.replicateFrom(server);
    var first = replica.machine.takeSnapshot();
    router.write("UPDATE document SET id = id + 100 LIMIT 15");
    replica.replicateFrom(server);
    var second = replica.machine.takeSnapshot();
    router.write("UPDATE document SET id = id + 100 LIMIT 15");
    replica.replicateFrom(server);
    router.write("INSERT INTO item VALUES (1, 1)");
    assertThat(replica.machine.apply(server.log.entries.getLast())).isFalse();
    first.writeTo(OutputStream.nullOutputStream());
    assertThat(replica.machine.apply(server.log.entries.getLast())).isTrue();
    second.writeTo(OutputStream.nullOutputStream());
  }

  @Test
  void rekeyingDuringACheckpointLeavesRoomForOtherWrites() throws IOException {
    router.insertRows("document", 280, "%1$d, '" + "x".repeat(50_000) + "'");
    ServerFixture replica = ServerFixture.startReplica();
    replica.replicateFrom(server);
    var first = replica.machine.takeSnapshot();
    router.write("UPDATE document SET id = id + 1000 LIMIT 160");
    replica.replicateFrom(server);
    var second = replica.machine.takeSnapshot();
    assertSaved(
        "ALTER TABLE document ADD n INT NOT NULL, DROP PRIMARY KEY, ADD PRIMARY KEY (id, n)");
    assertThat(replica.machine.apply(server.log.entries.getLast())).isTrue();
    // The loop is never idle while a build waits for a checkpoint.
    for (int count = 0; count < 1000; count++) {
      replica.loop.runIteration();
    }
    router.write("INSERT INTO item VALUES (1, 1)");

    assertThat(replica.machine.apply(server.log.entries.getLast())).isTrue();
    first.writeTo(OutputStream.nullOutputStream());
    second.writeTo(OutputStream.nullOutputStream());
    replica.runWithoutCommitting();
    assertThat(replica.context.rows().findTable("document").isBuilding()).isFalse();
  }

  private static String createAddColumn(int defaultLength) {
    return "ALTER TABLE item ADD extra VARCHAR(4000) DEFAULT '" + "x".repeat(defaultLength) + "'";
  }

  private void assertSaved(String ddl) {
    assertThat(server.applyDdl(ddl)).isInstanceOf(ChangeOutcome.Saved.class);
  }

  private static void assertFull(ChangeOutcome outcome) {
    assertThat(((ChangeOutcome.Rejected) outcome).error().error()).isEqualTo(SqlError.TABLE_FULL);
  }
}
