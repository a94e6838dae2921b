package io.schemalog.workload.load;

import io.schemalog.client.BlockingSession;
import io.schemalog.client.MysqlEndpoint;
import io.schemalog.client.StatementException;
import io.schemalog.protocol.transport.IoThread;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Samples one router's view of every shard at a fixed interval, on a thread of its own. */
public final class ViewPoller implements AutoCloseable {
  private final Thread thread;
  private volatile boolean closed;

  /** Starts polling. {@code listener} is called on the poller's thread. */
  public ViewPoller(
      IoThread loop,
      MysqlEndpoint router,
      int routerIndex,
      Duration interval,
      Consumer<ShardViewSample> listener) {
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("view-poller-" + router.name())
            .start(() -> {
              try (BlockingSession session = new BlockingSession(loop, router, "")) {
                while (!closed) {
                  pollOnce(session, routerIndex, listener);
                  LockSupport.parkNanos(interval.toNanos());
                }
              }
            });
  }

  private static void pollOnce(
      BlockingSession session, int routerIndex, Consumer<ShardViewSample> listener) {
    long sentNanos = System.nanoTime();
    List<List<String>> rows;
    try {
      rows = session.execute("SHOW SHARD VERSIONS");
    } catch (StatementException exception) {
      if (exception.isTransient()) {
        return; // A router that is down has no view to check.
      }
      throw exception;
    }
    long receivedNanos = System.nanoTime();
    for (List<String> row : rows) {
      String position = row.get(1);
      int indexSeparator = position.lastIndexOf(':');
      // A router that has just started has no position for a shard that it has not reached.
      if (indexSeparator > 0) {
        listener.accept(
            new ShardViewSample(
                routerIndex,
                Integer.parseInt(row.get(0)),
                Long.parseLong(position, position.indexOf(':') + 1, indexSeparator, 10),
                Long.parseLong(position, indexSeparator + 1, position.length(), 10),
                row.get(2),
                row.get(3),
                row.get(4).equals("1"),
                sentNanos,
                receivedNanos));
      }
    }
  }

  /** Returns once the listener has been called for the last time. */
  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
    try {
      thread.join();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
