package io.schemalog.binlog.topology;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.protocol.cluster.CachingTrustManager;
import java.io.ByteArrayInputStream;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.sql.SQLException;
import java.util.List;
import javax.net.ssl.TrustManager;
import org.mariadb.jdbc.Configuration;
import org.mariadb.jdbc.HostAddress;
import org.mariadb.jdbc.export.ExceptionFactory;
import org.mariadb.jdbc.plugin.tls.main.DefaultTlsSocketPlugin;

/**
 * Rejects an untrusted certificate in the TLS handshake. The driver's own plugin defers that until
 * after the authentication, which gives an impostor a hash of the password.
 */
public final class StrictTlsPlugin extends DefaultTlsSocketPlugin {
  static final String TYPE = "SCHEMALOG";

  @Override
  public String type() {
    return TYPE;
  }

  @Override
  public TrustManager[] getTrustManager(
      Configuration configuration, ExceptionFactory exceptions, HostAddress host)
      throws SQLException {
    try {
      List<X509Certificate> authorities =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(
                  new ByteArrayInputStream(configuration.serverSslCert().getBytes(UTF_8)))
              .stream()
              .map(X509Certificate.class::cast)
              .toList();
      return new TrustManager[] {CachingTrustManager.createValidator(authorities)};
    } catch (CertificateException failure) {
      throw new SQLException("cannot load the certificates of the ca_file: " + failure, failure);
    }
  }
}
