package io.schemalog.protocol.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class AssociationTest {
  private static final byte[] KEY = new byte[DatagramCipher.KEY_BYTES];

  private final Association client = new Association(7, KEY, true);
  private final Association server = new Association(7, KEY, false);

  private static byte[] seal(Association sender) {
    ByteBuffer datagram = ByteBuffer.allocate(100).position(Association.HEADER_BYTES).putLong(42);
    sender.seal(datagram);
    return Arrays.copyOf(datagram.array(), datagram.limit());
  }

  private static boolean isAccepted(Association receiver, byte[] datagram) {
    return receiver.open(ByteBuffer.wrap(datagram.clone())) > 0;
  }

  @Test
  void acceptsEachDatagramWithinTheWindowOnce() {
    List<byte[]> datagrams = Stream.generate(() -> seal(client)).limit(5000).toList();
    Random random = new Random(1);
    Set<Integer> accepted = new HashSet<>();
    int highestIndex = 0;
    for (int base = 0; base < 4500; base += random.nextInt(50) == 0 ? 70 : random.nextInt(2)) {
      int index = base + random.nextInt(100);
      boolean expected = highestIndex - index < 64 && accepted.add(index);
      assertThat(isAccepted(server, datagrams.get(index)))
          .as("index %d", index)
          .isEqualTo(expected);
      highestIndex = Math.max(highestIndex, index);
    }
  }

  @Test
  void damagedDatagramsAreDroppedAndDoNotMoveTheWindow() {
    byte[] datagram = seal(client);
    for (int bit = Long.SIZE; bit < datagram.length * Byte.SIZE; bit++) {
      byte[] damaged = datagram.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      assertThat(isAccepted(server, damaged)).isFalse();
    }
    for (int length = Association.HEADER_BYTES; length < datagram.length; length++) {
      assertThat(isAccepted(server, Arrays.copyOf(datagram, length))).isFalse();
    }
    assertThat(isAccepted(server, datagram)).isTrue();
  }

  @Test
  void directionsHaveDifferentNonces() {
    byte[] request = seal(client);
    assertThat(seal(server)).isNotEqualTo(request);
    assertThat(isAccepted(client, request)).isFalse();
  }
}
