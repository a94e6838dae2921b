package io.schemalog.server.storage;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.row.RowCursor;
import io.schemalog.protocol.change.RowImages;
import org.jspecify.annotations.Nullable;

/** One table's rows, under whatever name it has. Owned by the event loop. */
public final class StoredTable {
  private final OrderedMap map;
  private TableLayout layout;
  private long highestAutoIncrement;
  private @Nullable TableBuild build;
  private @Nullable Validation validation;

  StoredTable(OrderedMap map, TableLayout layout) {
    this.map = map;
    this.layout = layout;
  }

  public TableLayout layout() {
    return layout;
  }

  public TableVersion version() {
    return layout.version();
  }

  /** Returns the table as it is in {@code view}, which must not be older than its layout. */
  public TableView getView(SortedView view) {
    return new TableView(layout, view, highestAutoIncrement);
  }

  /** Returns whether a build is unfinished, so that the table must not accept new writes yet. */
  public boolean isBuilding() {
    return build != null;
  }

  /** Runs {@code task} when the current build ends. Requires {@link #isBuilding}. */
  public void awaitBuild(Runnable task) {
    requireNonNull(build).addWaiter(task);
  }

  /** Raises the counter to the unsigned {@code value}. It never decreases. */
  public void raiseAutoIncrement(long value) {
    if (Long.compareUnsigned(value, highestAutoIncrement) > 0) {
      highestAutoIncrement = value;
    }
  }

  /** Applies a committed change. Both images are in the current definition and have one key. */
  public void applyChange(RowImages change) {
    byte[] after = change.after();
    byte[] key = layout.encodePrimaryKey(after != null ? after : requireNonNull(change.before()));
    writeRow(key, change.before(), after);
    TableLayout.Rekeying rekeying = layout.rekeying();
    if (rekeying != null) {
      map.write(rekeying.superseded().addPrefix(key), Keyspace.EMPTY);
    }
    if (validation != null) {
      validation.onRowChanged(key, change.before(), after);
    }
  }

  void writeRow(byte[] key, byte @Nullable [] before, byte @Nullable [] after) {
    RowFormats formats = layout.formats();
    byte[] value = after == null ? null : formats.encode(after);
    byte[] previous = map.replace(layout.getStorageKey(key), value);
    formats.countRow(previous, -1);
    formats.countRow(value, 1);
    // While the table is rekeyed, a row that has not moved has no index entries to keep.
    layout.updateIndexes(key, previous == null ? null : before, after, map);
    if (after != null) {
      observeAutoIncrement(after);
    }
  }

  private void observeAutoIncrement(byte[] row) {
    if (layout.autoIncrementOrdinal() >= 0) {
      RowCursor field = new RowCursor().reset(row).seek(layout.autoIncrementOrdinal());
      // A value that does not fit a long is a large BIGINT UNSIGNED, not a negative number.
      if (!field.isNull() && (field.getLong() > 0 || !field.fitsLong())) {
        raiseAutoIncrement(field.getLong());
      }
    }
  }

  void setLayout(TableLayout layout) {
    this.layout = layout;
  }

  @Nullable TableBuild build() {
    return build;
  }

  void setBuild(@Nullable TableBuild build) {
    this.build = build;
  }

  @Nullable Validation validation() {
    return validation;
  }

  void setValidation(@Nullable Validation validation) {
    this.validation = validation;
  }
}
