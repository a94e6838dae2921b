package io.schemalog.binlog.follow;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.event.BinlogEvent;
import io.schemalog.binlog.follow.LogFeed.Chunk;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.protocol.rpc.Deadline;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The events that a {@link BinlogDump} would give, read from whichever {@link LogFeed} has them. It
 * can change feeds anywhere, by skipping as many chunks of its transaction as it has read.
 */
final class SharedDump implements EventStream {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);
  private static final Duration MERGE_INTERVAL = Duration.ofSeconds(1);

  /** Otherwise each transaction would wake the threads of all shards. */
  private static final Duration MIN_WAKE_INTERVAL = Duration.ofMillis(10);

  private final LogFeed.Incarnation incarnation;
  private final MysqlConnector connector;
  private volatile LogFeed.Cursor cursor;
  private volatile boolean isClosed;

  /** Includes the transactions that were read before {@link #transaction}. */
  private GtidSet excluded;

  private @Nullable Gtid transaction;
  private long returnedChunkCount;

  /** How many chunks of that transaction the cursor has passed, or -1 in an excluded one. */
  private long passedChunkCount = -1;

  private long wakeNanos = System.nanoTime() - MIN_WAKE_INTERVAL.toNanos();
  private Deadline mergeDue = Deadline.after(MERGE_INTERVAL);
  private BinlogEvent event = new BinlogEvent(new byte[0], 0, 0);

  /** Closes {@code session}. {@code connector} reaches the same server. */
  SharedDump(MysqlSession session, MysqlConnector connector, GtidSet excluded) throws SQLException {
    try (session) {
      this.incarnation = LogFeed.Incarnation.query(session);
    }
    this.connector = connector;
    this.excluded = excluded;
    this.cursor = LogFeed.openCursor(incarnation, connector, excluded);
  }

  @Override
  public boolean readEvent() throws IOException, UnfollowableException {
    finishEvent();
    Chunk chunk = readChunk();
    if (chunk == null) {
      return false;
    }
    event =
        chunk.eventLength == chunk.bytes.length
            ? new BinlogEvent(chunk.bytes, 0, chunk.bytes.length)
            : new BinlogEvent(chunk.bytes, chunk.eventLength, new Remainder());
    event.setFileName(chunk.fileName);
    return true;
  }

  @Override
  public boolean hasBufferedEvent() {
    return cursor.chunk.next != null;
  }

  @Override
  public BinlogEvent getEvent() {
    return event;
  }

  @Override
  public void finishEvent() throws IOException {
    event.skipRemainder();
  }

  @Override
  public void close() {
    isClosed = true;
    cursor.close();
  }

  /** Returns null after a heartbeat's interval without one. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable Chunk readChunk() throws IOException, UnfollowableException {
    while (!isClosed) {
      Chunk next = cursor.chunk.next;
      if (next == LogFeed.EVICTED) {
        replaceCursor(LogFeed.openCursor(incarnation, connector, excluded));
      } else if (next == null) {
        if (!awaitChunk()) {
          return null;
        }
      } else if (next.gtid == null || !tryMerge()) {
        cursor.chunk = next;
        if (next.gtid != null) {
          startTransaction(next.gtid);
        }
        if (passedChunkCount >= 0 && ++passedChunkCount > returnedChunkCount) {
          returnedChunkCount++;
          return next;
        }
      }
    }
    throw new IOException("the binary log was closed");
  }

  private void startTransaction(Gtid gtid) throws IOException {
    finishTransaction();
    if (excluded.contains(gtid)) {
      return;
    } else if (transaction != null && !transaction.equals(gtid)) {
      throw new IOException("the binary log has " + gtid + " where it had " + transaction);
    }
    transaction = gtid;
    passedChunkCount = 0;
  }

  /** Called between two transactions of the cursor. */
  private void finishTransaction() {
    if (passedChunkCount >= 0) {
      excluded = excluded.add(requireNonNull(transaction));
      transaction = null;
      returnedChunkCount = 0;
      passedChunkCount = -1;
    }
  }

  /** Called between two transactions. Returns whether the cursor is that of an older feed now. */
  private boolean tryMerge() {
    finishTransaction();
    if (!mergeDue.hasPassed()) {
      return false;
    }
    mergeDue = Deadline.after(MERGE_INTERVAL);
    LogFeed.Cursor older = cursor.tryJoinOlderFeed(excluded);
    if (older != null) {
      replaceCursor(older);
    }
    return older != null;
  }

  /** Returns false after a timeout. */
  private boolean awaitChunk() throws IOException, UnfollowableException {
    if (cursor.chunk.endsTransaction && tryMerge()) {
      return true;
    }
    Exception failure;
    try {
      Thread.sleep(MIN_WAKE_INTERVAL.minusNanos(System.nanoTime() - wakeNanos));
      failure = cursor.awaitChunk(HEARTBEAT_INTERVAL);
      wakeNanos = System.nanoTime();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the read of the binary log was interrupted");
    }
    if (failure instanceof UnfollowableException refusal) {
      if (cursor.isCreator) {
        throw refusal;
      }
      replaceCursor(LogFeed.openCursor(incarnation, connector, excluded));
    } else if (failure != null) {
      throw new IOException(failure.getMessage(), failure);
    }
    return hasBufferedEvent();
  }

  private void replaceCursor(LogFeed.Cursor replacement) {
    LogFeed.Cursor former = cursor;
    cursor = replacement;
    passedChunkCount = -1;
    former.close();
    if (isClosed) {
      replacement.close();
    }
  }

  /** The chunks after the first of a large event, which reads no more than its own. */
  private final class Remainder extends InputStream {
    private byte[] bytes = {};
    private int offset;

    @Override
    public int read() throws IOException {
      return readNBytes(1)[0] & 0xFF;
    }

    @Override
    public int read(byte[] target, int targetOffset, int maxBytes) throws IOException {
      while (offset == bytes.length && maxBytes > 0) {
        try {
          Chunk chunk = readChunk();
          bytes = chunk == null ? new byte[0] : chunk.bytes;
          offset = 0;
        } catch (UnfollowableException e) {
          throw new IOException(e.getMessage(), e);
        }
      }
      int byteCount = Math.min(maxBytes, bytes.length - offset);
      System.arraycopy(bytes, offset, target, targetOffset, byteCount);
      offset += byteCount;
      return byteCount;
    }
  }
}
