package io.schemalog.mysql.query;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;

/**
 * The state of a session that one statement uses besides its {@link ConnectionSettings}, which is a
 * request's {@code session}. Its SQL is in the client's character set.
 *
 * @param reservationId the reserved connection that runs the statement, or {@link #NO_RESERVATION}.
 *     It is numbered like a transaction, and a rollback of that number closes the connection.
 * @param createsReservation true for the first statement only, so that lost state is noticed
 * @param isAssignment whether the statement is a SET of variables that {@code cleanup} resets
 * @param prologue gives the connection the session's values, unless it is empty
 * @param queries read the values after the statement, for {@link SessionReport#results}
 * @param cleanup removes the values from the connection; not empty if {@code prologue} is not
 */
public record SessionExchange(
    long reservationId,
    boolean createsReservation,
    Mode mode,
    boolean isAssignment,
    byte[] prologue,
    List<byte[]> queries,
    byte[] cleanup) {
  public static final long NO_RESERVATION = 0;

  /** Who begins and commits the statement's transaction. */
  public enum Mode {
    /** The executor, so that a failure before its commit has no effect. */
    WRAPPED,
    /** MySQL, as on a direct connection. The statement may commit, so it is never repeated. */
    DIRECT,
    /** As {@link #DIRECT}, with {@code autocommit = 0}. */
    DIRECT_WITHOUT_AUTOCOMMIT
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarLong(reservationId);
    writer.writeBoolean(createsReservation);
    writer.writeString(mode.name());
    writer.writeBoolean(isAssignment);
    writer.writeBytes(prologue);
    writer.writeList(queries, (query, target) -> target.writeBytes(query));
    writer.writeBytes(cleanup);
    return writer.toByteArray();
  }

  public static SessionExchange decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new SessionExchange(
        reader.readVarLong(),
        reader.readBoolean(),
        Mode.valueOf(reader.readString()),
        reader.readBoolean(),
        reader.readBytes(),
        reader.readList(ByteReader::readBytes),
        reader.readBytes());
  }
}
