package io.schemalog.acceptance.checked;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.JavaCommand;
import io.schemalog.protocol.admin.RolloutStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The benchmark commands, used as on several machines. */
final class BenchTest {
  private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void loadDataset() {
    cluster = TestCluster.start(2, 2, "tls=always");
    assertThat(cluster.runCommand("bench", "run").errors()).contains("0 of 2 shards are loaded");
    for (String share : List.of("0/2", "1/2", "0/1")) {
      cluster
          .runCommand("bench", "prepare", "--tables", "80", "--rows", "1000", "--generator", share)
          .requireSuccess();
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void expandThenContractCausesNoClientError() throws IOException {
    AtomicBoolean finished = new AtomicBoolean();
    // The processes need different times to start, and must measure the same interval.
    Instant start = Instant.now().plusSeconds(25);
    List<CompletableFuture<CommandResult>> results =
        Stream.of("run", "consume", "monitor").map(name -> startMeasurement(name, start)).toList();
    results.getFirst().whenComplete((_, _) -> finished.set(true));
    for (int round = 1; !finished.get(); round++) {
      String script =
          CommandResult.runSchemalog(
                  "bench",
                  "statements",
                  "expand",
                  "widen",
                  "contract",
                  "--tables",
                  "2",
                  "--round",
                  "" + round)
              .requireSuccess();
      String id = cluster.startRollout(script, Duration.ofSeconds(1), true).id();
      assertThat(cluster.getRollouts().waitForRollout(id, _ -> {}).status())
          .isEqualTo(RolloutStatus.DONE);
    }
    results.forEach(result -> result.join().requireSuccess());

    Path series = directory.resolve("series.csv");
    List<String> command =
        JavaCommand.createSchemalogCommand(
            "bench",
            "report",
            getResultFile("run"),
            getResultFile("consume"),
            getResultFile("monitor"),
            "--series",
            series.toString());
    assertThat(CommandResult.run(command).requireSuccess())
        .containsPattern("failed requests +0\n")
        .containsPattern("tables audited for lost writes +80\n")
        .contains(
            "stream lag", "servers: busy millicores", "reads, unchanged tables, shard under DDL")
        .containsPattern("routers: received_bytes_total.*tracker")
        .contains("from saved to all routers", "from saved to acknowledged by all")
        .doesNotContain("client errors");
    assertThat(Files.readString(series)).contains("\nreads,", "\nwrites,");
  }

  @Test
  void timesTheColdStartOfARouter() {
    assertThat(cluster.runCommand("bench", "cold-start", "--router", "router1").requireSuccess())
        .containsPattern("router1: read all shards after \\d+ ms");
    assertThat(cluster.runCommand("bench", "cold-start", "--router", "shard0-a").errors())
        .contains("shard0-a is not a router");
  }

  @Test
  void reportsPoolTimeoutsApartFromFailures() {
    String report =
        cluster
            .runCommand(
                "bench run --rate 20000 --connections 2 --pool-size 2 --pool-timeout 20ms --warm-up 0s --duration 2s"
                    .split(" "))
            .requireSuccess();

    assertThat(report)
        .containsPattern("pool timeouts +[1-9]")
        .containsPattern("failed requests +0\n")
        .containsPattern("attempts, without the wait for a connection +[1-9]")
        .containsPattern("tables audited for lost writes +80\n");
  }

  @Test
  void detectsWrongValueInTable() throws Exception {
    cluster.execute("orders:0", "UPDATE orders_0000 SET buyer_id = buyer_id + 1");
    try {
      CommandResult result =
          cluster.runCommand(
              "bench",
              "run",
              "--rate",
              "300",
              "--warm-up",
              "0s",
              "--duration",
              "2s",
              "--connections",
              "8");
      assertThat(result.exitStatus()).isOne();
      assertThat(result.output()).contains("returned a wrong buyer_id");
    } finally {
      cluster.execute("orders:0", "UPDATE orders_0000 SET buyer_id = buyer_id - 1");
    }
  }

  private CompletableFuture<CommandResult> startMeasurement(String name, Instant start) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "bench",
                name,
                "--start-at",
                Long.toString(start.getEpochSecond()),
                "--warm-up",
                "0s",
                "--duration",
                "8s",
                "--output",
                getResultFile(name)));
    if (name.equals("run")) {
      arguments.addAll(List.of("--rate", "300", "--connections", "16", "--changing-tables", "2"));
    }
    return CompletableFuture.supplyAsync(
        () -> cluster.runCommand(arguments.toArray(String[]::new)), Thread.ofPlatform()::start);
  }

  private String getResultFile(String name) {
    return directory.resolve(name + ".json").toString();
  }
}
