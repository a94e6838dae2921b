package io.schemalog.kafka;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.stream.StartPoint;
import java.util.HexFormat;
import java.util.Map;

/**
 * One shard's Connect offset.
 *
 * @param after the last whole transaction that is in Kafka, or a position before every snapshot
 * @param needsSnapshot whether the shard's snapshot is incomplete
 */
record ShardOffset(String clusterId, StartPoint.After after, boolean needsSnapshot) {
  static Map<String, Object> createPartition(int shard) {
    return Map.of("shard", shard);
  }

  static ShardOffset fromMap(Map<String, Object> offset) {
    return new ShardOffset(
        getString(offset, "cluster_id"),
        new StartPoint.After(
            LogPosition.parse(getString(offset, "position")),
            HexFormat.fromHexDigitsToLong(getString(offset, "checksum")),
            null),
        Boolean.TRUE.equals(offset.get("snapshot")));
  }

  Map<String, Object> toMap() {
    return Map.of(
        "cluster_id",
        clusterId,
        "position",
        after.position().toString(),
        "checksum",
        HexFormat.of().toHexDigits(after.checksum()),
        "snapshot",
        needsSnapshot);
  }

  int getShard() {
    return after.position().shard();
  }

  private static String getString(Map<String, Object> offset, String key) {
    return requireNonNull(offset.get(key), () -> "offset " + offset + " lacks " + key).toString();
  }
}
