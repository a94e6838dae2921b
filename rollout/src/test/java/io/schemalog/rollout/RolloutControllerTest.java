package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.CopyMode;
import io.schemalog.rollout.SimulatedCluster.Router;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Leases, the queue and cleanup, each under one specific fault. */
class RolloutControllerTest {
  private static final String ADD_COLUMN = "ALTER TABLE blue ADD note TEXT";
  private static final Duration TAKEOVER_TIME = Duration.ofSeconds(10);

  private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedShard.Defect.NONE);
  private final AtomicBoolean disconnected = new AtomicBoolean();

  @Test
  void driverKeepsItsLeaseAfterFailedRenewal() {
    cluster.run(() -> {
      String id = cluster.startRouter().startRollout(ADD_COLUMN, Duration.ofMinutes(1), 0);
      cluster.client.sleep(Duration.ofSeconds(2));
      failRequestsForOneSecond(ControlRequest.WriteRecords.class);

      assertThat(cluster.waitUntilStopped(id)).isEqualTo(RolloutStatus.DONE);
      assertThat(cluster.getRollout(id).epoch()).isEqualTo(1);
    });
  }

  @Test
  void routerTakesOverAfterUnexpectedException() {
    cluster.run(() -> {
      cluster.startRouter();
      Router driver = cluster.startRouter();
      String id = driver.startRollout(ADD_COLUMN, Duration.ofMinutes(1), 0);
      failRequestsForOneSecond(ControlRequest.ReadRecords.class);
      failRequestsForOneSecond(ControlRequest.ReadRecords.class);
      driver.process().kill();

      assertThat(cluster.waitUntilStopped(id)).isEqualTo(RolloutStatus.DONE);
      assertThat(cluster.getRollout(id).driver()).isEqualTo("router0");
    });
  }

  @ParameterizedTest
  @ValueSource(strings = {"disconnect", "pause and disconnect", "kill", "none"})
  void queuedStatementRunsOnlyWhileItsClientWaits(String fault) {
    cluster.run(() -> {
      Router operator = cluster.startRouter();
      Router router = cluster.startRouter();
      String blocker = operator.startRollout(ADD_COLUMN, Duration.ZERO, 1);
      cluster.waitUntilStopped(blocker);
      CompletableFuture<Void> statement =
          CompletableFuture.runAsync(
              () -> router.commands().runStatement("DROP TABLE blue", disconnected::get),
              task -> router.process().startThread("session", task));
      cluster.client.sleep(TAKEOVER_TIME);
      if (fault.startsWith("pause")) {
        operator.commands().pause("r2");
      }
      disconnected.set(fault.endsWith("disconnect"));
      if (fault.equals("kill")) {
        router.process().kill();
      }

      operator.commands().resume(new RouterRequest.ResumeRollout(blocker, null, null));
      cluster.client.sleep(TAKEOVER_TIME);

      assertThat(cluster.listRollouts()).allMatch(rollout -> rollout.status().isFinal());
      assertThat(cluster.shards)
          .allMatch(shard -> shard.getTables().containsKey("blue") != fault.equals("none"));
      if (disconnected.get()) {
        assertThat(statement.exceptionNow())
            .isInstanceOf(SqlException.class)
            .hasMessageContaining("disconnected");
      }
    });
  }

  @Test
  void changeDuringPacedRevertFailsItsShardAndRevertCanBeRepeated() {
    cluster.run(() -> {
      Router router = cluster.startRouter();
      cluster.waitUntilStopped(router.startRollout(ADD_COLUMN, Duration.ZERO, 0));
      router.commands().revert(new RouterRequest.RevertRollout("r1", Duration.ofMinutes(1), false));
      SimulatedShard last = cluster.shards.getLast();
      last.execute("ALTER TABLE blue RENAME COLUMN b TO note, RENAME COLUMN note TO b");

      assertThat(cluster.waitUntilStopped("r2")).isEqualTo(RolloutStatus.FAILED);
      assertThat(cluster.getRollout("r2").error()).hasMessageContaining("RENAME COLUMN b TO note");
      assertThat(last.listSavedIds("r2")).isEmpty();

      router.commands().cancel("r2");
      assertThatThrownBy(() ->
              router
                  .commands()
                  .previewRevert(new RouterRequest.PreviewRevert("r1", false, CopyMode.ONLINE)))
          .hasMessageContaining("shard 2: column note");
      last.execute("ALTER TABLE blue RENAME COLUMN b TO note, RENAME COLUMN note TO b");
      router.commands().revert(new RouterRequest.RevertRollout("r1", Duration.ZERO, false));

      assertThat(cluster.waitUntilStopped("r3")).isEqualTo(RolloutStatus.DONE);
      assertThat(cluster.shards)
          .extracting(shard -> shard.getTables().get("blue").definition().toString())
          .containsOnly("(id int, b int)");
    });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE blue ADD note TEXT   | ALTER TABLE blue DROP note     | column note of table blue
          ALTER TABLE blue DROP b          | ALTER TABLE blue ADD b INT     | column b of table blue
          ALTER TABLE blue MODIFY b BIGINT | ALTER TABLE blue MODIFY b INT  | column b of table blue
          ALTER TABLE blue ADD KEY k (b)   | ALTER TABLE blue DROP KEY k    | index k of table blue
          CREATE TABLE red LIKE blue       | DROP TABLE red                 | table red
          RENAME TABLE blue TO x, green TO blue, x TO green | RENAME TABLE blue TO x, green TO blue, x TO green | table blue
          """)
  void rolloutIsNotDoneWhileOtherDdlHasUndoneItsCanary(String sql, String undo, String part) {
    cluster.run(() -> {
      Router router = cluster.startRouter();
      SimulatedShard canary = cluster.shards.getFirst();
      cluster.waitUntilStopped(router.startRollout(sql, Duration.ZERO, 1));
      canary.execute(undo);
      canary.prune();

      router.commands().resume(new RouterRequest.ResumeRollout("r1", null, null));
      assertThat(cluster.waitUntilStopped("r1")).isEqualTo(RolloutStatus.FAILED);
      assertThat(cluster.getRollout("r1").error())
          .hasMessageStartingWith("shard 0: other DDL has changed " + part);

      canary.execute(sql);
      cluster.shards.forEach(shard -> shard.execute("ALTER TABLE blue ADD unrelated INT"));
      router.commands().resume(new RouterRequest.ResumeRollout("r1", null, null));
      assertThat(cluster.waitUntilStopped("r1")).isEqualTo(RolloutStatus.DONE);
    });
  }

  @Test
  void shardsKeepPrunedChangesOnlyOfRolloutsThatAreStillNeeded() {
    cluster.run(() -> {
      Router router = cluster.startRouter();
      cluster.waitUntilStopped(router.startRollout(ADD_COLUMN, Duration.ZERO, 0));
      router.commands().revert(new RouterRequest.RevertRollout("r1", Duration.ofDays(1), false));
      router.commands().pause("r2");
      for (int count = 0; count < 260; count++) {
        router.commands().runStatement("ALTER TABLE green COMMENT '" + count + "'", () -> false);
        cluster.shards.forEach(SimulatedShard::prune);
      }

      List<String> archivedIds = cluster.shards.getLast().listArchivedIds();
      assertThat(archivedIds).contains("r1", "r262").doesNotContain("r3").hasSizeLessThan(240);
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void resumeAfterTheCheckOfRevertLeavesNoShardOutsideIt(int remainingChangeCount) {
    cluster.run(() -> {
      Router router = cluster.startRouter();
      Router operator = cluster.startRouter();
      cluster.waitUntilStopped(router.startRollout(ADD_COLUMN, Duration.ZERO, 1));
      if (remainingChangeCount == 0) {
        cluster.shards.getFirst().execute("ALTER TABLE blue DROP note");
      }
      AtomicInteger checkedShardCount = new AtomicInteger();
      cluster.requestHook =
          request -> {
            if (request instanceof ControlRequest.GetRolloutChanges) {
              checkedShardCount.incrementAndGet();
            } else if (checkedShardCount.get() >= SimulatedCluster.SHARD_COUNT) {
              cluster.requestHook = _ -> {};
              operator.commands().resume(new RouterRequest.ResumeRollout("r1", null, null));
              cluster.waitUntilStopped("r1");
            }
          };

      assertThatThrownBy(() ->
              router.commands().revert(new RouterRequest.RevertRollout("r1", Duration.ZERO, false)))
          .hasMessageContaining("r1 was resumed");

      String id =
          router
              .commands()
              .revert(new RouterRequest.RevertRollout("r1", Duration.ZERO, false))
              .rollouts()
              .getFirst()
              .id();
      assertThat(cluster.waitUntilStopped(id)).isEqualTo(RolloutStatus.DONE);
      assertThat(cluster.shards)
          .extracting(shard -> shard.getTables().get("blue").definition().toString())
          .containsOnly("(id int, b int)");
    });
  }

  @Test
  void pauseOfPausedRolloutInvalidatesEarlierCommands() {
    cluster.run(() -> {
      Router router = cluster.startRouter();
      RolloutCommands commands = router.commands();
      cluster.waitUntilStopped(router.startRollout(ADD_COLUMN, Duration.ZERO, 1));
      long earlierEpoch = cluster.getRollout("r1").epoch();

      long epoch = commands.pause("r1").epoch();

      assertThatThrownBy(() ->
              commands.resume(
                  new RouterRequest.ResumeRollout("r1", null, null, null, null, earlierEpoch)))
          .hasMessageContaining("stays paused");
      assertThatThrownBy(() ->
              commands.revert(
                  new RouterRequest.RevertRollout(
                      "r1", Duration.ZERO, false, CopyMode.ONLINE, earlierEpoch)))
          .hasMessageContaining("stays paused");
      commands.resume(new RouterRequest.ResumeRollout("r1", null, null, null, null, epoch));
      assertThat(cluster.waitUntilStopped("r1")).isEqualTo(RolloutStatus.DONE);
    });
  }

  @Test
  void pauseInvalidatesRevertThatWaitsForItsRollout() {
    cluster.run(() -> {
      Router router = cluster.startRouter();
      router.startRollout(ADD_COLUMN, Duration.ofMinutes(20), 0);
      cluster.client.sleep(Duration.ofSeconds(2));
      cluster.requestHook =
          request -> {
            if (request instanceof ControlRequest.FenceRollout) {
              cluster.client.sleep(Duration.ofSeconds(2));
            }
          };
      cluster.client.startThread(
          "pause",
          () -> {
            cluster.client.sleep(Duration.ofSeconds(1));
            router.commands().pause("r1");
          });

      assertThatThrownBy(() ->
              router.commands().revert(new RouterRequest.RevertRollout("r1", Duration.ZERO, true)))
          .hasMessageContaining("stays paused");
      assertThat(cluster.listRollouts()).hasSize(1);
    });
  }

  private void failRequestsForOneSecond(Class<? extends ControlRequest> type) {
    cluster.requestHook =
        request -> {
          if (type.isInstance(request)) {
            throw new IllegalStateException("injected failure");
          }
        };
    cluster.client.sleep(Duration.ofSeconds(1));
    cluster.requestHook = _ -> {};
  }
}
