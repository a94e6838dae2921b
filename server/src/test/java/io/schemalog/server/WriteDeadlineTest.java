package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlRequest.ApplySchemaChanges;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.query.QueryRequest.Commit;
import io.schemalog.protocol.query.QueryRequest.Execute;
import io.schemalog.protocol.query.QueryRequest.GetClock;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.QueryResponse.Clock;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.protocol.query.RequestId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a write's deadline, a read shows whether it will ever be applied. */
class WriteDeadlineTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final String DEBIT = "UPDATE account SET balance = balance - 30 WHERE id = 1";
  private static final String GET_BALANCE = "SELECT balance FROM account WHERE id = 1";

  private final ServerFixture server =
      ServerFixture.startPrimary(
          "CREATE TABLE account (id INT PRIMARY KEY, balance INT)",
          "CREATE TABLE other (id INT PRIMARY KEY)");
  private final RouterFixture router = new RouterFixture(server);

  @BeforeEach
  void insertAccounts() {
    router.insertRows("account", 1000, "%1$d, 100");
  }

  @Test
  void refusesAWriteThatArrivesLate() {
    Execute write = planWithDeadline(DEBIT);
    server.loop.runFor(TIMEOUT);

    assertRefused(server.await(router.submit(write)));
  }

  @Test
  void refusesACommitThatArrivesLate() {
    router.begin().write(DEBIT);
    Commit planned = router.planCommit();
    Commit commit =
        new Commit(
            planned.correlationId(), planned.transactionId(), addDeadline(planned.requestId()));
    server.loop.runFor(TIMEOUT);

    assertRefused(server.await(router.submit(commit.correlationId(), commit)));
  }

  @Test
  void refusesAWriteThatGetsItsLockLate() {
    RouterFixture holder = new RouterFixture(server).begin();
    holder.write(DEBIT);
    var response = router.submit(planWithDeadline(DEBIT));
    server.loop.runFor(TIMEOUT);
    holder.rollBack();

    assertRefused(server.await(response));
  }

  @Test
  void refusesAWriteThatWaitedWhileTheMachineWasSuspended() {
    RouterFixture holder = new RouterFixture(server).begin();
    holder.write(DEBIT);
    var response = router.submit(planWithDeadline(DEBIT));
    server.loop.stepWallClock(TIMEOUT);
    holder.rollBack();

    assertRefused(server.await(response));
    assertThat(server.await(router.submit(planWithDeadline(DEBIT))))
        .isInstanceOf(QueryResponse.Written.class);
  }

  @Test
  void refusesASchemaChangeThatArrivesAfterASuspension() {
    var truncate =
        addDeadline(ApplySchemaChanges.of(0, List.of(server.resolveDdl("TRUNCATE account"))));
    server.loop.stepWallClock(TIMEOUT);

    assertThat(server.call(truncate))
        .isEqualTo(new ControlResponse.ChangeOutcomes(List.of(new ChangeOutcome.Absent())));
  }

  @Test
  void wallClockThatIsSetBackExtendsNoDeadline() {
    Execute write = planWithDeadline(DEBIT);
    server.loop.stepWallClock(Duration.ofHours(-1));
    server.loop.runFor(TIMEOUT);

    assertRefused(server.await(router.submit(write)));
  }

  @Test
  void answersALateRetryOfAnAppliedWrite() {
    Execute write = planWithDeadline(DEBIT);
    QueryResponse first = server.await(router.submit(write));
    server.loop.runFor(TIMEOUT);

    assertThat(server.await(router.submit(write))).isEqualTo(first);
    assertThat(router.queryRows(GET_BALANCE)).containsExactly("70");
  }

  @Test
  void refusesReadsOfATableWhoseLoggedWriteIsOverdue() {
    router.submit(planWithDeadline(DEBIT));
    assertThat(router.decodeRows(readWithoutCommit(GET_BALANCE))).containsExactly("100");
    server.loop.runFor(TIMEOUT);

    assertThat(readWithoutCommit(GET_BALANCE)).isInstanceOf(QueryResponse.ServerBehind.class);
    assertThat(router.decodeRows(readWithoutCommit("SELECT id FROM other"))).isEmpty();
    server.runUntilIdle();
    assertThat(router.queryRows(GET_BALANCE)).containsExactly("70");
  }

  @Test
  void declinesAQuorumReadLongAfterTheLastLeader() {
    server.log.becomeReplica();
    server.log.millisWithoutLeader = 1_000;
    assertThat(server.await(router.submit(router.plan(GET_BALANCE, ReadMode.QUORUM))))
        .isInstanceOf(QueryResponse.Rows.class);
    server.log.millisWithoutLeader = 8_000;
    assertThat(server.await(router.submit(router.plan(GET_BALANCE, ReadMode.QUORUM))))
        .isInstanceOf(QueryResponse.ServerBehind.class);
  }

  @Test
  void refusesASchemaChangeThatArrivesLate() {
    var truncate =
        addDeadline(ApplySchemaChanges.of(0, List.of(server.resolveDdl("TRUNCATE account"))));
    server.loop.runFor(TIMEOUT);

    assertThat(server.call(truncate))
        .isEqualTo(new ControlResponse.ChangeOutcomes(List.of(new ChangeOutcome.Absent())));
    assertThat(router.queryRows(GET_BALANCE)).containsExactly("100");
  }

  @Test
  void extendsTheDeadlineOfASchemaChangeThatIsRepeated() {
    var truncate =
        addDeadline(ApplySchemaChanges.of(0, List.of(server.resolveDdl("TRUNCATE account"))));
    server.loop.runFor(TIMEOUT);

    var first = server.send(truncate);
    assertThat(server.call(addDeadline(truncate))).isEqualTo(first.getNow(null));
    assertThat(router.queryRows(GET_BALANCE)).isEmpty();
  }

  @Test
  void declinesAQuorumReadWithoutALeaseAlthoughTheLeaderIsHeard() {
    server.log.leaseAgeMillis = 5_000;

    assertThat(server.await(router.submit(router.plan(GET_BALANCE, ReadMode.QUORUM))))
        .isInstanceOf(QueryResponse.ServerBehind.class);
  }

  @Test
  void logsALateWriteOnlyAfterQuorumReadsAreSuspended() {
    long lastIndex = server.log.lastIndex();
    server.log.acknowledgesSuspension = false;
    var response = router.submit(planWithDeadline(DEBIT));
    server.loop.runFor(TIMEOUT.dividedBy(4));
    assertThat(server.log.lastIndex()).isEqualTo(lastIndex);

    server.log.acknowledgesSuspension = true;
    server.loop.runFor(TIMEOUT.dividedBy(4));
    assertThat(server.await(response)).isInstanceOf(QueryResponse.Written.class);
  }

  private void assertRefused(QueryResponse response) {
    assertThat(response).isInstanceOf(Clock.class);
    assertThat(router.queryRows(GET_BALANCE)).containsExactly("100");
  }

  private QueryResponse readWithoutCommit(String sql) {
    var response = router.submit(router.plan(sql, ReadMode.READ_INDEX));
    server.log.completeConfirmations();
    return response.getNow(null);
  }

  private ApplySchemaChanges addDeadline(ApplySchemaChanges request) {
    var clock = (ControlResponse.Clock) server.send(new ControlRequest.GetClock()).getNow(null);
    return request.withDeadline(clock.nanos() + TIMEOUT.toNanos());
  }

  private RequestId addDeadline(RequestId id) {
    Clock clock = (Clock) router.submit(0, new GetClock(0)).getNow(null);
    return id.withDeadline(clock.nanos() + TIMEOUT.toNanos());
  }

  private Execute planWithDeadline(String sql) {
    Execute write = router.plan(sql);
    return RouterFixture.copyWrite(write, addDeadline(write.requestId()));
  }
}
