package io.schemalog.binlog.source;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Tables that a statement may have copied, and in which a later scan found no zero date. A
 * transaction between the two may have removed one. Immutable.
 *
 * @param executedSet includes each transaction that preceded a scan
 */
public record ScannedTables(Set<Long> tableIds, GtidSet executedSet) {
  public static final ScannedTables EMPTY = new ScannedTables(Set.of(), GtidSet.EMPTY);
  public static final String UNLOGGED_CAUSE =
      "a possible table copy, which sets invalid dates to zero";

  public ScannedTables {
    tableIds = Set.copyOf(tableIds);
  }

  /** Returns these tables and those of the {@code later} scan, with its GTID set. */
  public ScannedTables addScan(ScannedTables later) {
    if (later.tableIds.isEmpty()) {
      return this;
    }
    Set<Long> ids = new HashSet<>(tableIds);
    ids.addAll(later.tableIds);
    return new ScannedTables(ids, later.executedSet);
  }

  public ScannedTables removeTable(long tableId) {
    Set<Long> ids = new HashSet<>(tableIds);
    ids.remove(tableId);
    return ids.isEmpty() ? EMPTY : new ScannedTables(ids, executedSet);
  }

  void encode(ByteWriter writer) {
    writer.writeList(new TreeSet<>(tableIds), (id, _) -> writer.writeVarLong(id));
    writer.writeString(executedSet.toString());
  }

  static ScannedTables decode(ByteReader reader) {
    return new ScannedTables(
        Set.copyOf(reader.readList(ByteReader::readVarLong)), GtidSet.parse(reader.readString()));
  }
}
