package io.schemalog.protocol.query;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;

/**
 * Identifies a write across retries, so that it is applied at most once.
 *
 * <p>A server executes an attempt only in {@code term}, and only if it arrives on the session's
 * newest connection. A delayed attempt therefore cannot take effect after a later one was answered.
 * The sender must never lower {@code term} for a shard.
 *
 * @param sessionId a random number for each incarnation of a router's event loop
 * @param sequence unique within the session and shard
 * @param lowWatermark the lowest sequence that the session may still send to this shard
 * @param term the term in which the sender believes the receiver to be the leader
 * @param firstTerm the term of the earliest attempt with an unknown outcome, or 0 if there is none
 * @param deadlineNanos the reading of the receiver's {@link QueryResponse.Clock} from which it must
 *     not log the write.
 */
public record RequestId(
    long sessionId,
    long sequence,
    long lowWatermark,
    long term,
    long firstTerm,
    long deadlineNanos) {
  public static final long NO_DEADLINE = Long.MAX_VALUE;

  public RequestId(long sessionId, long sequence, long lowWatermark, long term, long firstTerm) {
    this(sessionId, sequence, lowWatermark, term, firstTerm, NO_DEADLINE);
  }

  public RequestId withDeadline(long nanos) {
    return new RequestId(sessionId, sequence, lowWatermark, term, firstTerm, nanos);
  }

  void encode(ByteWriter writer) {
    writer.writeLong(sessionId);
    writer.writeVarLong(sequence);
    writer.writeVarLong(sequence - lowWatermark);
    writer.writeVarLong(term);
    writer.writeVarLong(firstTerm);
    writer.writeLong(deadlineNanos);
  }

  static RequestId decode(ByteReader reader) {
    long sessionId = reader.readLong();
    long sequence = reader.readVarLong();
    return new RequestId(
        sessionId,
        sequence,
        sequence - reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readLong());
  }
}
