package io.schemalog.kafka.shard;

import io.schemalog.kafka.sink.FieldRegistry;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Holds a task's records back until every shard with an offset of release 0.4 has registered the
 * types that it sent before, since sinks can have created their columns from those. Not
 * thread-safe.
 */
final class ImportBarrier {
  private final FieldRegistry fields;
  private final String connectorName;
  private final SortedSet<Integer> awaitedShards = new TreeSet<>();

  /** {@code offsets} are those of all the connector's shards, in the form that Connect stores. */
  ImportBarrier(
      FieldRegistry fields, String connectorName, Map<Integer, Map<String, Object>> offsets) {
    this.fields = fields;
    this.connectorName = connectorName;
    offsets.forEach((shard, stored) -> {
      if (ShardOffset.parse(shard, stored).generation() == ShardOffset.UNRECORDED) {
        awaitedShards.add(shard);
      }
    });
  }

  /** Returns whether all tasks can see that {@code shard} has registered its former types. */
  boolean pollArrival(int shard) {
    return fields.pollMarker(formatMarker(shard));
  }

  List<Integer> listAwaitedShards() {
    awaitedShards.removeIf(shard -> fields.hasMarker(formatMarker(shard)));
    return List.copyOf(awaitedShards);
  }

  private String formatMarker(int shard) {
    return "imported/" + shard + "/" + connectorName;
  }
}
