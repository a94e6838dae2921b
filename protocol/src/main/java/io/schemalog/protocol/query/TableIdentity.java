package io.schemalog.protocol.query;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;

/**
 * Identifies a table across shards, whatever its current name.
 *
 * @param origin a hash of the name under which it was created or truncated, and of that rollout
 * @param exchangedOrigins the origins of the tables with which this one has swapped or rotated
 *     names
 */
public record TableIdentity(int origin, List<Integer> exchangedOrigins) {
  /** Returns whether one shard has exchanged the table that is {@code other} on another. */
  public boolean conflictsWith(TableIdentity other) {
    return exchangedOrigins.contains(other.origin) || other.exchangedOrigins.contains(origin);
  }

  void encode(ByteWriter writer) {
    writer.writeInt(origin);
    writer.writeList(exchangedOrigins, (exchanged, output) -> output.writeInt(exchanged));
  }

  static TableIdentity decode(ByteReader reader) {
    return new TableIdentity(reader.readInt(), reader.readList(ByteReader::readInt));
  }
}
