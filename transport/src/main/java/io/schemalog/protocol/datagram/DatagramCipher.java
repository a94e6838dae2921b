package io.schemalog.protocol.datagram;

import java.nio.ByteBuffer;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Protects the datagrams of one connection. Used by one thread at a time. */
interface DatagramCipher {
  /** For a cluster without TLS, whose nodes are all on loopback. */
  DatagramCipher PLAINTEXT =
      new DatagramCipher() {
        @Override
        public List<byte[]> advanceHandshake(byte @Nullable [] record) {
          return List.of();
        }

        @Override
        public boolean isReady() {
          return true;
        }

        @Override
        public void encrypt(ByteBuffer source, ByteBuffer target) {
          target.put(source);
        }

        @Override
        public void decrypt(ByteBuffer source, ByteBuffer target) {
          target.put(source);
        }
      };

  /**
   * Consumes the peer's next handshake record, or starts if {@code record} is null, and returns the
   * records to send. It may take milliseconds.
   */
  List<byte[]> advanceHandshake(byte @Nullable [] record) throws SSLException;

  boolean isReady();

  void encrypt(ByteBuffer source, ByteBuffer target) throws SSLException;

  /** Writes nothing to {@code target} if the datagram is forged, damaged or replayed. */
  void decrypt(ByteBuffer source, ByteBuffer target) throws SSLException;
}
