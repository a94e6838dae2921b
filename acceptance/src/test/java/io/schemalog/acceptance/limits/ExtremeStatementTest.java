package io.schemalog.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.rpc.Deadline;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.junit.jupiter.api.Test;

/**
 * Sends random valid statements of extreme sizes to small heaps, and restarts servers meanwhile. No
 * process may exit, no election may happen without a restart of the primary, every error must be
 * documented, every acknowledged write must remain, and idle nodes must hold no working memory.
 *
 * <p>The properties {@code extreme.seed}, {@code extreme.seconds}, {@code extreme.heap}, {@code
 * extreme.routerHeap} and {@code extreme.ballastPercent} select the run. A seed fixes each client's
 * random choices, but not how the clients interleave.
 */
class ExtremeStatementTest {
  private static final long SEED = Long.getLong("extreme.seed", 1);
  private static final Duration DURATION = Duration.ofSeconds(Long.getLong("extreme.seconds", 60));
  private static final String HEAP = System.getProperty("extreme.heap", "128MB");
  private static final String ROUTER_HEAP = System.getProperty("extreme.routerHeap", HEAP);

  /** The share of the heap that an unchanging table fills, so that the shard is often full. */
  private static final int BALLAST_PERCENT = Integer.getInteger("extreme.ballastPercent", 35);

  private static final int BALLAST_ROW_BYTES = 100_000;
  private static final int CLIENT_COUNT = 4;
  private static final int MAX_SECONDS_BETWEEN_RESTARTS = 30;

  private final Random random = new Random(SEED);
  private final Map<String, Integer> outcomeCounts = new ConcurrentSkipListMap<>();
  private final List<ExtremeClient> clients = new ArrayList<>();
  private final List<Future<?>> clientRuns = new ArrayList<>();

  /** Clients hold the read lock during an operation. */
  private final ReadWriteLock pauseLock = new ReentrantReadWriteLock(/* fair= */ true);

  @Test
  void noStatementStopsTheShard() throws Exception {
    ExecutorService executor =
        Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    try (TestCluster cluster =
        TestCluster.start(
            1, 1, "server_heap=" + HEAP, "router_heap=" + ROUTER_HEAP, "log_size_limit=512MB")) {
      ShardMonitor monitor = new ShardMonitor(cluster);
      long ballastRowCount = insertBallast(cluster);
      for (int index = 0; index < CLIENT_COUNT; index++) {
        clients.add(new ExtremeClient(cluster, "table" + index, random.nextLong(), outcomeCounts));
      }
      Deadline end = Deadline.after(DURATION);
      for (ExtremeClient client : clients) {
        clientRuns.add(executor.submit(() -> runClient(client, end)));
      }
      while (monitorUntilNextRestart(monitor)) {
        if (random.nextInt(3) == 0) {
          // A restart would hide a leak. The load resumes before it.
          checkBudgets(monitor);
          Thread.sleep(2000);
        }
        List<NodeName> servers = ShardMonitor.SERVERS;
        int member = random.nextInt(servers.size() + 1);
        monitor.restartServers(
            member < servers.size() ? List.of(servers.get(member)) : servers, random.nextBoolean());
        outcomeCounts.merge("restarts", 1, Integer::sum);
      }
      checkBudgets(monitor);

      monitor.restartServers(ShardMonitor.SERVERS, /* graceful= */ false);
      checkShard(monitor);
      for (ExtremeClient client : clients) {
        client.checkRows();
      }
      checkShard(monitor);
      assertThat(cluster.queryRows("orders", "SELECT COUNT(*) FROM ballast"))
          .containsExactly(Long.toString(ballastRowCount));
      assertThat(outcomeCounts).containsKeys("INSERT", "SELECT");
    } finally {
      executor.shutdownNow();
      for (ExtremeClient client : clients) {
        client.closeIdleReaders();
      }
      System.out.println("seed " + SEED + ", heap " + HEAP + ": " + outcomeCounts);
    }
  }

  private static long insertBallast(TestCluster cluster) throws SQLException {
    long heapBytes = cluster.getDirectory().config().settings().get(Settings.SERVER_HEAP);
    long rowCount = heapBytes * BALLAST_PERCENT / 100 / BALLAST_ROW_BYTES;
    String body = "b".repeat(BALLAST_ROW_BYTES);
    try (Connection connection = cluster.connect("orders");
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE ballast (id INT PRIMARY KEY, body LONGTEXT)");
      for (long id = 0; id < rowCount; id++) {
        statement.execute("INSERT INTO ballast VALUES (" + id + ", '" + body + "')");
      }
    }
    return rowCount;
  }

  private ExtremeClient runClient(ExtremeClient client, Deadline end) throws Exception {
    while (!end.hasPassed() && !Thread.currentThread().isInterrupted()) {
      pauseLock.readLock().lock();
      try {
        client.runOperation();
      } finally {
        pauseLock.readLock().unlock();
      }
    }
    return client;
  }

  /** Returns false as soon as all clients have finished. */
  private boolean monitorUntilNextRestart(ShardMonitor monitor) throws Exception {
    Deadline restart =
        Deadline.after(Duration.ofSeconds(random.nextInt(5, MAX_SECONDS_BETWEEN_RESTARTS)));
    boolean running = true;
    while (running && !restart.hasPassed()) {
      Thread.sleep(200);
      running = !clientRuns.stream().allMatch(Future::isDone);
      checkShard(monitor);
      for (Future<?> run : clientRuns) {
        if (run.isDone()) {
          run.get();
        }
      }
    }
    return running;
  }

  /** Pauses the clients, and waits until no node has reserved memory or retains a snapshot. */
  private void checkBudgets(ShardMonitor monitor) throws Exception {
    pauseLock.writeLock().lock();
    try {
      for (ExtremeClient client : clients) {
        client.closeIdleReaders();
      }
      Deadline deadline = Deadline.after(Duration.ofMinutes(1));
      while (!monitor.listNonEmptyBudgets().isEmpty() && !deadline.hasPassed()) {
        Thread.sleep(100);
      }
      checkShard(monitor);
      assertThat(monitor.listNonEmptyBudgets()).as("budgets with seed %d", SEED).isEmpty();
      outcomeCounts.merge("budget checks", 1, Integer::sum);
    } finally {
      pauseLock.writeLock().unlock();
    }
  }

  private void checkShard(ShardMonitor monitor) {
    List<String> statements = clients.stream().map(ExtremeClient::getLastSql).toList();
    String context = "with seed " + SEED + " during:\n" + String.join("\n", statements) + "\n";
    assertThat(monitor.describeExits()).as("nodes that exited %s", context).isEmpty();
    assertThat(monitor.countElections())
        .as(() -> "elections " + context + monitor.describeServers())
        .isZero();
  }
}
