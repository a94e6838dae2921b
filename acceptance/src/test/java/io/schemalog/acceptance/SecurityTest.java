package io.schemalog.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.transport.HandshakeException;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A cluster with TLS, as every cluster off loopback is. */
final class SecurityTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(1, 1, "tls=always");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void mysqlPortRequiresTlsAndTheApplicationPassword() throws SQLException {
    cluster.execute("orders", "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)");
    assertThat(cluster.queryRows("orders", "SELECT * FROM t")).containsExactly("1");
    assertThatThrownBy(() -> cluster.connect("orders", "sslMode=DISABLED"))
        .isInstanceOf(SQLException.class);
    assertThatThrownBy(() ->
            DriverManager.getConnection(
                cluster.getJdbcUrl(0, "orders"),
                ClusterDirectory.APPLICATION_USER,
                cluster.getDirectory().getSecret(Credential.STREAM)))
        .hasMessageContaining("Access denied");
  }

  @Test
  void streamAndApplicationCredentialsCannotPruneOrRollOut() {
    for (Credential credential :
        List.of(Credential.STREAM, Credential.APPLICATION, Credential.MONITOR)) {
      try (NettyEventLoop loop = NettyEventLoop.start(cluster.getDirectory(), credential, "test")) {
        assertThatThrownBy(() ->
                new ControlClient(loop)
                    .callLeader(0, new ControlRequest.Prune(LogPosition.startOf(0))))
            .isInstanceOf(HandshakeException.class)
            .hasMessageContaining("not offered");
        assertThatThrownBy(
                () -> new RolloutClient(loop, cluster.getDirectory().config()).listRollouts())
            .isInstanceOf(HandshakeException.class);
      }
    }
  }

  @Test
  void metricsAndPageNeedTheMonitorPasswordOnEveryNode() throws Exception {
    String password = cluster.getDirectory().getSecret(Credential.MONITOR);
    try (HttpClient client = createHttpClient()) {
      for (NodeConfig node : cluster.getDirectory().config().nodes()) {
        assertThat(fetch(client, node, "/health", "").statusCode()).isEqualTo(200);
        assertThat(fetch(client, node, "/metrics", "wrong").statusCode()).isEqualTo(401);
        assertThat(fetch(client, node, "/", "wrong").statusCode()).isEqualTo(401);
        assertThat(fetch(client, node, "/metrics", password).body())
            .contains("schemalog_process_cpu_seconds_total");
      }
      assertThat(
              fetch(client, cluster.getDirectory().config().routers().getFirst(), "/", password)
                  .body())
          .contains("<title>Schemalog</title>");
    }
  }

  @Test
  void secretsArePrivateAndAppearInNoArgumentOrLog() throws IOException {
    Path directory = cluster.getDirectory().path();
    assertThat(Files.getPosixFilePermissions(directory.resolve("client.cnf")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    for (Credential credential : Credential.values()) {
      String secret = cluster.getDirectory().getSecret(credential);
      assertThat(
              Files.getPosixFilePermissions(ClusterDirectory.getSecretFile(directory, credential)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      for (NodeConfig node : cluster.getDirectory().config().nodes()) {
        assertThat(
                cluster
                    .getNodes()
                    .findProcess(node.name())
                    .orElseThrow()
                    .info()
                    .commandLine()
                    .orElseThrow())
            .doesNotContain(secret);
        assertThat(Files.readString(cluster.getNodes().getLogFile(node.name())))
            .doesNotContain(secret);
      }
    }
  }

  private static HttpResponse<String> fetch(
      HttpClient client, NodeConfig node, String path, String password) throws Exception {
    return client.send(
        HttpRequest.newBuilder(URI.create("https://" + node.httpAddress() + path))
            .header(
                "Authorization",
                "Basic "
                    + Base64.getEncoder().encodeToString(("monitor:" + password).getBytes(UTF_8)))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  /** Verifies the certificate against ca.pem, host name included. */
  private static HttpClient createHttpClient() throws Exception {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    try (InputStream pem =
        Files.newInputStream(
            ClusterDirectory.getAuthorityCertificateFile(cluster.getDirectory().path()))) {
      trusted.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(trusted);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return HttpClient.newBuilder().sslContext(context).build();
  }
}
