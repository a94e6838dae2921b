package io.schemalog.protocol.query;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;

/**
 * Identifies a table across shards, whatever its current name.
 *
 * @param origin a hash of the name under which it was created, and of that rollout
 * @param nameOrigin a hash of that name alone, since each shard may have had its own rollout
 * @param generationOrigin a hash of that name and of the table's number among those created under
 *     it
 * @param latestCreationMillis 0 if the creation is known. Otherwise it bounds that time, and the
 *     origins are those of the oldest known name.
 * @param exchangedOrigins the origins of the tables with which this one has swapped or rotated
 *     names
 * @param creationMillis 0 if unknown, or if {@code exchangedOrigins} is empty
 */
public record TableIdentity(
    int origin,
    int nameOrigin,
    int generationOrigin,
    long latestCreationMillis,
    List<Integer> exchangedOrigins,
    long creationMillis) {
  /** Returns whether one shard has exchanged the table that is {@code other} on another. */
  public boolean conflictsWith(TableIdentity other) {
    return hasExchanged(other) || other.hasExchanged(this);
  }

  private boolean hasExchanged(TableIdentity other) {
    // A shard that has evicted changes since this table's creation may have evicted the swap.
    return origin != other.origin
        && other.latestCreationMillis <= creationMillis
        && (exchangedOrigins.contains(other.origin)
            || exchangedOrigins.contains(other.nameOrigin)
            || exchangedOrigins.contains(other.generationOrigin));
  }

  void encode(ByteWriter writer) {
    writer.writeInt(origin);
    writer.writeInt(nameOrigin);
    writer.writeInt(generationOrigin);
    writer.writeVarLong(latestCreationMillis);
    writer.writeList(exchangedOrigins, (exchanged, output) -> output.writeInt(exchanged));
    writer.writeVarLong(creationMillis);
  }

  static TableIdentity decode(ByteReader reader) {
    return new TableIdentity(
        reader.readInt(),
        reader.readInt(),
        reader.readInt(),
        reader.readVarLong(),
        reader.readList(ByteReader::readInt),
        reader.readVarLong());
  }
}
