package io.schemalog.agent.stream;

import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.replication.LogReadException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs readers' disk and snapshot reads off the event loop: one at a time, in turn, and for a
 * limited share of the time, so that catching up leaves the processor and the disk to queries. Each
 * reader has at most one read queued. Owned by the event loop.
 */
final class BackgroundReads {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundReads.class);

  /** Reads run for at most one part in this many of the elapsed time. */
  private static final int ELAPSED_PER_BUSY_TIME = 4;

  /** Idle time that is credited, so that a reader which is only slightly behind is not paced. */
  private static final long BURST_NANOS = Duration.ofMillis(200).toNanos();

  /** Bounds the pause after a read that took long because the whole process was stalled. */
  private static final long MAX_CHARGED_NANOS = Duration.ofMillis(50).toNanos();

  private record Read<T>(ReaderChannel channel, Supplier<T> task, Consumer<T> callback) {}

  private final EventLoop loop;
  private final Executor background;
  private final Queue<Read<?>> queue = new ArrayDeque<>();
  private long nextStartNanos;
  private boolean busy;

  BackgroundReads(EventLoop loop, Executor background) {
    this.loop = loop;
    this.background = background;
    this.nextStartNanos = loop.nanoTime() - BURST_NANOS;
  }

  /**
   * Runs {@code task} in the background, then {@code callback} on the loop unless {@code channel}
   * is closed by then. If the task fails, the reader is sent to another server.
   */
  <T> void submit(ReaderChannel channel, Supplier<T> task, Consumer<T> callback) {
    queue.add(new Read<>(channel, task, callback));
    if (!busy) {
      startNext();
    }
  }

  /** Like {@link #submit}, but at once and on {@code executor}, for a task that mostly waits. */
  <T> void submitUnpaced(
      Executor executor, ReaderChannel channel, Supplier<T> task, Consumer<T> callback) {
    executor.execute(() -> {
      Runnable completion = runTask(new Read<>(channel, task, callback));
      loop.execute(() -> {
        if (!channel.isClosed()) {
          completion.run();
        }
      });
    });
  }

  /** Returns whether reads are well below their share of the time. */
  boolean hasSpareTime() {
    return loop.nanoTime() - nextStartNanos > BURST_NANOS / 2;
  }

  /** Runs {@code cleanup} in the background, after the read that is in progress. */
  void runCleanup(Runnable cleanup) {
    background.execute(cleanup);
  }

  private void startNext() {
    while (!queue.isEmpty() && queue.element().channel().isClosed()) {
      queue.remove();
    }
    busy = !queue.isEmpty();
    long waitNanos = nextStartNanos - loop.nanoTime();
    if (busy && waitNanos > 0) {
      loop.schedule(Duration.ofNanos(waitNanos), this::startNext);
    } else if (busy) {
      Read<?> read = queue.remove();
      background.execute(() -> runRead(read));
    }
  }

  private <T> void runRead(Read<T> read) {
    long startNanos = System.nanoTime();
    Runnable completion = runTask(read);
    long busyNanos = Math.min(System.nanoTime() - startNanos, MAX_CHARGED_NANOS);
    loop.execute(() -> {
      nextStartNanos =
          Math.max(nextStartNanos, loop.nanoTime() - BURST_NANOS)
              + busyNanos * ELAPSED_PER_BUSY_TIME;
      if (!read.channel().isClosed()) {
        completion.run();
      }
      startNext();
    });
  }

  private static <T> Runnable runTask(Read<T> read) {
    try {
      T result = read.task().get();
      return () -> read.callback().accept(result);
    } catch (SnapshotRefusedException e) {
      return () -> read.channel().refuseSnapshot(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      // A SqlException means that the store has aborted the snapshot to free memory.
      if (!(e instanceof LogReadException
          || e instanceof SqlException
          || e instanceof UncheckedIOException)) {
        LOG.error("a stream read failed", e);
      }
      return () -> read.channel().decline(e.toString());
    }
  }
}
