package io.schemalog.binlog.topology;

import io.schemalog.protocol.cluster.Address;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Limits how many of a process's shards do one kind of work on a MySQL server at once. After a
 * start or a failover, all would otherwise need their connections at the same moment. Thread-safe.
 */
public final class ServerTurns {
  /** Ends a turn. Idempotent. */
  public interface Turn extends AutoCloseable {
    @Override
    void close();
  }

  private final Map<Address, Semaphore> semaphores = new ConcurrentHashMap<>();
  private final int permitCount;
  private final Duration timeout;

  /**
   * After {@code timeout}, a shard goes on without a turn, so that a blocked one stops no other.
   */
  public ServerTurns(int permitCount, Duration timeout) {
    this.permitCount = permitCount;
    this.timeout = timeout;
  }

  public Turn awaitTurn(Address server) throws InterruptedException {
    Semaphore semaphore =
        semaphores.computeIfAbsent(server, _ -> new Semaphore(permitCount, /* fair= */ true));
    AtomicBoolean isHeld =
        new AtomicBoolean(semaphore.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS));
    return () -> {
      if (isHeld.getAndSet(false)) {
        semaphore.release();
      }
    };
  }
}
