package io.schemalog.acceptance.recovery;

import static io.schemalog.acceptance.CommandResult.runSchemalog;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** New secrets and certificates, applied as the manual says while the cluster serves. */
final class CredentialChangeTest {
  @Test
  void restartedPackedServersUseTheNewSecretAndCertificate(@TempDir Path consumer)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1, "tls=always", "servers_per_process=2")) {
      Path directory = cluster.getDirectory().path();
      cluster.execute(
          "orders", "CREATE TABLE item (id INT PRIMARY KEY)", "INSERT INTO item VALUES (1)");
      cluster.runCommand("cluster", "reissue-certificates", "--step", "prepare").requireSuccess();
      Files.createDirectory(consumer.resolve("secrets"));
      for (String name : List.of("cluster.yaml", "ca.pem", "secrets/stream.secret")) {
        Files.copy(directory.resolve(name), consumer.resolve(name));
      }
      String[] readStream = {"stream", "--from=earliest", "--until=now", "--cluster=" + consumer};
      assertThat(runSchemalog(readStream).requireSuccess()).contains("item");

      Files.writeString(ClusterDirectory.getSecretFile(directory, Credential.STREAM), "next");
      cluster.runCommand("cluster", "reissue-certificates", "--step", "activate").requireSuccess();
      for (NodeConfig node : cluster.getDirectory().config().nodes()) {
        cluster.getNodes().stop(node.name());
        cluster.getNodes().startNodes(List.of(node.name()), _ -> {});
        cluster.waitUntilServing();
      }
      CommandResult revoked = runSchemalog(readStream);
      assertThat(revoked.output()).isEmpty();
      assertThat(revoked.errors()).contains("secret");

      cluster.runCommand("cluster", "reissue-certificates", "--step", "finish").requireSuccess();
      assertThat(cluster.runCommand("status").requireSuccess()).doesNotContain("down");
    }
  }

  @Test
  void rollingRestartAppliesNewAdminAndNodeSecrets() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1)) {
      cluster.execute("orders", "CREATE TABLE item (id INT PRIMARY KEY)");
      for (Credential credential : List.of(Credential.ADMIN, Credential.NODE)) {
        Files.writeString(
            ClusterDirectory.getSecretFile(cluster.getDirectory().path(), credential),
            "next" + credential);
      }
      cluster.runCommand("cluster", "restart", "--timeout", "1m").requireSuccess();
      cluster.execute("orders", "INSERT INTO item VALUES (1)");
      assertThat(cluster.queryRows("orders", "SELECT id FROM item")).containsExactly("1");
    }
  }

  @Test
  @RequiresTool(ExternalTool.MYSQL_CLIENT)
  void clientFileFollowsTheApplicationSecret() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1)) {
      Path directory = cluster.getDirectory().path();
      Files.writeString(
          ClusterDirectory.getSecretFile(directory, Credential.APPLICATION), "a #\"b\\n$1'\n");
      cluster.runCommand("cluster", "stop", "router0").requireSuccess();
      cluster.runCommand("cluster", "up").requireSuccess();

      CommandResult.run(
              List.of(
                  "mysql", "--defaults-file=" + directory.resolve("client.cnf"), "-e", "SELECT 1"))
          .requireSuccess();
    }
  }
}
