package io.schemalog.binlog.pending;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.event.BinlogEvent;
import io.schemalog.binlog.event.EventTypes;
import io.schemalog.binlog.event.GtidEvent;
import io.schemalog.binlog.event.QueryEvent;
import io.schemalog.binlog.follow.DumpScanner;
import io.schemalog.binlog.follow.EventStream;
import io.schemalog.binlog.schema.LoggedStatement;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysqlquery.DdlLog;
import io.schemalog.mysqlquery.pool.ExecutedSet;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.query.SavedSet;
import io.schemalog.sql.parser.TableName;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the binary log of a shard's primary on a thread of its own, for its DDL only. */
public final class DdlTail implements DdlLog {
  private static final Logger LOG = LoggerFactory.getLogger(DdlTail.class);
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(500);
  private static final Duration READ_TIMEOUT = Duration.ofMillis(200);
  private static final byte[] BEGIN = "BEGIN".getBytes(US_ASCII);

  /** A longer statement counts as a change of all tables. */
  private static final long MAX_TEXT_BYTES = 2 << 20;

  /** With more, the tail pauses, and statements need their tables' versions. */
  private static final int MAX_UNSAVED_COUNT = 1000;

  private record Waiter(ExecutedSet executed, CompletableFuture<@Nullable Void> result) {}

  /** The server that is being read, and what it had executed when the dump began. */
  private record Source(EventStream events, String uuid, GtidSet executed) {}

  private final MysqlShard shard;
  private final List<Waiter> waiters = new ArrayList<>();

  private long savedIndex;

  /** Null before the first saved set. Written under the monitor. */
  private volatile @Nullable ReadDdl state;

  private volatile @Nullable Address primary;
  private volatile @Nullable Source source;
  private volatile GtidSet verified = GtidSet.EMPTY;
  private volatile boolean needsNewStart = true;
  private volatile boolean isClosed;

  /** Null unless the next event is the first of this transaction. Confined to the thread. */
  private @Nullable GtidEvent startedGtid;

  /** Opens no connection before {@link #follow} and {@link #recordSaved}. */
  public DdlTail(MysqlShard shard) {
    this.shard = shard;
  }

  @Override
  public synchronized void follow(Address server) {
    if (primary == null) {
      Thread.ofPlatform().name("ddl-tail-" + shard.shard()).daemon().start(this::run);
    }
    if (!server.equals(primary)) {
      primary = server;
      interruptDump();
    }
  }

  @Override
  public boolean needsSavedSet() {
    return needsNewStart || !requireNonNull(state).unsaved().isEmpty();
  }

  @Override
  public synchronized void recordSaved(SavedSet saved) {
    GtidSet transactions = GtidSet.parse(saved.gtids());
    ReadDdl next =
        state == null
            ? ReadDdl.startAt(transactions, saved.schemaIndex())
            : state.addSaved(transactions, saved.schemaIndex());
    savedIndex = Math.max(savedIndex, saved.schemaIndex());
    state = needsNewStart ? next.skipSaved(savedIndex) : next;
    if (needsNewStart) {
      needsNewStart = false;
      notifyAll();
    }
  }

  @Override
  public void recordVerified(String gtids) {
    verified = GtidSet.parse(gtids);
  }

  @Override
  public boolean hasRead(ExecutedSet executed) {
    ReadDdl current = state;
    if (current == null) {
      return false;
    }
    GtidSet unread = GtidSet.parse(executed.gtids()).subtract(current.read());
    return unread.isEmpty()
        || verified.intersect(selectErrant(unread, executed)).containsAll(unread);
  }

  /** Returns the part of {@code unread} that neither this log nor the history will ever get. */
  private GtidSet selectErrant(GtidSet unread, ExecutedSet executed) {
    Source followed = source;
    String uuid = executed.readOnlyUuid();
    return uuid == null || followed == null || followed.uuid.equals(uuid)
        ? GtidSet.EMPTY
        : unread.selectOrigin(uuid).subtract(followed.executed);
  }

  /** Returns whether reading on would not change {@link #hasRead}. */
  private boolean isSettled(ExecutedSet executed) {
    GtidSet unread = GtidSet.parse(executed.gtids()).subtract(requireNonNull(state).read());
    return selectErrant(unread, executed).containsAll(unread);
  }

  @Override
  public synchronized CompletableFuture<?> awaitRead(ExecutedSet executed) {
    if (source == null || isSettled(executed)) {
      return CompletableFuture.completedFuture(null);
    }
    waiters.removeIf(waiter -> waiter.result.isDone());
    waiters.add(new Waiter(executed, new CompletableFuture<>()));
    return waiters
        .getLast()
        .result
        .completeOnTimeout(null, READ_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public long getMinimumViewIndex(String table) {
    ReadDdl current = state;
    return current == null ? 0 : current.getMinimumViewIndex(TableName.foldCase(table));
  }

  @Override
  public String omitRowChanges(String gtids) {
    ReadDdl current = state;
    return current == null
        ? gtids
        : GtidSet.parse(gtids).subtract(current.listRowChanges()).toString();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    interruptDump();
  }

  private synchronized void interruptDump() {
    Source former = source;
    source = null;
    if (former != null) {
      // The driver may block while it closes a socket that is being read.
      Thread.startVirtualThread(former.events::close);
    }
    notifyAll();
  }

  private void run() {
    try {
      for (Address address = null; !isClosed; ) {
        address = awaitTurn(address);
        try {
          if (!needsNewStart && !isClosed && !isFull()) {
            readLog(address);
          }
        } catch (UnfollowableException failure) {
          LOG.debug(
              "{} lacks the binary log after the transactions that were read", address, failure);
          needsNewStart = true;
        } catch (SQLException | IOException | RuntimeException failure) {
          LOG.debug("cannot read the DDL of {}", address, failure);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the primary, after a delay unless it differs from {@code former}. */
  @SuppressWarnings("WaitNotInLoop") // An early return only repeats an attempt sooner.
  private synchronized Address awaitTurn(@Nullable Address former) throws InterruptedException {
    if (requireNonNull(primary).equals(former) && !isClosed) {
      wait(RECONNECT_DELAY.toMillis());
    }
    return requireNonNull(primary);
  }

  private boolean isFull() {
    return requireNonNull(state).unsaved().size() >= MAX_UNSAVED_COUNT;
  }

  private void readLog(Address address) throws SQLException, IOException, UnfollowableException {
    MysqlConnector connector = shard.readLogin().createConnector(address, SILENCE_TIMEOUT);
    ServerFacts facts = new ServerFacts(connector);
    MysqlSession session = new MysqlSession(connector);
    try {
      String uuid = session.queryValue("SELECT @@server_uuid");
      GtidSet executed = session.queryExecutedSet();
      GtidSet excluded;
      synchronized (this) {
        if (isClosed || !address.equals(primary)) {
          return;
        }
        // A restored server gives the numbers of its lost transactions to others.
        excluded = requireNonNull(state).read().intersect(executed);
        state = state.withReadSet(excluded);
      }
      try (EventStream events = EventStream.createOpener(shard, address).open(session, excluded)) {
        synchronized (this) {
          if (isClosed || !address.equals(primary)) {
            return;
          }
          source = new Source(events, uuid, executed);
        }
        startedGtid = null;
        DumpScanner.visitEvents(events, event -> acceptEvent(event, facts));
      }
    } finally {
      source = null;
      session.abort();
    }
  }

  /** DDL is the first event of its transaction. */
  private boolean acceptEvent(BinlogEvent event, ServerFacts facts) throws IOException {
    if (startedGtid != null) {
      addTransaction(
          startedGtid.gtid(),
          event.getType() == EventTypes.QUERY ? findStatement(startedGtid, event, facts) : null);
    }
    startedGtid = GtidEvent.find(event);
    return !isFull();
  }

  private ReadDdl.@Nullable Statement findStatement(
      GtidEvent header, BinlogEvent event, ServerFacts facts) throws IOException {
    Gtid gtid = header.gtid();
    if (event.getBodyLength() > MAX_TEXT_BYTES) {
      return new ReadDdl.Statement(gtid, null);
    }
    QueryEvent query = QueryEvent.parse(event, event.readBody());
    if (Arrays.equals(query.text(), BEGIN)) {
      return null;
    }
    try {
      LoggedStatement statement = new LoggedStatement(shard.getDatabase(), header, query, facts);
      return statement.mayChangeTrackedTables()
          ? new ReadDdl.Statement(gtid, statement.listTablesLosingNames())
          : null;
    } catch (SqlException _) {
      return new ReadDdl.Statement(gtid, null);
    }
  }

  private synchronized void addTransaction(Gtid gtid, ReadDdl.@Nullable Statement statement) {
    ReadDdl current = requireNonNull(state);
    state =
        statement == null
            ? current.withReadSet(current.read().add(gtid))
            : current.addStatement(statement);
    waiters.removeIf(waiter ->
        waiter.result.isDone() || (isSettled(waiter.executed) && waiter.result.complete(null)));
  }
}
