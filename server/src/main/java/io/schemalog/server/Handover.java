package io.schemalog.server;

import io.schemalog.replication.ReplicatedLog;
import io.schemalog.server.primary.ServerContext;
import io.schemalog.server.query.QueryService;
import java.time.Duration;

/**
 * Moves the primary on purpose. Open transactions get a short time to finish while new ones wait;
 * then the log transfers leadership, and whatever has waited is redirected without an effect.
 */
record Handover(
    ServerContext context, QueryService queries, int member, ReplicatedLog.Completion completion) {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  void start() {
    queries.setDraining(true);
    transferWhenDrained(context.loop().nanoTime() + DRAIN_TIMEOUT.toNanos());
  }

  private void transferWhenDrained(long deadlineNanos) {
    if (queries.getOpenTransactionCount() > 0 && context.loop().nanoTime() - deadlineNanos < 0) {
      context.loop().schedule(POLL_INTERVAL, () -> transferWhenDrained(deadlineNanos));
      return;
    }
    context
        .log()
        .transferLeadership(
            member,
            succeeded -> {
              queries.setDraining(false);
              completion.complete(succeeded);
            });
  }
}
