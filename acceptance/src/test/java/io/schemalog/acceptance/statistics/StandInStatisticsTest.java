package io.schemalog.acceptance.statistics;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ShardKeys;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.cluster.NodeName;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

final class StandInStatisticsTest extends StatisticsScenarios {
  private static final int SHARD_COUNT = 10;

  private TestCluster cluster;

  @BeforeAll
  void startCluster() {
    cluster = TestCluster.start(SHARD_COUNT, 2, "servers_per_process=10");
  }

  @AfterAll
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Override
  Scan getScan() {
    return new Scan(150_000, "code = 77");
  }

  @Override
  long[] listSellers() {
    return Stream.of(ShardKeys.findKeysOfAllShards(SHARD_COUNT, 1))
        .mapToLong(keys -> keys[0])
        .toArray();
  }

  @Override
  Connection connect(int router, String... options) throws SQLException {
    return cluster.connect(router % 2, "orders", options);
  }

  @Override
  CommandResult runCommand(String... arguments) {
    return cluster.runCommand(arguments);
  }

  @Override
  void failOverFirstShard() {
    NodeName primary = cluster.findPrimary(0);
    cluster.getNodes().kill(primary);
    TestCluster.waitUntil(
        "shard 0 has a new primary", () -> !cluster.findPrimary(0).equals(primary));
    cluster.getNodes().startAll();
    cluster.waitUntilServing();
  }
}
