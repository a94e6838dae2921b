package io.schemalog.kafka.shard;

import io.schemalog.stream.Checkpoint;
import java.util.List;
import java.util.Map;

/**
 * The encoded state of a {@link RowCounter} at an offset.
 *
 * @param tables the part that rarely changes, which consecutive offsets share
 */
public record RowCounts(String tables, String values) {
  static final RowCounts EMPTY = new RowCounts("", "");

  /** Returns the tables that have a count, and so have had a row. */
  public List<String> listTables() {
    return new RowCounter(this).listTables();
  }

  Map<String, Object> toMap(Checkpoint checkpoint) {
    return equals(EMPTY)
        ? Map.of()
        : Map.of("counted_tables", tables, "row_counts", formatPosition(checkpoint) + values);
  }

  /** The counts do not apply to a {@code checkpoint} that an operator has changed. */
  static RowCounts parse(Map<String, ?> stored, Checkpoint checkpoint) {
    String prefix = formatPosition(checkpoint);
    return stored.get("counted_tables") instanceof String tables
            && stored.get("row_counts") instanceof String values
            && values.startsWith(prefix)
        ? new RowCounts(tables, values.substring(prefix.length()))
        : EMPTY;
  }

  private static String formatPosition(Checkpoint checkpoint) {
    return checkpoint.findPosition(checkpoint.shards().firstKey()) + "/";
  }
}
