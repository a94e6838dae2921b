package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.workload.monitor.MetricScraper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Renewal, expiry, and strict verification, which Python enables by default from version 3.13. */
@RequiresTool({ExternalTool.OPENSSL, ExternalTool.PYMYSQL})
final class CertificateTest {
  private static final String STRICT_CLIENT =
      """
      import ssl, sys, pymysql
      context = ssl.create_default_context(cafile=sys.argv[1])
      context.verify_flags |= ssl.VERIFY_X509_STRICT
      pymysql.connect(host="127.0.0.1", port=int(sys.argv[2]), user="app", password=sys.argv[3], ssl=context)
      """;

  @Test
  void newAndReissuedCertificatesPassStrictVerification(@TempDir Path parent) throws Exception {
    Path path = parent.resolve("cluster");
    ClusterDirectory directory =
        ClusterInitializer.create(
            path, FreePorts.createLayout(1, 1, Settings.DEFAULTS.with("tls", "always")));
    Path authority = ClusterDirectory.getAuthorityCertificateFile(path);
    Path formerAuthority = Files.copy(authority, parent.resolve("former.pem"));
    verifyStrictly(path, authority, "-verify_ip", "127.0.0.1").requireSuccess();

    assertThat(reissue(path, "not a host").errors()).contains("not a host name");
    assertThat(authority).hasSameTextualContentAs(formerAuthority);
    reissue(path, "db.example.com").requireSuccess();
    verifyStrictly(path, authority, "-verify_hostname", "db.example.com").requireSuccess();
    assertThat(verifyStrictly(path, formerAuthority, "-verify_ip", "127.0.0.1").exitStatus())
        .isNotZero();

    try (TestCluster cluster =
        TestCluster.start(directory, System.getProperty("java.class.path"))) {
      String port = Integer.toString(directory.config().routers().getFirst().address().port());
      CommandResult.run(
              List.of(
                  "python3",
                  "-c",
                  STRICT_CLIENT,
                  authority.toString(),
                  port,
                  cluster.getPassword()))
          .requireSuccess();
      assertThat(reissue(path, "db.example.com").errors()).contains("run 'cluster down' first");
    }
  }

  @Test
  void renewsNodeByNodeWhileTheShardServes(@TempDir Path parent) throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1, "tls=always")) {
      Path path = cluster.getDirectory().path();
      Path outdated = parent.resolve("outdated");
      Files.createDirectories(outdated.resolve("secrets"));
      for (String file : List.of("cluster.yaml", "ca.pem", "secrets/admin.secret")) {
        Files.copy(path.resolve(file), outdated.resolve(file));
      }
      cluster.execute("orders", "CREATE TABLE item (id INT PRIMARY KEY)");
      assertThat(runStep(cluster, "activate").errors()).contains("run --step prepare");
      runStep(cluster, "prepare").requireSuccess();
      assertThat(runStep(cluster, "finish").errors()).contains("run --step activate");
      runStep(cluster, "activate").requireSuccess();
      int rowCount = 0;
      for (NodeName server : NodeName.serversOf(0)) {
        cluster.getNodes().stop(server);
        cluster.getNodes().start(server);
        // The router, the other servers and this test's client all started with the former ca.pem.
        cluster.waitUntilServing();
        cluster.execute("orders", "INSERT INTO item VALUES (" + ++rowCount + ")");
      }
      assertThat(CommandResult.runSchemalog("status", "--cluster", outdated.toString()).output())
          .contains("shard0-a (and 2 more), which may be running: its certificate is not from");

      cluster.getNodes().stop(NodeName.router(0));
      cluster.getNodes().start(NodeName.router(0));
      runStep(cluster, "finish").requireSuccess();
      cluster.waitUntilServing();
      assertThat(cluster.queryRows("orders", "SELECT COUNT(*) FROM item")).containsExactly("3");
      assertThat(Files.readString(path.resolve("ca.pem"))).containsOnlyOnce("BEGIN CERTIFICATE");
      assertThat(cluster.runCommand("status").requireSuccess()).doesNotContain("down");
    }
  }

  @Test
  void statusAndMetricsShowAnExpiredCertificate() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1, "tls=always")) {
      ClusterDirectory directory = cluster.getDirectory();
      Path certificate = ClusterDirectory.getNodeCertificateFile(directory.path());
      String key = ClusterDirectory.getNodeKeyFile(directory.path()).toString();
      NodeName router = NodeName.router(0);
      double inNineYears = (double) Instant.now().plus(Duration.ofDays(9 * 365)).getEpochSecond();
      assertThat(scrapeExpiry(directory, router)).isGreaterThan(inNineYears);

      String expired =
          CommandResult.run(
                  List.of(
                      "openssl", "x509", "-in", certificate.toString(), "-key", key, "-days", "-1"))
              .requireSuccess();
      Files.writeString(certificate, expired);
      cluster.getNodes().stop(router);
      cluster.getNodes().start(router);
      TestCluster.waitUntil(
          "status names the cause",
          () ->
              cluster
                  .runCommand("status")
                  .output()
                  .contains("router0, which may be running: its certificate expired at 2"));
    }
  }

  private static double scrapeExpiry(ClusterDirectory directory, NodeName node) {
    return new MetricScraper(directory)
        .readLines(node, "/metrics")
        .filter(line -> line.startsWith("schemalog_certificate_expiry_timestamp_seconds "))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
        .sum();
  }

  private static CommandResult runStep(TestCluster cluster, String step) {
    return cluster.runCommand("cluster", "reissue-certificates", "--step", step);
  }

  private static CommandResult reissue(Path path, String extraHost) {
    return CommandResult.runSchemalog(
        "cluster",
        "reissue-certificates",
        "--extra-hosts",
        extraHost,
        "--cluster",
        path.toString());
  }

  private static CommandResult verifyStrictly(
      Path path, Path authority, String option, String host) {
    String certificate = ClusterDirectory.getNodeCertificateFile(path).toString();
    return CommandResult.run(
        List.of(
            "openssl",
            "verify",
            "-x509_strict",
            "-purpose",
            "sslserver",
            option,
            host,
            "-CAfile",
            authority.toString(),
            certificate));
  }
}
