package io.schemalog.acceptance.checked;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.JavaCommand;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.cluster.ClusterDirectory;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code bench} commands on a cluster that routes to the shards of {@code bench fleet}. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class BenchOnMysqlTest {
  @TempDir static Path directory;

  private static Process fleet;
  private static BufferedReader fleetOutput;

  @BeforeAll
  static void startFleetAndCluster() throws IOException {
    fleet =
        new ProcessBuilder(
                JavaCommand.createSchemalogCommand(
                    "bench",
                    "fleet",
                    "--shards=2",
                    "--tables=20",
                    directory.resolve("fleet").toString()))
            .redirectErrorStream(true)
            .start();
    fleetOutput = fleet.inputReader(UTF_8);
    String file =
        fleetOutput.lines().filter(line -> line.endsWith("mysql.yaml")).findFirst().orElseThrow();
    runOnCluster(
        "cluster",
        "up",
        "--mysql=" + file,
        "--routers=1",
        "--base-port=" + FreePorts.reservePorts(15));
    runOnCluster("bench", "prepare", "--tables=20", "--rows=400");
  }

  @AfterAll
  static void stopProcesses() {
    fleet.destroy();
    if (Files.exists(ClusterDirectory.getClusterFile(directory.resolve("cluster")))) {
      new LocalCluster(ClusterDirectory.open(directory.resolve("cluster"))).killAll();
    }
    fleet.onExit().join();
  }

  @Test
  void loadThroughRoutersIsAudited() {
    assertThat(runLoad("--workload=hot_shard", "--table-range", "2", "8"))
        .containsPattern("answers checked +[1-9]\\d")
        .containsPattern("tables audited for lost writes +7\n");
  }

  @Test
  void directLoadFindsTheNewPrimaryAndSplitsReadsOfSeveralShards() throws IOException {
    assertThat(sendToFleet("switchover 1")).startsWith("switchover 1 took");
    assertThat(runLoad("--direct", "--workload=multi_shard"))
        .containsPattern("reads, multi-shard, outside failovers +[1-9]\\d")
        .containsPattern("tables audited for lost writes +20\n");
  }

  @Test
  void fleetRefusesInvalidInput() throws IOException {
    assertThat(sendToFleet("failover 2")).isEqualTo("error: expected a shard from 0 to 1; got 2");
    assertThat(sendToFleet("rejoin 0")).isEqualTo("error: shard 0 has no killed server");
  }

  private static String sendToFleet(String line) throws IOException {
    fleet.outputWriter(UTF_8).append(line + "\n").flush();
    return fleetOutput.readLine();
  }

  private static String runLoad(String... options) {
    return runOnCluster(
        Stream.concat(
                Stream.of(
                    "bench",
                    "run",
                    "--rate=100",
                    "--connections=8",
                    "--warm-up=0s",
                    "--duration=2s"),
                Stream.of(options))
            .toArray(String[]::new));
  }

  private static String runOnCluster(String... arguments) {
    return CommandResult.runSchemalog(
            Stream.concat(
                    Stream.of(arguments), Stream.of("--cluster=" + directory.resolve("cluster")))
                .toArray(String[]::new))
        .requireSuccess();
  }
}
