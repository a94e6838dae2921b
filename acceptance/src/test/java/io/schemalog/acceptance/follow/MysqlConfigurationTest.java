package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.catalog.LogPosition;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.workload.mysql.ReplicaSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Wrong lists of MySQL servers, and semi-synchronous replication. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlConfigurationTest extends FollowedShardFixture {
  @Test
  void fullHistoryStopsTheShardUntilItIsPruned() throws Exception {
    shard.execute("CREATE TABLE wide (" + formatColumns("", 0) + ")");
    shard.startCluster();
    shard.run("cluster", "down").requireSuccess();
    shard.run("cluster", "up", "--set", "server_heap=64MB").requireSuccess();
    SourceStatus status = shard.getStatus();
    for (int version = 1;
        version < 300 && status.state() != SourceStatus.State.STOPPED;
        version++) {
      shard.execute("ALTER TABLE wide " + formatColumns("MODIFY", version));
      if (version % 10 == 0) {
        shard.execute("DELETE FROM item");
        status = writeAndAwaitOutcome();
      }
    }
    assertThat(status.problem()).contains("prune, or raise server_heap");

    var position =
        getServerStatuses().values().stream()
            .map(ControlResponse.Status::appliedPosition)
            .max(Comparator.comparingLong(LogPosition::index))
            .orElseThrow();
    shard.run("prune", "--through", position.toString()).requireSuccess();

    shard.waitUntilSaved();
  }

  private static String formatColumns(String prefix, int version) {
    return IntStream.range(0, 100)
        .mapToObj(column ->
            "%s c%d INT COMMENT '%d %d %s'"
                .formatted(prefix, column, version, column, "x".repeat(1_000)))
        .collect(Collectors.joining(", "));
  }

  @Test
  void followerTakesOverFromALeaderThatCannotReachMysql() throws Exception {
    shard.startCluster();
    Path file = ClusterDirectory.getClusterFile(shard.cluster);
    String text = Files.readString(file);
    // The leader must not discover the primary either.
    replaceFile(
        file,
        text.replace(":" + primary.getPort(), ":" + FreePorts.reservePorts(1))
            .replace(
                "\nmysql:\n",
                "\nmysql:\n  ignored_servers: ['127.0.0.1:" + primary.getPort() + "']\n"));
    shard.waitForStatus(status -> status.state() == SourceStatus.State.WAITING);
    // The modification time stays, so the leader keeps the wrong address.
    replaceFile(file, text);
    int leader = getServerStatuses().values().iterator().next().leaderMember();
    NodeName follower = NodeName.server(0, (leader + 1) % NodeName.MEMBER_COUNT);
    shard.getNodes().kill(follower);
    shard.getNodes().start(follower);

    shard.execute("ALTER TABLE item ADD note TEXT");

    shard.waitUntilSaved();
    // The third server can have taken over before the follower listens.
    Map<NodeName, ControlResponse.Status> statuses = new HashMap<>();
    FollowedShard.waitUntil(() -> {
      statuses.putAll(getServerStatuses());
      return statuses.containsKey(follower);
    });
    assertThat(statuses.get(follower).leaderMember()).isNotEqualTo(leader);
  }

  private static void replaceFile(Path file, String text) throws IOException {
    Path temporary = Files.writeString(file.resolveSibling("replacement"), text);
    Files.setLastModifiedTime(temporary, FileTime.fromMillis(0));
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
  }

  @Test
  void clusterFileWithoutItsMysqlSectionIsIgnored() throws Exception {
    shard.startCluster();
    ClusterDirectory directory = ClusterDirectory.open(shard.cluster);
    Path file = ClusterDirectory.getClusterFile(shard.cluster);
    String text = Files.readString(file);
    Files.writeString(file, text.substring(0, text.indexOf("\nmysql:")));
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));

    assertThat(directory.reloadConfig().findMysql()).isNotNull();
  }

  @Test
  void replicaListedUnderAnotherShardIsRefused(@TempDir Path directory) throws Exception {
    try (ReplicaSet other = new ReplicaSet(shard.cluster.resolveSibling(""))) {
      other.start("shop");
      var first = new ArrayList<>(shard.mysql.getAddresses());
      var second = new ArrayList<>(other.getAddresses());
      first.set(2, second.set(2, first.get(2)));
      Files.writeString(directory.resolve("secret"), ReplicaSet.PASSWORD);
      Path file =
          Files.writeString(
              directory.resolve("swapped.yaml"),
              "database: shop\nuser: schemalog\npassword_file: secret\nshards: "
                  + List.of(first, second));

      CommandResult result =
          shard.run(
              "cluster",
              "init",
              "--hosts",
              "127.0.0.1,127.0.0.2,127.0.0.3",
              "--mysql",
              file.toString());

      assertThat(result.exitStatus()).isOne();
      assertThat(result.toString())
          .contains(first.get(2) + ": it replicates from " + second.getFirst());
    }
  }

  @Test
  void waitingSemiSynchronousCommitIsNoFork() throws Exception {
    shard.startCluster();
    String saved = shard.getStatus().savedGtids();
    primary.execute(
        "INSTALL PLUGIN rpl_semi_sync_source SONAME 'semisync_source.so'",
        "SET GLOBAL rpl_semi_sync_source_timeout = 600000, GLOBAL rpl_semi_sync_source_enabled = ON");
    FutureTask<String> write =
        new FutureTask<>(() -> shard.execute("INSERT item VALUES (1, 'one')"));
    Thread.startVirtualThread(write);
    shard.waitForStatus(status -> !status.savedGtids().equals(saved));
    shard.run("cluster", "down").requireSuccess();
    shard.run("cluster", "up").requireSuccess();

    SourceStatus result =
        shard.waitForStatus(status -> status.state() != SourceStatus.State.WAITING);

    assertThat(result.state()).isEqualTo(SourceStatus.State.FOLLOWING);
    primary.execute("SET GLOBAL rpl_semi_sync_source_enabled = OFF");
    assertThat(write.get()).isNotEmpty();
    assertThat(writeAndAwaitOutcome().state()).isNotEqualTo(SourceStatus.State.STOPPED);
  }
}
