package io.schemalog.acceptance.statistics;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.rpc.Futures;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** One client for each statement. Half of the executions are for the first of the sellers. */
public final class SkewedLoad implements AutoCloseable {
  public final Set<Integer> errorNumbers = ConcurrentHashMap.newKeySet();
  private final List<AtomicLong> executionCounts;
  private final List<Thread> threads;
  private volatile boolean isClosed;

  /** Each {@code %d} in {@code templates} is replaced by one of {@code sellers}. */
  public SkewedLoad(Callable<Connection> connector, long[] sellers, String... templates) {
    executionCounts = IntStream.range(0, templates.length).mapToObj(_ -> new AtomicLong()).toList();
    threads =
        IntStream.range(0, templates.length)
            .mapToObj(index ->
                Thread.ofPlatform().start(() -> run(connector, sellers, templates[index], index)))
            .toList();
    waitForExecutions(100);
  }

  /** Waits until each client has run its statement {@code count} more times. */
  public void waitForExecutions(int count) {
    List<Long> initial = executionCounts.stream().map(AtomicLong::get).toList();
    TestCluster.waitUntil(
        "each client has run " + count + " statements",
        () ->
            IntStream.range(0, initial.size())
                .allMatch(index -> executionCounts.get(index).get() >= initial.get(index) + count));
  }

  private void run(Callable<Connection> connector, long[] sellers, String template, int index) {
    Random random = new Random(index);
    try (Connection connection = connector.call();
        Statement statement = connection.createStatement()) {
      while (!isClosed) {
        long seller = sellers[random.nextBoolean() ? 0 : random.nextInt(sellers.length)];
        try {
          statement.execute(template.replace("%d", Long.toString(seller)));
        } catch (SQLException e) {
          errorNumbers.add(e.getErrorCode());
        }
        executionCounts.get(index).incrementAndGet();
        Futures.sleep(Duration.ofMillis(10));
      }
    } catch (Exception e) {
      throw new AssertionError("the client of " + template + " has failed", e);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    TestCluster.waitUntil(
        "the clients have stopped", () -> threads.stream().noneMatch(Thread::isAlive));
  }
}
