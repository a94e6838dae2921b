package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.admin.HistoryPages;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.ShardProgress.State;
import io.schemalog.protocol.control.HistoryItem;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

/** Starts three shards and two routers for each test class that extends it. */
abstract class RolloutFixture {
  static final int SHARD_COUNT = 3;

  static TestCluster cluster;
  static RolloutClient rollouts;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(SHARD_COUNT, 2);
    rollouts = cluster.getRollouts();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  static String startCanary(String sql) {
    String id =
        rollouts
            .sendCommand(new RouterRequest.StartRollout(sql, Duration.ZERO, 1, true, false, false))
            .rollouts()
            .getFirst()
            .id();
    assertThat(waitFor(id).status()).isEqualTo(RolloutStatus.PAUSED);
    return id;
  }

  static Rollout waitFor(String id) {
    return rollouts.waitForRollout(id, _ -> {});
  }

  static void waitUntilFirstShardSaved(String id) {
    TestCluster.waitUntil(
        "shard 0 has saved " + id,
        () -> rollouts.getRollout(id).shards().getFirst().state() == State.SAVED);
  }

  static void insertOnShard(int shard, String template) throws SQLException {
    long key = ShardKeys.findKeys(SHARD_COUNT, shard, 1)[0];
    cluster.execute("orders", template.replace("%d", Long.toString(key)));
  }

  /** Returns the column names of {@code table} on each shard. */
  static List<String> listColumns(String table) throws SQLException {
    List<String> columns = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      columns.add(
          cluster.queryRows("orders:" + shard, "SHOW COLUMNS FROM " + table).stream()
              .map(row -> row.substring(0, row.indexOf('|')))
              .collect(Collectors.joining(",")));
    }
    return columns;
  }

  /** Returns the number of saved changes of {@code table} on each shard. */
  static List<Integer> countVersions(String table) {
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(shard -> {
          List<HistoryItem> items = new ArrayList<>();
          HistoryPages.forEachItem(cluster.getControl(), shard, null, table, items::add);
          return items.size();
        })
        .toList();
  }
}
