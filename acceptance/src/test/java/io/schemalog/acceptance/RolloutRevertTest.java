package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.rpc.Futures;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reverts of paused and finished rollouts. */
final class RolloutRevertTest extends RolloutFixture {
  @Test
  void revertedCanaryLeavesNoDifferenceInLaterColumnIds() throws Exception {
    cluster.execute("orders", "CREATE TABLE retried (id INT PRIMARY KEY)");
    for (boolean resumed : List.of(true, false)) {
      String sql = "ALTER TABLE retried ADD note_" + resumed + " TEXT";
      RouterRequest revert =
          new RouterRequest.RevertRollout(startCanary(sql), Duration.ZERO, false);
      waitFor(rollouts.sendCommand(revert).rollouts().getFirst().id());
      if (resumed) {
        String id = startCanary(sql);
        rollouts.sendCommand(new RouterRequest.ResumeRollout(id, null, null));
        waitFor(id);
      } else {
        cluster.execute("orders", sql);
      }

      ControlRequest describe = new ControlRequest.DescribeTables(List.of("retried"));
      assertThat(
              IntStream.range(0, SHARD_COUNT)
                  .mapToObj(shard ->
                      cluster
                          .getControl()
                          .callLeader(shard, describe, ControlResponse.Tables.class))
                  .map(response -> response.tables().get("retried").fingerprint())
                  .distinct())
          .hasSize(1);
    }
    assertThat(listColumns("retried")).containsOnly("id,note_true,note_false");
  }

  @Test
  void revertUndoesOnlySavedShardsAndNamesLostData() throws Exception {
    cluster.execute("orders", "CREATE TABLE undone (id INT PRIMARY KEY, old INT, last INT)");
    String id = startCanary("ALTER TABLE undone DROP old, ADD fresh INT");

    RouterResponse.Rollouts revert =
        rollouts.sendCommand(new RouterRequest.RevertRollout(id, Duration.ZERO, false));
    assertThat(revert.notes()).anyMatch(note -> note.contains("old"));
    assertThat(waitFor(revert.rollouts().getFirst().id()).status()).isEqualTo(RolloutStatus.DONE);
    assertThat(rollouts.getRollout(id).status()).isEqualTo(RolloutStatus.CANCELLED);
    assertThat(listColumns("undone")).containsOnly("id,old,last");
    assertThat(countVersions("undone")).containsExactly(3, 1, 1);
    assertThatThrownBy(
            () -> rollouts.sendCommand(new RouterRequest.RevertRollout(id, Duration.ZERO, false)))
        .hasMessageContaining("already reverted");
  }

  @Test
  void onlyOneOfSeveralConcurrentRevertsRuns() throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE left_side (id INT PRIMARY KEY, l INT)",
        "CREATE TABLE right_side (id INT PRIMARY KEY, r INT)");
    String swap = "RENAME TABLE left_side TO spare, right_side TO left_side, spare TO right_side";
    String id = waitFor(cluster.startRollout(swap, Duration.ZERO, true).id()).id();

    List<Rollout> reverts =
        Futures.mapConcurrently(
                Collections.nCopies(8, new RouterRequest.RevertRollout(id, Duration.ZERO, false)),
                8,
                request -> {
                  try {
                    return rollouts.sendCommand(request).rollouts();
                  } catch (RolloutException e) {
                    assertThat(e)
                        .hasMessageFindingMatch("already reverted|changing the same table");
                    return List.<Rollout>of();
                  }
                })
            .stream()
            .flatMap(List::stream)
            .toList();

    assertThat(reverts).hasSize(1);
    assertThat(waitFor(reverts.getFirst().id()).status()).isEqualTo(RolloutStatus.DONE);
    assertThat(listColumns("left_side")).containsOnly("id,l");
    assertThat(countVersions("left_side")).containsOnly(3);
  }
}
