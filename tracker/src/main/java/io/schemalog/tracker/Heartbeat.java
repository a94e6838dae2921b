package io.schemalog.tracker;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.control.ServerRole;

/**
 * A server's state, sent to every subscriber every two seconds and at once on a change of role.
 *
 * @param schemaIndex the index of the last schema change that the server has applied
 */
public record Heartbeat(
    long term, ServerRole role, long appliedIndex, long schemaIndex, long lagMillis)
    implements TrackerMessage {
  void encode(ByteWriter writer) {
    writer.writeVarLong(term);
    role.encode(writer);
    writer.writeVarLong(appliedIndex);
    writer.writeVarLong(schemaIndex);
    writer.writeVarLong(lagMillis);
  }

  static Heartbeat decode(ByteReader reader) {
    return new Heartbeat(
        reader.readVarLong(),
        ServerRole.decode(reader),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }
}
