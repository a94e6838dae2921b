package io.schemalog.tracker;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.control.ServerRole;

/**
 * A server's state, sent to every subscriber every two seconds and at once on a change of role. A
 * subscriber of many shards asks for fewer; see {@link TrackerMessage.LimitHeartbeats}.
 *
 * @param schemaIndex the index of the last schema change that the server has applied
 * @param lagMillis for a leader, also covers the entries that it has logged and not yet committed
 */
public record Heartbeat(
    long term, ServerRole role, long appliedIndex, long schemaIndex, long lagMillis)
    implements TrackerMessage {
  private static final long NEGLIGIBLE_LAG_MILLIS = 100;

  /** Returns whether a subscriber that has {@code previous} would learn nothing that it acts on. */
  boolean isEquivalentTo(Heartbeat previous) {
    return term == previous.term
        && role == previous.role
        && schemaIndex == previous.schemaIndex
        && Math.max(lagMillis, previous.lagMillis) <= NEGLIGIBLE_LAG_MILLIS;
  }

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
