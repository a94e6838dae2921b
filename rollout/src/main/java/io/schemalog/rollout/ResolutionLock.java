package io.schemalog.rollout;

import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** Lets all rollouts together use one core for resolving, and leaves the others to queries. */
final class ResolutionLock {
  private static final ReentrantLock LOCK = new ReentrantLock(true);

  private ResolutionLock() {}

  /** {@code computation} must not block. */
  static <T> T callExclusively(Supplier<T> computation) {
    LOCK.lock();
    try {
      return computation.get();
    } finally {
      LOCK.unlock();
    }
  }
}
