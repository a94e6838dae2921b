package io.schemalog.server.storage;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.server.execution.KeyRange;
import io.schemalog.server.execution.StoredRow;
import io.schemalog.server.execution.TableReader;
import io.schemalog.server.storage.tree.Keyspace;
import io.schemalog.server.storage.tree.LookaheadIterator;
import io.schemalog.server.storage.tree.SortedView;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table in one view, converted to the table's current definition. Immutable.
 *
 * @param highestAutoIncrement unsigned; the highest value that the column is known to have had
 */
public record TableView(
    TableLayout layout, SortedView view, long highestAutoIncrement, long reservedAutoIncrement)
    implements TableReader {
  /** Creates a view for reads, which use no AUTO_INCREMENT counter. */
  public TableView(TableLayout layout, SortedView view) {
    this(layout, view, 0, 0);
  }

  @Override
  public TableDefinition definition() {
    return layout.getVersion().definition();
  }

  @Override
  public byte @Nullable [] getRow(byte[] key) {
    byte[] value = view.get(layout.getStorageKey(key));
    return value == null ? null : layout.getFormats().decode(value);
  }

  @Override
  public Iterator<StoredRow> scanRows(KeyRange range, boolean descending) {
    return LookaheadIterator.<SortedView.Entry, StoredRow>mapNonNull(
        layout.getRows().scan(view, range.from(), range.to(), descending),
        entry ->
            new StoredRow(
                Keyspace.removePrefix(entry.key()), layout.getFormats().decode(entry.value())));
  }

  @Override
  public @Nullable Iterator<StoredRow> scanIndex(IndexDefinition definition, KeyRange range) {
    for (SecondaryIndex index : layout.getIndexes()) {
      if (index.complete() && index.definition().name().equals(definition.name())) {
        return scanEntries(index, range, /* descending= */ false);
      }
    }
    return null;
  }

  /** Returns the rows by descending value of a column, or null if no built index starts with it. */
  @Nullable Iterator<StoredRow> scanDescending(int ordinal) {
    if (definition().primaryKeyOrdinals().getFirst() == ordinal) {
      return scanRows(KeyRange.ALL, /* descending= */ true);
    }
    for (SecondaryIndex index : layout.getIndexes()) {
      if (index.complete()
          && index.definition().parts().getFirst().columnId()
              == definition().columns().get(ordinal).id()) {
        return scanEntries(index, KeyRange.ALL, /* descending= */ true);
      }
    }
    return null;
  }

  private Iterator<StoredRow> scanEntries(
      SecondaryIndex index, KeyRange range, boolean descending) {
    return LookaheadIterator.<SortedView.Entry, StoredRow>mapNonNull(
        index.keyspace().scan(view, range.from(), range.to(), descending),
        entry -> findIndexedRow(index, entry.key()));
  }

  /** Iterates over all rows, also while the table is rekeyed; they are then not in key order. */
  public Iterator<byte[]> scanAllRows() {
    Iterator<SortedView.Entry> moved = layout.getRows().scanFrom(view, Keyspace.EMPTY);
    Iterator<byte[]> unmoved = scanUnmovedRows();
    return new LookaheadIterator<byte[]>(() -> {
      if (moved.hasNext()) {
        return layout.getFormats().decode(moved.next().value());
      }
      return unmoved.hasNext() ? unmoved.next() : null;
    });
  }

  private Iterator<byte[]> scanUnmovedRows() {
    TableLayout.Rekeying rekeying = layout.getRekeying();
    if (rekeying == null) {
      return Collections.emptyIterator();
    }
    return LookaheadIterator.<SortedView.Entry, byte[]>mapNonNull(
        rekeying.source().scanFrom(view, Keyspace.EMPTY),
        entry -> {
          byte[] row = layout.getFormats().decode(entry.value());
          return view.get(rekeying.superseded().addPrefix(layout.encodePrimaryKey(row))) == null
              ? row
              : null;
        });
  }

  private @Nullable StoredRow findIndexedRow(SecondaryIndex index, byte[] entry) {
    byte[] key = SecondaryIndex.decodePrimaryKey(entry);
    byte[] row = getRow(key);
    // A transaction's writes are based on the latest rows, but overlay its older snapshot, whose
    // entries for those rows they do not remove.
    return row != null && Arrays.equals(index.encodeEntry(key, row), entry)
        ? new StoredRow(key, row)
        : null;
  }
}
