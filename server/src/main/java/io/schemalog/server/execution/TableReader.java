package io.schemalog.server.execution;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * One table's rows, in the row codec of its current definition. Keys are in {@link KeyCodec}'s
 * encoding. The rows must not change while an {@link Execution} over them is unfinished.
 */
public interface TableReader {
  TableDefinition definition();

  byte @Nullable [] getRow(byte[] key);

  /** Returns the rows whose primary keys are in {@code range}, in key order or its reverse. */
  Iterator<StoredRow> scanRows(KeyRange range, boolean descending);

  /**
   * Returns the rows whose entries in a secondary index are in {@code range}, or null if the index
   * is not built yet. An entry is the index's key, which the primary key may follow.
   */
  @Nullable Iterator<StoredRow> scanIndex(IndexDefinition index, KeyRange range);

  /** Returns the unsigned value above which AUTO_INCREMENT values are generated. */
  long highestAutoIncrement();

  /** Returns the unsigned value through which the option AUTO_INCREMENT lets no shard generate. */
  default long reservedAutoIncrement() {
    return 0;
  }
}
