package io.schemalog.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.mysql.wire.FieldType;
import io.schemalog.mysql.wire.PacketWriter;
import java.util.Arrays;

/**
 * A statement with integer placeholders, which can be sent as text or prepared. Compared by
 * identity.
 */
public final class SqlTemplate {
  private final String sql;
  private final byte[][] segments;

  /** Every {@code ?} in {@code sql} is a placeholder. */
  public SqlTemplate(String sql) {
    this.sql = sql;
    this.segments =
        Arrays.stream(sql.split("\\?", -1))
            .map(text -> text.getBytes(UTF_8))
            .toArray(byte[][]::new);
  }

  void writeText(PacketWriter writer, long[] parameters) {
    writer.writeBytes(segments[0]);
    for (int index = 1; index < segments.length; index++) {
      writer.writeString(Long.toString(parameters[index - 1])).writeBytes(segments[index]);
    }
  }

  /** Writes the part of COM_STMT_EXECUTE that follows the iteration count. */
  void writeBinaryParameters(PacketWriter writer, long[] parameters) {
    int parameterCount = segments.length - 1;
    if (parameterCount == 0) {
      return;
    }
    writer.writeZeros((parameterCount + 7) / 8).writeInt1(1);
    for (int index = 0; index < parameterCount; index++) {
      writer.writeInt2(FieldType.LONGLONG);
    }
    for (int index = 0; index < parameterCount; index++) {
      writer.writeInt8(parameters[index]);
    }
  }

  @Override
  public String toString() {
    return sql;
  }
}
