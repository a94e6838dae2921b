package io.schemalog.acceptance.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reads of all shards race with swaps of columns and tables that leave equal definitions, and that
 * reach one shard after another. Each value names its physical table and column, so a result with
 * two different values has mixed them.
 */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MergeRaceTest {
  private static final int SHARD_COUNT = 3;
  private static final int ROUND_COUNT = Integer.getInteger("merge.swaps", 120) / SHARD_COUNT;

  private static final List<String> SWAPS =
      List.of(
          "RENAME TABLE odd TO spare, even TO odd, spare TO even",
          "ALTER TABLE odd RENAME COLUMN x TO y, RENAME COLUMN y TO x",
          "ALTER TABLE odd CHANGE x y VARCHAR(9) AFTER seller_id, CHANGE y x VARCHAR(9) AFTER seller_id");

  private final AtomicBoolean isFinished = new AtomicBoolean();
  private final AtomicInteger answerCount = new AtomicInteger();
  private final AtomicInteger refusalCount = new AtomicInteger();

  @Test
  void noResultMixesSwappedColumnsOrTables(@TempDir Path directory) throws Exception {
    try (RoutedFleet fleet = new RoutedFleet(directory, SHARD_COUNT);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      fleet.start(
          "CREATE TABLE odd (seller_id INT PRIMARY KEY, x VARCHAR(9), y VARCHAR(9))",
          "CREATE TABLE even LIKE odd");
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        fleet.executeOnShard(
            shard,
            "INSERT INTO odd VALUES (%d, 'odd.x', 'odd.y')".formatted(shard),
            "INSERT INTO even VALUES (%d, 'even.x', 'even.y')".formatted(shard));
        fleet.shards.get(shard).waitForReplicas();
      }
      List<Future<?>> readers =
          List.of(
              threads.submit(() -> readUntilFinished(fleet.connect("orders"), true)),
              threads.submit(() -> readUntilFinished(fleet.connect("orders"), false)),
              threads.submit(() -> readUntilFinished(fleet.connect("orders@replica"), true)),
              threads.submit(() ->
                  readUntilFinished(fleet.connect("orders", "useServerPrepStmts=true"), true)));
      try {
        swapInRounds(fleet, readers);
      } finally {
        isFinished.set(true);
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
      System.out.println(answerCount + " answers, " + refusalCount + " refusals");
      assertThat(refusalCount).hasPositiveValue();
    }
  }

  private void swapInRounds(RoutedFleet fleet, List<Future<?>> readers) throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    try (Connection connection = fleet.connect("orders")) {
      for (int round = 0;
          round < ROUND_COUNT && readers.stream().noneMatch(Future::isDone);
          round++) {
        String swap = SWAPS.get(random.nextInt(SWAPS.size()));
        int firstShard = random.nextInt(SHARD_COUNT);
        for (int step = 0; step < SHARD_COUNT; step++) {
          fleet.executeOnShard((firstShard + step) % SHARD_COUNT, swap);
          if (round % 4 == 0) {
            assertThat(tryRead(connection, "SELECT x FROM odd"))
                .as("round %d, step %d of %s", round, step, swap)
                .isEqualTo(step == SHARD_COUNT - 1);
          }
        }
      }
    }
  }

  private int readUntilFinished(Connection connection, boolean isAutocommit) throws SQLException {
    try (connection) {
      connection.setAutoCommit(isAutocommit);
      List<String> queries =
          List.of(
              "SELECT x FROM odd",
              "SELECT y FROM even ORDER BY y",
              "SELECT MIN(x) FROM odd GROUP BY seller_id % 3");
      int index = 0;
      for (; !isFinished.get(); index++) {
        var _ = tryRead(connection, queries.get(index % queries.size()));
        if (!isAutocommit) {
          connection.rollback();
        }
      }
      return index;
    }
  }

  /** Returns false if the statement is refused as retryable. */
  private boolean tryRead(Connection connection, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (PreparedStatement statement = connection.prepareStatement(sql);
        ResultSet rows = statement.executeQuery()) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    } catch (SQLException refusal) {
      if (refusal.getErrorCode() != 9001) {
        throw refusal;
      }
      refusalCount.incrementAndGet();
      return false;
    }
    assertThat(values).as(sql).hasSize(SHARD_COUNT).containsOnly(values.getFirst());
    answerCount.incrementAndGet();
    return true;
  }
}
