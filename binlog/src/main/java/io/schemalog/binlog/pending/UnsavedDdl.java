package io.schemalog.binlog.pending;

import io.schemalog.binlog.event.BinlogEvent;
import io.schemalog.binlog.event.BinlogOffset;
import io.schemalog.binlog.event.EventTypes;
import io.schemalog.binlog.event.GtidEvent;
import io.schemalog.binlog.event.QueryEvent;
import io.schemalog.binlog.follow.DumpScanner;
import io.schemalog.binlog.schema.LoggedStatement;
import io.schemalog.binlog.schema.PendingSchema;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.protocol.change.Gtid;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The DDL in one server's binary log that the shard has not saved. Confined to one thread.
 *
 * <p>It reads the log only on demand, or while saving falls behind. A dump from a GTID set makes
 * MySQL search a file of up to 1 GiB, so it starts at a byte offset that it has noted earlier. No
 * answer depends on those offsets: each needs all its transactions to be saved or read.
 */
final class UnsavedDdl {
  private static final int FIRST_EVENT_OFFSET = 4;

  /** Bounds the retained statements, whose syntax trees take many times their text. */
  private static final long MAX_TEXT_BYTES = 2 << 20;

  /** With more unsaved checkpoints, each new one reads the log, so that no request has to. */
  private static final int MAX_UNREAD_CHECKPOINT_COUNT = 2;

  /** The end of the log at a time when the server had executed {@code executed}. */
  private record Checkpoint(BinlogOffset offset, GtidSet executed) {}

  private record Entry(Gtid gtid, Instant startTime, long textBytes, LoggedStatement statement) {}

  private final String database;
  private final DumpScanner scanner;
  private final ServerFacts facts;
  private final List<Checkpoint> checkpoints = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();

  // The part of the log that was read, without gaps.
  private @Nullable BinlogOffset startOffset;
  private @Nullable BinlogOffset endOffset;
  private GtidSet readTransactions = GtidSet.EMPTY;

  /** Null unless the next event is the first of this transaction. */
  private @Nullable GtidEvent startedGtid;

  UnsavedDdl(String database, MysqlConnector connector) {
    this.database = database;
    this.scanner = new DumpScanner(connector);
    this.facts = new ServerFacts(connector);
    // This loads the collations, which the first DDL would otherwise wait for.
    var _ = facts.foldsNames();
  }

  /** Notes the current end of the log, and forgets what is {@code saved}. */
  void addCheckpoint(MysqlSession session, GtidSet saved) throws SQLException, IOException {
    List<String> status = session.queryLogStatus();
    Checkpoint latest =
        new Checkpoint(
            new BinlogOffset(status.get(0), Long.parseLong(status.get(1))),
            GtidSet.parse(status.get(4)));
    if (!checkpoints.isEmpty() && !latest.executed.containsAll(checkpoints.getLast().executed)) {
      throw new IOException("the server has lost transactions that it had executed");
    }
    checkpoints.add(latest);
    // A transaction can precede an offset and commit later, so two saved checkpoints remain.
    while (checkpoints.size() > 2
        && saved.containsAll(
            checkpoints.get(2).executed.subtract(checkpoints.getFirst().executed))) {
      checkpoints.removeFirst();
    }
    entries.removeIf(entry -> saved.contains(entry.gtid));
    if (saved.containsAll(readTransactions)) {
      restartAt(null);
    }
    if (checkpoints.size() > 2 + MAX_UNREAD_CHECKPOINT_COUNT) {
      checkpoints.remove(checkpoints.size() - 2);
      if (endOffset == null || endOffset.compareTo(latest.offset) < 0) {
        readToEnd();
      }
    }
  }

  /** Applies the DDL of {@code unsaved} to {@code schema}, unless the log lacks some of them. */
  boolean tryApply(MysqlSession session, GtidSet unsaved, PendingSchema schema)
      throws SQLException, IOException {
    if (!readTransactions.containsAll(unsaved)) {
      readToEnd();
    }
    if (!readTransactions.containsAll(unsaved)) {
      readEarlierFiles(session, unsaved);
    }
    if (!readTransactions.containsAll(unsaved)) {
      return false;
    }
    for (Entry entry : entries) {
      if (unsaved.contains(entry.gtid)) {
        schema.applyStatement(entry.statement, entry.startTime);
      }
    }
    return true;
  }

  /** Transactions from before the first checkpoint can be unsaved, as after a restart. */
  private void readEarlierFiles(MysqlSession session, GtidSet unsaved)
      throws SQLException, IOException {
    if (!session.queryPurgedSet().intersect(unsaved).isEmpty()) {
      return;
    }
    for (List<String> file : session.queryRows("SHOW BINARY LOGS").reversed()) {
      BinlogOffset offset = new BinlogOffset(file.getFirst(), FIRST_EVENT_OFFSET);
      if (!readTransactions.containsAll(unsaved)
          && (startOffset == null || offset.compareTo(startOffset) < 0)) {
        restartAt(offset);
        readToEnd();
      }
    }
  }

  private void restartAt(@Nullable BinlogOffset offset) {
    startOffset = offset;
    endOffset = offset;
    readTransactions = GtidSet.EMPTY;
    startedGtid = null;
    entries.clear();
  }

  private void readToEnd() throws IOException {
    BinlogOffset offset = endOffset;
    if (offset == null) {
      offset = checkpoints.getFirst().offset;
      restartAt(offset);
    }
    var _ = scanner.scanEvents(offset, this::acceptEvent);
  }

  /** DDL is the first event of its transaction. Returns false if it cannot be retained. */
  private boolean acceptEvent(BinlogEvent event) throws IOException {
    if (startedGtid != null) {
      if (event.getType() == EventTypes.QUERY && !tryAddStatement(startedGtid, event)) {
        return false;
      }
      readTransactions = readTransactions.add(startedGtid.gtid());
    }
    startedGtid = GtidEvent.find(event);
    endOffset = event.getEndOffset();
    return true;
  }

  private boolean tryAddStatement(GtidEvent header, BinlogEvent event) throws IOException {
    long textBytes = event.getBodyLength();
    if (textBytes > MAX_TEXT_BYTES) {
      return false;
    }
    QueryEvent query = QueryEvent.parse(event, event.readBody());
    LoggedStatement statement = new LoggedStatement(database, header, query, facts);
    if (!statement.mayChangeTrackedTables()) {
      return true;
    }
    return textBytes + entries.stream().mapToLong(Entry::textBytes).sum() <= MAX_TEXT_BYTES
        && entries.add(new Entry(header.gtid(), query.startTime(), textBytes, statement));
  }
}
