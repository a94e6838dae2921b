package io.schemalog.binlog.follow;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.log.LogRecord;
import io.schemalog.binlog.event.GtidEvent;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.SourceState;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.ServerState;
import io.schemalog.binlog.topology.ServerTurns;
import io.schemalog.binlog.topology.Topology;
import io.schemalog.binlog.translate.BinlogTranslator;
import io.schemalog.binlog.translate.SourceTransaction;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.history.ChangeCheck;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.protocol.change.SourceRecord;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.control.ControlRequest;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to one server's binary log. It reads one transaction at a time, and appends it
 * once a majority has executed it, so the socket is the only queue.
 *
 * <p>The last saved transaction, the <em>anchor</em>, is requested again. It must have the saved
 * commit time, which a reused GTID does not, unless neither transaction has an effect. No unsaved
 * change may precede it.
 */
final class TailSession {
  private static final Logger LOG = LoggerFactory.getLogger(TailSession.class);

  /** Many times the interval of the server's heartbeats. */
  static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(5);

  private static final int MAX_MERGED_COUNT = 1000;

  private final TailerContext context;
  private final int source;
  private final Address address;
  private final SourceState start;
  private final SourceGuard guard;

  /** Transactions without an effect, such as a former replica's own, that precede the anchor. */
  private final List<SourceRecord> deferredRecords = new ArrayList<>();

  /** The UUIDs of the other servers whose history has been compared with the saved one. */
  private final Set<String> checkedOrigins = new HashSet<>();

  private @Nullable Gtid previousGtid;

  /** Null once it has been read, or if it cannot be. */
  private @Nullable Gtid anchor;

  /** An anchor that was verified separately, and that the dump has yet to reach. */
  private @Nullable Gtid reorderedAnchor;

  private boolean skipsEvents;

  /** A confirmed record without an effect, which the next such record can replace. */
  private @Nullable SourceRecord heldRecord;

  /**
   * What the server had executed at the connection, so that no poll may have observed its commit.
   */
  private GtidSet initialSet = GtidSet.EMPTY;

  /** The server's clock minus {@link System#nanoTime}. */
  private long clockOffsetNanos;

  TailSession(TailerContext context, int source) {
    this.context = context;
    this.source = source;
    this.address = context.shard().getAddress(source);
    this.start = requireNonNull(context.applied().get().state());
    this.previousGtid =
        start.lastGtid() != null && start.getLastAnchor().hasEffect() ? start.lastGtid() : null;
    this.guard = new SourceGuard(context, source, /* isAttaching= */ false);
  }

  /**
   * Returns once it has completed a partly saved transaction, before which the server may have
   * logged unsaved ones. Without such a transaction, it ends only with an exception.
   *
   * @param turn is closed once the server has been checked
   */
  void followLog(ServerTurns.Turn turn)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    MysqlShard shard = context.shard();
    try (MysqlSession session = new MysqlSession(shard.getConnector(source, SILENCE_TIMEOUT));
        BinlogTranslator translator = context.createTranslator(source, start)) {
      ResumeCheck.checkRequirements(session, shard, source);
      translator.inspectServer();
      GtidSet executed = session.queryExecutedSet();
      initialSet = executed;
      clockOffsetNanos =
          Long.parseLong(session.queryValue("SELECT UNIX_TIMESTAMP(NOW(6)) * 1000000000 DIV 1"))
              - System.nanoTime();
      GtidSet purged = session.queryPurgedSet();
      anchor = ResumeCheck.checkSets(start, session.queryExecutedAndOwnedSet(), purged, address);
      new PromotionCheck(context, source, guard.checkSource())
          .checkTransactions(context.applied().get().getStartedSet());
      AnchorCheck check = new AnchorCheck(context, source, guard);
      check.checkAnchors(start, /* excluded= */ anchor);
      for (Gtid prepared : start.context().preparedXa().values()) {
        if (purged.contains(prepared) && !start.getResumeSet().contains(prepared)) {
          check.readPreparedXa(prepared, translator);
        }
      }
      GtidSet resumeSet = start.getResumeSet().addAll(purged);
      GtidSet excluded =
          start.isInsideTransaction()
              ? resumeSet.addAll(executed.subtract(start.executed()))
              : resumeSet;
      try (EventStream dump =
          context
              .createOpener(source)
              .open(session, anchor == null ? excluded : excluded.remove(anchor))) {
        turn.close();
        if (anchor == null) {
          guard.markVerified();
        }
        LOG.info("shard {} reads the binary log of {}", shard.shard(), address);
        context.progress().setWaitReason(null);
        while (!start.isInsideTransaction() || anchor != null || translator.isInsideTransaction()) {
          if (!dump.hasBufferedEvent()) {
            appendHeldRecord();
          }
          if (dump.readEvent()) {
            acceptEvent(dump, translator, resumeSet);
          } else {
            appendHeldRecord();
            clearStopIfCurrent(executed);
          }
          if (anchor == null && !translator.isInsideTransaction()) {
            appendInvalidations(translator);
          }
          guard.checkSource();
        }
      } catch (UnfollowableException failure) {
        appendHeldRecord();
        throw failure;
      }
      appendHeldRecord();
    }
  }

  private void acceptEvent(EventStream dump, BinlogTranslator translator, GtidSet resumeSet)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    if (anchor != null || reorderedAnchor != null || skipsEvents) {
      GtidEvent event = dump.findGtidEvent();
      if (event != null) {
        boolean isAnchor = event.gtid().equals(anchor);
        // The translator reads an incomplete or prepared transaction again.
        skipsEvents = isAnchor && resumeSet.contains(event.gtid());
        if (isAnchor) {
          checkAnchor(event, dump);
        } else if (event.gtid().equals(reorderedAnchor)) {
          skipsEvents = resumeSet.contains(event.gtid());
          reorderedAnchor = null;
        } else if (anchor != null
            && anchor.source().equals(event.gtid().source())
            && !start.isInsideTransaction()
            && !start.executed().contains(event.gtid())) {
          checkReorderedAnchor(anchor);
        }
      }
    }
    if (skipsEvents) {
      appendDeferredRecords();
      return;
    }
    try (SourceTransaction transaction = translator.acceptEvent(dump.getEvent())) {
      dump.finishEvent();
      if (transaction == null) {
        return;
      } else if (anchor != null) {
        deferTransaction(transaction);
        return;
      }
      appendTransaction(transaction);
      appendDeferredRecords();
    }
  }

  private void checkAnchor(GtidEvent event, EventStream dump)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    if (event.commitMicros() != start.lastCommitMicros()) {
      if (!skipsEvents) {
        throw ResumeCheck.createReuseError(address, GtidSet.EMPTY.add(event.gtid()));
      }
      AnchorCheck check = new AnchorCheck(context, source, guard);
      check.checkSubstitute(start, start.getLastAnchor(), check.hasEffect(dump, start));
    }
    anchor = null;
    guard.markVerified();
  }

  /** A replica does not preserve the commit order of changes outside InnoDB. */
  private void checkReorderedAnchor(Gtid gtid)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    new AnchorCheck(context, source, guard).checkAnchor(start, start.getLastAnchor());
    reorderedAnchor = gtid;
    anchor = null;
    guard.markVerified();
  }

  private void deferTransaction(SourceTransaction transaction)
      throws IOException, UnfollowableException {
    for (SourceRecord record; (record = transaction.readRecord()) != null; ) {
      if (record.change() != null
          || !record.batches().isEmpty()
          || !start
              .advance(record)
              .context()
              .withScannedTables(start.context().scannedTables())
              .withViewNames(start.context().viewNames())
              .equals(start.context())) {
        throw ResumeCheck.createForkError(
            address, "executed " + record.gtid() + " before the saved transaction " + anchor);
      }
      deferredRecords.add(record);
    }
  }

  private void appendDeferredRecords()
      throws IOException, UnfollowableException, InterruptedException {
    for (SourceRecord record : deferredRecords) {
      guard.awaitMajority(record.gtid(), null, /* ageNanos= */ 0);
      appendRecord(record);
    }
    deferredRecords.clear();
  }

  private void appendTransaction(SourceTransaction transaction)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    SchemaChange change = transaction.change();
    // Every member would halt at such an entry.
    if (change != null
        && !(context.history().get().check(change) instanceof ChangeCheck.Applicable)) {
      throw new UnfollowableException(
          "transaction " + transaction.gtid() + " does not apply to the history");
    }
    if (change != null
        && context.progress().isHistoryFull()
        && !change.tables().stream().allMatch(TableChange.Drop.class::isInstance)) {
      throw new UnfollowableException(
          "the schema history takes a quarter of server_heap, and has no room for transaction "
              + transaction.gtid()
              + "; prune, or raise server_heap");
    }
    if (transaction.hasEffect() || !guard.isConfirmed(transaction.gtid())) {
      appendHeldRecord();
    }
    guard.awaitMajority(
        transaction.gtid(), change == null ? null : change.ddl(), computeAgeNanos(transaction));
    // An empty transaction may be injected for a replica that is no successor.
    if (transaction.hasEffect()) {
      checkOrigin(transaction.gtid());
    }
    for (SourceRecord record; (record = transaction.readRecord()) != null; ) {
      appendRecord(record);
      if (record.change() != null) {
        context.appender().awaitApplied();
      }
    }
  }

  /** On a server with many shards, most transactions are those of others, and share an entry. */
  private void appendRecord(SourceRecord record)
      throws UnfollowableException, InterruptedException {
    SourceRecord merged = heldRecord == null ? null : heldRecord.tryMerge(record);
    if (merged == null) {
      appendHeldRecord();
    }
    heldRecord = merged == null ? record : merged;
    if (!heldRecord.isEmpty() || heldRecord.precedingCount() == MAX_MERGED_COUNT) {
      appendHeldRecord();
    }
  }

  private void appendHeldRecord() throws UnfollowableException, InterruptedException {
    SourceRecord record = heldRecord;
    heldRecord = null;
    if (record != null) {
      context.appender().append(new LogRecord.Followed(record));
    }
  }

  private void appendInvalidations(BinlogTranslator translator)
      throws UnfollowableException, InterruptedException {
    Queue<ControlRequest.InvalidateTable> requests = context.progress().getInvalidations();
    for (ControlRequest.InvalidateTable request; (request = requests.poll()) != null; ) {
      SchemaChange change = translator.invalidateTable(request.changeId(), request.table());
      if (change != null) {
        context.appender().append(new LogRecord.SchemaChanged(change));
        context.appender().awaitApplied();
      }
    }
  }

  /** Returns 0 for a transaction after the connection, whose age {@link PendingAge} measures. */
  private long computeAgeNanos(SourceTransaction transaction) {
    return transaction.commitMicros() > 0 && initialSet.contains(transaction.gtid())
        ? System.nanoTime()
            + clockOffsetNanos
            - TimeUnit.MICROSECONDS.toNanos(transaction.commitMicros())
        : 0;
  }

  /**
   * A demoted primary relays its successor's writes before a poll shows the switchover, so the
   * successor is checked like a promoted server before its first transaction is saved.
   */
  private void checkOrigin(Gtid gtid)
      throws IOException, SQLException, UnfollowableException, InterruptedException {
    String uuid = gtid.source().split(":", 2)[0];
    Topology topology = guard.checkSource();
    if ((previousGtid == null || !previousGtid.source().startsWith(uuid))
        && !uuid.equals(requireNonNull(topology.findState(source)).uuid())
        && !checkedOrigins.contains(uuid)) {
      int origin = topology.findServer(uuid);
      if ((origin != Topology.NO_SERVER || context.monitor().getRecords().hasRecord(uuid))
          && mayRelay(uuid)) {
        if (origin == Topology.NO_SERVER) {
          throw new IOException("it relays " + gtid + " from a server that does not answer");
        }
        context.appender().awaitApplied();
        AppliedSource applied = context.applied().get();
        new PromotionCheck(context, origin, topology).checkTransactions(applied.getStartedSet());
        new AnchorCheck(context, origin, guard)
            .checkAnchors(requireNonNull(applied.state()), /* excluded= */ null);
        checkedOrigins.add(uuid);
      }
    }
    previousGtid = gtid;
  }

  /** Otherwise the server is the primary, and {@code uuid} one of its predecessors. */
  private boolean mayRelay(String uuid) throws SQLException {
    try (MysqlSession session = context.openSession(source)) {
      ServerState state = ServerState.query(session);
      return !state.isWritable() || state.receivesFrom(uuid);
    }
  }

  /** A saved transaction also ends a stop, so this matters only while MySQL is idle. */
  private void clearStopIfCurrent(GtidSet executed) throws InterruptedException {
    AppliedSource applied = context.applied().get();
    if (applied.stopReason() != null
        && anchor == null
        && applied.getSavedSet().containsAll(executed)) {
      context.appender().appendStopReason(null);
      context.appender().awaitApplied();
    }
  }
}
