package io.schemalog.mysql.query;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a statement has left on its MySQL connection, which is a last chunk's {@code report}.
 *
 * @param warnings MySQL's reply to {@code SHOW WARNINGS}, or null if it was not asked
 * @param lastInsertId null if the statement has certainly generated none. Between statements a
 *     connection has the value 0, so that one also means no change, unless a prologue has set it.
 * @param hasChangedState whether MySQL has reported a change of state that {@code programState}
 *     does not explain
 * @param programState null if no stored program has left any
 * @param results MySQL's replies to {@link SessionExchange#queries}
 * @param isReserved whether the connection stays reserved
 */
public record SessionReport(
    byte @Nullable [] warnings,
    @Nullable Long lastInsertId,
    boolean hasChangedState,
    @Nullable ProgramState programState,
    List<byte[]> results,
    boolean isReserved) {
  public static final SessionReport EMPTY =
      new SessionReport(null, null, false, null, List.of(), false);

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeNullable(warnings, (bytes, target) -> target.writeBytes(bytes));
    writer.writeNullable(lastInsertId, (id, target) -> target.writeLong(id));
    writer.writeBoolean(hasChangedState);
    writer.writeNullable(programState, ProgramState::writeTo);
    writer.writeList(results, (result, target) -> target.writeBytes(result));
    writer.writeBoolean(isReserved);
    return writer.toByteArray();
  }

  /** No bytes stand for {@link #EMPTY}. */
  public static SessionReport decode(byte[] bytes) {
    if (bytes.length == 0) {
      return EMPTY;
    }
    ByteReader reader = new ByteReader(bytes);
    return new SessionReport(
        reader.readNullable(ByteReader::readBytes),
        reader.readNullable(ByteReader::readLong),
        reader.readBoolean(),
        reader.readNullable(ProgramState::readFrom),
        reader.readList(ByteReader::readBytes),
        reader.readBoolean());
  }
}
