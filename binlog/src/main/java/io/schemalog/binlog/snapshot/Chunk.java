package io.schemalog.binlog.snapshot;

import io.schemalog.binlog.source.GtidSet;
import java.util.List;

/**
 * Consecutive rows of one table, in the row codec.
 *
 * @param executed includes all DDL that had changed the table when the rows were read
 * @param chargedBytes what the rows have added to their snapshot's {@link
 *     SnapshotLimits.Allocation}
 */
public record Chunk(List<byte[]> rows, GtidSet executed, long chargedBytes, boolean isLast) {
  /** The heap of an array and a reference to it, apart from its content. */
  static final int ROW_OVERHEAD_BYTES = 24;
}
