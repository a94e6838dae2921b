package io.schemalog.protocol.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;

/**
 * Reads a node's TLS files through the JDK. Netty's reader loads BouncyCastle if that is on the
 * class path, which takes over a second of CPU.
 */
final class PemFiles {
  private PemFiles() {}

  /** Reads an unencrypted PKCS #8 key that belongs to {@code certificate}. */
  static PrivateKey readPrivateKey(Path file, X509Certificate certificate) {
    try {
      String base64 = Files.readString(file).replaceAll("-----[A-Z ]+-----", "");
      PrivateKey key =
          KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64)));
      requireMatchingKeys(key, certificate);
      return key;
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new IllegalArgumentException("no valid private key in " + file + ": " + e, e);
    }
  }

  private static void requireMatchingKeys(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    signature.update((byte) 0);
    byte[] proof = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    signature.update((byte) 0);
    if (!signature.verify(proof)) {
      throw new GeneralSecurityException("the key does not belong to the certificate");
    }
  }

  static List<X509Certificate> readCertificates(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      List<X509Certificate> chain =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (chain.isEmpty()) {
        throw new CertificateException("the file is empty");
      }
      return chain;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("no valid certificate in " + file + ": " + e, e);
    }
  }
}
