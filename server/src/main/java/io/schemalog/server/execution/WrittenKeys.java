package io.schemalog.server.execution;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.KeyCodec;
import io.schemalog.plan.WorkMeter;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The index keys of a write's rows, which are encoded once for all the predicates it is checked
 * against.
 */
public final class WrittenKeys {
  /** A longer write would spend its work budget on the keys. */
  private static final int MAX_ROW_COUNT = 256;

  private static final int WORK_PER_LOOKUP = 8;

  private final TableDefinition definition;
  private final List<RowChange> changes;
  private final WorkMeter meter;
  private final IdentityHashMap<IndexDefinition, NavigableSet<byte[]>> keysByIndex =
      new IdentityHashMap<>(2);

  public WrittenKeys(TableDefinition definition, List<RowChange> changes, WorkMeter meter) {
    this.definition = definition;
    this.changes = changes;
    this.meter = meter;
  }

  /**
   * Returns false if no row is in {@code range} of {@code index}, which belongs to {@code
   * scannedDefinition}.
   */
  boolean mayIntersect(TableDefinition scannedDefinition, IndexDefinition index, KeyRange range) {
    if (changes.size() > MAX_ROW_COUNT
        || (range.from().length == 0 && range.to() == null)
        || !definition.equals(scannedDefinition)) {
      return true;
    }
    try {
      meter.addWork(WORK_PER_LOOKUP);
      byte[] key = keysByIndex.computeIfAbsent(index, this::encodeKeys).ceiling(range.from());
      return key != null && (range.to() == null || Arrays.compareUnsigned(key, range.to()) < 0);
    } catch (WorkMeter.PreemptedException _) {
      return true;
    }
  }

  private NavigableSet<byte[]> encodeKeys(IndexDefinition index) {
    KeyCodec codec = KeyCodec.of(definition, index);
    NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    for (RowChange change : changes) {
      if (change.after() != null) {
        byte[] key = codec.encode(change.after());
        meter.addWork(key.length);
        keys.add(key);
      }
    }
    return keys;
  }
}
