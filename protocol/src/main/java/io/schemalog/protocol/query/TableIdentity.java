package io.schemalog.protocol.query;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;

/**
 * Identifies a table across shards, whatever its current name.
 *
 * @param origin a hash of the name under which it was created or truncated, and of that rollout
 * @param nameOrigin a hash of that name alone, since each shard may have had its own rollout
 * @param exchangedOrigins both origins of the tables with which this one has swapped or rotated
 *     names
 */
public record TableIdentity(int origin, int nameOrigin, List<Integer> exchangedOrigins) {
  /** Returns whether one shard has exchanged the table that is {@code other} on another. */
  public boolean conflictsWith(TableIdentity other) {
    return hasExchanged(other) || other.hasExchanged(this);
  }

  private boolean hasExchanged(TableIdentity other) {
    return exchangedOrigins.contains(other.origin) || exchangedOrigins.contains(other.nameOrigin);
  }

  void encode(ByteWriter writer) {
    writer.writeInt(origin);
    writer.writeInt(nameOrigin);
    writer.writeList(exchangedOrigins, (exchanged, output) -> output.writeInt(exchanged));
  }

  static TableIdentity decode(ByteReader reader) {
    return new TableIdentity(
        reader.readInt(), reader.readInt(), reader.readList(ByteReader::readInt));
  }
}
