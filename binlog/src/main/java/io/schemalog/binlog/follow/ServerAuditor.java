package io.schemalog.binlog.follow;

import io.schemalog.binlog.follow.ContinuityCheck.Continuity;
import io.schemalog.binlog.follow.TailerProgress.VerifiedSource;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.ServerRecord;
import io.schemalog.binlog.topology.ServerRecords;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.binlog.topology.SharedSession;
import io.schemalog.binlog.topology.Topology;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.protocol.rpc.Deadline;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains one server's {@link ServerRecord} while a verified primary is followed. One thread
 * compares every transaction as the server logs it. Saving waits for that, so a second thread
 * handles those whose comparison may have to search old files.
 */
final class ServerAuditor {
  private static final Logger LOG = LoggerFactory.getLogger(ServerAuditor.class);
  private static final Duration START_INTERVAL = Duration.ofMillis(20);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int MAX_DOUBLING_COUNT = 10;
  private static final int MIN_REPORTED_FAILURE_COUNT = 5;

  /** The primary and the connection to the server during which results are valid. */
  private record Scope(VerifiedSource source, long connectionNumber) {}

  @FunctionalInterface
  private interface Audit {
    void runAudit(Scope scope)
        throws IOException, SQLException, UnfollowableException, InterruptedException;
  }

  private final TailerContext context;
  private final ServerRecords records;
  private final int server;

  /** What the server had before the primary did. */
  private volatile GtidSet deferred = GtidSet.EMPTY;

  private volatile @Nullable String problem;
  private volatile boolean hasErrantRows;
  private int failureCount;

  ServerAuditor(TailerContext context, int server) {
    this.context = context;
    this.records = context.monitor().getRecords();
    this.server = server;
  }

  void auditNewTransactions() {
    repeatAudit(
        scope ->
            SharedSession.<UnfollowableException>runTask(
                context.shard(),
                context.shard().getAddress(server),
                session -> compareContinuously(scope, session)),
        failure ->
            problem =
                ++failureCount < MIN_REPORTED_FAILURE_COUNT
                    ? null
                    : "its binary log cannot be compared: " + failure);
  }

  void auditDeferredTransactions() {
    repeatAudit(this::compareDeferred, _ -> {});
  }

  /** Returns why the comparison, for which saving waits, keeps failing, or null. */
  @Nullable String findProblem() {
    return problem;
  }

  /** Returns whether a transaction that only the server has may change a tracked value. */
  boolean hasErrantRows() {
    return hasErrantRows;
  }

  /** Runs {@code audit} in each scope until the thread is interrupted, and logs its failures. */
  private void repeatAudit(Audit audit, Consumer<String> onFailure) {
    String lastFailure = "";
    try {
      while (true) {
        Thread.sleep(START_INTERVAL);
        VerifiedSource source = context.progress().getVerifiedSource();
        Scope scope =
            source == null ? null : new Scope(source, context.getConnectionNumber(server));
        if (scope == null || !isCurrent(scope)) {
          context.monitor().awaitChange(context.monitor().getTopology());
          continue;
        }
        try {
          audit.runAudit(scope);
        } catch (IOException | SQLException | UnfollowableException | RuntimeException e) {
          String failure = TopologyMonitor.describeFailure(e);
          if (isCurrent(scope)) {
            if (!failure.equals(lastFailure)) {
              LOG.info(
                  "cannot compare the binary log of {}: {}",
                  context.shard().getAddress(server),
                  failure);
            }
            lastFailure = failure;
            onFailure.accept(failure);
            Thread.sleep(RETRY_DELAY);
          }
        }
      }
    } catch (InterruptedException _) {
      // The term has ended.
    }
  }

  private boolean isCurrent(Scope scope) {
    Topology.Observation observation = context.monitor().getTopology().servers().get(server);
    return !Thread.currentThread().isInterrupted()
        && context.isFollowed(scope.source())
        && observation.state() != null
        && observation.connectionNumber() == scope.connectionNumber();
  }

  private void compareContinuously(Scope scope, MysqlSession session)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    int source = scope.source().server();
    ContinuityCheck check = new ContinuityCheck(context, server, session);
    if (check.getUuid().equals(scope.source().uuid())) {
      problem = null;
      markPrimary(check, scope);
      return;
    }
    check.updateRecord(
        check.readContinuity(), /* hasWitness= */ true, context.findPurgedSet(source));
    ServerRecord record = records.getRecord(check.getUuid());
    GtidSet purged = session.queryPurgedSet();
    GtidSet errant = session.queryExecutedSet();
    try (MysqlSession primary = context.openSession(source)) {
      errant = errant.subtract(primary.queryExecutedAndOwnedSet());
      purged = purged.addAll(primary.queryPurgedSet());
    }
    deferred = errant;
    GtidSet skipped = record.compared().addAll(record.missing()).addAll(errant).addAll(purged);
    try (LogComparison comparison =
        new LogComparison(context, server, source, skipped, () -> !isCurrent(scope))) {
      do {
        for (Deadline checkDue = Deadline.after(CHECK_INTERVAL); !checkDue.hasPassed(); ) {
          recordResult(check.getUuid(), comparison.compareNext(), scope);
        }
        failureCount = 0;
        problem = null;
      } while (advanceMark(check, source));
    }
  }

  /** After a break, the tailer connects again and decides. */
  private void markPrimary(ContinuityCheck check, Scope scope)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    while (isCurrent(scope)) {
      if (check.readContinuity() == Continuity.INTACT) {
        check.updateRecord(Continuity.INTACT, /* hasWitness= */ false, GtidSet.EMPTY);
      }
      Thread.sleep(CHECK_INTERVAL);
    }
  }

  /** Returns false if the comparison must start again. */
  private boolean advanceMark(ContinuityCheck check, int source)
      throws IOException, SQLException, UnfollowableException {
    Continuity continuity = check.readContinuity();
    check.updateRecord(continuity, /* hasWitness= */ true, context.findPurgedSet(source));
    return continuity == Continuity.INTACT;
  }

  private void recordResult(String uuid, LogComparison.@Nullable Result result, Scope scope) {
    if (result == null || !isCurrent(scope)) {
      return;
    } else if (result.verdict() == Verdict.UNKNOWN) {
      addDeferred(result.gtid());
    }
    records.updateRecord(uuid, record -> result.verdict().updateRecord(record, result.gtid()));
  }

  private synchronized void addDeferred(Gtid gtid) {
    deferred = deferred.add(gtid);
  }

  private void compareDeferred(Scope scope)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    int source = scope.source().server();
    hasErrantRows = false;
    int recheckCount = 0;
    Deadline recheckDue = Deadline.after(Duration.ZERO);
    for (; isCurrent(scope); Thread.sleep(CHECK_INTERVAL)) {
      Topology topology = context.monitor().getTopology();
      ServerState state = topology.findState(server);
      ServerState primary = topology.findState(source);
      if (state == null || primary == null || state.uuid().equals(primary.uuid())) {
        continue;
      }
      ServerRecord record = records.getRecord(state.uuid());
      GtidSet retained = state.executed().subtract(state.purged()).subtract(record.compared());
      GtidSet comparable = retained.intersect(primary.executed()).subtract(primary.purged());
      GtidSet unapplied = comparable.intersect(record.missing());
      GtidSet selected = comparable.intersect(deferred).subtract(unapplied);
      if (unapplied.isEmpty()) {
        recheckCount = 0;
        recheckDue = Deadline.after(Duration.ZERO);
      } else if (recheckDue.hasPassed()) {
        selected = selected.addAll(unapplied);
        recheckDue =
            Deadline.after(
                RETRY_DELAY.multipliedBy(1L << Math.min(recheckCount++, MAX_DOUBLING_COUNT)));
      }
      if (!selected.isEmpty()) {
        LogComparison.compareTransactions(
            context,
            server,
            source,
            selected,
            () -> !isCurrent(scope),
            result -> recordResult(state.uuid(), result, scope));
      }
      GtidSet errant =
          retained.intersect(deferred).selectOrigin(state.uuid()).subtract(primary.executed());
      hasErrantRows = !errant.isEmpty() && (hasErrantRows || !acceptErrant(state, errant, scope));
    }
  }

  /**
   * Accepts the server's own transactions {@code errant}, such as a {@code FLUSH}, up to the first
   * that may change rows. The primary may get their GTIDs only after they are purged.
   */
  private boolean acceptErrant(ServerState state, GtidSet errant, Scope scope)
      throws IOException, SQLException, UnfollowableException {
    ServerFacts facts = context.createFacts(server);
    TransactionJudge judge = new TransactionJudge(context, facts, facts);
    return SummaryReader.visitTransactions(
        context.shard().getConnector(server, TailSession.SILENCE_TIMEOUT),
        context.shard().getDatabase(),
        errant,
        () -> !isCurrent(scope),
        summary -> {
          if (judge.mayChangeRows(summary)) {
            return false;
          }
          recordResult(
              state.uuid(), new LogComparison.Result(summary.getGtid(), Verdict.EQUAL), scope);
          return true;
        });
  }
}
