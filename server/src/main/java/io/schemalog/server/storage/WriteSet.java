package io.schemalog.server.storage;

import io.schemalog.server.execution.RowChange;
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
      new WriteSet(TreePMap.<byte[], Write>empty(Arrays::compareUnsigned));

  /** A value, or a removal. Its identity tells one write of a key from a later one. */
  private static final class Write {
    final byte @Nullable [] value;

    Write(byte @Nullable [] value) {
      this.value = value;
    }
  }

  private final TreePMap<byte[], Write> writes;

  private WriteSet(TreePMap<byte[], Write> writes) {
    this.writes = writes;
  }

  public boolean isEmpty() {
    return writes.isEmpty();
  }

  /** Returns these writes followed by those that {@code changes} make to rows and indexes. */
  public WriteSet plusChanges(TableLayout layout, List<RowChange> changes) {
    var sink =
        new KeyValueSink() {
          TreePMap<byte[], Write> result = writes;

          @Override
          public void write(byte[] key, byte @Nullable [] value) {
            result = result.plus(key, new Write(value));
          }
        };
    for (RowChange change : changes) {
      byte[] after = change.after();
      sink.write(
          layout.getStorageKey(change.key()),
          after == null ? null : layout.formats().encode(after));
      layout.updateIndexes(change.key(), change.before(), after, sink);
    }
    return new WriteSet(sink.result);
  }

  /** Returns these writes followed by {@code later}. */
  public WriteSet plus(WriteSet later) {
    return isEmpty() ? later : new WriteSet(writes.plusAll(later.writes));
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
    return new WriteSet(result);
  }

  public boolean containsKey(byte[] storageKey) {
    return writes.containsKey(storageKey);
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
