package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.TableChange;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ChangeOutcome.Absent;
import io.schemalog.protocol.control.ChangeOutcome.Fenced;
import io.schemalog.protocol.control.ChangeOutcome.NoEffect;
import io.schemalog.protocol.control.ChangeOutcome.Pending;
import io.schemalog.protocol.control.ChangeOutcome.Rejected;
import io.schemalog.protocol.control.ChangeOutcome.Saved;
import io.schemalog.protocol.control.ChangeOutcome.Stale;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.server.storage.RowStore;
import io.schemalog.server.storage.Validation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SchemaChangeTest {
  private static final int ROW_COUNT = 5_000;

  private final ServerFixture server =
      ServerFixture.startPrimary(
          "CREATE TABLE item (id INT PRIMARY KEY, code INT)",
          "CREATE TABLE other (id INT PRIMARY KEY)");
  private final RouterFixture router = new RouterFixture(server);

  @BeforeEach
  void insertItems() {
    router.insertRows("item", ROW_COUNT, "%1$d, %1$d");
  }

  @Test
  void repeatedChangeIdHasOneEffect() {
    SchemaChange change = server.resolveDdl("ALTER TABLE item ADD note INT");
    var original = server.submitChange(change, 0);
    var concurrent = server.submitChange(change, 0);
    Saved saved = (Saved) server.await(original);
    assertThat(server.await(concurrent)).isEqualTo(saved);
    assertThat(server.await(server.submitChange(change, 0))).isEqualTo(saved);
    assertThat(server.log.lastIndex()).isEqualTo(saved.position().index());
  }

  @Test
  void refusesChangeResolvedBeforeAnother() {
    var first = server.submitDdl("ALTER TABLE item ADD a INT");
    var second = server.submitDdl("ALTER TABLE item ADD b INT");
    assertThat(server.await(first)).isInstanceOf(Saved.class);
    assertThat(server.await(second)).isEqualTo(new Stale("item"));
  }

  @Test
  void noOpAndValidationOnlyRequestsLogNothing() {
    long lastIndex = server.log.lastIndex();
    long sizeBytes = server.context.rows().getSizeBytes();
    assertThat(server.applyDdl("ALTER TABLE item MODIFY code INT")).isEqualTo(new NoEffect());
    waitUntilNotBusy();
    var request =
        ControlRequest.ApplySchemaChanges.of(
            0,
            List.of(
                server.resolveDdl("ALTER TABLE item ADD UNIQUE (code)"),
                server.resolveDdl("ALTER TABLE item MODIFY code TINYINT")));
    List<ChangeOutcome> outcomes =
        ((ControlResponse.ChangeOutcomes)
                server.call(
                    new ControlRequest.ApplySchemaChanges(
                        request.epoch(), true, request.encodedChanges())))
            .outcomes();
    assertThat(outcomes).hasExactlyElementsOfTypes(NoEffect.class, Rejected.class);
    assertThat(server.log.lastIndex()).isEqualTo(lastIndex);
    assertThat(server.context.rows().getSizeBytes()).isEqualTo(sizeBytes);
  }

  @Test
  void retriedValidationOnlyRequestEndsWithOriginal() {
    router.write("UPDATE item SET code = 1 WHERE id = " + ROW_COUNT);
    SchemaChange change = server.resolveDdl("ALTER TABLE item ADD UNIQUE (code)");
    var request =
        new ControlRequest.ApplySchemaChanges(
            0, true, List.of(ControlRequest.ApplySchemaChanges.encodeChange(change)));
    var original = server.send(request);
    server.loop.runIteration();
    var retry = server.send(request);
    assertThat(original).isNotDone();
    while (!original.isDone()) {
      assertThat(server.loop.runIteration()).isTrue();
      server.log.completeConfirmations();
    }
    assertThat(retry).isDone();
    assertRejected(
        ((ControlResponse.ChangeOutcomes) retry.join()).outcomes().getFirst(),
        SqlError.DUPLICATE_ENTRY);
  }

  @Test
  void statusIsPendingUntilCommitAndAbsentOnceDiscarded() {
    SchemaChange change = server.resolveDdl("ALTER TABLE item ADD note INT");
    var response = server.send(ControlRequest.ApplySchemaChanges.of(0, List.of(change)));
    assertThat(server.getChangeStatus(change)).isEqualTo(new Pending());
    server.runWithoutCommitting();
    assertThat(server.getChangeStatus(change)).isEqualTo(new Pending());
    server.log.discardUncommitted();
    server.log.becomePrimary();
    assertThat(server.await(response)).isInstanceOf(ControlResponse.NotLeader.class);
    assertThat(server.getChangeStatus(change)).isEqualTo(new Absent());
  }

  @Test
  void writeBehindValidationScanFailsChangeAndLeavesNothing() {
    long sizeBytes = server.context.rows().getSizeBytes();
    var change = submitAndScanPartly("ALTER TABLE item ADD UNIQUE (code)");
    router.submit("UPDATE item SET code = 2 WHERE id = 1");
    assertRejected(server.await(change), SqlError.DUPLICATE_ENTRY);
    assertThat(server.context.rows().getSizeBytes()).isEqualTo(sizeBytes);
    assertThat(router.queryRows("SELECT id FROM item WHERE code = 2")).containsExactly("1", "2");
  }

  @Test
  void uncommittedWriteAtEndOfValidationScanFailsChange() {
    var change = submitAndScanPartly("ALTER TABLE item MODIFY code INT NOT NULL");
    router.submit("UPDATE item SET code = NULL WHERE id = 1");
    server.runWithoutCommitting();
    assertRejected(server.await(change), SqlError.INVALID_USE_OF_NULL);
  }

  @Test
  void violatingRowRepairedAheadOfScanDoesNotFailChange() {
    router.write("UPDATE item SET code = 99999 WHERE id = " + ROW_COUNT);
    var change = submitAndScanPartly("ALTER TABLE item MODIFY code SMALLINT");
    router.submit("UPDATE item SET code = 7 WHERE id = " + ROW_COUNT);
    assertThat(server.await(change)).isInstanceOf(Saved.class);
  }

  @Test
  void validationDelaysNoWriteAndCountsOnlyInItsTerm() {
    var response =
        server.send(
            ControlRequest.ApplySchemaChanges.of(
                0, List.of(server.resolveDdl("ALTER TABLE item ADD UNIQUE (code)"))));
    server.loop.runIteration();
    var writes =
        List.of(
            router.submit("INSERT INTO other VALUES (1)"),
            router.submit("DELETE FROM item WHERE id = 1"));
    server.log.commitAndConfirm();
    assertThat(writes).allMatch(write -> write.getNow(null) instanceof QueryResponse.Written);
    long schemaIndex = server.state.getSchemaIndex();
    server.log.becomePrimary();
    assertThat(server.await(response)).isInstanceOf(ControlResponse.NotLeader.class);
    assertThat(server.state.getSchemaIndex()).isEqualTo(schemaIndex);
  }

  @Test
  void newPrimaryHoldsWritesUntilItsUniqueIndexIsBuilt() {
    server.applyDdl("ALTER TABLE item ADD UNIQUE (code)");
    ServerFixture successor = ServerFixture.startReplica();
    successor.log.entries.addAll(server.log.entries);
    successor.log.becomePrimary();
    RouterFixture connection = new RouterFixture(successor);
    var duplicate = connection.submit("INSERT INTO item VALUES (0, " + ROW_COUNT + ")");
    var unrelated = connection.submit("INSERT INTO other VALUES (1)");
    successor.log.commitAndConfirm();
    assertThat(unrelated).isDone();
    assertThat(duplicate).isNotDone();
    assertThat(((QueryResponse.Failed) successor.await(duplicate)).error().error())
        .isEqualTo(SqlError.DUPLICATE_ENTRY);
  }

  @Test
  void rowUpdatedBeforeReplicaHasRekeyedItStaysIndexed() {
    server.applyDdl("ALTER TABLE item ADD note INT, ADD INDEX (code)");
    server.applyDdl("ALTER TABLE item DROP PRIMARY KEY, ADD PRIMARY KEY (id, code)");
    router.write("UPDATE item SET note = 1 WHERE id = " + ROW_COUNT);
    ServerFixture replica = ServerFixture.startReplica();
    replica.replicateFrom(server);
    assertThat(replica.context.rows().findTable("item").getLayout().isRekeying()).isTrue();
    replica.runUntilIdle();
    assertThat(
            new RouterFixture(replica).queryRows("SELECT note FROM item WHERE code = " + ROW_COUNT))
        .containsExactly("1");
  }

  @Test
  void fenceStopsChangeOfOlderEpochDuringValidation() {
    SchemaChange change = server.resolveDdl("ALTER TABLE item ADD UNIQUE (code)", "r1");
    var outcome = server.submitChange(change, 1);
    server.loop.runIteration();
    assertThat(server.call(new ControlRequest.FenceRollout("r1", 2)))
        .isEqualTo(new ControlResponse.Done());
    assertThat(server.await(outcome)).isEqualTo(new Fenced(2));
    server.log.becomePrimary();
    assertThat(server.await(server.submitChange(change, 1))).isEqualTo(new Fenced(2));
    assertThat(server.await(server.submitChange(change, 2))).isInstanceOf(Saved.class);
  }

  @Test
  void batchStopsExactlyAtTableLimitWithFewChangesInLog() {
    List<SchemaChange> changes = resolveCreations(ServerFixture.MAX_TABLES);
    waitUntilNotBusy();
    var response = server.send(ControlRequest.ApplySchemaChanges.of(0, changes));
    server.runWithoutCommitting();
    assertThat(server.log.lastIndex() - server.log.commitIndex()).isBetween(1L, 64L);
    List<ChangeOutcome> outcomes =
        ((ControlResponse.ChangeOutcomes) server.await(response)).outcomes();
    assertRejected(outcomes.get(outcomes.size() - 2), SqlError.LIMIT_EXCEEDED);
    assertThat(outcomes.getLast()).isEqualTo(new Absent());
    assertThat(server.context.rows().getTableCount()).isEqualTo(ServerFixture.MAX_TABLES);
    assertThat(server.applyDdl("RENAME TABLE other TO renamed")).isInstanceOf(Saved.class);
  }

  @Test
  void batchOnBusyServerLogsGroupsWithPausesBetweenThem() {
    List<SchemaChange> changes = resolveCreations(40);
    long startIndex = server.log.lastIndex();
    var response = server.send(ControlRequest.ApplySchemaChanges.of(0, changes));
    server.runUntilIdle();
    assertThat(server.state.getAppliedIndex()).isEqualTo(startIndex + 8);
    server.loop.advanceClock(Duration.ofNanos(3_200_000));
    server.runUntilIdle();
    assertThat(server.state.getAppliedIndex()).isEqualTo(startIndex + 16);
    server.loop.advanceClock(Duration.ofMillis(20));
    assertThat(((ControlResponse.ChangeOutcomes) server.await(response)).outcomes())
        .hasSize(40)
        .hasOnlyElementsOfType(Saved.class);
  }

  @Test
  void swapExchangesRowsAndOldRowsKeepTheirFillValue() {
    server.applyDdl("ALTER TABLE item ADD tax INT DEFAULT 7");
    server.applyDdl("ALTER TABLE item ALTER tax SET DEFAULT 9");
    server.applyDdl("RENAME TABLE item TO hold, other TO item, hold TO other");
    assertThat(router.queryRows("SELECT * FROM other WHERE id = 1")).containsExactly("1|1|7");
    assertThat(router.queryRows("SELECT * FROM item")).isEmpty();
  }

  @Test
  void formerPrimaryBuildsTheIndexThatItsDryRunOnlyMeasured() {
    ServerFixture primary =
        ServerFixture.startPrimary("CREATE TABLE invoice (id INT PRIMARY KEY, status INT)");
    new RouterFixture(primary).insertRows("invoice", 10, "%1$d, 1");
    ServerFixture formerPrimary = ServerFixture.startReplica();
    formerPrimary.replicateFrom(primary);
    SchemaChange change = primary.resolveDdl("ALTER TABLE invoice ADD INDEX (status)");
    RowStore rows = formerPrimary.context.rows();
    Validation dryRun =
        rows.startValidation(
            rows.findTable("invoice"), (TableChange.Alter) change.tables().getFirst(), null);
    dryRun.markDryRun();
    assertThat(dryRun.runStep()).isTrue();

    primary.await(primary.submitChange(change, 0));
    formerPrimary.replicateFrom(primary);
    formerPrimary.runUntilIdle();

    assertThat(
            new RouterFixture(formerPrimary).queryRows("SELECT id FROM invoice WHERE status = 1"))
        .hasSize(10);
  }

  @Test
  void malformedChangeIsRejected() {
    var response =
        (ControlResponse.ChangeOutcomes)
            server.call(new ControlRequest.ApplySchemaChanges(0, false, List.of(new byte[] {9})));
    assertRejected(response.outcomes().getFirst(), SqlError.MALFORMED_PACKET);
  }

  private List<SchemaChange> resolveCreations(int tableCount) {
    return IntStream.range(0, tableCount)
        .mapToObj(number -> server.resolveDdl("CREATE TABLE t" + number + " (id INT PRIMARY KEY)"))
        .toList();
  }

  private void waitUntilNotBusy() {
    while (server.context.slices().isBusy()) {
      server.loop.advanceClock(Duration.ofMillis(100));
    }
  }

  private CompletableFuture<ChangeOutcome> submitAndScanPartly(String ddl) {
    var outcome = server.submitDdl(ddl);
    server.loop.runIteration();
    server.loop.runIteration();
    assertThat(server.log.lastIndex()).isEqualTo(server.log.commitIndex());
    return outcome;
  }

  private static void assertRejected(ChangeOutcome outcome, SqlError expected) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Rejected.class, rejected -> assertThat(rejected.error().error()).isEqualTo(expected));
  }
}
