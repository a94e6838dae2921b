package io.schemalog.mysql.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import javax.crypto.Cipher;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of one connection phase, with {@code caching_sha2_password} or {@code
 * mysql_native_password}. Without TLS it trusts the public key that the server sends.
 */
public final class ClientLogin {
  private static final String NATIVE_PLUGIN_NAME = "mysql_native_password";
  private static final int MAX_PACKET_LENGTH = 1 << 30;
  private static final int UTF8MB4_0900_AI_CI = 255;
  private static final int REQUEST_PUBLIC_KEY = 2;
  private static final int BASE_CAPABILITIES =
      Capability.LONG_PASSWORD
          | Capability.LONG_FLAG
          | Capability.PROTOCOL_41
          | Capability.TRANSACTIONS
          | Capability.SECURE_CONNECTION
          | Capability.PLUGIN_AUTH
          | Capability.CONNECT_ATTRS
          | Capability.DEPRECATE_EOF;

  /**
   * Who logs in.
   *
   * @param database empty for none
   * @param capabilities those beyond the protocol 4.1 with {@code CLIENT_DEPRECATE_EOF}
   */
  public record Options(
      String user,
      String password,
      String database,
      int capabilities,
      Map<String, String> attributes) {
    /** Omits the password. */
    @Override
    public String toString() {
      return user;
    }
  }

  private final Options options;
  private final @Nullable ChannelHandler tlsHandler;
  private byte[] nonce = {};
  private String serverVersion = "";
  private long connectionId;
  private boolean awaitsPublicKey;
  private boolean sendsEofPackets;

  /** The connection is encrypted by {@code tlsHandler}, unless that is null. */
  public ClientLogin(Options options, @Nullable ChannelHandler tlsHandler) {
    this.options = options;
    this.tlsHandler = tlsHandler;
  }

  /** Returns whether the server lacks {@code CLIENT_DEPRECATE_EOF}, as some proxies do. */
  public boolean sendsEofPackets() {
    return sendsEofPackets;
  }

  public String getServerVersion() {
    return serverVersion;
  }

  /** Returns the id that {@code KILL} takes. */
  public long getConnectionId() {
    return connectionId;
  }

  /**
   * Handles a packet other than an error, and returns whether the login is complete.
   *
   * @param nextSequence the sequence id of a reply to {@code packet}
   */
  public boolean handlePacket(Channel channel, PacketReader packet, int nextSequence)
      throws IOException {
    PacketWriter writer = new PacketWriter().setSequence(nextSequence);
    int marker = packet.readInt1();
    try {
      if (nonce.length == 0) {
        readGreeting(packet);
        writeResponse(channel, writer);
      } else if (marker == Marker.OK) {
        return true;
      } else if (marker == Marker.AUTH_SWITCH) {
        String plugin = packet.readNulTerminatedString();
        nonce = packet.readRaw(CachingSha2Password.NONCE_LENGTH);
        writer.beginPacket().writeBytes(computeScramble(plugin)).endPacket();
      } else if (awaitsPublicKey) {
        writer.beginPacket().writeBytes(encryptPassword(packet)).endPacket();
      } else if (packet.readInt1() == CachingSha2Password.FAST_AUTH_SUCCESS) {
        return false;
      } else if (tlsHandler != null) {
        writer.beginPacket().writeNulTerminatedString(options.password).endPacket();
      } else {
        awaitsPublicKey = true;
        writer.beginPacket().writeInt1(REQUEST_PUBLIC_KEY).endPacket();
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot authenticate " + options + ": " + e.getMessage(), e);
    }
    channel.writeAndFlush(writer.drain(channel.alloc()));
    return false;
  }

  private void readGreeting(PacketReader greeting) throws IOException {
    serverVersion = greeting.readNulTerminatedString();
    connectionId = greeting.readInteger(4);
    nonce = Arrays.copyOf(greeting.readRaw(8), CachingSha2Password.NONCE_LENGTH);
    greeting.skip(1);
    if ((greeting.readInt2() & Capability.SSL) == 0 && tlsHandler != null) {
      throw new IOException("the server does not offer TLS");
    }
    greeting.skip(3); // Collation and status.
    sendsEofPackets = (greeting.readInt2() << 16 & Capability.DEPRECATE_EOF) == 0;
    greeting.skip(11); // The nonce's length and reserved bytes.
    System.arraycopy(greeting.readRaw(nonce.length - 8), 0, nonce, 8, nonce.length - 8);
  }

  private void writeResponse(Channel channel, PacketWriter writer) throws GeneralSecurityException {
    if (tlsHandler != null) {
      beginResponse(writer).endPacket();
      channel.writeAndFlush(writer.drain(channel.alloc()));
      channel.pipeline().addFirst(tlsHandler);
    }
    beginResponse(writer)
        .writeNulTerminatedString(options.user)
        .writeLengthEncodedBytes(computeScramble(CachingSha2Password.PLUGIN_NAME));
    if (!options.database.isEmpty()) {
      writer.writeNulTerminatedString(options.database);
    }
    PacketWriter attributes = new PacketWriter();
    options.attributes.forEach((name, value) ->
        attributes
            .writeLengthEncodedBytes(name.getBytes(UTF_8))
            .writeLengthEncodedBytes(value.getBytes(UTF_8)));
    writer
        .writeNulTerminatedString(CachingSha2Password.PLUGIN_NAME)
        .writeLengthEncodedBytes(attributes.toByteArray())
        .endPacket();
  }

  private PacketWriter beginResponse(PacketWriter writer) {
    return writer
        .beginPacket()
        .writeInt4(
            BASE_CAPABILITIES
                | options.capabilities
                | (options.database.isEmpty() ? 0 : Capability.CONNECT_WITH_DB)
                | (tlsHandler == null ? 0 : Capability.SSL))
        .writeInt4(MAX_PACKET_LENGTH)
        .writeInt1(UTF8MB4_0900_AI_CI)
        .writeZeros(23);
  }

  private byte[] computeScramble(String plugin) throws GeneralSecurityException {
    if (options.password.isEmpty()) {
      return new byte[0];
    }
    if (plugin.equals(CachingSha2Password.PLUGIN_NAME)) {
      return CachingSha2Password.computeScramble(options.password, nonce);
    }
    if (!plugin.equals(NATIVE_PLUGIN_NAME)) {
      throw new GeneralSecurityException("the plugin " + plugin + " is not supported");
    }
    MessageDigest sha1 = MessageDigest.getInstance("SHA-1");
    byte[] hash = sha1.digest(options.password.getBytes(UTF_8));
    byte[] storedHash = sha1.digest(hash);
    sha1.update(nonce);
    return applyMask(hash, sha1.digest(storedHash));
  }

  private byte[] encryptPassword(PacketReader keyPacket) throws GeneralSecurityException {
    String pem = new String(keyPacket.readRaw(keyPacket.remaining()), US_ASCII);
    byte[] key = Base64.getMimeDecoder().decode(pem.replaceAll("-----[A-Z ]+-----", ""));
    Cipher cipher = Cipher.getInstance("RSA/ECB/OAEPWithSHA-1AndMGF1Padding");
    cipher.init(
        Cipher.ENCRYPT_MODE,
        KeyFactory.getInstance("RSA").generatePublic(new X509EncodedKeySpec(key)));
    return cipher.doFinal(applyMask((options.password + '\0').getBytes(UTF_8), nonce));
  }

  private static byte[] applyMask(byte[] bytes, byte[] mask) {
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] ^= mask[index % mask.length];
    }
    return bytes;
  }
}
