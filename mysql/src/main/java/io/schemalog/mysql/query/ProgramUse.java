package io.schemalog.mysql.query;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;

/**
 * What an executor needs to know to let a statement run triggers, views and routines on a shared
 * connection. User variables are in lower case.
 *
 * @param objectNames the statement's tables, views and routines that the guard does not cover
 * @param copiedVariables those that the router itself copies to the connection and back
 * @param renamedVariables those that have another name in the statement's text
 * @param keepsConnection whether the session keeps the connection, with all its state, until it
 *     ends
 * @param routineFlags the encoded {@code RoutineBody} by which the router has chosen the connection
 *     and the transaction
 */
public record ProgramUse(
    List<String> objectNames,
    List<String> copiedVariables,
    List<String> renamedVariables,
    boolean keepsConnection,
    int routineFlags) {
  /**
   * The message of the error 1235 with which an executor refuses, before it runs, a statement whose
   * programs exceed {@link #routineFlags}.
   */
  public static final String MISMATCH_MESSAGE = "A stored program of the statement has changed";

  public static final ProgramUse NONE = new ProgramUse(List.of(), List.of(), List.of(), false, 0);

  void writeTo(ByteWriter writer) {
    writeNames(objectNames, writer);
    writeNames(copiedVariables, writer);
    writeNames(renamedVariables, writer);
    writer.writeBoolean(keepsConnection);
    writer.writeVarInt(routineFlags);
  }

  static ProgramUse readFrom(ByteReader reader) {
    return new ProgramUse(
        readNames(reader),
        readNames(reader),
        readNames(reader),
        reader.readBoolean(),
        reader.readVarInt());
  }

  static void writeNames(List<String> names, ByteWriter writer) {
    writer.writeList(names, (name, target) -> target.writeString(name));
  }

  static List<String> readNames(ByteReader reader) {
    return reader.readList(ByteReader::readString);
  }
}
