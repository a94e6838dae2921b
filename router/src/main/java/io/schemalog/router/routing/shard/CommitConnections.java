package io.schemalog.router.routing.shard;

import io.schemalog.protocol.query.MysqlConnections;
import io.schemalog.protocol.query.QueryRequest.CommitLease;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The MySQL connections on which an executor may commit the requests of one connection to it. When
 * its process dies, MySQL ends them at once, so a lost write need not wait for the lease's end. See
 * journal/late-writes.md. Owned by the event loop.
 */
final class CommitConnections {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(40);

  /** MySQL may still get a commit on a connection that the executor no longer lists. */
  private static final Duration RETENTION =
      CommitLease.DURATION.plus(CommitLease.MYSQL_IDLE_TIMEOUT);

  private record Id(String serverUuid, long number) {}

  private final ShardClient shard;
  private final Map<Id, Long> expiryNanosByFormerId = new HashMap<>();
  private MysqlConnections current = new MysqlConnections("", List.of());
  private long nextCheckNanos;
  private boolean isFinal;
  private boolean isChecking;
  private boolean haveEnded;

  CommitConnections(ShardClient shard) {
    this.shard = shard;
    this.nextCheckNanos = shard.getContext().loop().nanoTime();
  }

  void replaceConnections(MysqlConnections announced) {
    long expiryNanos = shard.getContext().loop().nanoTime() + RETENTION.toNanos();
    removeExpiredIds();
    current
        .ids()
        .forEach(id -> expiryNanosByFormerId.put(new Id(current.serverUuid(), id), expiryNanos));
    announced.ids().forEach(id -> expiryNanosByFormerId.remove(new Id(announced.serverUuid(), id)));
    current = announced;
  }

  /** Records that the connection to the executor has closed, so that no other can be allowed. */
  void markFinal() {
    isFinal = true;
    haveEnded = current.ids().isEmpty() && expiryNanosByFormerId.isEmpty();
  }

  /**
   * Returns whether all are known to have ended. If not, it may ask, and then resumes the calls.
   */
  boolean verifyEnded() {
    if (isFinal
        && !haveEnded
        && !isChecking
        && !current.ids().isEmpty()
        && shard.getContext().loop().nanoTime() - nextCheckNanos >= 0) {
      startCheck();
    }
    return haveEnded;
  }

  private void startCheck() {
    removeExpiredIds();
    if (expiryNanosByFormerId.keySet().stream()
        .anyMatch(id -> !id.serverUuid.equals(current.serverUuid()))) {
      return;
    }
    List<Long> ids =
        Stream.concat(
                current.ids().stream(), expiryNanosByFormerId.keySet().stream().map(Id::number))
            .toList();
    isChecking = true;
    HistoryCall.checkConnections(
        shard,
        new MysqlConnections(current.serverUuid(), ids),
        result -> {
          isChecking = false;
          nextCheckNanos = shard.getContext().loop().nanoTime() + CHECK_INTERVAL.toNanos();
          haveEnded = result;
          if (result) {
            shard.resumeCalls();
          }
        });
  }

  private void removeExpiredIds() {
    long nowNanos = shard.getContext().loop().nanoTime();
    expiryNanosByFormerId.values().removeIf(expiryNanos -> nowNanos - expiryNanos > 0);
  }
}
