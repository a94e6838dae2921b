package io.schemalog.mysql.server;

import io.schemalog.mysql.wire.Capability;
import io.schemalog.mysql.wire.ConnectionAttribute;
import io.schemalog.mysql.wire.PacketReader;
import java.util.HashMap;
import java.util.Map;

/**
 * A client's answer to the greeting.
 *
 * @param database empty if the client names none
 * @param cachesColumnNames false only if the client is known to read the column names of every
 *     execution; see {@link CachedColumnNames}
 */
record HandshakeResponse(
    int capabilities,
    int collationId,
    String user,
    byte[] scramble,
    String database,
    String pluginName,
    Driver driver,
    boolean cachesColumnNames,
    Map<String, String> attributes) {
  /** The length of the fixed part, which a client sends alone to request TLS. */
  static final int SSL_REQUEST_LENGTH = 32;

  private static final int RESERVED_LENGTH = 23;
  private static final String CLIENT_NAME = "_client_name";

  // A connection retains its attributes, mostly to describe its client.
  private static final int MAX_ATTRIBUTE_COUNT = 32;
  private static final int MAX_ATTRIBUTE_LENGTH = 80;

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
    Map<String, String> attributes = readAttributes(packet, capabilities);
    Driver driver = Driver.forClientName(attributes.getOrDefault(CLIENT_NAME, ""));
    return new HandshakeResponse(
        capabilities,
        collationId,
        user,
        scramble,
        database,
        pluginName,
        driver,
        !driver.hasTrait(Driver.Trait.READS_COLUMN_NAMES)
            && !"1".equals(attributes.get(ConnectionAttribute.READS_RESULT_METADATA)),
        attributes);
  }

  /** Returns this response with the account, database and collation of {@code COM_CHANGE_USER}. */
  HandshakeResponse decodeChangeOfUser(PacketReader packet) {
    String newUser = packet.readNulTerminatedString();
    byte[] newScramble = packet.readRaw(packet.readInt1());
    String newDatabase = packet.readNulTerminatedString();
    return new HandshakeResponse(
        capabilities,
        packet.remaining() > 0 ? packet.readInt2() : collationId,
        newUser,
        newScramble,
        newDatabase,
        pluginName,
        driver,
        cachesColumnNames,
        attributes);
  }

  boolean hasCapability(int capability) {
    return (capabilities & capability) == capability;
  }

  private static Map<String, String> readAttributes(PacketReader packet, int capabilities) {
    Map<String, String> attributes = new HashMap<>();
    if ((capabilities & Capability.CONNECT_ATTRS) != 0 && packet.remaining() > 0) {
      int length = packet.readLength();
      PacketReader pairs = new PacketReader(packet.readRaw(length), length);
      while (pairs.remaining() > 0) {
        String name = readAttributeText(pairs);
        String value = readAttributeText(pairs);
        if (attributes.size() < MAX_ATTRIBUTE_COUNT
            || name.equals(CLIENT_NAME)
            || name.equals(ConnectionAttribute.READS_RESULT_METADATA)) {
          attributes.put(name, value);
        }
      }
    }
    return attributes;
  }

  private static String readAttributeText(PacketReader pairs) {
    String text = pairs.readLengthEncodedString();
    return text.substring(0, Math.min(text.length(), MAX_ATTRIBUTE_LENGTH));
  }

  private static String readOptionalString(PacketReader packet, int capability) {
    return capability != 0 && packet.remaining() > 0 ? packet.readNulTerminatedString() : "";
  }
}
