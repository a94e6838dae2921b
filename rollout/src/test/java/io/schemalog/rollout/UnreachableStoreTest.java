package io.schemalog.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.rollout.store.RolloutStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** DDL of a session while shard 0, which stores the rollouts, does not answer. */
final class UnreachableStoreTest {
  private static final String DDL = "ALTER TABLE blue ADD c INT";

  private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedShard.Defect.NONE);
  private long outageEndNanos = -1;

  @Test
  void startedChangeIsAnsweredOnlyWhenItHasEnded() {
    cluster.run(() -> {
      cluster.requestHook =
          request -> {
            if (outageEndNanos < 0
                && cluster.shards.stream().anyMatch(shard -> !shard.listSavedIds("r1").isEmpty())) {
              outageEndNanos = cluster.client.nanoTime() + Duration.ofSeconds(30).toNanos();
            }
            if (cluster.client.nanoTime() < outageEndNanos && !isShardRequest(request)) {
              throw new UncheckedIOException("timeout", new IOException());
            }
          };

      cluster.startRouter().commands().runStatement(DDL, () -> false);

      assertThat(cluster.getRollout("r1").status()).isEqualTo(RolloutStatus.DONE);
      assertThat(cluster.client.nanoTime()).isGreaterThan(outageEndNanos);
    });
  }

  @Test
  void changeThatCannotBeStoredIsRetryable() {
    cluster.run(() -> {
      cluster.requestHook =
          _ -> {
            throw new UncheckedIOException("timeout", new IOException());
          };

      assertThatThrownBy(() -> cluster.startRouter().commands().runStatement(DDL, () -> false))
          .isInstanceOfSatisfying(
              SqlException.class, e -> assertThat(e.error()).isEqualTo(SqlError.NO_PRIMARY));
    });
  }

  @Test
  void changeThatIsStoredAfterTheQueryTimeoutIsRefusedAndNeverRuns() {
    cluster.run(() -> {
      delayFirstWrite(Duration.ofSeconds(25));
      assertThatThrownBy(() -> cluster.startRouter().commands().runStatement(DDL, () -> false))
          .isInstanceOfSatisfying(
              SqlException.class, e -> assertThat(e.error()).isEqualTo(SqlError.NO_PRIMARY));
      assertThat(cluster.client.nanoTime()).isLessThan(outageEndNanos);
      cluster.client.sleep(Duration.ofSeconds(60));
      assertThat(cluster.getRollout("r1").status()).isEqualTo(RolloutStatus.REJECTED);
    });
  }

  @Test
  void identicalStatementsDoNotWaitInTheStoredQueue() {
    cluster.run(() -> {
      RolloutCommands commands = cluster.startRouter().commands();
      RolloutStore store = cluster.startRouter().store();
      cluster.client.forEachConcurrently(
          Collections.nCopies(20, "DROP TABLE IF EXISTS absent"),
          20,
          sql -> {
            commands.runStatement(sql, () -> false);
            assertThat(store.listQueue()).hasSizeLessThan(2);
          });
    });
  }

  @Test
  void changeWhoseClientDisconnectsBeforeItIsStoredNeverRuns() {
    cluster.run(() -> {
      delayFirstWrite(Duration.ofSeconds(5));
      assertThatThrownBy(
              () -> cluster.startRouter().commands().runStatement(DDL, () -> outageEndNanos >= 0))
          .hasMessageContaining("disconnected");
      assertThat(cluster.shards).allMatch(shard -> shard.listSavedIds("r1").isEmpty());
    });
  }

  @Test
  void failureAfterATakeoverCountsTheShardsThatTheFormerDriverSaved() {
    cluster.run(() -> {
      RolloutStore store = cluster.startRouter().store();
      AtomicBoolean isTakenOver = new AtomicBoolean();
      cluster.requestHook =
          _ -> {
            if (cluster.shards.stream().noneMatch(shard -> shard.listSavedIds("r1").isEmpty())
                && !isTakenOver.getAndSet(true)) {
              RolloutStore.Stored stored = store.get("r1");
              SqlException error =
                  new SqlException(SqlError.OVERLOADED, "a shard refused the change");
              store.update(
                  stored,
                  stored.rollout().withStatus(RolloutStatus.FAILED, error).withDriver("router9"));
            }
          };
      cluster.startRouter().commands().runStatement(DDL, () -> false);
      assertThat(isTakenOver).isTrue();
      assertThat(cluster.getRollout("r1").status()).isEqualTo(RolloutStatus.DONE);
    });
  }

  @Test
  void identicalStatementsShareOneTimeout() {
    cluster.run(() -> {
      delayFirstWrite(Duration.ofSeconds(25));
      RolloutCommands commands = cluster.startRouter().commands();
      cluster.client.forEachConcurrently(
          Collections.nCopies(2, DDL),
          2,
          sql ->
              assertThatThrownBy(() -> commands.runStatement(sql, () -> false))
                  .hasMessageContaining("query_timeout"));
      assertThat(Duration.ofNanos(outageEndNanos - cluster.client.nanoTime()))
          .isGreaterThan(Duration.ofSeconds(10));
    });
  }

  private void delayFirstWrite(Duration delay) {
    cluster.requestHook =
        request -> {
          if (outageEndNanos < 0 && request instanceof ControlRequest.WriteRecords) {
            outageEndNanos = cluster.client.nanoTime() + delay.toNanos();
            cluster.client.sleep(delay);
          }
        };
  }

  private static boolean isShardRequest(ControlRequest request) {
    return !request.getClass().getSimpleName().contains("Record");
  }
}
