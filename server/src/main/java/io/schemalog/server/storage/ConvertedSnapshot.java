package io.schemalog.server.storage;

import io.schemalog.catalog.row.RowConverter;
import io.schemalog.server.storage.tree.LookaheadIterator;
import io.schemalog.server.storage.tree.SortedView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One table in a snapshot that is older than the table's layout, with its rows as that layout would
 * store them. Immutable.
 */
public final class ConvertedSnapshot implements SortedView {
  private final SortedView snapshot;
  private final TableLayout original;
  private final RowConverter converter;
  private final TableLayout layout;

  ConvertedSnapshot(
      SortedView snapshot, TableLayout original, RowConverter converter, TableLayout current) {
    this.snapshot = snapshot;
    this.original = original;
    this.converter = converter;
    List<SecondaryIndex> indexes = new ArrayList<>(current.getIndexes());
    indexes.removeIf(index ->
        original.getIndexes().stream()
            .noneMatch(old -> old.complete() && old.keyspace().equals(index.keyspace())));
    this.layout =
        new TableLayout(
            current.getVersion(),
            current.getEpoch(),
            current.getRows(),
            current.getFormats(),
            indexes,
            null);
  }

  /** Returns the table's layout, without the indexes whose entries the snapshot lacks. */
  public TableLayout getLayout() {
    return layout;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = snapshot.get(key);
    return value == null || !isRowKey(key) ? value : convertValue(value);
  }

  @Override
  public Iterator<Entry> scan(byte[] from, byte[] to, boolean descending) {
    Iterator<Entry> entries = snapshot.scan(from, to, descending);
    return isRowKey(from)
        ? LookaheadIterator.<Entry, Entry>mapNonNull(
            entries, entry -> new Entry(entry.key(), convertValue(entry.value())))
        : entries;
  }

  private boolean isRowKey(byte[] key) {
    return ByteBuffer.wrap(key).getInt() == layout.getRows().id();
  }

  private byte[] convertValue(byte[] value) {
    return layout.getFormats().encode(converter.convert(original.getFormats().decode(value)));
  }
}
