package io.schemalog.binlog.topology;

import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.protocol.cluster.Address;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * How to connect to a cluster's MySQL servers. Every server that is not on loopback requires TLS.
 *
 * @param authority the PEM certificates that must have signed the server's, or null to accept any
 */
public record MysqlLogin(String user, String password, @Nullable String authority) {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  /** Returns a connector whose connections fail if the server is silent for {@code timeout}. */
  public MysqlConnector createConnector(Address address, Duration timeout) {
    Properties properties = new Properties();
    properties.setProperty("user", user);
    properties.setProperty("password", password);
    properties.setProperty("connectTimeout", Long.toString(CONNECT_TIMEOUT.toMillis()));
    properties.setProperty("socketTimeout", Long.toString(timeout.toMillis()));
    properties.setProperty("allowLocalInfile", "false");
    // Otherwise each connection searches the class path.
    properties.setProperty("cacheCodecs", "true");
    if (authority != null) {
      properties.setProperty("sslMode", "verify-ca");
      properties.setProperty("serverSslCert", authority);
    } else if (address.isLoopback()) {
      properties.setProperty("allowPublicKeyRetrieval", "true");
    } else {
      properties.setProperty("sslMode", "trust");
    }
    String host = address.host().contains(":") ? "[" + address.host() + "]" : address.host();
    return () ->
        DriverManager.getConnection(
            "jdbc:mariadb://" + host + ":" + address.port() + "/", properties);
  }

  @Override
  public String toString() {
    return user;
  }
}
