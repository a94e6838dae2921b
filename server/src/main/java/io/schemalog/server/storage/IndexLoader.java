package io.schemalog.server.storage;

import io.schemalog.catalog.row.RowCursor;
import io.schemalog.codec.ByteWriter;

/** Adds existing rows to indexes, and allocates only their entries. Owned by the event loop. */
final class IndexLoader {
  private final OrderedMap map;
  private final ByteWriter buffer = new ByteWriter();

  IndexLoader(OrderedMap map) {
    this.map = map;
  }

  void addRow(SecondaryIndex index, byte[] storageKey, RowCursor row) {
    map.write(index.encodeEntry(storageKey, Keyspace.PREFIX_BYTES, row, buffer), Keyspace.EMPTY);
  }
}
