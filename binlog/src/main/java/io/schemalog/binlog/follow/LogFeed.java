package io.schemalog.binlog.follow;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.event.BinlogEvent;
import io.schemalog.binlog.event.EventTypes;
import io.schemalog.binlog.event.GtidEvent;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.protocol.change.Gtid;
import java.io.IOException;
import java.io.InputStream;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a server's binary log, whose latest events any number of {@link SharedDump}s
 * read. It waits for the slowest, until that has delayed others for a second. See
 * journal/shard-databases.md. Thread-safe.
 */
final class LogFeed {
  /** What all cursors have read is kept up to this size, for those that join. */
  private static final int RETAINED_BYTES = 1 << 20;

  private static final int MAX_BYTES = 4 << 20;
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int CHUNK_OVERHEAD_BYTES = 96;

  /**
   * A reader does not join a feed that has yet to read more transactions than this before its own.
   */
  private static final int MAX_JOIN_DISTANCE = 10_000;

  private static final Duration MAX_DELAY = Duration.ofSeconds(1);
  private static final Duration DELAY_MEMORY = Duration.ofSeconds(5);

  /** The open feeds of the process, oldest first. */
  private static final List<LogFeed> FEEDS = new ArrayList<>();

  /** Follows a chunk that is no longer retained. */
  static final Chunk EVICTED = new Chunk(new byte[0], 0, "", null, 0);

  /** Differs after a restart or reset, which may have given a server other transactions. */
  record Incarnation(String uuid, long startSecond, long resetCount) {
    static Incarnation query(MysqlSession session) throws SQLException {
      return new Incarnation(
          session.queryValue("SELECT @@server_uuid"),
          session.queryStartSecond(),
          session.queryStatus("Com_reset"));
    }
  }

  /** An event, or a part of a large one. Every feed divides an event alike. */
  static final class Chunk {
    final byte[] bytes;

    /** 0 unless it is the first part. */
    final long eventLength;

    final String fileName;

    /** Null unless it starts a transaction. */
    final @Nullable Gtid gtid;

    /** The size of the feed's chunks through this one. */
    final long endOffset;

    volatile @Nullable Chunk next;

    /** Whether a heartbeat has followed it, which MySQL sends only between transactions. */
    volatile boolean endsTransaction;

    private Chunk(
        byte[] bytes, long eventLength, String fileName, @Nullable Gtid gtid, long endOffset) {
      this.bytes = bytes;
      this.eventLength = eventLength;
      this.fileName = fileName;
      this.gtid = gtid;
      this.endOffset = endOffset;
    }
  }

  /** One reader's position. */
  final class Cursor {
    /** Whether the feed was requested for this reader, so that MySQL's refusal is about its set. */
    final boolean isCreator;

    /** The chunk that was read last. */
    volatile Chunk chunk = evicted;

    private Cursor(boolean isCreator) {
      this.isCreator = isCreator;
      cursors.add(this);
      slowestOffset = chunk.endOffset;
    }

    /** Waits until {@link #chunk} has a successor. Returns the feed's failure if it never will. */
    @SuppressWarnings("WaitNotInLoop") // The caller repeats it.
    @Nullable Exception awaitChunk(Duration timeout) throws InterruptedException {
      lock.lockInterruptibly();
      try {
        if (chunk.next == null && failure == null) {
          var _ = hasGrown.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
        }
        return chunk.next == null ? failure : null;
      } finally {
        lock.unlock();
      }
    }

    /** Returns a cursor of an older feed that has all but {@code excluded}, or null. */
    @Nullable Cursor tryJoinOlderFeed(GtidSet excluded) {
      synchronized (FEEDS) {
        return tryJoin(
            FEEDS.subList(0, Math.max(0, FEEDS.indexOf(LogFeed.this))), incarnation, excluded);
      }
    }

    void close() {
      lock.lock();
      try {
        if (cursors.remove(this) && cursors.isEmpty()) {
          failure = new IOException("the binary log has no reader left");
        }
      } finally {
        lock.unlock();
      }
    }
  }

  private final Incarnation incarnation;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition hasGrown = lock.newCondition();
  private final Set<Cursor> cursors = new HashSet<>();
  private volatile @Nullable Exception failure;

  /** The chunk before the retained ones. */
  private Chunk evicted = new Chunk(new byte[0], 0, "", null, 0);

  private Chunk newest = evicted;

  /** The transactions that a new cursor does not get. */
  private GtidSet absentSet;

  /** With those that it gets at once. */
  private GtidSet readSet;

  /** No cursor is before it. */
  private long slowestOffset;

  private long delayNanos;
  private long lastDelayNanos;

  private LogFeed(Incarnation incarnation, GtidSet excluded) {
    this.incarnation = incarnation;
    this.absentSet = excluded;
    this.readSet = excluded;
  }

  /** Returns a cursor before all transactions but {@code excluded}, and possibly some of those. */
  static Cursor openCursor(Incarnation incarnation, MysqlConnector connector, GtidSet excluded) {
    synchronized (FEEDS) {
      Cursor joined = tryJoin(FEEDS, incarnation, excluded);
      if (joined != null) {
        return joined;
      }
      LogFeed feed = new LogFeed(incarnation, excluded);
      Cursor cursor = feed.new Cursor(/* isCreator= */ true);
      FEEDS.add(feed);
      Thread.ofPlatform().name("binlog-feed").daemon().start(() -> feed.run(connector, excluded));
      return cursor;
    }
  }

  private static @Nullable Cursor tryJoin(
      List<LogFeed> feeds, Incarnation incarnation, GtidSet excluded) {
    for (LogFeed feed : feeds) {
      feed.lock.lock();
      try {
        if (feed.failure == null
            && feed.incarnation.equals(incarnation)
            && excluded.containsAll(feed.absentSet)
            && excluded.subtract(feed.readSet).countTransactions() <= MAX_JOIN_DISTANCE) {
          return feed.new Cursor(/* isCreator= */ false);
        }
      } finally {
        feed.lock.unlock();
      }
    }
    return null;
  }

  private void run(MysqlConnector connector, GtidSet excluded) {
    Exception cause = new IOException("the shared reader of the binary log has failed");
    try {
      MysqlSession session = new MysqlSession(connector);
      try {
        if (!Incarnation.query(session).equals(incarnation)) {
          throw new IOException("the server has restarted, or has reset its binary log");
        }
        BinlogDump dump = new BinlogDump(session, excluded);
        while (failure == null) {
          if (dump.readEvent()) {
            appendEvent(dump);
          } else {
            newest.endsTransaction = true;
          }
        }
      } finally {
        session.abort();
      }
    } catch (IOException
        | SQLException
        | UnfollowableException
        | InterruptedException
        | RuntimeException e) {
      cause = e;
    } finally {
      synchronized (FEEDS) {
        FEEDS.remove(this);
      }
      lock.lock();
      try {
        failure = cause;
        hasGrown.signalAll();
      } finally {
        lock.unlock();
      }
    }
  }

  private void appendEvent(BinlogDump dump)
      throws IOException, UnfollowableException, InterruptedException {
    BinlogEvent event = dump.getEvent();
    if (event.getType() == EventTypes.PREVIOUS_GTIDS || event.getType() == EventTypes.STOP) {
      return;
    }
    GtidEvent header = GtidEvent.find(event);
    String fileName = event.getEndOffset().fileName();
    long eventLength = EventTypes.HEADER_LENGTH + event.getBodyLength();
    byte[] head = event.copyHead();
    appendChunk(head, eventLength, fileName, header == null ? null : header.gtid());
    InputStream remainder = event.openRemainder();
    for (long unreadBytes = eventLength - head.length; unreadBytes > 0 && failure == null; ) {
      byte[] part = remainder.readNBytes(CHUNK_BYTES);
      unreadBytes -= part.length;
      if (unreadBytes == 0) {
        // No reader gets the end of an event that fails its checksum.
        dump.finishEvent();
      }
      appendChunk(part, 0, fileName, null);
    }
  }

  private void appendChunk(byte[] bytes, long eventLength, String fileName, @Nullable Gtid gtid)
      throws InterruptedException {
    lock.lock();
    try {
      long endOffset = newest.endOffset + bytes.length + CHUNK_OVERHEAD_BYTES;
      Chunk chunk = new Chunk(bytes, eventLength, fileName, gtid, endOffset);
      newest.next = chunk;
      newest = chunk;
      readSet = gtid == null ? readSet : readSet.add(gtid);
      hasGrown.signalAll();
      evictChunks();
    } finally {
      lock.unlock();
    }
  }

  private void evictChunks() throws InterruptedException {
    for (long size;
        (size = newest.endOffset - evicted.endOffset) > RETAINED_BYTES && failure == null; ) {
      if (slowestOffset <= evicted.endOffset && size > MAX_BYTES) {
        awaitSlowestCursor();
      } else if (slowestOffset <= evicted.endOffset) {
        // Searching for it with every chunk would cost more than the memory.
        return;
      } else {
        Chunk oldest = requireNonNull(evicted.next);
        absentSet = oldest.gtid == null ? absentSet : absentSet.add(oldest.gtid);
        evicted.next = EVICTED;
        evicted = oldest;
      }
    }
  }

  /** Updates {@link #slowestOffset}, and waits briefly if that frees nothing. */
  @SuppressWarnings("WaitNotInLoop") // The caller repeats it.
  private void awaitSlowestCursor() throws InterruptedException {
    slowestOffset =
        cursors.stream().mapToLong(cursor -> cursor.chunk.endOffset).min().orElse(newest.endOffset);
    if (slowestOffset > evicted.endOffset) {
      return;
    }
    boolean delaysOthers = cursors.stream().anyMatch(cursor -> cursor.chunk.next == null);
    long startNanos = System.nanoTime();
    var _ = hasGrown.await(delaysOthers ? 1 : 10, TimeUnit.MILLISECONDS);
    if (delaysOthers) {
      delayNanos = startNanos - lastDelayNanos > DELAY_MEMORY.toNanos() ? 0 : delayNanos;
      lastDelayNanos = System.nanoTime();
      delayNanos += lastDelayNanos - startNanos;
      if (delayNanos > MAX_DELAY.toNanos()) {
        delayNanos = 0;
        // Each continues on another feed once it finds its chunk evicted.
        cursors.removeIf(cursor -> newest.endOffset - cursor.chunk.endOffset > MAX_BYTES / 2);
        failure =
            cursors.isEmpty() ? new IOException("the binary log has no reader left") : failure;
      }
    }
  }
}
