package io.schemalog.workload.load;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How one generator process's clients use their connections.
 *
 * @param connectionCount connections to primaries; half as many more read replicas
 * @param poolSize the connections to primaries in each of the pools that all shards share, or
 *     {@link #CAPPED_POOL}
 * @param poolTimeout how long a request may wait for a connection, or null until its own timeout
 * @param retryOverload whether a request that is refused with error 9004 is sent again
 * @param prepareStatements false to send every statement as text
 */
public record ClientSettings(
    int connectionCount,
    int poolSize,
    @Nullable Duration poolTimeout,
    boolean retryOverload,
    boolean prepareStatements) {
  /** One pool for each thread, of which one shard may hold a quarter. */
  public static final int CAPPED_POOL = 0;

  public ClientSettings {
    if (poolSize < 0 || poolSize > connectionCount) {
      throw new IllegalArgumentException(
          "expected a pool size from 1 to the connection count %d; got %d"
              .formatted(connectionCount, poolSize));
    }
    if (poolTimeout != null
        && (!poolTimeout.isPositive()
            || poolTimeout.compareTo(RequestTracker.REQUEST_TIMEOUT) >= 0)) {
      throw new IllegalArgumentException(
          "expected a pool timeout above 0 and below the request timeout of %d ms; got %d ms"
              .formatted(RequestTracker.REQUEST_TIMEOUT.toMillis(), poolTimeout.toMillis()));
    }
  }

  public static ClientSettings createCapped(int connectionCount) {
    return new ClientSettings(connectionCount, CAPPED_POOL, null, true, true);
  }
}
