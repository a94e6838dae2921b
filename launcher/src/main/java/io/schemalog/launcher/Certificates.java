package io.schemalog.launcher;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Generates a cluster's certificate authority and the one certificate that its nodes share. */
final class Certificates {
  private static final Duration VALIDITY = Duration.ofDays(3650);

  private Certificates() {}

  /** The authority's key is not kept, so nothing else can ever be signed in its name. */
  static void generate(Path directory, ClusterConfig config, List<String> extraHosts)
      throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      KeyPair authorityKeys = generator.generateKeyPair();
      KeyPair nodeKeys = generator.generateKeyPair();
      ContentSigner signer =
          new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate());
      // Unique, since ca.pem holds two authorities during a renewal.
      X500Name authorityName =
          new X500Name("CN=Schemalog " + config.clusterId() + " " + Instant.now().toEpochMilli());
      GeneralName[] hosts =
          Stream.concat(
                  config.nodes().stream().map(node -> node.address().host()), extraHosts.stream())
              .distinct()
              .map(host ->
                  new GeneralName(
                      IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
              .toArray(GeneralName[]::new);
      // Strict verification, the default from Python 3.13, requires the key identifiers.
      JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
      writePem(
          ClusterDirectory.getAuthorityCertificateFile(directory),
          createBuilder(authorityName, authorityName, authorityKeys)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
              .addExtension(
                  Extension.subjectKeyIdentifier,
                  false,
                  extensions.createSubjectKeyIdentifier(authorityKeys.getPublic()))
              .build(signer));
      writePem(
          ClusterDirectory.getNodeCertificateFile(directory),
          createBuilder(authorityName, new X500Name("CN=Schemalog node"), nodeKeys)
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hosts))
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(
                  Extension.extendedKeyUsage,
                  false,
                  new ExtendedKeyUsage(
                      new KeyPurposeId[] {
                        KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                      }))
              .addExtension(
                  Extension.subjectKeyIdentifier,
                  false,
                  extensions.createSubjectKeyIdentifier(nodeKeys.getPublic()))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  extensions.createAuthorityKeyIdentifier(authorityKeys.getPublic()))
              .build(signer));
      writePem(
          ClusterDirectory.getNodeKeyFile(directory),
          new JcaPKCS8Generator(nodeKeys.getPrivate(), null));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot generate certificates", e);
    }
  }

  static X509v3CertificateBuilder createBuilder(X500Name issuer, X500Name subject, KeyPair keys) {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
        issuer,
        new BigInteger(63, new SecureRandom()).add(BigInteger.ONE),
        Date.from(now.minus(Duration.ofDays(1))),
        Date.from(now.plus(VALIDITY)),
        subject,
        keys.getPublic());
  }

  static void writePem(Path file, Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    PrivateFiles.write(file, text.toString());
  }
}
