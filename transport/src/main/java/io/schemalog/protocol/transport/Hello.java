package io.schemalog.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Consumer;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The first frame of a connection. The server answers with a refusal, or with its nonce and proof;
 * the client then sends its own proof. A proof is an HMAC of this frame and the server's nonce, so
 * the secret never crosses the network and a recorded handshake cannot be replayed.
 */
record Hello(
    String clusterId,
    Service service,
    Credential credential,
    String clientName,
    String serverName,
    byte[] nonce) {
  static final int NONCE_BYTES = 16;

  private static final int MAGIC = 0x534C4F47;
  private static final int PROTOCOL_VERSION = 4;

  /** The refusal with which a node of release 0.4.1 or earlier answers this frame. */
  private static final String EARLIER_RELEASE_REFUSAL =
      "protocol version " + PROTOCOL_VERSION + " is not supported";

  private static final String UPGRADE_STEP =
      "to upgrade, run 'cluster down' on every machine, then use only the new command and library";

  private static final int MAX_NAME_LENGTH = 128;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Which peer a proof is from, so that one cannot be reflected as the other. */
  enum Side {
    CLIENT,
    SERVER
  }

  Hello {
    if (clientName.length() > MAX_NAME_LENGTH
        || clientName.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "a client name has at most " + MAX_NAME_LENGTH + " characters and no control characters");
    }
  }

  static Hello create(
      String clusterId,
      Service service,
      Credential credential,
      String clientName,
      NodeName server) {
    return new Hello(clusterId, service, credential, clientName, server.toString(), createNonce());
  }

  static byte[] createNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    return nonce;
  }

  static Hello decode(ByteReader reader) {
    if (reader.readInt() != MAGIC) {
      throw new HandshakeException("the client does not speak the Schemalog node protocol");
    }
    int version = reader.readVarInt();
    if (version < PROTOCOL_VERSION) {
      throw HandshakeException.createReleaseMismatch(
          "the client runs release 0.4.1 or earlier, which cannot connect to release 0.5.0; "
              + UPGRADE_STEP);
    }
    if (version > PROTOCOL_VERSION) {
      throw HandshakeException.createReleaseMismatch(
          "the client uses protocol version %d, and this node of release 0.5.0 uses %d; %s"
              .formatted(version, PROTOCOL_VERSION, UPGRADE_STEP));
    }
    String clusterId = reader.readString();
    Service service = Service.valueOf(reader.readString());

    return new Hello(
        clusterId,
        service,
        Credential.valueOf(reader.readString()),
        reader.readString(),
        reader.readString(),
        reader.readRaw(NONCE_BYTES));
  }

  /** Returns the error for the server's refusal of this frame with {@code reason}. */
  HandshakeException createRefusalError(String reason) {
    return reason.startsWith(EARLIER_RELEASE_REFUSAL)
        ? HandshakeException.createReleaseMismatch(
            serverName
                + " runs release 0.4.1 or earlier, which release 0.5.0 cannot connect to; "
                + UPGRADE_STEP)
        : new HandshakeException(serverName + " refused the connection: " + reason);
  }

  void encode(ByteWriter writer) {
    writer.writeInt(MAGIC);
    writer.writeVarInt(PROTOCOL_VERSION);
    writer.writeString(clusterId);
    writer.writeString(service.name());

    List.of(credential.name(), clientName, serverName).forEach(writer::writeString);
    writer.writeRaw(nonce);
  }

  byte[] computeProof(Side side, String secret, byte[] serverNonce) {
    ByteWriter transcript = new ByteWriter();
    transcript.writeString(side.name());
    encode(transcript);
    transcript.writeRaw(serverNonce);
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), "HmacSHA256"));
      return mac.doFinal(transcript.toByteArray());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("HmacSHA256 is not available", e);
    }
  }

  /** Sends one handshake frame at once. */
  static void sendFrame(Channel channel, Consumer<ByteWriter> content) {
    ByteWriter frame = new ByteWriter();
    frame.writeInt(0);
    content.accept(frame);
    frame.setInt(0, frame.size() - Integer.BYTES);
    channel.writeAndFlush(Unpooled.wrappedBuffer(frame.array(), 0, frame.size()));
  }
}
