package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryRequest.Execute;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.QueryResponse.NotPrimary;
import io.schemalog.protocol.query.QueryResponse.RouterBehind;
import io.schemalog.protocol.query.QueryResponse.Rows;
import io.schemalog.protocol.query.QueryResponse.ServerBehind;
import io.schemalog.protocol.query.QueryResponse.Term;
import io.schemalog.protocol.query.ReadMode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class QueryGuardTest {
  private final ServerFixture primary =
      ServerFixture.startPrimary(
          "CREATE TABLE parcel (id INT PRIMARY KEY, sender INT, receiver INT)",
          "CREATE TABLE other (id INT PRIMARY KEY)");
  private final RouterFixture router = new RouterFixture(primary);

  @Test
  void refusesPlanFromBeforeChange() {
    Execute stale = router.plan("SELECT * FROM parcel");
    primary.applyDdl("ALTER TABLE parcel MODIFY receiver INT AFTER id");
    assertThat(primary.await(router.submit(stale)))
        .isEqualTo(new RouterBehind(stale.correlationId(), primary.state.getSchemaIndex()));
  }

  @Test
  void refusesPlanFromBeforeTruncateDespiteEqualFingerprint() {
    Execute stale = router.plan("SELECT * FROM parcel");
    primary.applyDdl("TRUNCATE parcel");
    assertThat(primary.await(router.submit(stale))).isInstanceOf(RouterBehind.class);
  }

  @Test
  void refusesPlanForDroppedTable() {
    Execute stale = router.plan("SELECT * FROM parcel");
    primary.applyDdl("DROP TABLE parcel");
    assertThat(primary.await(router.submit(stale))).isInstanceOf(RouterBehind.class);
  }

  @Test
  void runsOldPlanWhenOnlyAnotherTableChanged() {
    Execute read = router.plan("SELECT * FROM parcel");
    primary.applyDdl("ALTER TABLE other ADD note INT");
    assertThat(primary.await(router.submit(read))).isInstanceOf(Rows.class);
  }

  @Test
  void laggingReplicaNamesItsFingerprintUnlessTableWasReplaced() {
    ServerFixture replica = ServerFixture.startReplica();
    replica.replicateFrom(primary);
    Fingerprint oldFingerprint = router.plan("SELECT * FROM parcel").fingerprint();
    primary.applyDdl("ALTER TABLE parcel ADD note INT");
    ServerBehind altered =
        (ServerBehind)
            new RouterFixture(replica)
                .submit(router.plan("SELECT * FROM parcel", ReadMode.REPLICA))
                .getNow(null);
    assertThat(altered.fingerprint()).isEqualTo(oldFingerprint);

    primary.applyDdl("TRUNCATE other");
    ServerBehind replaced =
        (ServerBehind)
            new RouterFixture(replica)
                .submit(router.plan("SELECT * FROM other", ReadMode.REPLICA))
                .getNow(null);
    assertThat(replaced.fingerprint()).isNull();
  }

  @Test
  void recoveringServerAnswersNothing() {
    ServerFixture recovering = new ServerFixture();
    recovering.replicateFrom(primary);
    RouterFixture connection = new RouterFixture(recovering);
    assertThat(connection.submit("SELECT * FROM parcel").getNow(null))
        .isInstanceOf(ServerBehind.class);
    assertThat(connection.submit(1, new QueryRequest.GetTerm(1)).getNow(null))
        .isEqualTo(new Term(1, 0));
  }

  @Test
  void ordersWriteAfterLoggedChangeWithoutHoldingReadsOrOtherTables() {
    var change = primary.submitDdl("ALTER TABLE parcel MODIFY receiver INT AFTER id");
    primary.runWithoutCommitting();
    long changeIndex = primary.log.lastIndex();
    var write = router.submit("INSERT INTO parcel VALUES (1, 2, 3)");
    assertThat(primary.log.lastIndex()).isEqualTo(changeIndex);
    assertThat(router.submit("SELECT * FROM parcel").getNow(null)).isInstanceOf(Rows.class);
    router.submit("INSERT INTO other VALUES (1)");
    assertThat(primary.log.lastIndex()).isEqualTo(changeIndex + 1);

    assertThat(primary.await(change)).isInstanceOf(ChangeOutcome.Saved.class);
    assertThat(primary.await(write)).isInstanceOf(RouterBehind.class);
    assertThat(router.queryRows("SELECT * FROM parcel")).isEmpty();
  }

  @Test
  void readIndexReadFailsOnDeposedPrimary() {
    var read = router.submit(router.plan("SELECT * FROM parcel", ReadMode.READ_INDEX));
    primary.runWithoutCommitting();
    assertThat(read).isNotDone();
    primary.log.becomeReplica();
    assertThat(primary.await(read)).isInstanceOf(NotPrimary.class);
  }

  @Test
  void witnessedReadReturnsRowsWithTermAtOnce() {
    router.write("INSERT INTO parcel VALUES (1, 2, 3)");
    assertThat(((Rows) router.submit("SELECT * FROM parcel").getNow(null)).term())
        .isEqualTo(primary.log.term());
  }

  @Test
  void scanInSlicesKeepsItsSnapshotAcrossDrop() {
    router.insertRows("parcel", 30_000, "%1$d, 1, 1");
    var scan = router.submit("SELECT SUM(sender) FROM parcel");
    var drop = primary.submitDdl("DROP TABLE parcel");
    primary.loop.runIteration();
    primary.log.commitAndConfirm();
    assertThat(primary.context.rows().getTableCount()).isOne();
    assertThat(scan).isNotDone();
    assertThat(primary.await(drop)).isInstanceOf(ChangeOutcome.Saved.class);
    assertThat(router.decodeRows(primary.await(scan))).containsExactly("30000");
    assertThat(primary.context.rows().getSizeBytes()).isZero();
  }

  @Test
  void refusesAReplicaReadBeyondMaxReplicaLag() {
    ServerFixture lagging = ServerFixture.startPrimary("CREATE TABLE stock (id INT PRIMARY KEY)");
    lagging.log.becomeReplica();
    lagging.log.millisWithoutLeader = Duration.ofMinutes(6).toMillis();

    assertThat(new RouterFixture(lagging).call("SELECT id FROM stock"))
        .isInstanceOf(QueryResponse.ServerBehind.class);
  }

  @Test
  void primaryWithoutRecentContactConfirmsItsTermForAReplicaRead() {
    ServerFixture paused = ServerFixture.startPrimary("CREATE TABLE stock (id INT PRIMARY KEY)");
    RouterFixture reader = new RouterFixture(paused);
    paused.log.leaseAgeMillis = Duration.ofMinutes(6).toMillis();

    var response = reader.submit(reader.plan("SELECT id FROM stock", ReadMode.REPLICA));

    assertThat(response).isNotDone();
    assertThat(paused.await(response)).isInstanceOf(QueryResponse.Rows.class);
  }
}
