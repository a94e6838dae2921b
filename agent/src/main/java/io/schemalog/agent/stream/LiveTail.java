package io.schemalog.agent.stream;

import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.stream.BatchCompression;
import io.schemalog.protocol.stream.LogMark;
import io.schemalog.protocol.stream.StreamRecord;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.replication.LogEntry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Collects applied entries and sends them to the readers that are current, each once per batch
 * delay. The readers are served round-robin in small groups, spread evenly over the delay, so that
 * neither the event loop nor the network sees all their batches at once. A group shares one
 * encoding per distinct filter. Owned by the event loop.
 */
final class LiveTail {
  /** Bytes at which the entries are sent without waiting for the timer. */
  private static final int MAX_PENDING_BYTES = 64 << 10;

  private static final int ENTRY_OVERHEAD_BYTES = 16;
  private static final int RECORD_PREFIX_BYTES = 64;

  // Each group costs a wake-up, an encoding and a compression.
  private static final int GROUP_SIZE = 8;
  private static final int MAX_GROUP_COUNT = 32;

  /** Readers with equal keys receive the same bytes. */
  private record SliceKey(long afterIndex, TableFilter filter) {}

  /**
   * The encoded record of an entry; empty if it has none. Decoded at most once, for all filters.
   */
  private static final class PendingEntry {
    private final byte[] encoded;
    private @Nullable StreamRecord record;

    PendingEntry(byte[] encoded) {
      this.encoded = encoded;
    }

    int getSizeBytes() {
      return encoded.length + ENTRY_OVERHEAD_BYTES;
    }

    void encodeSelected(TableFilter filter, ByteWriter writer) {
      if (filter.selectsAll()) {
        writer.writeRaw(encoded);
      } else if (encoded.length > 0) {
        if (record == null) {
          record = StreamRecord.CODEC.fromBytes(encoded);
        }
        StreamRecord.encodeSelected(record, filter, writer);
      }
    }
  }

  private final EventLoop loop;
  private final StreamSource source;
  private final EntryTranslator translator;
  private final long batchDelayNanos;

  /** In the order in which they are served next. */
  private final Queue<Subscription> readers = new ArrayDeque<>();

  /** The entries after {@link #getFlushedIndex}, through {@link #lastPosition}. */
  private final Queue<PendingEntry> pending = new ArrayDeque<>();

  private LogPosition lastPosition = LogPosition.startOf(0);
  private long lastTimestampMillis;
  private long lastChecksum;
  private long pendingBytes;
  private long nextFlushNanos;
  private EventLoop.@Nullable Timer timer;

  LiveTail(EventLoop loop, StreamSource source, EntryTranslator translator, Duration batchDelay) {
    this.translator = translator;
    this.loop = loop;
    this.source = source;
    this.batchDelayNanos = batchDelay.toNanos();
  }

  /** Forgets all readers and entries, and continues after the applied position. */
  void reset() {
    readers.clear();
    pending.clear();
    pendingBytes = 0;
    lastPosition = source.getAppliedPosition();
    nextFlushNanos = loop.nanoTime();
    cancelTimer();
  }

  /** Adds {@code reader} if every entry that it lacks is still pending. */
  boolean tryJoin(Subscription reader) {
    if (reader.getIndex() < getFlushedIndex()) {
      return false;
    }
    readers.removeIf(Subscription::isClosed);
    readers.add(reader);
    return true;
  }

  void append(LogEntry entry) {
    if (entry.index() != lastPosition.index() + 1) {
      throw new IllegalStateException(
          "entry " + entry.index() + " does not follow " + lastPosition);
    }
    LogPosition position = new LogPosition(lastPosition.shard(), entry.term(), entry.index());
    ByteWriter writer = new ByteWriter(entry.payload().length + RECORD_PREFIX_BYTES);
    translator.translate(
        position,
        entry.timestampMillis(),
        new ByteReader(entry.payload()),
        source.getHistory().advanceTo(entry.index()),
        writer);
    PendingEntry translated = new PendingEntry(writer.toByteArray());
    // A large entry goes alone, so that a batch never exceeds the largest message.
    while (translated.getSizeBytes() > MAX_PENDING_BYTES && !pending.isEmpty()) {
      flushGroup();
    }
    lastPosition = position;
    lastTimestampMillis = entry.timestampMillis();
    lastChecksum = LogMark.computeChecksum(lastTimestampMillis, new ByteReader(entry.payload()));
    pending.add(translated);
    pendingBytes += translated.getSizeBytes();
    // A whole group shares the cost of compressing, so its batches are kept small enough for that.
    int flushBytes =
        readers.size() < GROUP_SIZE ? MAX_PENDING_BYTES : BatchCompression.MAX_LIVE_RECORD_BYTES;
    while (pendingBytes >= flushBytes) {
      flushGroup();
    }
    scheduleFlush();
  }

  private long getFlushedIndex() {
    return lastPosition.index() - pending.size();
  }

  private void scheduleFlush() {
    if (timer == null && !pending.isEmpty()) {
      timer =
          loop.schedule(
              Duration.ofNanos(Math.max(0, nextFlushNanos - loop.nanoTime())),
              () -> {
                flushGroup();
                scheduleFlush();
              });
    }
  }

  /** Brings the next group of readers to {@link #lastPosition}. */
  private void flushGroup() {
    cancelTimer();
    int readerCount = readers.size();
    int groupCount = Math.clamp(Math.ceilDiv(readerCount, GROUP_SIZE), 1, MAX_GROUP_COUNT);
    int groupSize = Math.ceilDiv(readerCount, groupCount);
    nextFlushNanos =
        loop.nanoTime()
            + (readerCount == 0 ? batchDelayNanos : batchDelayNanos / readerCount * groupSize);
    Map<SliceKey, Slice> slices = new HashMap<>();
    for (int count = 0; count < groupSize; count++) {
      Subscription reader = readers.remove();
      if (reader.staysLive() && sendPending(reader, slices)) {
        readers.add(reader);
      }
    }
    removeSentEntries();
  }

  /** Returns whether {@code reader} is now at {@link #lastPosition}. */
  private boolean sendPending(Subscription reader, Map<SliceKey, Slice> slices) {
    if (reader.getIndex() >= lastPosition.index()) {
      return true;
    }
    SliceKey key = new SliceKey(reader.getIndex(), reader.getFilter());
    if (!slices.containsKey(key)) {
      // No budget covers these copies, so at most one large slice is retained at a time.
      slices.values().removeIf(slice -> slice.records().length > MAX_PENDING_BYTES);
    }
    return reader.trySendSlice(slices.computeIfAbsent(key, this::encode));
  }

  private Slice encode(SliceKey key) {
    ByteWriter writer =
        new ByteWriter(key.filter().selectsAll() ? Math.toIntExact(pendingBytes) : 0);
    long skippedCount = key.afterIndex() - getFlushedIndex();
    for (PendingEntry entry : pending) {
      if (skippedCount-- <= 0) {
        entry.encodeSelected(key.filter(), writer);
      }
    }
    Slice slice =
        new Slice(
            new LogMark(lastPosition, lastChecksum), lastTimestampMillis, writer.toByteArray());
    return writer.size() > BatchCompression.MAX_LIVE_RECORD_BYTES ? slice : slice.compress();
  }

  private void removeSentEntries() {
    long sentIndex = lastPosition.index();
    for (Subscription reader : readers) {
      sentIndex = Math.min(sentIndex, reader.getIndex());
    }
    while (getFlushedIndex() < sentIndex) {
      pendingBytes -= pending.remove().getSizeBytes();
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
