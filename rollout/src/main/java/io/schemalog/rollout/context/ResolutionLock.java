package io.schemalog.rollout.context;

import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** Lets all rollouts together use one core for resolving, and leaves the others to queries. */
public final class ResolutionLock {
  private static final ReentrantLock LOCK = new ReentrantLock(true);

  private ResolutionLock() {}

  /** {@code computation} must not block. */
  public static <T> T callExclusively(Supplier<T> computation) {
    LOCK.lock();
    try {
      return computation.get();
    } finally {
      LOCK.unlock();
    }
  }
}
