package io.schemalog.router.merge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.mysql.query.StatementPayload.Kind;
import io.schemalog.mysql.wire.FieldType;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;
import io.schemalog.sql.merge.Sql;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the statements of a merge in the protocol of the client's, with its arguments. The
 * merge's own values are arguments of a prepared statement, whose text so stays the same.
 */
public final class StatementEncoder {
  /** {@code value} has its length, and is null for NULL. */
  private record Argument(int type, byte @Nullable [] value) {}

  final Protocol protocol;
  private final Kind kind;
  private final StatementPayload original;
  private final List<Argument> arguments = new ArrayList<>();

  /** {@code original} is the client's statement. */
  public StatementEncoder(StatementPayload original, int parameterCount) {
    byte[] encoded = original.arguments();
    this.kind = original.kind();
    this.original = original;
    this.protocol = encoded == null ? Protocol.TEXT : Protocol.BINARY;
    if (encoded == null || parameterCount == 0) {
      return;
    }
    PacketReader types = new PacketReader(encoded, encoded.length);
    PacketReader values = new PacketReader(encoded, encoded.length);
    types.skip((parameterCount + 7) / 8 + 1);
    values.skip(types.position() + Short.BYTES * parameterCount);
    for (int index = 0; index < parameterCount; index++) {
      int type = types.readInt2();
      int start = values.position();
      boolean isNull = (encoded[index / 8] & (1 << (index % 8))) != 0;
      if (!isNull) {
        int length = ResultColumn.getBinaryLength(type & 0xFF);
        values.skip(length == 0 ? values.readLength() : length);
      }
      arguments.add(
          new Argument(
              type, isNull ? null : Arrays.copyOfRange(encoded, start, values.position())));
    }
  }

  /** Encodes a statement of the client's kind. */
  public StatementPayload encode(Sql sql) {
    return encode(kind, sql, null);
  }

  public StatementPayload encodeRead(Sql sql) {
    return encode(Kind.READ, sql, null);
  }

  /** Encodes a statement of the client's kind with {@code number} between two parts. */
  StatementPayload encodeWithNumber(Sql before, long number, Sql after) {
    return protocol == Protocol.TEXT
        ? encode(kind, Sql.concatenate(before, number, after), null)
        : encode(
            kind,
            Sql.concatenate(before, "?", after),
            new Argument(
                FieldType.LONGLONG, new PacketWriter(Long.BYTES).writeInt8(number).toByteArray()));
  }

  /** Encodes a read with the string {@code ascii} between two parts. */
  StatementPayload encodeWithText(Sql before, byte[] ascii, String after) {
    return protocol == Protocol.TEXT
        ? encode(
            Kind.READ,
            Sql.concatenate(before, "_utf8mb4 X'", HexFormat.of().formatHex(ascii), "'", after),
            null)
        : encode(
            Kind.READ,
            Sql.concatenate(before, "?", after),
            new Argument(
                FieldType.VAR_STRING,
                new PacketWriter().writeLengthEncodedBytes(ascii).toByteArray()));
  }

  /** {@code last} follows the client's arguments, unless it is null. */
  private StatementPayload encode(Kind statementKind, Sql sql, @Nullable Argument last) {
    byte[] text = sql.text().getBytes(ISO_8859_1);
    if (protocol == Protocol.TEXT) {
      return new StatementPayload(
          statementKind,
          text,
          null,
          sql.parameters().stream().map(original.argumentVariables()::get).toList(),
          original.programs(),
          /* lacksGapLocks= */ false);
    }
    List<Argument> selected = new ArrayList<>();
    sql.parameters().forEach(index -> selected.add(arguments.get(index)));
    if (last != null) {
      selected.add(last);
    } else if (selected.isEmpty()) {
      return new StatementPayload(statementKind, text, new byte[0]);
    }
    PacketWriter writer = new PacketWriter().writeZeros((selected.size() + 7) / 8).writeInt1(1);
    selected.forEach(argument -> writer.writeInt2(argument.type));
    for (int index = 0; index < selected.size(); index++) {
      byte[] value = selected.get(index).value;
      if (value == null) {
        writer.setBit(0, index);
      } else {
        writer.writeBytes(value);
      }
    }
    return new StatementPayload(statementKind, text, writer.toByteArray());
  }
}
