package io.schemalog.protocol.cluster;

import java.util.Arrays;

/** What a TLS connection to MySQL verifies. The names are those of MySQL's {@code --ssl-mode}. */
public enum MysqlSslMode {
  /** The certificate's authority, and that it names the host. */
  VERIFY_IDENTITY,
  /** Only the authority. */
  VERIFY_CA,
  /** Nothing. */
  REQUIRED;

  public static MysqlSslMode parse(String text) {
    return Arrays.stream(values())
        .filter(mode -> mode.name().equalsIgnoreCase(text.strip()))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "ssl_mode is '" + text + "'; expected one of " + Arrays.toString(values())));
  }
}
