package io.schemalog.mysql.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.TooLongFrameException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PacketFramingTest {
  @Property
  void packetsSurviveAnySplitOfTheInput(
      @ForAll @Size(max = 8) List<byte[]> payloads,
      @ForAll @IntRange(min = 1, max = 300) int chunkLength) {
    assertThat(transmit(payloads, chunkLength)).containsExactlyElementsOf(payloads);
  }

  @ParameterizedTest
  @ValueSource(ints = {0xFFFFFE, 0xFFFFFF, 0x1000000})
  void payloadsAroundTheFrameLimitAreSplitAndJoined(int length) {
    byte[] payload = new byte[length];
    new Random(length).nextBytes(payload);
    List<byte[]> received = transmit(List.of(payload, new byte[] {7}), 65_536);
    assertThat(received).hasSize(2);
    assertThat(Arrays.mismatch(received.getFirst(), payload)).isEqualTo(-1);
  }

  @Property
  void lengthEncodedIntegersRoundTrip(@ForAll long value) {
    byte[] bytes = new PacketWriter().writeLengthEncodedInteger(value).toByteArray();
    assertThat(new PacketReader(bytes, bytes.length).readLengthEncodedInteger()).isEqualTo(value);
  }

  @Test
  void anOversizedPacketIsRefusedAtItsHeader() {
    ByteBuf header = Unpooled.buffer().writeIntLE(1025);
    assertThatThrownBy(() -> new PacketAssembler().readPacket(header, 1024))
        .isInstanceOf(TooLongFrameException.class);
  }

  private static List<byte[]> transmit(List<byte[]> payloads, int chunkLength) {
    PacketWriter writer = new PacketWriter();
    payloads.forEach(payload -> writer.beginPacket().writeBytes(payload).endPacket());
    ByteBuf wire = Unpooled.wrappedBuffer(writer.toByteArray());
    PacketAssembler assembler = new PacketAssembler();
    List<byte[]> received = new ArrayList<>();
    while (wire.isReadable()) {
      ByteBuf chunk = wire.readSlice(Math.min(chunkLength, wire.readableBytes()));
      for (PacketReader packet;
          (packet = assembler.readPacket(chunk, Integer.MAX_VALUE)) != null; ) {
        received.add(packet.readRaw(packet.remaining()));
      }
    }
    return received;
  }
}
