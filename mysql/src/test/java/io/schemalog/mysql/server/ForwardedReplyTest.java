package io.schemalog.mysql.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.wire.CachingSha2Password;
import io.schemalog.mysql.wire.Capability;
import io.schemalog.mysql.wire.Command;
import io.schemalog.mysql.wire.FieldType;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketWriter;
import io.schemalog.mysql.wire.StatusFlag;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForwardedReplyTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repliesAreEqualHoweverTheyAreSplit(boolean deprecatesEof) {
    byte[] reply =
        writeResult(200, true, 0x20 | StatusFlag.MORE_RESULTS | StatusFlag.IN_TRANSACTION, 10);
    int lastPacketOffset = ResultPackets.findLastPacket(reply);
    for (int chunkLength = 1; chunkLength <= lastPacketOffset; chunkLength += 1 + chunkLength / 8) {
      ScriptedClient client = logIn(deprecatesEof);
      ForwardedReply forwarded = beginReply(client);
      AtomicInteger unconsumedCount = new AtomicInteger();
      int offset = 0;
      for (; offset + chunkLength <= lastPacketOffset; offset += chunkLength) {
        unconsumedCount.incrementAndGet();
        forwarded.sendChunk(
            Arrays.copyOfRange(reply, offset, offset + chunkLength),
            unconsumedCount::decrementAndGet);
      }
      forwarded.sendLastChunk(Arrays.copyOfRange(reply, offset, reply.length));

      assertThat(readOutput(client))
          .isEqualTo(
              writeResult(
                  1, deprecatesEof, 0x20 | client.getStatusFlags(), 10, client.getStatusFlags()));
      assertThat(unconsumedCount).hasValue(0);
      assertThat(forwarded.getWarningCount()).isEqualTo(3);
    }
  }

  @Test
  void rowOfSeveralFramesKeepsThem() {
    int rowLength = 2 * ResultPackets.MAX_FRAME_LENGTH;
    byte[] reply = writeResult(7, true, 0, rowLength);
    ScriptedClient client = logIn(true);
    ForwardedReply forwarded = beginReply(client);
    int offset = 0;
    for (; offset + 70_000 < reply.length; offset += 65_536) {
      forwarded.sendChunk(Arrays.copyOfRange(reply, offset, offset + 65_536), () -> {});
    }
    forwarded.sendLastChunk(Arrays.copyOfRange(reply, offset, reply.length));
    assertThat(
            Arrays.mismatch(
                readOutput(client), writeResult(1, true, client.getStatusFlags(), rowLength)))
        .isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void errorEndsAResultOnlyBetweenRows(boolean isBetweenRows) {
    byte[] reply = writeResult(1, true, 0, 10);
    ScriptedClient client = logIn(true);
    ForwardedReply forwarded = beginReply(client);
    int length = ResultPackets.findLastPacket(reply) - (isBetweenRows ? 0 : 1);
    forwarded.sendChunk(Arrays.copyOf(reply, length), () -> {});
    forwarded.sendError(new SqlException(SqlError.NO_PRIMARY, "lost"));

    byte[] output = readOutput(client);
    assertThat(client.channel.isOpen()).isEqualTo(isBetweenRows);
    if (isBetweenRows) {
      assertThat(ResultPackets.isError(output)).isTrue();
      assertThat(output[length + 3]).isEqualTo(reply[length + 3]);
    } else {
      assertThat(output).hasSize(length);
    }
  }

  @Test
  void argumentsAreCopiedWithTheirTypesAndLongData() {
    ScriptedClient client = logIn(true);
    client.forwardsStatements = true;
    int id = client.prepareStatement(4);
    Consumer<PacketWriter> types =
        packet ->
            IntStream.of(FieldType.LONG, FieldType.DATE, FieldType.BLOB, FieldType.LONG)
                .forEach(packet::writeInt2);
    client.send(packet -> {
      packet
          .writeInt1(Command.STMT_EXECUTE)
          .writeInt4(id)
          .writeZeros(5)
          .writeInt1(0b1111)
          .writeInt1(1);
      types.accept(packet);
    });
    client.expectOk();
    client.executed.clear();
    client.send(packet ->
        packet
            .writeInt1(Command.STMT_SEND_LONG_DATA)
            .writeInt4(id)
            .writeInt2(2)
            .writeString("abc"));
    // The date is 0000-00-00, which only MySQL may judge.
    client.send(packet ->
        packet
            .writeInt1(Command.STMT_EXECUTE)
            .writeInt4(id)
            .writeZeros(5)
            .writeInt1(0b1000)
            .writeInt1(0)
            .writeInt4(-7)
            .writeInt1(0));
    client.expectOk();

    PacketWriter expected = new PacketWriter().writeInt1(0b1000).writeInt1(1);
    types.accept(expected);
    expected.writeInt4(-7).writeInt1(0).writeLengthEncodedBytes("abc".getBytes(UTF_8));
    assertThat(client.encodedArguments).isEqualTo(expected.toByteArray());
    assertThat(client.executed.getFirst()).isEqualTo(-7L);
    assertThat(client.executed.getLast()).isNull();
  }

  private static ScriptedClient logIn(boolean deprecatesEof) {
    ScriptedClient client = new ScriptedClient(ScriptedClient.createServer());
    byte[] nonce = client.readNonce();
    PacketWriter login = new PacketWriter();
    ScriptedClient.writeLogin(
        login, "app", ScriptedClient.PASSWORD, CachingSha2Password.PLUGIN_NAME, 255, nonce);
    byte[] payload = login.toByteArray();
    // The fourth byte of the capabilities has only that flag.
    payload[3] = (byte) (deprecatesEof ? Capability.DEPRECATE_EOF >>> 24 : 0);
    client.send(packet -> packet.writeBytes(payload));
    client.expectLoginSuccess();
    return client;
  }

  private static ForwardedReply beginReply(ScriptedClient client) {
    client.sendQuery(ScriptedClient.SLOW_STATEMENT);
    return client.connection.beginForwarding();
  }

  private static byte[] readOutput(ScriptedClient client) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (ByteBuf buffer; (buffer = client.channel.readOutbound()) != null; buffer.release()) {
      output.writeBytes(ByteBufUtil.getBytes(buffer));
    }
    return output.toByteArray();
  }

  private static byte[] writeResult(
      int firstSequence, boolean deprecatesEof, int status, int firstRowLength) {
    return writeResult(firstSequence, deprecatesEof, status, firstRowLength, 0);
  }

  /** Returns a result whose sequence ids wrap around, and whose rows begin like last packets. */
  private static byte[] writeResult(
      int firstSequence,
      boolean deprecatesEof,
      int status,
      int firstRowLength,
      int statusAfterColumns) {
    PacketWriter writer = new PacketWriter().setSequence(firstSequence);
    writer.beginPacket().writeInt1(2).endPacket();
    new ResultLayout(
            List.of(ResultField.of("a", ColumnType.INT), ResultField.of("b", ColumnType.INT)))
        .writeDefinitions(writer, CharacterSet.UTF8MB4, ResultTable.NONE);
    StatusPackets.writeEndOfColumns(writer, deprecatesEof, statusAfterColumns);
    for (int row = 0; row < 300; row++) {
      writer.beginPacket().writeInt1(row % 2 == 0 ? Marker.EOF : Marker.OK);
      writer.writeZeros(row == 0 ? firstRowLength - 1 : row % 5).endPacket();
    }
    writer.beginPacket().writeInt1(Marker.EOF);
    if (deprecatesEof) {
      writer.writeZeros(2).writeInt2(status).writeInt2(3);
    } else {
      writer.writeInt2(3).writeInt2(status);
    }
    writer.endPacket();
    return writer.toByteArray();
  }
}
