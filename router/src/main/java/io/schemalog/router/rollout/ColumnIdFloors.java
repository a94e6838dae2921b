package io.schemalog.router.rollout;

import io.schemalog.catalog.TableVersion;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The least id that a rollout gives to an added column, for each table whose shards' counters
 * differ, as they do after a reverted canary. Without it, the same ADD COLUMN would give different
 * ids, and so different fingerprints, to tables that are otherwise equal.
 */
record ColumnIdFloors(Map<String, Integer> floorsByTable) {
  static final ColumnIdFloors NONE = new ColumnIdFloors(Map.of());

  /** Returns {@code tables} with their counters raised to the floors. */
  Map<String, TableVersion> raiseCounters(Map<String, TableVersion> tables) {
    Map<String, TableVersion> raised = new HashMap<>(tables);
    floorsByTable.forEach((table, floor) ->
        raised.computeIfPresent(
            table,
            (_, version) ->
                new TableVersion(
                    version.tableId(),
                    version.position(),
                    Math.max(version.nextColumnId(), floor),
                    version.definition())));
    return raised;
  }

  void encode(ByteWriter writer) {
    writer.writeList(
        new TreeMap<>(floorsByTable).entrySet(),
        (floor, output) -> {
          output.writeString(floor.getKey());
          output.writeVarInt(floor.getValue());
        });
  }

  static ColumnIdFloors decode(ByteReader reader) {
    Map<String, Integer> floors = new HashMap<>();
    for (int remaining = reader.readLength(); remaining > 0; remaining--) {
      floors.put(reader.readString(), reader.readVarInt());
    }
    return new ColumnIdFloors(floors);
  }

  /** Collects the counters of all shards. Thread-safe. */
  static final class Builder {
    private final Map<String, Integer> firstCounters = new HashMap<>();
    private final Map<String, Integer> floors = new HashMap<>();

    synchronized void addShard(Map<String, TableVersion> tables) {
      tables.forEach((table, version) -> {
        int first = firstCounters.computeIfAbsent(table, _ -> version.nextColumnId());
        if (version.nextColumnId() != first) {
          floors.merge(table, Math.max(first, version.nextColumnId()), Math::max);
        }
      });
    }

    synchronized ColumnIdFloors build() {
      return new ColumnIdFloors(Map.copyOf(floors));
    }
  }
}
