package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.workload.mysql.ReplicaSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards whose servers are not the usual three listed ones. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlTopologyTest extends FollowedShardFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void switchoverToAnIgnoredServerIsReportedUntilItIsListed(boolean staysWritable)
      throws Exception {
    LocalMysql unlisted = startClusterWithIgnoredReplica();
    // A replica may receive the primary's transactions through an unlisted server.
    shard.execute("INSERT item (id) VALUES (1)");
    replica.replicateFrom(unlisted);
    otherReplica.replicateFrom(unlisted);
    shard.execute("INSERT item (id) VALUES (2)");
    shard.mysql.waitForReplicas();
    assertThat(shard.readRows()).hasSize(2);

    primary.execute("SET GLOBAL read_only = " + !staysWritable);
    unlisted.execute(
        "STOP REPLICA",
        "RESET REPLICA ALL",
        "SET GLOBAL read_only = OFF",
        "INSERT shop.item (id) VALUES (3)");
    ReplicaSet.waitUntilExecuted(replica, ReplicaSet.queryExecutedSet(unlisted));

    CommandResult stream = shard.run("stream", "--from=earliest", "--until=now");
    assertThat(stream.errors()).contains("is not listed");
    assertThat(stream.exitStatus()).isOne();
    SourceStatus status = shard.getStatus();
    assertThat(status.problem()).contains("is not listed");
    assertThat(status.state()).isEqualTo(SourceStatus.State.WAITING);
    assertThat(
            shard
                .run("schema", "show", "--table=item", "--shard=0", "--at=" + Instant.now())
                .exitStatus())
        .isEqualTo(3);

    primary.replicateFrom(unlisted);
    listServers("", primary, replica, otherReplica, unlisted).requireSuccess();
    shard.waitForStatus(current -> current.servers().size() == 4 && current.problem() == null);
    assertThat(shard.readRows()).hasSize(3);
  }

  @Test
  void writablePrimaryWithoutAConnectedReplicaMayHaveAnUnlistedSuccessor() throws Exception {
    LocalMysql unlisted = startClusterWithIgnoredReplica();
    shard.execute("INSERT item (id) VALUES (1)");
    shard.waitUntilSaved();
    ReplicaSet.waitUntilExecuted(unlisted, ReplicaSet.queryExecutedSet(primary));
    shard.executeOnReplicas("STOP REPLICA", "RESET REPLICA ALL");
    unlisted.execute(
        "STOP REPLICA",
        "RESET REPLICA ALL",
        "SET GLOBAL read_only = OFF",
        "INSERT shop.item (id) VALUES (2)");

    assertThat(shard.readIncompleteRows("0 listed replica(s) are connected")).hasSize(1);
    SourceStatus status = shard.getStatus();
    assertThat(status.problem()).contains("point them at the primary");
    assertThat(status.state()).isEqualTo(SourceStatus.State.WAITING);
    assertThat(
            shard
                .run("schema", "show", "--table=item", "--shard=0", "--at=" + Instant.now())
                .exitStatus())
        .isEqualTo(3);

    for (LocalMysql server : List.of(primary, replica, otherReplica)) {
      server.replicateFrom(unlisted);
    }
    listServers("", primary, replica, otherReplica, unlisted).requireSuccess();
    shard.waitForStatus(current -> current.servers().size() == 4 && current.problem() == null);
    ReplicaSet.waitUntilExecuted(replica, ReplicaSet.queryExecutedSet(unlisted));
    assertThat(shard.readRows()).hasSize(2);
  }

  @Test
  void boundedReaderWaitsForEvidenceOfThePrimaryAndGetsTheBacklog() throws Exception {
    shard.startCluster();
    shard.run("cluster", "down").requireSuccess();
    // The leader sees only the former primary, which stays writable.
    shard.executeOnReplicas(
        "STOP REPLICA",
        "SET GLOBAL super_read_only = OFF",
        "SET sql_log_bin = 0",
        "ALTER USER schemalog ACCOUNT LOCK");
    shard.mysql.promote(replica);
    otherReplica.replicateFrom(replica);
    shard.execute("INSERT item (id) VALUES (1)", "INSERT item (id) VALUES (2)");

    ReplicaSet.waitUntilExecuted(otherReplica, ReplicaSet.queryExecutedSet(replica));
    shard.run("cluster", "up").requireSuccess();
    shard.waitForStatus(status -> status.servers().getFirst().role().equals("primary"));

    try (ChangeStreamReader reader =
        ChangeStreamReader.open(
            shard.cluster, new ReaderOptions("bounded").from(StartPoint.EARLIEST).untilNow(true))) {
      assertThat(
              shard
                  .run("schema", "show", "--table=item", "--shard=0", "--at=" + Instant.now())
                  .exitStatus())
          .isEqualTo(3);
      for (LocalMysql server : List.of(replica, otherReplica)) {
        server.execute(
            "SET GLOBAL super_read_only = OFF",
            "SET sql_log_bin = 0",
            "ALTER USER schemalog ACCOUNT UNLOCK");
      }

      assertThat(countSnapshotRows(reader, "item")).isEqualTo(2);
    }
  }

  @Test
  void savingWaitsForTheConfiguredNumberOfListedReplicas() throws Exception {
    shard.startCluster();
    LocalMysql third = shard.mysql.startUnlistedReplica();
    listServers("confirmations: 2", primary, replica, otherReplica, third).requireSuccess();
    shard.waitForStatus(status -> countListedServers(status) == 4);
    shard.executeOnReplicas("STOP REPLICA");
    assertPending(shard.execute("INSERT item (id) VALUES (1)"), third);
    replica.execute("START REPLICA");
    shard.waitUntilSaved();

    assertThat(listServers("", primary, otherReplica).errors())
        .contains("two servers", "confirmations");
    listServers("confirmations: 0", primary, otherReplica).requireSuccess();
    shard.waitForStatus(status -> countListedServers(status) == 2);
    assertPending(shard.execute("INSERT item (id) VALUES (2)"), replica);
    otherReplica.execute("START REPLICA");
    shard.waitUntilSaved();

    switchPrimary(otherReplica);
    assertThat(writeAndAwaitOutcome().state()).isNotEqualTo(SourceStatus.State.STOPPED);
    assertThat(shard.readRows()).hasSize(3);
  }

  @Test
  void discoveredReplicaThatTakesWritesIsReportedAlsoAfterARestart() throws Exception {
    shard.startCluster();
    LocalMysql unlisted = shard.mysql.startUnlistedReplica();
    shard.execute("INSERT item (id) VALUES (1)");
    shard.mysql.waitForReplicas();
    ReplicaSet.waitUntilExecuted(unlisted, ReplicaSet.queryExecutedSet(primary));
    FollowedShard.waitUntil(() -> !readRecords().getDiscoveredServers().isEmpty());
    shard.run("cluster", "down").requireSuccess();
    unlisted.execute(
        "STOP REPLICA",
        "RESET REPLICA ALL",
        "SET GLOBAL read_only = OFF",
        "INSERT shop.item (id) VALUES (2)");
    shard.run("cluster", "up").requireSuccess();

    String cause = "the former replica 127.0.0.1:" + unlisted.getPort() + " has committed";
    assertThat(shard.readIncompleteRows(cause)).hasSize(1);
    assertThat(shard.getStatus().state()).isEqualTo(SourceStatus.State.WAITING);
    assertThat(shard.getStatus().problem()).contains(cause);

    // It was split off, so the shard goes on.
    shard.execute("INSERT item (id) VALUES (3)");
    ignoreServer(unlisted);
    shard.waitUntilSaved();
    assertThat(shard.readRows()).hasSize(2);
  }

  private LocalMysql startClusterWithIgnoredReplica() throws Exception {
    shard.startCluster();
    LocalMysql unlisted = shard.mysql.startUnlistedReplica();
    ignoreServer(unlisted);
    return unlisted;
  }

  private void ignoreServer(LocalMysql server) throws IOException {
    listServers(
            "ignored_servers: [127.0.0.1:" + server.getPort() + "]", primary, replica, otherReplica)
        .requireSuccess();
    shard.waitForStatus(status -> status.servers().size() == 3);
  }

  private static long countListedServers(SourceStatus status) {
    return status.servers().stream().filter(SourceStatus.Server::isListed).count();
  }

  private CommandResult listServers(String options, LocalMysql... servers) throws IOException {
    Path file =
        Files.writeString(
            shard.cluster.resolveSibling("listed.yaml"),
            "database: shop\nuser: schemalog\npassword_file: mysql.secret\n%s\nshards: [%s]\n"
                .formatted(
                    options,
                    Stream.of(servers).map(server -> "127.0.0.1:" + server.getPort()).toList()));
    return shard.run("cluster", "up", "--mysql", file.toString());
  }
}
