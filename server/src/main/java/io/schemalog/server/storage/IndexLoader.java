package io.schemalog.server.storage;

import io.schemalog.catalog.row.RowCursor;
import io.schemalog.codec.ByteWriter;
import io.schemalog.server.storage.tree.Keyspace;
import io.schemalog.server.storage.tree.OrderedMap;

/**
 * Adds existing rows to indexes, and leaves no garbage for a short entry. Owned by the event loop.
 */
final class IndexLoader {
  private static final int MAX_REUSED_LENGTH = 127;

  private final OrderedMap map;
  private final ByteWriter buffer = new ByteWriter();
  private byte[][] entriesByLength = {};

  IndexLoader(OrderedMap map) {
    this.map = map;
  }

  void addRow(SecondaryIndex index, byte[] storageKey, RowCursor row) {
    map.write(encodeEntry(index, storageKey, row), Keyspace.EMPTY);
  }

  /** Returns what {@link #addRow} would add to the size of the map. */
  long measureRow(SecondaryIndex index, byte[] storageKey, RowCursor row) {
    return OrderedMap.estimateSize(encodeEntry(index, storageKey, row), Keyspace.EMPTY);
  }

  private byte[] encodeEntry(SecondaryIndex index, byte[] storageKey, RowCursor row) {
    index.writeEntry(storageKey, Keyspace.PREFIX_BYTES, row, buffer);
    int length = buffer.size();
    if (length > MAX_REUSED_LENGTH) {
      return buffer.toByteArray();
    } else if (length >= entriesByLength.length) {
      entriesByLength = new byte[length + 1][];
    }
    if (entriesByLength[length] == null) {
      entriesByLength[length] = new byte[length];
    }
    System.arraycopy(buffer.array(), 0, entriesByLength[length], 0, length);
    return entriesByLength[length];
  }
}
