package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.rollout.SimulatedCluster.Router;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code --keep-old-names} and {@code complete} on simulated shards. */
class AliasRolloutTest {
  private static final int SEED_COUNT = Integer.getInteger("rollout.seeds", 100);
  private static final String RENAME = "ALTER TABLE blue RENAME COLUMN b TO c";

  private SimulatedCluster cluster = new SimulatedCluster(1, SimulatedShard.Defect.NONE);

  @Test
  void startReturnsWithAliasesOnAllShardsAndCompleteRemovesThem() {
    cluster.run(() -> {
      Router router = cluster.startRouter();
      String id = startRename(router, RENAME, Duration.ofMinutes(1), 1);
      assertThat(cluster.shards).allMatch(shard -> hasName(shard, "b") && hasName(shard, "c"));
      assertThat(cluster.waitUntilStopped(id)).isEqualTo(RolloutStatus.PAUSED);
      assertThat(listNames("blue")).containsExactly("c (b)", "b (c)", "b (c)");
      assertThatThrownBy(() -> router.commands().complete(id, false, true))
          .hasMessageContaining("it is paused");

      router.commands().resume(new RouterRequest.ResumeRollout(id, null, null));
      cluster.waitUntilStopped(id);
      assertThat(router.commands().complete(id, true, true).notes())
          .contains("breaking: removes the alias b of column blue.c");
      assertThat(listNames("blue")).containsOnly("c (b)");
      waitUntilDone(router.commands().complete(id, false, true));

      assertThat(listNames("blue")).containsOnly("c");
      assertThat(router.commands().complete(id, false, true).rollouts()).isEmpty();
    });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE blue RENAME COLUMN b TO id, RENAME COLUMN id TO b | another column has the name
          ALTER TABLE blue RENAME COLUMN b TO c, ADD b INT | reserves it
          ALTER TABLE blue RENAME COLUMN b TO c; ALTER TABLE blue ADD b INT | reserves it
          ALTER TABLE blue RENAME COLUMN b TO c; ALTER TABLE blue RENAME COLUMN id TO b | another column has the name
          ALTER TABLE blue RENAME COLUMN b TO c; ALTER TABLE blue RENAME COLUMN c TO d | no such column
          ALTER TABLE blue DROP b, ADD b INT; ALTER TABLE blue RENAME COLUMN b TO c | replaced the column
          ALTER TABLE blue CHANGE b c TINYINT | narrows column
          RENAME TABLE blue TO red | cannot keep the old name of a table
          ALTER TABLE blue RENAME COLUMN b TO c, RENAME TO red | cannot keep the old name of a table
          """)
  void refusesWhatAliasesCannotMakeCompatible(String script, String reason) {
    cluster.run(() -> {
      Router router = cluster.startRouter();

      assertThatThrownBy(() -> startRename(router, script, Duration.ZERO, 0))
          .hasMessageContaining(reason);

      assertThat(listNames("blue")).containsOnly("b");
    });
  }

  @Test
  void allowBreakingDoesNotPermitATableRename() {
    cluster.run(() -> {
      RouterRequest.StartRollout request =
          new RouterRequest.StartRollout(
              "RENAME TABLE blue TO red", Duration.ZERO, 0, true, false, true);

      assertThatThrownBy(() -> cluster.startRouter().commands().start(request))
          .hasMessageContaining("cannot keep the old name of a table");
    });
  }

  @Test
  void aliasFollowsItsColumnThroughOtherChangesPruningAndCleanup() {
    cluster.run(() -> {
      Router router = cluster.startRouter();
      String id = startRename(router, RENAME, Duration.ZERO, 0);
      for (String sql :
          List.of(
              "ALTER TABLE blue MODIFY c BIGINT",
              "TRUNCATE blue",
              "CREATE TABLE copy LIKE blue",
              "RENAME TABLE blue TO red")) {
        router.commands().runStatement(sql, () -> false);
      }
      assertThatThrownBy(
              () -> router.commands().runStatement("ALTER TABLE red ADD b INT", () -> false))
          .hasMessageContaining("reserves it");
      assertThatThrownBy(() ->
              router.commands().runStatement("ALTER TABLE red RENAME COLUMN c TO d", () -> false))
          .hasMessageContaining("has the alias 'b'");
      for (int count = 0; count < 260; count++) {
        router.commands().runStatement("ALTER TABLE green COMMENT '" + count + "'", () -> false);
        cluster.shards.forEach(SimulatedShard::prune);
      }
      assertThat(listNames("red")).containsOnly("c (b)");
      assertThat(listNames("copy")).containsOnly("c");

      waitUntilDone(router.commands().complete(id, false, true));

      assertThat(listNames("red")).containsOnly("c");
    });
  }

  @Test
  void completionAndRenameAreRevertedInTurn() {
    cluster.run(() -> {
      Router router = cluster.startRouter();
      Fingerprint original = cluster.shards.getFirst().getTables().get("blue").fingerprint();
      String id = startRename(router, RENAME, Duration.ZERO, 0);
      cluster.waitUntilStopped(id);
      String completion = waitUntilDone(router.commands().complete(id, false, true));
      assertThatThrownBy(() ->
              router.commands().revert(new RouterRequest.RevertRollout(id, Duration.ZERO, false)))
          .hasMessageContaining("because of rollout " + completion);

      waitUntilDone(
          router
              .commands()
              .revert(new RouterRequest.RevertRollout(completion, Duration.ZERO, false)));
      assertThat(listNames("blue")).containsOnly("c (b)");
      waitUntilDone(
          router.commands().revert(new RouterRequest.RevertRollout(id, Duration.ZERO, false)));

      assertThat(cluster.shards)
          .extracting(shard -> shard.getTables().get("blue").fingerprint())
          .containsOnly(original);
    });
  }

  @Test
  void renameIsCompletedAfterItsRevertIsReverted() {
    cluster.run(() -> {
      Router router = cluster.startRouter();
      String id = startRename(router, RENAME, Duration.ZERO, 0);
      cluster.waitUntilStopped(id);
      String revert =
          waitUntilDone(
              router.commands().revert(new RouterRequest.RevertRollout(id, Duration.ZERO, false)));
      assertThatThrownBy(() -> router.commands().complete(id, false, true))
          .hasMessageContaining("already reverted");
      waitUntilDone(
          router.commands().revert(new RouterRequest.RevertRollout(revert, Duration.ZERO, false)));
      assertThat(RolloutReporter.listReports(router.store(), Set.of(id)))
          .anyMatch(RolloutReport::keepsOldNames);

      waitUntilDone(router.commands().complete(id, false, true));
      assertThat(listNames("blue")).containsOnly("c");
    });
  }

  @Test
  void revertOfCanaryRemovesTheAliasesOfAllShards() {
    cluster.run(() -> {
      Router router = cluster.startRouter();
      String id = startRename(router, RENAME, Duration.ZERO, 1);
      cluster.waitUntilStopped(id);

      RouterResponse.Rollouts revert =
          router.commands().revert(new RouterRequest.RevertRollout(id, Duration.ZERO, false));
      waitUntilDone(revert);

      assertThat(revert.notes()).containsExactly("the name c of column blue.b stops working");
      assertThat(listNames("blue")).containsOnly("b");
    });
  }

  @Test
  void cancelledRenameIsCompletedOnceOtherDdlHasRenamedEveryShard() {
    cluster.run(() -> {
      Router router = cluster.startRouter();
      String id = startRename(router, RENAME, Duration.ZERO, 1);
      cluster.waitUntilStopped(id);
      router.commands().cancel(id);
      cluster.shards.get(1).execute(RENAME);
      assertThatThrownBy(() -> router.commands().complete(id, false, true))
          .hasMessageContaining("shards 2 are not renamed");

      cluster.shards.get(2).execute(RENAME);
      waitUntilDone(router.commands().complete(id, false, true));

      assertThat(listNames("blue")).containsOnly("c");
    });
  }

  @Test
  void noShardIsRenamedBeforeAllHaveTheAliasWhileRoutersDie() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      cluster = new SimulatedCluster(seed, SimulatedShard.Defect.NONE);
      cluster.run(this::renameUnderFaults);
    }
  }

  private void renameUnderFaults() {
    cluster.startRouter();
    Router driver = cluster.startRouter();
    driver
        .process()
        .startThread(
            "start",
            () -> startRename(driver, RENAME, Duration.ofSeconds(cluster.random.nextInt(2)), 0));
    while (cluster.listRollouts().stream().noneMatch(Rollout::started)) {
      cluster.client.sleep(Duration.ofMillis(1));
    }
    cluster.faultProbability = 0.1;
    cluster.requestHook =
        _ ->
            assertThat(listNames("blue"))
                .matches(names -> !names.contains("b") || !names.contains("c (b)"));
    cluster.sleepUpTo(200);
    driver.process().kill();

    assertThat(cluster.waitUntilStopped("r1")).isEqualTo(RolloutStatus.DONE);
    assertThat(listNames("blue")).containsOnly("c (b)");
    assertThat(cluster.shards)
        .extracting(shard -> shard.listSavedIds("r1"))
        .containsOnly(List.of("r1.0", "r1.1"));
  }

  private static String startRename(
      Router router, String script, Duration duration, int pauseAfter) {
    return router
        .commands()
        .start(new RouterRequest.StartRollout(script, duration, pauseAfter, false, false, true))
        .rollouts()
        .getFirst()
        .id();
  }

  private String waitUntilDone(RouterResponse.Rollouts response) {
    String id = response.rollouts().getFirst().id();
    assertThat(cluster.waitUntilStopped(id)).isEqualTo(RolloutStatus.DONE);
    return id;
  }

  private static boolean hasName(SimulatedShard shard, String name) {
    return shard.getTables().get("blue").definition().resolveOrdinal(name) >= 0;
  }

  /** Returns each shard's name for the table's second column, with any alias in parentheses. */
  private List<String> listNames(String table) {
    return cluster.shards.stream()
        .map(shard -> shard.getTables().get(table).definition().columns().get(1))
        .map(column ->
            column.name() + (column.alias() == null ? "" : " (" + column.alias().name() + ")"))
        .toList();
  }
}
