package io.schemalog.client;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.schemalog.mysql.wire.CachingSha2Password;
import io.schemalog.mysql.wire.Capability;
import io.schemalog.mysql.wire.ConnectionAttribute;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketReader;
import io.schemalog.mysql.wire.PacketWriter;
import io.schemalog.protocol.cluster.Address;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The client's side of the connection phase, with {@code caching_sha2_password}. */
final class Login {
  private static final int MAX_PACKET_LENGTH = 1 << 24;
  private static final int UTF8MB4_0900_AI_CI = 255;
  private static final int CAPABILITIES =
      Capability.LONG_PASSWORD
          | Capability.CONNECT_WITH_DB
          | Capability.PROTOCOL_41
          | Capability.TRANSACTIONS
          | Capability.SECURE_CONNECTION
          | Capability.PLUGIN_AUTH
          | Capability.CONNECT_ATTRS
          | Capability.DEPRECATE_EOF;

  private final MysqlEndpoint endpoint;
  private final String database;
  private boolean greeted;

  Login(MysqlEndpoint endpoint, String database) {
    this.endpoint = endpoint;
    this.database = database;
  }

  /** Handles one packet from the server and returns whether the login is complete. */
  boolean handlePacket(Channel channel, PacketReader packet) throws IOException {
    int marker = packet.peekInt1();
    if (marker == Marker.ERROR) {
      throw new IOException(endpoint + " refused the login: " + ServerError.decode(packet));
    }
    if (!greeted) {
      greeted = true;
      sendResponse(channel, readNonce(packet));
      return false;
    }
    if (packet.readInt1() == Marker.OK) {
      return true;
    }
    if (marker == Marker.AUTH_MORE_DATA
        && packet.readInt1() == CachingSha2Password.FAST_AUTH_SUCCESS) {
      return false;
    }
    throw new IOException(
        endpoint + " requires more than fast caching_sha2_password authentication");
  }

  private static byte[] readNonce(PacketReader greeting) {
    greeting.skip(1);
    greeting.readNulTerminatedString();
    greeting.skip(4);
    byte[] nonce = Arrays.copyOf(greeting.readRaw(8), CachingSha2Password.NONCE_LENGTH);
    greeting.skip(19); // Capabilities, collation, status and reserved bytes.
    System.arraycopy(greeting.readRaw(nonce.length - 8), 0, nonce, 8, nonce.length - 8);
    return nonce;
  }

  private void sendResponse(Channel channel, byte[] nonce) {
    PacketWriter writer = new PacketWriter().setSequence(1);
    SslContext tls = endpoint.tls();
    if (tls != null) {
      beginResponse(writer).endPacket();
      channel.writeAndFlush(writer.drain(channel.alloc()));
      Address address = endpoint.address();
      channel.pipeline().addFirst(tls.newHandler(channel.alloc(), address.host(), address.port()));
    }
    beginResponse(writer)
        .writeNulTerminatedString(endpoint.user())
        .writeLengthEncodedBytes(CachingSha2Password.computeScramble(endpoint.password(), nonce))
        .writeNulTerminatedString(database)
        .writeNulTerminatedString(CachingSha2Password.PLUGIN_NAME)
        .writeLengthEncodedBytes(encodeAttributes())
        .endPacket();
    channel.writeAndFlush(writer.drain(channel.alloc()));
  }

  /** Each string is shorter than 251 bytes, so its length takes one byte. */
  private static byte[] encodeAttributes() {
    String name = ConnectionAttribute.READS_RESULT_METADATA;
    return ((char) name.length() + name + (char) 1 + "1").getBytes(StandardCharsets.US_ASCII);
  }

  private PacketWriter beginResponse(PacketWriter writer) {
    return writer
        .beginPacket()
        .writeInt4(CAPABILITIES | (endpoint.tls() == null ? 0 : Capability.SSL))
        .writeInt4(MAX_PACKET_LENGTH)
        .writeInt1(UTF8MB4_0900_AI_CI)
        .writeZeros(23);
  }
}
