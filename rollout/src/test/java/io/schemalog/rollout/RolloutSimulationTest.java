package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableVersion;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.rollout.SimulatedCluster.Router;
import io.schemalog.rollout.SimulatedShard.Defect;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Pauses, resumes and reverts a rollout while routers die and stall, calls time out, shards prune
 * and other DDL interferes. {@code -Drollout.seeds=N} selects the number of runs.
 */
class RolloutSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("rollout.seeds", 100);
  private static final String ID = "r1";

  /** The swap would resolve again without an error, and undo itself. */
  private static final String SCRIPT =
      """
      RENAME TABLE blue TO hold, green TO blue, hold TO green;
      DROP TABLE IF EXISTS shadow;
      CREATE TABLE shadow (id INT PRIMARY KEY);
      ALTER TABLE blue ADD note TEXT;
      """;

  @Test
  void rolloutsApplyOnceAndRevertsLoseNoTable() {
    runSeeds(Defect.NONE, SEED_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "IGNORES_FENCES, changes while paused",
    "PRUNES_WITHOUT_ARCHIVE, tables after the revert",
    "IGNORES_EXPECTED_VERSION_OF_DROP, tables that no rollout created"
  })
  void detectsDefect(Defect defect, String violatedCheck) {
    assertThatThrownBy(() -> runSeeds(defect, 2_000)).hasStackTraceContaining(violatedCheck);
  }

  private static void runSeeds(Defect defect, int seedCount) {
    for (int seed = 0; seed < seedCount; seed++) {
      SimulatedCluster cluster = new SimulatedCluster(seed, defect);
      try {
        cluster.run(() -> new Scenario(cluster).run());
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private static final class Scenario {
    private final SimulatedCluster cluster;
    private final List<Router> routers = new ArrayList<>();
    private boolean hasInterference;

    Scenario(SimulatedCluster cluster) {
      this.cluster = cluster;
    }

    void run() {
      routers.add(cluster.startRouter());
      routers.add(cluster.startRouter());
      cluster.shards.forEach(shard -> shard.execute("CREATE TABLE live (id INT PRIMARY KEY)"));
      List<String> tablesBefore = describeTables();
      routers
          .getFirst()
          .startRollout(
              SCRIPT,
              Duration.ofSeconds(cluster.random.nextInt(2) * 3L),
              cluster.random.nextInt(3));
      cluster.faultProbability = 0.05;
      cluster.client.startThread("faults", this::injectFaults);
      cluster.sleepUpTo(1_500);
      if (cluster.getRollout(ID).started()) {
        checkPause();
      }
      if (cluster.random.nextBoolean()) {
        finishRollout();
      }
      if (cluster.random.nextBoolean()) {
        cluster.client.startThread("interference", this::swapWithLiveTable);
      }
      revertRollout();
      cluster.client.sleep(Duration.ofSeconds(15));

      for (SimulatedShard shard : cluster.shards) {
        assertThat(shard.listSavedIds(ID)).as("saved changes").doesNotHaveDuplicates();
        assertThat(shard.getTables().values().stream().map(TableVersion::tableId))
            .as("tables that no rollout created")
            .contains(1L, 2L, 3L);
      }
      if (!hasInterference) {
        assertThat(describeTables()).as("tables after the revert").isEqualTo(tablesBefore);
      }
    }

    private void checkPause() {
      do {
        tryCommand(commands -> commands.pause(ID));
      } while (cluster.getRollout(ID).status().needsDriver());
      List<List<String>> saved = listSavedIds();
      cluster.client.sleep(Duration.ofSeconds(12));
      assertThat(listSavedIds()).as("changes while paused").isEqualTo(saved);
    }

    private void finishRollout() {
      while (cluster.waitUntilStopped(ID) != RolloutStatus.DONE) {
        tryCommand(commands -> commands.resume(new RouterRequest.ResumeRollout(ID, null, null)));
      }
      assertThat(listSavedIds()).as("saved changes").containsOnly(List.of("r1.0", "r1.2", "r1.3"));
    }

    /** Repeats the command until a revert has run, is not needed, or may rightly be refused. */
    private void revertRollout() {
      while (true) {
        boolean hasReturned =
            tryCommand(commands ->
                commands.revert(new RouterRequest.RevertRollout(ID, Duration.ZERO, false)));
        Rollout last = cluster.listRollouts().getLast();
        boolean hasRun =
            !last.id().equals(ID) && cluster.waitUntilStopped(last.id()) != RolloutStatus.REJECTED;
        if (hasRun || hasInterference || (hasReturned && last.id().equals(ID))) {
          return;
        }
      }
    }

    private void swapWithLiveTable() {
      cluster.sleepUpTo(1_000);
      for (SimulatedShard shard : cluster.shards) {
        if (shard.getTables().containsKey("shadow")) {
          shard.execute("RENAME TABLE live TO hold, shadow TO live, hold TO shadow");
          hasInterference = true;
        }
      }
    }

    private void injectFaults() {
      for (int count = 0; count < 8; count++) {
        cluster.sleepUpTo(4_000);
        int index = cluster.random.nextInt(routers.size());
        switch (cluster.random.nextInt(4)) {
          case 0 -> routers.set(index, cluster.startRouter()).process().kill();
          case 1 -> routers.get(index).process().suspend(Duration.ofSeconds(7));
          default -> cluster.shards.get(cluster.random.nextInt(cluster.shards.size())).prune();
        }
      }
    }

    /** Returns whether the command returned normally before a timeout, as its router may die. */
    private boolean tryCommand(Consumer<RolloutCommands> command) {
      Router router = routers.get(cluster.random.nextInt(routers.size()));
      CompletableFuture<Boolean> result = new CompletableFuture<>();
      router
          .process()
          .startThread(
              "command",
              () -> {
                try {
                  command.accept(router.commands());
                  result.complete(true);
                } catch (UncheckedIOException | RolloutException | SqlException _) {
                  result.complete(false);
                }
              });
      return cluster.client.awaitCompletion(result, Duration.ofMinutes(2)) && result.join();
    }

    private List<List<String>> listSavedIds() {
      return cluster.shards.stream().map(shard -> shard.listSavedIds(ID)).toList();
    }

    private List<String> describeTables() {
      List<String> lines = new ArrayList<>();
      for (SimulatedShard shard : cluster.shards) {
        shard
            .getTables()
            .forEach((name, table) -> lines.add(name + table.tableId() + table.fingerprint()));
      }
      return lines;
    }
  }
}
