package io.schemalog.agent.state;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.LinkedHashMap;

/**
 * The lowest epoch that each recently fenced rollout's driver must have. Owned by the event loop.
 */
public final class RolloutFences {
  /** Beyond this many rollouts, the one that was fenced longest ago is forgotten. */
  private static final int MAX_ROLLOUTS = 10_000;

  private final LinkedHashMap<String, Long> epochs = new LinkedHashMap<>();

  public long getEpoch(String rolloutId) {
    return epochs.getOrDefault(rolloutId, 0L);
  }

  public void raise(String rolloutId, long epoch) {
    epochs.putLast(rolloutId, Math.max(epoch, getEpoch(rolloutId)));
    if (epochs.size() > MAX_ROLLOUTS) {
      epochs.pollFirstEntry();
    }
  }

  void encode(ByteWriter writer) {
    writer.writeMap(epochs, (epoch, _) -> writer.writeVarLong(epoch));
  }

  static RolloutFences decode(ByteReader reader) {
    RolloutFences fences = new RolloutFences();
    reader.readMap(ByteReader::readVarLong).forEach(fences::raise);
    return fences;
  }
}
