package io.schemalog.protocol.admin;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How fast a rollout proceeds.
 *
 * @param duration the time over which all of its shards are spread; zero changes all at once
 * @param maxReplicaLag a shard's step waits until one of its replicas is within this; null if not
 */
public record RolloutPace(Duration duration, @Nullable Duration maxReplicaLag) {
  public void encode(ByteWriter writer) {
    writer.writeVarLong(duration.toMillis());
    encodeOptional(maxReplicaLag, writer);
  }

  public static RolloutPace decode(ByteReader reader) {
    return new RolloutPace(Duration.ofMillis(reader.readVarLong()), decodeOptional(reader));
  }

  static void encodeOptional(@Nullable Duration duration, ByteWriter writer) {
    writer.writeNullable(duration, (present, _) -> writer.writeVarLong(present.toMillis()));
  }

  static @Nullable Duration decodeOptional(ByteReader reader) {
    return reader.readNullable(_ -> Duration.ofMillis(reader.readVarLong()));
  }
}
