package io.schemalog.server.storage;

import io.schemalog.plan.StatementMemory;
import io.schemalog.server.execution.RowChange;
import io.schemalog.server.storage.tree.KeyValueSink;
import io.schemalog.server.storage.tree.Keyspace;
import io.schemalog.server.storage.tree.LookaheadIterator;
import io.schemalog.server.storage.tree.OrderedMap;
import io.schemalog.server.storage.tree.SortedView;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * Writes that are not in the store yet: those of an open transaction, or those that are logged but
 * not committed. Immutable, so a statement that runs in slices keeps a consistent view.
 */
public final class WriteSet {
  public static final WriteSet EMPTY =
      new WriteSet(TreePMap.<byte[], Write>empty(Arrays::compareUnsigned), StorageGrowth.NONE);

  /** A tree node, a {@link Write} and two array headers. */
  private static final int WRITE_OVERHEAD_BYTES = 96;

  /** A value, or a removal. Its identity tells one write of a key from a later one. */
  private static final class Write {
    final byte @Nullable [] value;

    Write(byte @Nullable [] value) {
      this.value = value;
    }
  }

  private final TreePMap<byte[], Write> writes;

  private final StorageGrowth growth;

  private WriteSet(TreePMap<byte[], Write> writes, StorageGrowth growth) {
    this.writes = writes;
    this.growth = growth;
  }

  /** Returns what these writes add to the store, if {@link #plusChanges} alone made them. */
  public StorageGrowth getGrowth() {
    return growth;
  }

  public boolean isEmpty() {
    return writes.isEmpty();
  }

  /**
   * Returns these writes followed by those that {@code changes} make to rows and indexes.
   *
   * @param memory is charged for each write, and throws if it has no room
   */
  public WriteSet plusChanges(TableLayout layout, List<RowChange> changes, StatementMemory memory) {
    var sink =
        new KeyValueSink() {
          TreePMap<byte[], Write> result = writes;
          long growthBytes;

          @Override
          public void write(byte[] key, byte @Nullable [] value) {
            putWrite(key, value);
            growthBytes += (value == null ? -1 : 1) * OrderedMap.estimateSize(key, Keyspace.EMPTY);
          }

          void putWrite(byte[] key, byte @Nullable [] value) {
            memory.reserve(
                WRITE_OVERHEAD_BYTES + (long) key.length + (value == null ? 0 : value.length));
            result = result.plus(key, new Write(value));
          }
        };
    long addedRowCount = 0;
    for (RowChange change : changes) {
      byte[] after = change.after();
      byte[] key = layout.getStorageKey(change.key());
      sink.putWrite(key, after == null ? null : layout.getFormats().encode(after));
      sink.growthBytes +=
          OrderedMap.estimateSize(key, after) - OrderedMap.estimateSize(key, change.before());
      addedRowCount += (after == null ? 0 : 1) - (change.before() == null ? 0 : 1);
      layout.updateIndexes(change.key(), change.before(), after, sink);
    }
    return new WriteSet(
        sink.result, growth.plus(new StorageGrowth(sink.growthBytes, addedRowCount)));
  }

  /**
   * Returns these writes, which end with {@code changes}, plus the index entries of the changed
   * rows that {@code snapshot} lacks. An update writes only the entries that differ from the latest
   * row's, and the snapshot may have an older row or none.
   */
  public WriteSet plusMissingIndexEntries(
      TableLayout layout, List<RowChange> changes, SortedView snapshot, StatementMemory memory) {
    TreePMap<byte[], Write> result = writes;
    for (RowChange change : changes) {
      byte[] after = change.after();
      if (change.before() == null || after == null) {
        continue;
      }
      for (SecondaryIndex index : layout.getIndexes()) {
        byte[] entry = index.encodeEntry(change.key(), after);
        if (!result.containsKey(entry) && snapshot.get(entry) == null) {
          memory.reserve(WRITE_OVERHEAD_BYTES + (long) entry.length);
          result = result.plus(entry, new Write(Keyspace.EMPTY));
        }
      }
    }
    return new WriteSet(result, growth);
  }

  /** Returns these writes followed by {@code later}. */
  public WriteSet plus(WriteSet later) {
    return isEmpty() ? later : new WriteSet(writes.plusAll(later.writes), StorageGrowth.NONE);
  }

  /** Returns these writes without those of {@code earlier} that no later write has replaced. */
  @SuppressWarnings("ReferenceEquality")
  public WriteSet minus(WriteSet earlier) {
    if (this == earlier) {
      return EMPTY;
    }
    TreePMap<byte[], Write> result = writes;
    for (Map.Entry<byte[], Write> entry : earlier.writes.entrySet()) {
      if (result.get(entry.getKey()) == entry.getValue()) {
        result = result.minus(entry.getKey());
      }
    }
    return new WriteSet(result, StorageGrowth.NONE);
  }

  public boolean containsKey(byte[] storageKey) {
    return writes.containsKey(storageKey);
  }

  public boolean containsRowOf(TableLayout layout) {
    byte[] key = writes.ceilingKey(layout.getStorageKey(Keyspace.EMPTY));
    return key != null && layout.getRows().containsKey(key);
  }

  /** Returns {@code base} as it will be after these writes. */
  public SortedView overlay(SortedView base) {
    return isEmpty() ? base : new MergedView(writes, base);
  }

  private record MergedView(TreePMap<byte[], Write> writes, SortedView base) implements SortedView {
    @Override
    public byte @Nullable [] get(byte[] key) {
      Write write = writes.get(key);
      return write == null ? base.get(key) : write.value;
    }

    @Override
    public Iterator<Entry> scan(byte[] from, byte[] to, boolean descending) {
      if (Arrays.compareUnsigned(from, to) >= 0) {
        return Collections.emptyIterator();
      }
      TreePMap<byte[], Write> range = writes.subMap(from, true, to, false);
      Iterator<Entry> stored = base.scan(from, to, descending);
      if (range.isEmpty()) {
        return stored;
      }
      Iterator<Map.Entry<byte[], Write>> written =
          (descending ? range.descendingMap() : range).entrySet().iterator();
      LookaheadIterator<Entry> lower =
          new LookaheadIterator<Entry>(() -> stored.hasNext() ? stored.next() : null);
      LookaheadIterator<Map.Entry<byte[], Write>> upper =
          new LookaheadIterator<Map.Entry<byte[], Write>>(
              () -> written.hasNext() ? written.next() : null);
      return new LookaheadIterator<Entry>(() -> mergeNext(lower, upper, descending ? -1 : 1));
    }

    private static @Nullable Entry mergeNext(
        LookaheadIterator<Entry> stored,
        LookaheadIterator<Map.Entry<byte[], Write>> written,
        int direction) {
      for (var write = written.peek(); write != null; write = written.peek()) {
        Entry entry = stored.peek();
        int order =
            entry == null ? 1 : direction * Arrays.compareUnsigned(entry.key(), write.getKey());
        if (order < 0) {
          break;
        }
        if (order == 0) {
          stored.next();
        }
        byte[] value = written.next().getValue().value;
        if (value != null) {
          return new Entry(write.getKey(), value);
        }
      }
      return stored.hasNext() ? stored.next() : null;
    }
  }
}
