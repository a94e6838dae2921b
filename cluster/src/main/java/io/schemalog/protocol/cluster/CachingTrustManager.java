package io.schemalog.protocol.cluster;

import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Validates a server's certificate chain with the JDK, and only its dates if it equals the last
 * valid one. All nodes share one chain, whose validation is a fifth of a new JVM's handshake time.
 * Checks no host name. Thread-safe.
 */
public final class CachingTrustManager extends X509ExtendedTrustManager {
  private final X509TrustManager validator;
  private volatile List<X509Certificate> validatedChain = List.of();

  CachingTrustManager(List<X509Certificate> authorities) {
    validator = createValidator(authorities);
  }

  /** Returns the JDK's trust manager for {@code authorities}. */
  public static X509TrustManager createValidator(List<X509Certificate> authorities) {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (X509Certificate authority : authorities) {
        store.setCertificateEntry("authority" + store.size(), authority);
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(store);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot create a trust manager: " + e, e);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    List<X509Certificate> certificates = List.of(chain);
    for (X509Certificate certificate : certificates) {
      checkDates(certificate.getNotBefore().toInstant(), certificate.getNotAfter().toInstant());
    }
    if (certificates.isEmpty() || !certificates.equals(validatedChain)) {
      try {
        validator.checkServerTrusted(chain, authType);
      } catch (CertificateException e) {
        throw new CertificateException(
            "its certificate is not from an authority in this machine's ca.pem", e);
      }
      validatedChain = certificates;
    }
  }

  private static void checkDates(Instant start, Instant end) throws CertificateException {
    Instant now = Instant.now();
    if (now.isAfter(end)) {
      throw new CertificateException(
          "its certificate expired at " + end + "; run 'schemalog cluster reissue-certificates'");
    }
    if (now.isBefore(start)) {
      throw new CertificateException(
          "its certificate is valid only from " + start + "; check this machine's clock");
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw new CertificateException("clients authenticate with a secret, not a certificate");
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return validator.getAcceptedIssuers();
  }
}
