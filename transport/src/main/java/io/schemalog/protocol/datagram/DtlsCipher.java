package io.schemalog.protocol.datagram;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's DTLS 1.2. The handshake travels on the authenticated connection, so its keys belong to
 * that connection's two ends, and the client needs no certificate.
 */
final class DtlsCipher implements DatagramCipher {
  private static final String[] CIPHER_SUITES = {
    "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256", "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256"
  };

  /** The content type of application data, the version of DTLS 1.2, and the first epoch. */
  private static final ByteBuffer APPLICATION_HEADER =
      ByteBuffer.wrap(new byte[] {23, (byte) 0xFE, (byte) 0xFD, 0, 1});

  private static final int HEADER_BYTES = 13;
  private static final int NONCE_AND_TAG_BYTES = 24;
  private static final int MAX_RECORD_BYTES = DatagramEndpoint.MAX_DATAGRAM_BYTES - Long.BYTES;

  private final SSLEngine engine;
  private boolean ready;

  DtlsCipher(SSLContext context, boolean isClient) {
    engine = context.createSSLEngine();
    engine.setUseClientMode(isClient);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setProtocols(new String[] {"DTLSv1.2"});
    parameters.setCipherSuites(CIPHER_SUITES);
    parameters.setEnableRetransmissions(false);
    parameters.setMaximumPacketSize(MAX_RECORD_BYTES);
    engine.setSSLParameters(parameters);
  }

  @Override
  public List<byte[]> advanceHandshake(byte @Nullable [] record) throws SSLException {
    ByteBuffer input = ByteBuffer.wrap(record == null ? new byte[0] : record);
    ByteBuffer output = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    List<byte[]> records = new ArrayList<>();
    if (record == null) {
      engine.beginHandshake();
    }
    while (true) {
      switch (engine.getHandshakeStatus()) {
        case NEED_TASK -> engine.getDelegatedTask().run();
        case NEED_WRAP -> {
          requireSuccess(engine.wrap(ByteBuffer.allocate(0), output.clear()));
          if (output.position() > 0) {
            records.add(Arrays.copyOf(output.array(), output.position()));
          }
        }
        case NEED_UNWRAP_AGAIN ->
            requireSuccess(engine.unwrap(ByteBuffer.allocate(0), output.clear()));
        case NEED_UNWRAP -> {
          if (!input.hasRemaining()) {
            return records;
          }
          requireSuccess(engine.unwrap(input, output.clear()));
        }
        case FINISHED, NOT_HANDSHAKING -> {
          ready = true;
          return records;
        }
      }
    }
  }

  @Override
  public boolean isReady() {
    return ready;
  }

  @Override
  public void encrypt(ByteBuffer source, ByteBuffer target) throws SSLException {
    requireSuccess(engine.wrap(source, target));
  }

  @Override
  public void decrypt(ByteBuffer source, ByteBuffer target) throws SSLException {
    if (isOneApplicationRecord(source)) {
      engine.unwrap(source, target);
    }
  }

  /** The JDK discards a record that fails authentication, but a bad header ends its session. */
  private static boolean isOneApplicationRecord(ByteBuffer record) {
    int start = record.position();
    return record.remaining() > HEADER_BYTES + NONCE_AND_TAG_BYTES
        && record.remaining() <= MAX_RECORD_BYTES
        && record.slice(start, APPLICATION_HEADER.capacity()).equals(APPLICATION_HEADER)
        && record.getShort(start + HEADER_BYTES - Short.BYTES) == record.remaining() - HEADER_BYTES;
  }

  private static void requireSuccess(SSLEngineResult result) throws SSLException {
    if (result.getStatus() != SSLEngineResult.Status.OK) {
      throw new SSLException("DTLS failed: " + result);
    }
  }
}
