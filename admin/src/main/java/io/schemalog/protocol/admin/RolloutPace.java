package io.schemalog.protocol.admin;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.control.CopyMode;
import io.schemalog.protocol.control.CopyOptions;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How fast a rollout proceeds.
 *
 * @param duration the time over which all of its shards are spread; zero changes all at once
 * @param maxReplicaLag a shard's step waits until one of its replicas is within this; null if not
 * @param pausesOnHarm whether it pauses itself if changed shards do clearly worse than the others
 */
public record RolloutPace(
    Duration duration, @Nullable Duration maxReplicaLag, CopyMode copyMode, boolean pausesOnHarm) {
  public RolloutPace(Duration duration, @Nullable Duration maxReplicaLag) {
    this(duration, maxReplicaLag, CopyMode.ONLINE, /* pausesOnHarm= */ false);
  }

  public CopyOptions getCopyOptions() {
    return new CopyOptions(
        copyMode, Objects.requireNonNullElse(maxReplicaLag, CopyOptions.DEFAULT.maxReplicaLag()));
  }

  public void encode(ByteWriter writer) {
    writer.writeVarLong(duration.toMillis());
    encodeOptional(maxReplicaLag, writer);
    copyMode.encode(writer);
    writer.writeBoolean(pausesOnHarm);
  }

  /** A rollout of a format before 3 was checked for statements that run as written. */
  public static RolloutPace decode(ByteReader reader, int formatVersion) {
    return new RolloutPace(
        Duration.ofMillis(reader.readVarLong()),
        formatVersion == 1 ? null : decodeOptional(reader),
        formatVersion < 3 ? CopyMode.BLOCKING : CopyMode.decode(reader),
        formatVersion >= 3 && reader.readBoolean());
  }

  static void encodeOptional(@Nullable Duration duration, ByteWriter writer) {
    writer.writeNullable(duration, (present, _) -> writer.writeVarLong(present.toMillis()));
  }

  static @Nullable Duration decodeOptional(ByteReader reader) {
    return reader.readNullable(_ -> Duration.ofMillis(reader.readVarLong()));
  }
}
