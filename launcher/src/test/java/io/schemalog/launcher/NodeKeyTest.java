package io.schemalog.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Settings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeKeyTest {
  @Test
  void loadsAnRsaKey(@TempDir Path temporary) throws Exception {
    Path directory = temporary.resolve("cluster");
    ClusterDirectory cluster =
        ClusterInitializer.create(directory, FreePorts.createLayout(1, 1, Settings.DEFAULTS));
    KeyPair keys = KeyPairGenerator.getInstance("RSA").generateKeyPair();
    X500Name name = new X500Name("CN=node");
    Certificates.writePem(
        ClusterDirectory.getNodeCertificateFile(directory),
        Certificates.createBuilder(name, name, keys)
            .build(new JcaContentSignerBuilder("SHA256withRSA").build(keys.getPrivate())));
    Certificates.writePem(
        ClusterDirectory.getNodeKeyFile(directory), new JcaPKCS8Generator(keys.getPrivate(), null));

    assertThat(cluster.getServerSslContext().isServer()).isTrue();
  }

  @Test
  void keyOfAnotherCertificateIsRefusedAndTheLoadedOneIsKept(@TempDir Path temporary)
      throws Exception {
    ClusterLayout layout = FreePorts.createLayout(1, 1, Settings.DEFAULTS.with("tls", "always"));
    ClusterDirectory cluster = ClusterInitializer.create(temporary.resolve("cluster"), layout);
    Path other = ClusterInitializer.create(temporary.resolve("other"), layout).path();
    var loaded = cluster.getServerSslContext();
    Files.copy(
        ClusterDirectory.getNodeCertificateFile(other),
        ClusterDirectory.getNodeCertificateFile(cluster.path()),
        StandardCopyOption.REPLACE_EXISTING);

    assertThatThrownBy(cluster::reloadCredentials).hasMessageContaining("does not belong");
    assertThat(cluster.getServerSslContext()).isSameAs(loaded);
  }
}
