package io.schemalog.binlog.topology;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.MysqlSslMode;
import io.schemalog.protocol.cluster.Routes;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Properties;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How to connect to a cluster's MySQL servers. Every server that is not on loopback requires TLS.
 *
 * @param authority the PEM certificates that must have signed the server's, or null if there are
 *     none
 * @param route gives the address to dial for a server's; see {@link Routes}
 */
public record MysqlLogin(
    String user,
    String password,
    @Nullable String authority,
    MysqlSslMode sslMode,
    UnaryOperator<Address> route) {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  /** The server's certificate is not accepted, so it gets no credentials. */
  public static final class UnverifiedServerException extends SQLException {
    private static final long serialVersionUID = 1L;

    private UnverifiedServerException(String reason) {
      super(reason);
    }
  }

  /** Creates a login that dials each server's own address. */
  public MysqlLogin(
      String user, String password, @Nullable String authority, MysqlSslMode sslMode) {
    this(user, password, authority, sslMode, UnaryOperator.identity());
  }

  /** Returns a connector whose connections fail if the server is silent for {@code timeout}. */
  public MysqlConnector createConnector(Address server, Duration timeout) {
    Address address = route.apply(server);
    Properties properties = new Properties();
    properties.setProperty("user", user);
    properties.setProperty("password", password);
    properties.setProperty("connectTimeout", Long.toString(CONNECT_TIMEOUT.toMillis()));
    properties.setProperty("socketTimeout", Long.toString(timeout.toMillis()));
    properties.setProperty("allowLocalInfile", "false");
    // Otherwise each connection searches the class path.
    properties.setProperty("cacheCodecs", "true");
    if (sslMode == MysqlSslMode.REQUIRED) {
      properties.setProperty("sslMode", "trust");
    } else if (authority == null && address.isLoopback()) {
      properties.setProperty("allowPublicKeyRetrieval", "true");
    } else if (authority == null) {
      return () -> {
        throw new UnverifiedServerException(
            "its certificate cannot be verified without a ca_file; add one to the file of --mysql, or accept any certificate with ssl_mode: REQUIRED");
      };
    } else {
      properties.setProperty(
          "sslMode", sslMode == MysqlSslMode.VERIFY_CA ? "verify-ca" : "verify-full");
      properties.setProperty("serverSslCert", authority);
      properties.setProperty("tlsSocketType", StrictTlsPlugin.TYPE);
    }
    String host = address.host().contains(":") ? "[" + address.host() + "]" : address.host();
    return () -> {
      try {
        return DriverManager.getConnection(
            "jdbc:mariadb://" + host + ":" + address.port() + "/", properties);
      } catch (SQLException failure) {
        throw explainFailure(failure);
      }
    };
  }

  /**
   * Returns {@link #authority} without the certificates that only have the subject of one that has
   * signed the server's. All that MySQL generates have one subject, and OpenSSL tries only the
   * first.
   */
  public String selectAuthorities(Address server) throws SQLException {
    List<X509Certificate> chain = new ArrayList<>();
    ScopedValue.where(StrictTlsPlugin.SERVER_CHAIN, chain)
        .call(createConnector(server, CONNECT_TIMEOUT)::connect)
        .close();
    StringBuilder selected = new StringBuilder();
    try {
      for (X509Certificate candidate :
          StrictTlsPlugin.parseCertificates(requireNonNull(authority))) {
        List<X509Certificate> named =
            chain.stream()
                .filter(sent ->
                    sent.getIssuerX500Principal().equals(candidate.getSubjectX500Principal()))
                .toList();
        if (named.isEmpty() || named.stream().anyMatch(sent -> isSignedBy(sent, candidate))) {
          selected.append(
              "-----BEGIN CERTIFICATE-----\n%s\n-----END CERTIFICATE-----\n"
                  .formatted(
                      Base64.getMimeEncoder(64, new byte[] {'\n'})
                          .encodeToString(candidate.getEncoded())));
        }
      }
    } catch (CertificateException failure) {
      throw new SQLException("cannot load the certificates of the ca_file: " + failure, failure);
    }
    return selected.toString();
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate issuer) {
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private static SQLException explainFailure(SQLException failure) {
    // The driver gives this failure no cause.
    if (String.valueOf(failure.getMessage()).contains("SSL hostname verification failed")) {
      return new UnverifiedServerException(
          "its certificate does not name the host; issue one that does, or set ssl_mode: VERIFY_CA in the file of --mysql");
    }
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException) {
        return new UnverifiedServerException(
            "its certificate fails the check against the ca_file: " + cause.getMessage());
      }
    }
    return failure;
  }

  @Override
  public String toString() {
    return user;
  }
}
