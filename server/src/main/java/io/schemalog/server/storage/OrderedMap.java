package io.schemalog.server.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import org.h2.mvstore.Cursor;
import org.h2.mvstore.MVMap;
import org.h2.mvstore.MVStore;
import org.h2.mvstore.RootReference;
import org.h2.mvstore.WriteBuffer;
import org.h2.mvstore.type.BasicDataType;
import org.jspecify.annotations.Nullable;

/**
 * The one copy-on-write B-tree that holds all of a server's rows and index entries. Owned by one
 * thread; its snapshots take constant time and may be read by any.
 */
final class OrderedMap implements KeyValueSink {
  /** Two array headers with their padding, and two references in a leaf. */
  private static final int ENTRY_OVERHEAD_BYTES = 48;

  private final MVMap<byte[], byte[]> map;
  private int lastKeyspaceId;
  private long sizeBytes;

  OrderedMap() {
    UnsignedBytesType type = new UnsignedBytesType();
    map =
        new MVStore.Builder()
            .open()
            .openMap("rows", new MVMap.Builder<byte[], byte[]>().keyType(type).valueType(type));
  }

  Keyspace createKeyspace() {
    return new Keyspace(++lastKeyspaceId);
  }

  @Override
  public void write(byte[] key, byte @Nullable [] value) {
    var _ = replace(key, value);
  }

  /** Writes like {@link #write} and returns the previous value. */
  byte @Nullable [] replace(byte[] key, byte @Nullable [] value) {
    byte[] previous = value == null ? map.remove(key) : map.put(key, value);
    sizeBytes += estimateSize(key, value) - estimateSize(key, previous);
    return previous;
  }

  /** Returns a task that removes every key of {@code keyspace}. */
  SliceScheduler.Task createReclamation(Keyspace keyspace) {
    return () -> {
      Iterator<SortedView.Entry> entries = keyspace.scanFrom(takeSnapshot(), Keyspace.EMPTY);
      for (int count = 0; count < SliceScheduler.ROWS_PER_STEP && entries.hasNext(); count++) {
        write(entries.next().key(), null);
      }
      return !entries.hasNext();
    };
  }

  /** Returns an estimate of the heap that the entries occupy. */
  long sizeBytes() {
    return sizeBytes;
  }

  SortedView takeSnapshot() {
    return new Snapshot(map, map.flushAndGetRoot());
  }

  private static long estimateSize(byte[] key, byte @Nullable [] value) {
    return value == null ? 0 : (long) ENTRY_OVERHEAD_BYTES + key.length + value.length;
  }

  private record Snapshot(MVMap<byte[], byte[]> map, RootReference<byte[], byte[]> root)
      implements SortedView {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return map.get(root.root, key);
    }

    @Override
    public Iterator<Entry> scan(byte[] from, byte[] to, boolean descending) {
      // Both of a cursor's bounds are inclusive.
      Cursor<byte[], byte[]> cursor =
          descending ? map.cursor(root, to, from, true) : map.cursor(root, from, to, false);
      return LookaheadIterator.<byte[], Entry>mapNonNull(
          cursor, key -> Arrays.equals(key, to) ? null : new Entry(key, cursor.getValue()));
    }
  }

  private static final class UnsignedBytesType extends BasicDataType<byte[]> {
    @Override
    public int compare(byte[] left, byte[] right) {
      return Arrays.compareUnsigned(left, right);
    }

    @Override
    public int getMemory(byte[] value) {
      return value.length;
    }

    @Override
    public void write(WriteBuffer buffer, byte[] value) {
      throw new UnsupportedOperationException("the map has no file");
    }

    @Override
    public byte[] read(ByteBuffer buffer) {
      throw new UnsupportedOperationException("the map has no file");
    }

    @Override
    public byte[][] createStorage(int size) {
      return new byte[size][];
    }
  }
}
