package io.schemalog.binlog.follow;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.leader.LeaderTerm;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.state.EndCheck;
import io.schemalog.agent.state.SystemRecords;
import io.schemalog.binlog.schema.FirstDefinitions;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.RowLimit;
import io.schemalog.binlog.source.SourceState;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.binlog.topology.ServerTurns;
import io.schemalog.binlog.topology.Topology;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.history.ChangeCheck;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.replication.LogReader;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows MySQL on a thread of its own while this member leads. Each connection starts from the
 * applied log alone, so a new leader and a new primary are handled alike. A stopped shard is tried
 * again too, with every check, and continues only if its cause is gone.
 */
public final class Tailer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Tailer.class);
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(200);
  private static final Duration STOPPED_RETRY_DELAY = Duration.ofSeconds(3);

  /** For statements that may wait for a lock. */
  static final Duration QUERY_TIMEOUT = Duration.ofMinutes(1);

  private static final ServerTurns ATTACH_TURNS = new ServerTurns(2, Duration.ofMinutes(10));
  private static final ServerTurns CHECK_TURNS = new ServerTurns(3, Duration.ofSeconds(30));

  private static final int MAX_REASON_LENGTH = 2_000;
  private static final String NO_PRIMARY_REASON = "no MySQL server that answers is a primary";

  private final TailerContext context;
  private final List<Thread> threads = new ArrayList<>();
  private final Map<Integer, ServerAuditor> auditors = new ConcurrentHashMap<>();

  /** {@code applied} and {@code history} must reflect an entry before its proposal completes. */
  public Tailer(
      MysqlShard shard,
      EventLoop loop,
      LeaderTerm term,
      Supplier<AppliedSource> applied,
      Supplier<SchemaHistory> history,
      Supplier<SystemRecords> records,
      LogReader log,
      Path spoolDirectory,
      RowLimit rowLimit) {
    TopologyMonitor monitor = new TopologyMonitor(shard, () -> applied.get().getSavedSet());
    LogAppender appender = new LogAppender(loop, term);
    context =
        new TailerContext(
            shard,
            monitor,
            appender,
            new RecordWriter(monitor.getRecords(), records, appender),
            new TailerProgress(),
            applied,
            history,
            log,
            spoolDirectory,
            rowLimit);
    addThread("tailer-" + shard.shard(), this::followUntilClosed);
    addThread("mysql-records-" + shard.shard(), context.recordWriter()::saveUntilInterrupted);
  }

  private ServerAuditor getAuditor(int server) {
    return auditors.computeIfAbsent(server, _ -> new ServerAuditor(context, server));
  }

  private void addThread(String name, Runnable task) {
    threads.add(Thread.ofPlatform().name(name).daemon().unstarted(task));
  }

  /** Called once all entries of earlier terms are applied. */
  public void start() {
    context.recordWriter().loadRecords(context.applied().get());
    context.monitor().start();
    String suffix = "auditor-" + context.shard().shard() + "-";
    context
        .monitor()
        .runForEachServer(
            Thread.ofPlatform().name("mysql-" + suffix, 0).daemon(),
            server -> getAuditor(server).auditNewTransactions());
    context
        .monitor()
        .runForEachServer(
            Thread.ofPlatform().name("mysql-deferred-" + suffix, 0).daemon(),
            server -> getAuditor(server).auditDeferredTransactions());
    threads.forEach(Thread::start);
  }

  public TopologyMonitor getMonitor() {
    return context.monitor();
  }

  /** Reads all definitions again, unless that has been done since {@code attachedIndex}. */
  public void requestResync(long attachedIndex) {
    context.progress().setResyncIndex(attachedIndex);
  }

  /** Logs the invalidation between two transactions, unless it is saved or its table is absent. */
  public void requestInvalidation(ControlRequest.InvalidateTable request) {
    context.progress().getInvalidations().add(request);
  }

  /** While {@code isFull}, DDL that adds a definition stops the shard. */
  public void setHistoryFull(boolean isFull) {
    context.progress().setHistoryFull(isFull);
  }

  /** Returns the followed server once its history is verified, or else null. */
  public @Nullable Address findVerifiedServer() {
    TailerProgress.VerifiedSource source = context.progress().getVerifiedSource();
    return source == null ? null : context.shard().getAddress(source.server());
  }

  /** See {@link Topology#findCoveredMillis}. */
  public @Nullable Long findCoveredMillis() {
    GtidSet saved = context.applied().get().getSavedSet();
    return context.monitor().getTopology().findCoveredMillis(saved, context.monitor().getSource());
  }

  public EndCheck createEndCheck() {
    return new SourceEndCheck(context);
  }

  public SourceStatus getStatus() {
    AppliedSource applied = context.applied().get();
    Topology topology = context.monitor().getTopology();
    int source = context.monitor().getSource();
    ServerState primary = topology.findState(source);
    TailerProgress.Pending pending = context.progress().getPending();
    String waitReason = findWaitReason(topology, source);
    SourceStatus.State state =
        applied.stopReason() != null
            ? SourceStatus.State.STOPPED
            : waitReason != null
                ? SourceStatus.State.WAITING
                : needsDefinitions(applied)
                    ? SourceStatus.State.ATTACHING
                    : SourceStatus.State.FOLLOWING;
    long pendingNanos = pending == null ? 0 : System.nanoTime() - pending.startNanos();
    if (state == SourceStatus.State.FOLLOWING) {
      PendingAge age = context.progress().getPendingAge();
      pendingNanos =
          Math.max(pendingNanos, age.computeNanos(topology, source, applied.getSavedSet()));
    }
    return new SourceStatus(
        state,
        applied.stopReason() != null ? applied.stopReason() : waitReason,
        applied.attachedIndex(),
        applied.state() == null ? "" : applied.state().context().databaseCollation().name(),
        applied.getSavedSet().toString(),
        primary == null ? "" : primary.executed().subtract(applied.getSavedSet()).toString(),
        TimeUnit.NANOSECONDS.toMillis(pendingNanos),
        pending == null ? null : pending.ddl(),
        topology.describeServers(
            source,
            server -> getAuditor(server).findProblem(),
            server -> getAuditor(server).hasErrantRows()));
  }

  /** The tailer keeps reading a demoted primary, whose transactions its successor has too. */
  private @Nullable String findWaitReason(Topology topology, int source) {
    String reason = context.monitor().findOtherPrimary(topology, source);
    reason = reason != null ? reason : topology.findDetachedWriter(source);
    reason = reason != null ? reason : context.progress().getWaitReason();
    GtidSet saved = context.applied().get().getSavedSet();
    if (reason != null) {
      return reason;
    } else if (topology.findPrimary(saved, source) == Topology.NO_SERVER) {
      return NO_PRIMARY_REASON;
    }
    // Otherwise the pending transactions report the missing replicas.
    ServerState primary = topology.findState(source);
    return (primary != null && saved.containsAll(primary.executed()))
        ? topology.findPossibleSuccessor(source)
        : null;
  }

  /** Returns at once. The threads end soon, and append nothing more. */
  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    context.monitor().close();
  }

  private void followUntilClosed() {
    try {
      while (!context.monitor().hasPolledAll()) {
        Thread.sleep(RECONNECT_DELAY.dividedBy(10));
      }
      while (true) {
        Duration delay = followPrimary();
        context.appender().awaitApplied();
        Thread.sleep(delay);
      }
    } catch (InterruptedException _) {
      // The term has ended.
    }
  }

  /** Follows one server for as long as possible, and returns the delay before the next attempt. */
  private Duration followPrimary() throws InterruptedException {
    TopologyMonitor monitor = context.monitor();
    AppliedSource applied = context.applied().get();
    int source = monitor.getTopology().findPrimary(applied.getSavedSet(), monitor.getSource());
    monitor.setSource(source);
    monitor.getRecords().stopFollowing(applied.getStartedSet());
    if (applied.state() != null) {
      // The former leader may have ended before it logged the records.
      monitor
          .getRecords()
          .setBaseline(applied.attachedIndex(), applied.state().context().attachedSet(), null);
    }
    if (source == Topology.NO_SERVER) {
      setWaitReason(NO_PRIMARY_REASON);
      return RECONNECT_DELAY;
    }
    Address address = context.shard().getAddress(source);
    try {

      if (needsDefinitions(applied)) {
        try (ServerTurns.Turn turn = ATTACH_TURNS.awaitTurn(address)) {
          attach(source, applied, turn);
        }
      } else {
        try (ServerTurns.Turn turn = CHECK_TURNS.awaitTurn(address)) {
          new TailSession(context, source).followLog(turn);
        }
      }
      return Duration.ZERO;
    } catch (IOException | SQLException e) {
      setWaitReason("cannot read from " + address + ": " + TopologyMonitor.describeFailure(e));
      return RECONNECT_DELAY;
    } catch (UnfollowableException e) {
      stopShard(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      // Halting would only pass the same event to the next leader.
      LOG.error("shard {} cannot read the binary log of {}", context.shard().shard(), address, e);
      stopShard("cannot read the binary log of " + address + ": " + e);
    } finally {
      context.progress().setVerifiedSource(null);
    }
    return STOPPED_RETRY_DELAY;
  }

  private boolean needsDefinitions(AppliedSource applied) {
    return applied.state() == null
        || applied.attachedIndex() == context.progress().getResyncIndex();
  }

  private void attach(int source, AppliedSource applied, ServerTurns.Turn turn)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    LogFeed.Incarnation incarnation;
    MysqlConnector connector = context.shard().getConnector(source, QUERY_TIMEOUT);
    try (MysqlSession session = new MysqlSession(connector)) {
      ResumeCheck.checkRequirements(session, context.shard(), source);
      incarnation = LogFeed.Incarnation.query(session);
    }
    context.progress().setWaitReason(null);
    FirstDefinitions definitions =
        FirstDefinitions.read(connector, context.shard().getDatabase(), context.history().get());
    SourceGuard guard = createGuardAfterReading(source, connector, incarnation);
    SourceState start =
        definitions
            .state()
            .withFirstAnchors(
                new AnchorCheck(context, source, guard).readAnchors(definitions.state()));
    turn.close();
    guard.awaitMajority(start.executed(), null, /* ageNanos= */ 0);
    String uuid = requireNonNull(guard.checkSource().findState(source)).uuid();
    SchemaChange change = definitions.change();
    boolean hasEffect = context.history().get().check(change) instanceof ChangeCheck.Applicable;
    ByteWriter state = new ByteWriter();
    start.encode(state);
    context
        .appender()
        .append(
            new LogRecord.Attached(
                hasEffect ? change : null, state.toByteArray(), applied.state() != null));
    context.appender().awaitApplied();
    context
        .monitor()
        .getRecords()
        .setBaseline(context.applied().get().attachedIndex(), start.executed(), uuid);
  }

  /** Opening many tables can delay MySQL's answer to a poll, which must not discard the result. */
  private SourceGuard createGuardAfterReading(
      int source, MysqlConnector connector, LogFeed.Incarnation incarnation)
      throws IOException, SQLException, InterruptedException {
    Deadline deadline = Deadline.after(TailSession.SILENCE_TIMEOUT);
    while (context.monitor().getTopology().findState(source) == null && !deadline.hasPassed()) {
      Thread.sleep(RECONNECT_DELAY);
    }
    SourceGuard guard = new SourceGuard(context, source, /* isAttaching= */ true);
    try (MysqlSession session = new MysqlSession(connector)) {
      if (!LogFeed.Incarnation.query(session).equals(incarnation)) {
        throw new IOException("it has restarted, or has reset its binary log");
      }
    }
    return guard;
  }

  private void setWaitReason(String reason) {
    if (!reason.equals(context.progress().getWaitReason())) {
      LOG.warn("shard {} waits: {}", context.shard().shard(), reason);
      context.progress().setWaitReason(reason);
    }
  }

  private void stopShard(String fullReason) throws InterruptedException {
    String reason = fullReason.substring(0, Math.min(fullReason.length(), MAX_REASON_LENGTH));

    context.appender().awaitApplied();
    if (!reason.equals(context.applied().get().stopReason())) {
      LOG.error("shard {} is stopped: {}", context.shard().shard(), reason);
      context.appender().appendStopReason(reason);
    }
  }
}
