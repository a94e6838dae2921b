package io.schemalog.acceptance.recovery;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.TestCluster.waitUntil;
import static io.schemalog.acceptance.recovery.TestMachines.HOSTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.ClusterLayout;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.cluster.Zones;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four packed shards in three zones. The router is on the first machine. */
final class MachineLossTest {
  private static final int SHARD_COUNT = 4;
  private static final String FIRST = HOSTS.get(0);
  private static final String SECOND = HOSTS.get(1);
  private static final String THIRD = HOSTS.get(2);
  private static final String SPARE = "127.0.0.4";

  private TestMachines machines;
  private int rowCount;

  @BeforeEach
  void startMachines(@TempDir Path root) throws SQLException {
    Zones zones =
        Zones.NONE.withHost("east", FIRST).withHost("west", SECOND).withHost("north", THIRD);
    Settings settings =
        Settings.DEFAULTS
            .with("servers_per_process", "4")
            .with("query_timeout", "60s")
            .with("election_timeout", "3s");
    machines =
        new TestMachines(
            root,
            new ClusterLayout(
                SHARD_COUNT, 1, HOSTS, HOSTS, FreePorts.reservePorts(11), settings, zones));
    machines.startAndWait();
    machines.execute("CREATE TABLE note (id INT PRIMARY KEY)");
    writeAndCheckRows();
  }

  @AfterEach
  void stopMachines() {
    machines.close();
  }

  @Test
  void shardsServeAfterACleanRebootWhileAnotherMachineIsDead() throws SQLException {
    machines.getNodes(THIRD).killAll();
    writeAndCheckRows();

    for (String host : List.of(SECOND, FIRST)) {
      machines.runCommand(host, "cluster down").requireSuccess();
      machines.runCommand(host, "cluster up --host " + host).requireSuccess();
      writeAndCheckRows();
    }
  }

  @Test
  void routerAndCommandsFindAReplacedMachineWithoutANewClusterFile() throws SQLException {
    machines.getNodes(THIRD).killAll();
    machines.copyTemplate(SPARE);
    CommandResult refused =
        machines.runCommand(SPARE, "cluster replace --host " + THIRD + " --new-host " + SECOND);
    assertThat(refused.errors()).contains("would both be on " + SECOND);

    machines
        .runCommand(SPARE, "cluster replace --host " + THIRD + " --new-host " + SPARE)
        .requireSuccess();
    machines.runCommand(FIRST, "cluster wait --timeout 2m").requireSuccess();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      NodeName replacement =
          NodeName.server(shard, Math.floorMod(2 - shard, NodeName.MEMBER_COUNT));
      machines.runCommand(FIRST, "replica promote " + replacement).requireSuccess();
    }

    assertThat(machines.runCommand(SECOND, "status").requireSuccess()).doesNotContain("down");
    machines.runCommand(SECOND, "schema diff").requireSuccess();
    writeAndCheckRows();
    assertThat(ClusterDirectory.open(machines.getPath(SPARE)).config().zones().findZone(SPARE))
        .isEqualTo("north");
  }

  @Test
  void oneCommandDrainsARunningMachineWhoseAddressThenStaysSilent() throws SQLException {
    String command = "cluster replace --host " + THIRD + " --new-host " + SPARE;
    machines.copyTemplate(SPARE);
    machines.runCommand(SECOND, "cluster stop shard0-b").requireSuccess();
    assertThat(machines.runCommand(SPARE, command).errors()).contains("shard0-c still serves");
    assertThat(machines.getNodes(SPARE).hasProcesses()).isFalse();
    machines.runCommand(SECOND, "cluster start shard0-b").requireSuccess();
    machines.runCommand(FIRST, "cluster wait --timeout 2m").requireSuccess();

    machines.runCommand(SPARE, command).requireSuccess();
    writeAndCheckRows();
    machines.runCommand(SPARE, "cluster wait --timeout 2m").requireSuccess();
    machines.getNodes(THIRD).pause(NodeName.server(0, 2));

    assertThat(machines.runCommand(SECOND, "status").requireSuccess())
        .doesNotContain("down", THIRD + ":");
    machines.getNodes(SECOND).killAll();
    writeAndCheckRows();
  }

  @Test
  void spareRebuildsADeadMachineWithoutAnOperator() throws Exception {
    machines.copyTemplate(SPARE);
    ClusterDirectory spare = ClusterDirectory.open(machines.getPath(SPARE));
    ClusterInitializer.update(
        spare, spare.config().withZones(spare.config().zones().withHost("north", SPARE)));
    Process watcher =
        machines.startCommand(SPARE, "cluster spare --after 10s --max-rebuilds 2 --host " + SPARE);
    try {
      machines.getNodes(THIRD).killAll();
      waitUntil(
          "the spare has rebuilt every server",
          () ->
              spare.reloadConfig().servers().stream()
                      .filter(server ->
                          server.address().host().equals(SPARE)
                              && Files.notExists(spare.getNonVoterMarker(server.name())))
                      .count()
                  == SHARD_COUNT);
      machines.runCommand(SPARE, "cluster wait").requireSuccess();
    } finally {
      watcher.destroyForcibly().waitFor();
    }

    machines.getNodes(SECOND).killAll();
    writeAndCheckRows();
    assertThat(machines.getNodes(SPARE).findNodesOfProcess(NodeName.server(0, 2)))
        .hasSize(SHARD_COUNT);
  }

  /** Enough keys to reach every shard. */
  private void writeAndCheckRows() throws SQLException {
    try (Connection connection = machines.connect();
        var insert = connection.prepareStatement("INSERT INTO note VALUES (?)")) {
      for (int count = 0; count < 30; count++) {
        insert.setInt(1, rowCount++);
        insert.execute();
      }
      assertThat(queryRows(connection, "SELECT id FROM note")).hasSize(rowCount);
    }
  }
}
