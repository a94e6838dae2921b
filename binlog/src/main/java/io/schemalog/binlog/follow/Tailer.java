package io.schemalog.binlog.follow;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.primary.PrimaryTerm;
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
import io.schemalog.binlog.topology.Topology;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.history.ChangeCheck;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.replication.LogReader;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

  private static final int MAX_REASON_LENGTH = 2_000;

  private final TailerContext context;
  private final List<Thread> threads = new ArrayList<>();

  /** {@code applied} and {@code history} must reflect an entry before its proposal completes. */
  public Tailer(
      MysqlShard shard,
      EventLoop loop,
      PrimaryTerm term,
      Supplier<AppliedSource> applied,
      Supplier<SchemaHistory> history,
      Supplier<SystemRecords> records,
      LogReader log,
      Path spoolDirectory,
      RowLimit rowLimit) {
    TopologyMonitor monitor = new TopologyMonitor(shard);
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
    for (int server = 0; server < MysqlSources.SERVER_COUNT; server++) {
      addThread(
          "mysql-auditor-" + shard.shard() + "-" + server,
          new ServerAuditor(context, server)::auditUntilInterrupted);
      addThread(
          "mysql-prior-auditor-" + shard.shard() + "-" + server,
          new PriorAuditor(context, server)::auditUntilInterrupted);
    }
  }

  private void addThread(String name, Runnable task) {
    threads.add(Thread.ofPlatform().name(name).daemon().unstarted(task));
  }

  /** Called once all entries of earlier terms are applied. */
  public void start() {
    SourceState state = context.applied().get().state();
    context.recordWriter().loadRecords();
    context.monitor().start(state == null ? null : state.executed());
    threads.forEach(Thread::start);
  }

  public TopologyMonitor getMonitor() {
    return context.monitor();
  }

  /** Reads all definitions again, unless that has been done since {@code attachedIndex}. */
  public void requestResync(long attachedIndex) {
    context.progress().setResyncIndex(attachedIndex);
  }

  /** While {@code isFull}, DDL that adds a definition stops the shard. */
  public void setHistoryFull(boolean isFull) {
    context.progress().setHistoryFull(isFull);
  }

  /** See {@link Topology#findCoveredMillis}. */
  public @Nullable Long findCoveredMillis() {
    GtidSet saved = context.applied().get().getSavedSet();
    return context.monitor().getTopology().findCoveredMillis(saved, context.monitor().getSource());
  }

  public SourceStatus getStatus() {
    AppliedSource applied = context.applied().get();
    Topology topology = context.monitor().getTopology();
    int source = context.monitor().getSource();
    ServerState primary = topology.findState(source);
    TailerProgress.Pending pending = context.progress().getPending();
    String waitReason = context.progress().getWaitReason();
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
        topology.describeServers(source, applied.getSavedSet()));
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
    monitor.setSource(source, applied.getSavedSet());
    if (source == Topology.NO_SERVER) {
      setWaitReason("no MySQL server that answers is a primary");
      return RECONNECT_DELAY;
    }
    Address address = context.shard().getAddress(source);
    try {
      // Snapshots learn of the untrusted transactions before any of them is saved.
      context.recordWriter().saveRecords();
      if (needsDefinitions(applied)) {
        attach(source, applied);
      } else {
        new TailSession(context, source).followLog();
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

  private void attach(int source, AppliedSource applied)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    SourceGuard guard = new SourceGuard(context, source, /* isAttaching= */ true);
    MysqlConnector connector = context.shard().getConnector(source, QUERY_TIMEOUT);
    try (MysqlSession session = new MysqlSession(connector)) {
      ResumeCheck.checkRequirements(session, context.shard(), source);
    }
    context.progress().setWaitReason(null);
    FirstDefinitions definitions =
        FirstDefinitions.read(connector, context.shard().getDatabase(), context.history().get());
    SourceState start =
        definitions
            .state()
            .withFirstAnchors(
                new AnchorCheck(context, source, guard).readAnchors(definitions.state()));
    guard.markVerified();
    guard.awaitMajority(
        executed -> executed.containsAll(definitions.state().executed()), null, /* ageNanos= */ 0);
    SchemaChange change = definitions.change();
    boolean hasEffect = context.history().get().check(change) instanceof ChangeCheck.Applicable;
    ByteWriter state = new ByteWriter();
    start.encode(state);
    context
        .appender()
        .append(
            new LogRecord.Attached(
                hasEffect ? change : null, state.toByteArray(), applied.state() != null));
  }

  private void setWaitReason(String reason) {
    if (!reason.equals(context.progress().getWaitReason())) {
      LOG.warn("shard {} waits: {}", context.shard().shard(), reason);
      context.progress().setWaitReason(reason);
    }
  }

  private void stopShard(String fullReason) throws InterruptedException {
    String reason = fullReason.substring(0, Math.min(fullReason.length(), MAX_REASON_LENGTH));
    context.progress().clearFormerSource();
    context.appender().awaitApplied();
    if (!reason.equals(context.applied().get().stopReason())) {
      LOG.error("shard {} is stopped: {}", context.shard().shard(), reason);
      context.appender().appendStopReason(reason);
    }
  }
}
