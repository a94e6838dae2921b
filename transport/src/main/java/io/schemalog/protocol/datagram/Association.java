package io.schemalog.protocol.datagram;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a path's datagrams. A datagram is the association's id, a sequence number that rises
 * in each direction, and the content. With a key, the content is encrypted and a tag follows it.
 * Owned by the event loop.
 */
final class Association {
  static final int HEADER_BYTES = 2 * Long.BYTES;

  /** A datagram that this many later ones have overtaken is dropped, as in RFC 4303. */
  private static final int WINDOW_SIZE = Long.SIZE;

  final long id;

  private final boolean isClient;
  private final @Nullable DatagramCipher cipher;
  private long sentSequence;
  private long highestSequence;

  /** Bit {@code n} is set if {@code highestSequence - n} has been accepted. */
  private long acceptedBits = 1;

  /** {@code key} is empty in a cluster without TLS, whose nodes are all on loopback. */
  Association(long id, byte[] key, boolean isClient) {
    this(id, key, isClient, 0);
  }

  /** The first datagram of this end gets the number after {@code sentSequence}. */
  Association(long id, byte[] key, boolean isClient, long sentSequence) {
    this.sentSequence = sentSequence;
    this.id = id;
    this.isClient = isClient;
    this.cipher = key.length == 0 ? null : new DatagramCipher(key);
  }

  /** Completes {@code datagram}, whose content lies between the header and its position. */
  void seal(ByteBuffer datagram) {
    datagram.putLong(0, id).putLong(Long.BYTES, ++sentSequence);
    if (cipher != null) {
      int length = datagram.position() - HEADER_BYTES;
      cipher.encrypt(isClient, sentSequence, datagram, length);
      datagram.position(datagram.position() + DatagramCipher.TAG_BYTES);
    }
    datagram.flip();
  }

  /**
   * Decrypts {@code datagram} in place, and returns the length of its content. Returns 0 if it is
   * forged, damaged, replayed or too late.
   */
  int open(ByteBuffer datagram) {
    long sequence = datagram.getLong(Long.BYTES);
    long age = highestSequence - sequence;
    int sealedLength = datagram.limit() - HEADER_BYTES;
    int length = sealedLength - (cipher == null ? 0 : DatagramCipher.TAG_BYTES);
    if (length <= 0
        || sequence <= 0
        || age >= WINDOW_SIZE
        || (age >= 0 && (acceptedBits >>> age & 1) != 0)
        || (cipher != null && !cipher.decrypt(!isClient, sequence, datagram, sealedLength))) {
      return 0;
    }
    if (age >= 0) {
      acceptedBits |= 1L << age;
    } else {
      acceptedBits = -age < WINDOW_SIZE ? acceptedBits << -age | 1 : 1;
      highestSequence = sequence;
    }
    return length;
  }

  /** Returns whether no datagram with a later sequence number has been accepted. */
  boolean isNewest(ByteBuffer datagram) {
    return datagram.getLong(Long.BYTES) == highestSequence;
  }
}
