package io.schemalog.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

final class ByteCodecTest {
  @Property
  void valuesAreReadAsWritten(@ForAll long number, @ForAll int fixed, @ForAll byte[] bytes) {
    ByteWriter writer = new ByteWriter(1);
    writer.writeVarLong(number);
    writer.writeSignedVarLong(number);
    writer.writeLong(number);
    writer.writeInt(fixed);
    writer.writeBytes(bytes);
    writer.writeString("größe 😀");

    ByteReader reader = new ByteReader(writer.toByteArray());
    assertThat(List.of(reader.readVarLong(), reader.readSignedVarLong(), reader.readLong()))
        .containsOnly(number);
    assertThat(reader.readInt()).isEqualTo(fixed);
    assertThat(reader.readBytes()).isEqualTo(bytes);
    assertThat(reader.readString()).isEqualTo("größe 😀");
    assertThat(reader.remaining()).isZero();
  }

  @Test
  void lengthBeyondTheInputIsRefusedBeforeAllocation() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarInt(Integer.MAX_VALUE);
    assertThatThrownBy(() -> new ByteReader(writer.toByteArray()).readBytes())
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> new ByteReader(writer.toByteArray()).readList(ByteReader::readByte))
        .isInstanceOf(MalformedDataException.class);
  }
}
