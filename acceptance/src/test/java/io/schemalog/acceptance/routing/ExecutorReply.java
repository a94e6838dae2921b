package io.schemalog.acceptance.routing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketAssembler;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.protocol.query.QueryResponse;
import java.util.ArrayList;
import java.util.List;

/** An executor's last response, with the MySQL packets of all its chunks. */
record ExecutorReply(QueryResponse response, byte[] content) {
  /** Returns MySQL's or the executor's error number, or 0 after a success. */
  int getErrorNumber() {
    return switch (response) {
      case QueryResponse.Failed failed -> failed.error().error().number();
      case QueryResponse.RolledBack rolledBack -> rolledBack.error().error().number();
      case QueryResponse.LastChunk _ -> {
        PacketReader last = readPackets().getLast();
        yield last.readInt1() == Marker.ERROR ? last.readInt2() : 0;
      }
      default -> throw new AssertionError(response);
    };
  }

  /** Returns the values of a successful result with one string column, in either protocol. */
  List<String> getValues() {
    assertThat(getErrorNumber()).as(this::toString).isZero();
    List<PacketReader> packets = readPackets();
    List<String> values = new ArrayList<>();
    for (PacketReader row : packets.subList(Math.min(2, packets.size() - 1), packets.size() - 1)) {
      // A binary row begins with a zero and its NULL bitmap.
      row.skip(row.peekInt1() == 0 && row.remaining() > 1 ? 2 : 0);
      values.add(row.readLengthEncodedString());
    }
    return values;
  }

  boolean isTransactionOpen() {
    return response instanceof QueryResponse.LastChunk last && last.isTransactionOpen();
  }

  @Override
  public String toString() {
    return response + " " + new String(content, 0, Math.min(200, content.length), ISO_8859_1);
  }

  private List<PacketReader> readPackets() {
    PacketAssembler assembler = new PacketAssembler();
    ByteBuf input = Unpooled.wrappedBuffer(content);
    List<PacketReader> packets = new ArrayList<>();
    while (input.isReadable()) {
      packets.add(assembler.readPacket(input, Integer.MAX_VALUE));
    }
    return packets;
  }
}
