package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.topology.MysqlLogin;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.MysqlSslMode;
import io.schemalog.workload.mysql.ReplicaSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** MySQL's generated certificates have an authority, and name no host. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlCertificateTest extends FollowedShardFixture {
  @Test
  void certificateIsVerifiedUnlessSslModeOptsOut() throws Exception {
    shard.startCluster();
    String authority =
        Files.readString(
            shard.cluster.resolveSibling("mysql-" + primary.getPort() + "/data/ca.pem"));
    Files.writeString(
        shard.cluster.resolveSibling("ca.pem"),
        ("\uFEFF# MySQL's authority\n" + authority + "# The end\n").replace("\n", "\r\n"));

    // 127.1 is 127.0.0.1, in a spelling that does not count as loopback.
    assertRefused(runClusterUp("127.1", ""), "cannot be verified without a ca_file");
    assertRefused(runClusterUp("127.0.0.1", "ca_file: ca.pem"), "does not name the host");
    assertRefused(runClusterUp("127.0.0.1", "ca_file: mysql.secret"), "has no PEM certificate");
    assertRefused(
        runClusterUp(
            "127.0.0.1",
            "ssl_mode: VERIFY_CA\nca_file: mysql-" + primary.getPort() + "/data/client-cert.pem"),
        "fails the check against the ca_file");

    for (String options : List.of("ca_file: ca.pem\nssl_mode: verify_ca", "ssl_mode: REQUIRED")) {
      shard.run("cluster", "down").requireSuccess();
      runClusterUp("127.1", options).requireSuccess();
      shard.execute("INSERT item (id) SELECT COUNT(*) FROM item");
      shard.waitUntilSaved();
    }

    shard.run("cluster", "down").requireSuccess();
    shard.execute("ALTER USER schemalog REQUIRE SSL");
    shard.mysql.waitForReplicas();
    runClusterUp("127.0.0.1", "ssl_mode: REQUIRED").requireSuccess();
    shard.waitUntilSaved();
  }

  /** The copy tool's TLS library tries only the first authority of a subject. */
  @Test
  void onlyTheSignerIsSelectedAmongAuthoritiesOfOneSubject() throws Exception {
    String signer =
        Files.readString(
            shard.cluster.resolveSibling("mysql-" + primary.getPort() + "/data/ca.pem"));
    // This line is inside the modulus of the public key.
    String keyLine = signer.lines().toList().get(7);
    String namesake = signer.replace(keyLine, "A".repeat(keyLine.length()));
    MysqlLogin login =
        new MysqlLogin(
            ReplicaSet.USER, ReplicaSet.PASSWORD, namesake + signer, MysqlSslMode.VERIFY_CA);
    assertThat(login.selectAuthorities(new Address("127.0.0.1", primary.getPort())))
        .isEqualToIgnoringNewLines(signer.trim());
  }

  private CommandResult runClusterUp(String host, String options) throws IOException {
    Path file =
        Files.writeString(
            shard.cluster.resolveSibling("tls.yaml"),
            Files.readString(shard.cluster.resolveSibling("mysql.yaml")).replace("127.0.0.1", host)
                + options);
    return shard.run("cluster", "up", "--mysql", file.toString());
  }

  private static void assertRefused(CommandResult result, String expectedCause) {
    assertThat(result.exitStatus()).isNotZero();
    assertThat(result.errors()).contains(expectedCause);
  }
}
