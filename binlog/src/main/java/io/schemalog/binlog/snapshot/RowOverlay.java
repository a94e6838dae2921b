package io.schemalog.binlog.snapshot;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.change.RowImages;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table that a read view may or may not have, because they were written while it
 * was opened. They replace the view's rows of the same keys.
 *
 * <p>With a primary key, the last image of each key is its row. Without one, the images do not say
 * how many equal rows the table has, so a later view counts them. Not thread-safe.
 */
final class RowOverlay {
  /** The heap of a map entry, its key and its {@link Copies}. */
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  /** The row of one key, and how often the table has it at the snapshot's position. */
  private static final class Copies {
    private byte[] row;
    private long count;

    private Copies(byte[] row) {
      this.row = row;
    }
  }

  private final RowKeys keys;
  private final boolean hasPrimaryKey;
  private final SnapshotLimits.Allocation allocation;
  private final Map<ByteBuffer, Copies> copiesByKey = new LinkedHashMap<>();
  private long chargedBytes;

  RowOverlay(TableDefinition table, SnapshotLimits.Allocation allocation) {
    keys = new RowKeys(table);
    hasPrimaryKey = table.findPrimaryKey() != null;
    this.allocation = allocation;
  }

  /** Returns whether {@link #undoLaterChange} and {@link #countRows} must complete the counts. */
  boolean needsCounts() {
    return !hasPrimaryKey;
  }

  long getChargedBytes() {
    return chargedBytes;
  }

  /** Adds the next change up to the snapshot's position. */
  void addChange(RowImages change) throws SQLException {
    if (change.before() != null) {
      putRow(change.before(), 0);
    }
    if (change.after() != null) {
      putRow(change.after(), hasPrimaryKey ? 1 : 0);
    }
  }

  /**
   * Subtracts a change after the snapshot's position, which the counting view includes. Returns
   * whether it concerns a row of this overlay.
   */
  boolean undoLaterChange(RowImages change) {
    boolean hasRemovedRow = addCount(change.before(), 1);
    return addCount(change.after(), -1) || hasRemovedRow;
  }

  /** Adds {@code rows} of the counting view. */
  void countRows(List<byte[]> rows) {
    rows.forEach(row -> addCount(row, 1));
  }

  /** Returns those of {@code rows} that this overlay does not replace. */
  List<byte[]> selectUnchangedRows(List<byte[]> rows) {
    return rows.stream().filter(row -> !copiesByKey.containsKey(keys.extractKey(row))).toList();
  }

  /** Returns the rows that the overlay's keys have at the snapshot's position. */
  Iterator<byte[]> iterateRows() throws SQLException {
    if (copiesByKey.values().stream().anyMatch(copies -> copies.count < 0)) {
      throw new SQLException("it lacks a row that the log has inserted");
    }
    return copiesByKey.values().stream()
        .flatMap(copies -> Stream.generate(() -> copies.row).limit(copies.count))
        .iterator();
  }

  private boolean addCount(byte @Nullable [] row, int delta) {
    Copies copies = row == null ? null : copiesByKey.get(keys.extractKey(row));
    if (copies != null) {
      copies.count += delta;
    }
    return copies != null;
  }

  private void putRow(byte[] row, int count) throws SQLException {
    ByteBuffer key = keys.extractKey(row);
    Copies copies = copiesByKey.get(key);
    byte[] retained = hasPrimaryKey && count == 0 ? new byte[0] : row;
    long addedBytes =
        (long) retained.length
            + (copies == null ? key.capacity() + ENTRY_OVERHEAD_BYTES : -copies.row.length);
    allocation.addBytes(addedBytes);
    chargedBytes += addedBytes;
    if (copies == null) {
      copies = new Copies(retained);
      copiesByKey.put(key, copies);
    }
    copies.row = retained;
    copies.count = count;
  }
}
