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
import javax.net.ssl.X509TrustManager;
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

  /** If bound, it gets the verified chain of each handshake on its thread. */
  static final ScopedValue<List<X509Certificate>> SERVER_CHAIN = ScopedValue.newInstance();

  @Override
  public String type() {
    return TYPE;
  }

  @Override
  public TrustManager[] getTrustManager(
      Configuration configuration, ExceptionFactory exceptions, HostAddress host)
      throws SQLException {
    try {
      X509TrustManager validator =
          CachingTrustManager.createValidator(parseCertificates(configuration.serverSslCert()));
      return new TrustManager[] {
        SERVER_CHAIN.isBound() ? new ChainRecorder(validator, SERVER_CHAIN.get()) : validator
      };
    } catch (CertificateException failure) {
      throw new SQLException("cannot load the certificates of the ca_file: " + failure, failure);
    }
  }

  static List<X509Certificate> parseCertificates(String pem) throws CertificateException {
    return CertificateFactory.getInstance("X.509")
        .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8)))
        .stream()
        .map(X509Certificate.class::cast)
        .toList();
  }

  private record ChainRecorder(X509TrustManager validator, List<X509Certificate> recorded)
      implements X509TrustManager {
    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      validator.checkClientTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      validator.checkServerTrusted(chain, authType);
      recorded.addAll(List.of(chain));
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return validator.getAcceptedIssuers();
    }
  }
}
