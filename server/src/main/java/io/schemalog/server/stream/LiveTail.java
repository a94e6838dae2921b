package io.schemalog.server.stream;

import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.stream.StreamRecord;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.replication.LogEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Collects applied entries and sends them to the readers that are current: at once after a quiet
 * period, otherwise once per batch delay. There is one timer per server, and one encoding per
 * distinct filter. Owned by the event loop.
 */
final class LiveTail {
  /** Payload bytes at which the entries are sent without waiting for the timer. */
  private static final int MAX_PENDING_BYTES = 64 << 10;

  private static final int ENTRY_OVERHEAD_BYTES = 16;

  /** Readers with equal keys receive the same bytes. */
  private record SliceKey(long afterIndex, TableFilter filter) {}

  private final EventLoop loop;
  private final StreamSource source;
  private final EntryTranslator translator;
  private final long batchDelayNanos;
  private final List<Subscription> readers = new ArrayList<>();
  private final List<StreamRecord> pending = new ArrayList<>();

  /** {@link #pending} covers the entries after this index, through {@link #lastPosition}. */
  private long flushedIndex;

  private LogPosition lastPosition = LogPosition.startOf(0);
  private long lastTimestampMillis;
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
    lastPosition = source.getAppliedPosition();
    nextFlushNanos = loop.nanoTime();
    clearPending();
  }

  /** Adds {@code reader} if every entry that it lacks is still pending. */
  boolean tryJoin(Subscription reader) {
    if (reader.index() < flushedIndex) {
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
    // A large entry goes alone, so that a batch never exceeds the largest message.
    if (entry.payload().length > MAX_PENDING_BYTES) {
      flush();
    }
    lastPosition = new LogPosition(lastPosition.shard(), entry.term(), entry.index());
    lastTimestampMillis = entry.timestampMillis();
    StreamRecord record = translator.translate(entry, source.getHistory().advanceTo(entry.index()));
    if (record != null) {
      pending.add(record);
    }
    pendingBytes += entry.payload().length + ENTRY_OVERHEAD_BYTES;
    if (pendingBytes >= MAX_PENDING_BYTES) {
      flush();
    } else if (timer == null) {
      timer =
          loop.schedule(
              Duration.ofNanos(Math.max(0, nextFlushNanos - loop.nanoTime())), this::flush);
    }
  }

  private void flush() {
    Map<SliceKey, Slice> slices = new HashMap<>();
    readers.removeIf(reader -> !reader.staysLive());
    for (Subscription reader : readers) {
      if (reader.index() < lastPosition.index()) {
        reader.sendSlice(
            slices.computeIfAbsent(new SliceKey(reader.index(), reader.filter()), this::encode));
      }
    }
    nextFlushNanos = loop.nanoTime() + batchDelayNanos;
    clearPending();
  }

  private Slice encode(SliceKey key) {
    ByteWriter writer = new ByteWriter(4 << 10);
    for (StreamRecord record : pending) {
      if (record.position().index() > key.afterIndex()) {
        StreamRecord.encodeSelected(record, key.filter(), writer);
      }
    }
    return new Slice(lastPosition, lastTimestampMillis, writer.toByteArray());
  }

  private void clearPending() {
    pending.clear();
    pendingBytes = 0;
    flushedIndex = lastPosition.index();
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
