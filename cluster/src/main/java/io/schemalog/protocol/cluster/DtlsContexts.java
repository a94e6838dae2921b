package io.schemalog.protocol.cluster;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** Builds the JDK's DTLS context, which Netty's TLS contexts do not offer. */
final class DtlsContexts {
  private DtlsContexts() {}

  static SSLContext create(
      PrivateKey key, List<X509Certificate> chain, List<X509Certificate> authorities) {
    try {
      // PKCS #12 would spend thousands of hash iterations on protecting a key that stays in memory.
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, null);
      store.setKeyEntry("node", key, new char[0], chain.toArray(X509Certificate[]::new));
      KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
      keys.init(store, new char[0]);
      SSLContext context = SSLContext.getInstance("DTLSv1.2");
      context.init(
          keys.getKeyManagers(), new TrustManager[] {new CachingTrustManager(authorities)}, null);
      // No session is ever resumed, and 0 would mean no limit.
      context.getClientSessionContext().setSessionCacheSize(1);
      context.getServerSessionContext().setSessionCacheSize(1);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot create a DTLS context: " + e, e);
    }
  }
}
