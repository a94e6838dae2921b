package io.schemalog.acceptance.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.KeyCodec;
import io.schemalog.codec.ByteWriter;
import io.schemalog.server.execution.ExecutionResult;
import io.schemalog.server.execution.KeyRange;
import io.schemalog.server.execution.RowChange;
import io.schemalog.server.execution.StoredRow;
import io.schemalog.server.execution.TableReader;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A table in a sorted map. A scan of a secondary index computes the index's entries. */
final class InMemoryTable implements TableReader {
  private final TableDefinition definition;
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private long highestAutoIncrement;
  private long readRowCount;

  InMemoryTable(TableDefinition definition) {
    this.definition = definition;
  }

  void applyChanges(ExecutionResult.Changes result) {
    highestAutoIncrement = result.highestAutoIncrement();
    for (RowChange change : result.changes()) {
      byte[] previous =
          change.after() == null
              ? rows.remove(change.key())
              : rows.put(change.key(), change.after());
      assertThat(change.before()).as("before image").isEqualTo(previous);
      assertThat(result.lockedKeys()).contains(change.key());
    }
  }

  /** Returns how many rows were read since the last call. */
  long takeReadRowCount() {
    long count = readRowCount;
    readRowCount = 0;
    return count;
  }

  @Override
  public TableDefinition definition() {
    return definition;
  }

  @Override
  public byte[] getRow(byte[] key) {
    readRowCount++;
    return rows.get(key);
  }

  @Override
  public Iterator<StoredRow> scanRows(KeyRange range, boolean descending) {
    NavigableMap<byte[], byte[]> selected = selectRange(rows, range);
    return countRows(
        (descending ? selected.descendingMap() : selected)
            .entrySet().stream().map(entry -> new StoredRow(entry.getKey(), entry.getValue())));
  }

  @Override
  public Iterator<StoredRow> scanIndex(IndexDefinition index, KeyRange range) {
    KeyCodec codec = KeyCodec.of(definition, index);
    NavigableMap<byte[], StoredRow> entries = new TreeMap<>(Arrays::compareUnsigned);
    rows.forEach((key, row) -> {
      ByteWriter entry = new ByteWriter();
      codec.writeKey(row, entry);
      entry.writeRaw(key);
      entries.put(entry.toByteArray(), new StoredRow(key, row));
    });
    return countRows(selectRange(entries, range).values().stream());
  }

  @Override
  public long highestAutoIncrement() {
    return highestAutoIncrement;
  }

  private Iterator<StoredRow> countRows(Stream<StoredRow> selected) {
    return selected.peek(_ -> readRowCount++).iterator();
  }

  private static <V> NavigableMap<byte[], V> selectRange(
      NavigableMap<byte[], V> entries, KeyRange range) {
    return range.to() == null
        ? entries.tailMap(range.from(), true)
        : entries.subMap(range.from(), true, range.to(), false);
  }
}
