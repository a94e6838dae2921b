package io.schemalog.protocol.query;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.Map;
import java.util.TreeMap;

/** An unsigned AUTO_INCREMENT value for each of some shards. */
public record ShardKeyLimits(Map<Integer, Long> valuesByShard) {
  public static final ShardKeyLimits NONE = new ShardKeyLimits(Map.of());

  /** Returns whether no value of {@code required} exceeds that of its shard here. */
  public boolean covers(ShardKeyLimits required) {
    return required.valuesByShard.isEmpty()
        || required.valuesByShard.entrySet().stream()
            .allMatch(entry ->
                Long.compareUnsigned(
                        entry.getValue(), valuesByShard.getOrDefault(entry.getKey(), 0L))
                    <= 0);
  }

  void encode(ByteWriter writer) {
    writer.writeVarInt(valuesByShard.size());
    valuesByShard.forEach((shard, value) -> {
      writer.writeVarInt(shard);
      writer.writeLong(value);
    });
  }

  static ShardKeyLimits decode(ByteReader reader) {
    Map<Integer, Long> values = new TreeMap<>();
    for (int remaining = reader.readLength(); remaining > 0; remaining--) {
      values.put(reader.readVarInt(), reader.readLong());
    }
    return new ShardKeyLimits(values);
  }
}
