package io.schemalog.replication.member;

import io.schemalog.replication.message.Envelope;
import io.schemalog.replication.storage.SharedLogs;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** The threads, clocks and network of a {@link Member}: real in a server, fake in a simulation. */
public interface MemberEnvironment {
  long monotonicMillis();

  long wallClockMillis();

  /**
   * Returns whether {@link #wallClockMillis} is in doubt for a moment, so that proposals should
   * wait.
   */
  default boolean isClockUncertain() {
    return false;
  }

  /** Returns a generator whose sequence differs after every start. Used on the event loop. */
  RandomGenerator random();

  /** Runs {@code task} later on the event loop. Thread-safe. */
  void execute(Runnable task);

  /** Runs {@code task} on the event loop after a delay, and cancels the previous timer. */
  void setTimer(long delayMillis, Runnable task);

  /** Returns the single thread that syncs the log. */
  Executor syncExecutor();

  /** Returns the single thread that saves terms, and starts and truncates segments. */
  Executor fileExecutor();

  /** Returns the single thread for checkpoints, scrubbing and deleting files. */
  Executor backgroundExecutor();

  SharedLogs sharedLogs();

  /** Sends a message, or drops it if {@code member} is not reachable. */
  void send(int member, Envelope envelope);
}
