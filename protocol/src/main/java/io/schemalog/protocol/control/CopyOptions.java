package io.schemalog.protocol.control;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.time.Duration;

/**
 * A rollout's settings for online table copies on MySQL.
 *
 * @param maxReplicaLag a copy waits while a replica lags by more
 */
public record CopyOptions(CopyMode mode, Duration maxReplicaLag) {
  public static final CopyOptions DEFAULT = new CopyOptions(CopyMode.ONLINE, Duration.ofSeconds(1));

  /** Starts the {@link ChangeOutcome.Waiting} reason of a copy that is making progress. */
  public static final String PROGRESS_PREFIX = "online copy of table ";

  void encode(ByteWriter writer) {
    mode.encode(writer);
    writer.writeVarLong(maxReplicaLag.toMillis());
  }

  static CopyOptions decode(ByteReader reader) {
    return new CopyOptions(CopyMode.decode(reader), Duration.ofMillis(reader.readVarLong()));
  }
}
