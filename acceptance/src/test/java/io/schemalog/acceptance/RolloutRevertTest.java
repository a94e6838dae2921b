package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.protocol.admin.HistoryPages;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.admin.ShardProgress.State;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reverts of paused and finished rollouts. */
final class RolloutRevertTest extends RolloutFixture {
  @Test
  void revertedCanaryLeavesNoDifferenceInLaterColumnIds() throws Exception {
    cluster.execute("orders", "CREATE TABLE retried (id INT PRIMARY KEY)");
    for (boolean resumed : List.of(true, false)) {
      String sql = "ALTER TABLE retried ADD note_" + resumed + " TEXT";
      RouterRequest revert = new RouterRequest.RevertRollout(startCanary(sql), Duration.ZERO);
      waitFor(rollouts.sendCommand(revert).rollouts().getFirst().id());
      if (resumed) {
        String id = startCanary(sql);
        rollouts.sendCommand(new RouterRequest.ResumeRollout(id));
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
                          .callPrimary(shard, describe, ControlResponse.Tables.class))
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
        rollouts.sendCommand(new RouterRequest.RevertRollout(id, Duration.ZERO));
    assertThat(revert.notes()).anyMatch(note -> note.contains("old"));
    assertThat(waitFor(revert.rollouts().getFirst().id()).status()).isEqualTo(RolloutStatus.DONE);
    assertThat(rollouts.getRollout(id).status()).isEqualTo(RolloutStatus.CANCELLED);
    assertThat(listColumns("undone")).containsOnly("id,old,last");
    assertThat(countVersions("undone")).containsExactly(3, 1, 1);
    assertThatThrownBy(
            () -> rollouts.sendCommand(new RouterRequest.RevertRollout(id, Duration.ZERO)))
        .hasMessageContaining("already reverted");
  }

  @Test
  void onlyOneOfSeveralConcurrentRevertsRuns() throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE left_side (id INT PRIMARY KEY, l INT)",
        "CREATE TABLE right_side (id INT PRIMARY KEY, r INT)");
    String swap = "RENAME TABLE left_side TO spare, right_side TO left_side, spare TO right_side";
    String id = waitFor(rollouts.startRollout(swap, Duration.ZERO, true).id()).id();

    List<Rollout> reverts =
        Futures.mapConcurrently(
                Collections.nCopies(8, new RouterRequest.RevertRollout(id, Duration.ZERO)),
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
