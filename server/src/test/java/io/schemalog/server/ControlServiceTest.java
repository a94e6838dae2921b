package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlRequest.DescribeTables;
import io.schemalog.protocol.control.ControlRequest.GetDefinition;
import io.schemalog.protocol.control.ControlRequest.GetHistory;
import io.schemalog.protocol.control.ControlRequest.GetStatus;
import io.schemalog.protocol.control.ControlRequest.ListTables;
import io.schemalog.protocol.control.ControlRequest.Prune;
import io.schemalog.protocol.control.ControlRequest.ReadRecords;
import io.schemalog.protocol.control.ControlRequest.WriteRecord;
import io.schemalog.protocol.control.ControlRequest.WriteRecords;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ControlResponse.Done;
import io.schemalog.protocol.control.ControlResponse.ForeignPosition;
import io.schemalog.protocol.control.ControlResponse.History;
import io.schemalog.protocol.control.ControlResponse.NotLeader;
import io.schemalog.protocol.control.ControlResponse.PositionPruned;
import io.schemalog.protocol.control.ControlResponse.RecordConflict;
import io.schemalog.protocol.control.ControlResponse.RecordWritten;
import io.schemalog.protocol.control.ControlResponse.Records;
import io.schemalog.protocol.control.ControlResponse.Status;
import io.schemalog.protocol.control.ControlResponse.Tables;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.protocol.control.RecordUpdate;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.control.SystemRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ControlServiceTest {
  private final ServerFixture server =
      ServerFixture.startPrimary("CREATE TABLE item (id INT PRIMARY KEY)");

  @Test
  void onlyOneOfTwoCompareAndSetsSucceeds() {
    var first = server.send(new WriteRecord("rollout/1", SystemRecord.ABSENT, new byte[] {1}));
    var second = server.send(new WriteRecord("rollout/1", SystemRecord.ABSENT, new byte[] {2}));
    long version = ((RecordWritten) server.await(first)).version();
    assertThat(((RecordConflict) server.await(second)).current().value()).containsExactly(1);
    server.call(new WriteRecord("sequence", SystemRecord.ABSENT, new byte[0]));
    assertThat(((Records) server.call(new ReadRecords("rollout/"))).records())
        .extracting(SystemRecord::version)
        .containsExactly(version);
    assertThat(server.call(new WriteRecord("rollout/1", version, null)))
        .isInstanceOf(RecordWritten.class);
    assertThat(((Records) server.call(new ReadRecords("rollout/"))).records()).isEmpty();
  }

  @Test
  void updatesAreWrittenOnlyIfTheirGuardSucceeds() {
    server.call(new WriteRecord("rollout/old", SystemRecord.ABSENT, new byte[0]));
    WriteRecord guard = new WriteRecord("rollout/guard", SystemRecord.ABSENT, new byte[0]);
    List<RecordUpdate> updates =
        List.of(
            new RecordUpdate("rollout/old", null), new RecordUpdate("rollout/new", new byte[0]));

    assertThat(server.call(new WriteRecords(guard, updates))).isInstanceOf(RecordWritten.class);
    assertThat(server.call(new WriteRecords(guard, List.of(new RecordUpdate("rollout/new", null)))))
        .isInstanceOf(RecordConflict.class);
    assertThat(((Records) server.call(new ReadRecords("rollout/"))).records())
        .extracting(SystemRecord::key)
        .containsExactly("rollout/guard", "rollout/new");
  }

  @Test
  void timeLookupWaitsForALoggedChange() {
    var change = server.submitDdl("ALTER TABLE item ADD a INT");
    server.runWithoutCommitting();
    assertThat(server.log.lastIndex()).isGreaterThan(server.state.getAppliedIndex());

    ControlRequest request = new ControlRequest.GetDefinitionAtTime("item", Long.MAX_VALUE / 2);
    var lookup = server.send(request);
    server.log.completeConfirmations();
    server.runWithoutCommitting();
    assertThat(lookup).isNotDone();

    server.await(change);
    assertThat(server.await(lookup)).isEqualTo(server.call(request));
  }

  @Test
  void definitionLookupDistinguishesFoundPrunedAndForeign() {
    LogPosition created = server.state.getAppliedPosition();
    LogPosition altered =
        ((ChangeOutcome.Saved) server.applyDdl("ALTER TABLE item ADD a INT")).position();
    server.applyDdl("ALTER TABLE item ADD b INT");
    assertThat(countColumnsAt(created)).isEqualTo(1);
    assertThat(server.call(new Prune(altered))).isEqualTo(new Done());

    assertThat(server.log.prunedThroughIndex).isEqualTo(altered.index() - 1);
    assertThat(countColumnsAt(altered)).isEqualTo(2);
    assertThat(server.call(new GetDefinition("item", created)))
        .isEqualTo(new PositionPruned(altered));
    assertThat(server.call(new GetDefinition("item", new LogPosition(0, 9, altered.index()))))
        .isInstanceOf(ForeignPosition.class);
    assertThat(server.call(new Prune(new LogPosition(0, 1, 999))))
        .isInstanceOf(ForeignPosition.class);
    assertThat(((History) server.call(new GetHistory("item", 0))).items())
        .extracting(HistoryItem::ddl)
        .containsExactly(
            "CREATE TABLE item (id INT PRIMARY KEY)",
            "ALTER TABLE item ADD a INT",
            "ALTER TABLE item ADD b INT");
  }

  @Test
  void prunesByAgeAndKeepsOldRowsReadable() {
    RouterFixture router = new RouterFixture(server);
    router.write("INSERT INTO item VALUES (1)");
    server.applyDdl("ALTER TABLE item ADD a INT DEFAULT 4");
    LogPosition last = server.state.getAppliedPosition();
    for (int check = 0; check < 3; check++) {
      server.loop.advanceClock(Duration.ofSeconds(10));
      server.runUntilIdle();
    }
    assertThat(server.state.getPruneFloor()).isEqualTo(last);
    assertThat(server.state.getHistory().getVersions("item")).hasSize(1);
    assertThat(router.queryRows("SELECT * FROM item")).containsExactly("1|4");
  }

  @Test
  void ageDoesNotPrunePastTheLastEventAfterRestore() throws IOException {
    new RouterFixture(server).write("INSERT INTO item VALUES (1)");
    LogPosition lastEvent = server.state.getAppliedPosition();
    server.log.becomeReplica();
    server.log.becomePrimary();
    server.log.becomeReplica();
    LogPosition last = server.state.getAppliedPosition();
    var checkpoint = new ByteArrayInputStream(server.writeCheckpoint());
    server.machine.readCheckpoint(last.index(), last.term(), checkpoint).run();
    server.log.becomePrimary();

    server.loop.advanceClock(Duration.ofSeconds(10));
    server.runUntilIdle();

    assertThat(server.state.getPruneFloor()).isEqualTo(lastEvent);
  }

  @Test
  void historyOfMultiTableChangeSendsItsTextOnce() {
    server.applyDdl("CREATE TABLE other (id INT PRIMARY KEY)");
    long afterIndex = server.state.getAppliedIndex();
    String ddl = "DROP TABLE item, other /* " + "x".repeat(1_000) + " */";
    server.applyDdl(ddl);
    History history = (History) server.call(new GetHistory(null, afterIndex));
    assertThat(history.items()).extracting(HistoryItem::ddl).containsExactly(ddl, ddl);
    assertThat(ControlResponse.CODEC.toBytes(history).length).isLessThan(2 * ddl.length());
  }

  @Test
  void replicaRedirectsLinearizableRequests() {
    server.log.becomeReplica();
    assertThat(server.call(new DescribeTables(List.of("item"))))
        .isEqualTo(new NotLeader(server.log.term(), 1));
    assertThat(((Tables) server.call(new ListTables())).tables()).containsOnlyKeys("item");
    assertThat(((Status) server.call(new GetStatus())).role()).isEqualTo(ServerRole.REPLICA);
  }

  private int countColumnsAt(LogPosition position) {
    return ((Tables) server.call(new GetDefinition("item", position)))
        .tables()
        .get("item")
        .definition()
        .columns()
        .size();
  }
}
