package io.schemalog.mysql.server;

import io.schemalog.mysql.wire.Capability;
import io.schemalog.mysql.wire.PacketReader;

/**
 * A client's answer to the greeting.
 *
 * @param database empty if the client names none
 * @param clientName the connection attribute {@code _client_name}, or empty
 */
record HandshakeResponse(
    int capabilities,
    int collationId,
    String user,
    byte[] scramble,
    String database,
    String pluginName,
    String clientName) {
  /** The length of the fixed part, which a client sends alone to request TLS. */
  static final int SSL_REQUEST_LENGTH = 32;

  private static final int RESERVED_LENGTH = 23;

  static HandshakeResponse decode(PacketReader packet) {
    int capabilities = packet.readInt4();
    packet.skip(Integer.BYTES);
    int collationId = packet.readInt1();
    packet.skip(RESERVED_LENGTH);
    String user = packet.readNulTerminatedString();
    byte[] scramble =
        (capabilities & Capability.PLUGIN_AUTH_LENENC_CLIENT_DATA) != 0
            ? packet.readLengthEncodedBytes()
            : packet.readRaw(packet.readInt1());
    String database = readOptionalString(packet, capabilities & Capability.CONNECT_WITH_DB);
    String pluginName = readOptionalString(packet, capabilities & Capability.PLUGIN_AUTH);
    return new HandshakeResponse(
        capabilities,
        collationId,
        user,
        scramble,
        database,
        pluginName,
        readClientName(packet, capabilities));
  }

  /** Returns whether the client uses one of the C libraries; see {@link CachedColumnNames}. */
  boolean cachesColumnNames() {
    return clientName.equals("libmysql") || clientName.equals("libmariadb");
  }

  /** Returns whether the client is Connector/J; see {@link DeclaredSigns}. */
  boolean usesDeclaredSigns() {
    return clientName.equals("MySQL Connector/J");
  }

  boolean hasCapability(int capability) {
    return (capabilities & capability) == capability;
  }

  private static String readClientName(PacketReader packet, int capabilities) {
    if ((capabilities & Capability.CONNECT_ATTRS) == 0 || packet.remaining() == 0) {
      return "";
    }
    int length = packet.readLength();
    PacketReader attributes = new PacketReader(packet.readRaw(length), length);
    while (attributes.remaining() > 0) {
      String key = attributes.readLengthEncodedString();
      String value = attributes.readLengthEncodedString();
      if (key.equals("_client_name")) {
        return value;
      }
    }
    return "";
  }

  private static String readOptionalString(PacketReader packet, int capability) {
    return capability != 0 && packet.remaining() > 0 ? packet.readNulTerminatedString() : "";
  }
}
