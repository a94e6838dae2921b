package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.routing.SqlAssertions.execute;
import static io.schemalog.acceptance.routing.SqlAssertions.waitUntil;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Inserts, updates, deletes and moves rows of {@code item (id, version)} through the router, and
 * records which versions each can have. Its keys are those that end in one digit.
 */
final class CheckedWriter {
  static final long DELETED = -1;
  private static final int WAITED_WRITE_COUNT = 20;

  /** Those of a lost connection, and the router's retryable errors and unknown outcome. */
  private static final Set<Integer> OUTAGE_ERRORS = Set.of(0, 9001, 9002, 9004, 9005);

  private final RoutedFleet fleet;
  private final int lastDigit;
  private final SplittableRandom random;
  private final Map<Long, Set<Long>> allowedVersions = new HashMap<>();
  private final AtomicLong acknowledgedCount = new AtomicLong();
  private final Future<?> task;
  private volatile boolean isStopped;
  private long version;

  CheckedWriter(RoutedFleet fleet, int lastDigit, ExecutorService threads) {
    this.fleet = fleet;
    this.lastDigit = lastDigit;
    random = new SplittableRandom(lastDigit);
    task = threads.submit(this::writeUntilStopped);
  }

  /** Waits until further writes are acknowledged. */
  void waitForWrites() throws Exception {
    long expectedCount = acknowledgedCount.get() + WAITED_WRITE_COUNT;
    waitUntil(() -> task.isDone() || acknowledgedCount.get() >= expectedCount);
    if (task.isDone()) {
      task.get();
    }
  }

  /** Returns, for each written key, its acknowledged version and the later unknown ones. */
  Map<Long, Set<Long>> stop() throws Exception {
    isStopped = true;
    task.get();
    return allowedVersions;
  }

  private Void writeUntilStopped() throws SQLException, InterruptedException {
    while (!isStopped) {
      try (Connection connection = fleet.connect("orders")) {
        while (!isStopped) {
          writeRow(connection);
          Thread.sleep(10);
        }
      } catch (SQLException failure) {
        if (!OUTAGE_ERRORS.contains(failure.getErrorCode())) {
          throw failure;
        }
        Thread.sleep(100);
      }
    }
    return null;
  }

  private void writeRow(Connection connection) throws SQLException {
    // A tenth of the keys is beyond the first rows.
    long key = 10L * random.nextInt(CopyFixture.ROW_COUNT / 9) + lastDigit;
    version++;
    switch (random.nextInt(4)) {
      case 0 -> write(connection, "DELETE FROM item WHERE id = " + key, Map.of(key, DELETED));
      case 1 -> {
        if (!getAllowedVersions(key).contains(DELETED)) {
          long newKey = -version * 10 - lastDigit;
          write(
              connection,
              "UPDATE item SET id = %d, version = %d WHERE id = %d".formatted(newKey, version, key),
              Map.of(key, DELETED, newKey, version));
        }
      }
      default ->
          write(
              connection,
              "INSERT INTO item VALUES (%d, %d) ON DUPLICATE KEY UPDATE version = %2$d"
                  .formatted(key, version),
              Map.of(key, version));
    }
  }

  private void write(Connection connection, String sql, Map<Long, Long> effects)
      throws SQLException {
    effects.forEach((key, value) -> getAllowedVersions(key).add(value));
    execute(connection, sql);
    effects.forEach((key, value) -> getAllowedVersions(key).retainAll(Set.of(value)));
    acknowledgedCount.incrementAndGet();
  }

  private Set<Long> getAllowedVersions(long key) {
    return allowedVersions.computeIfAbsent(
        key, _ -> new HashSet<>(Set.of(key > 0 && key <= CopyFixture.ROW_COUNT ? 0 : DELETED)));
  }
}
