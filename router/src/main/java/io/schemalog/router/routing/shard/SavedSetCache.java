package io.schemalog.router.routing.shard;

import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.SavedSet;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a recent saved set of one shard for the executors in its servers. A server that has just
 * started has no history until its shard has a leader, and unchanged tables must not wait for that.
 */
public final class SavedSetCache {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final ShardClient shard;
  private @Nullable SavedSet saved;
  private long refreshNanos;

  SavedSetCache(ShardClient shard, long nowNanos) {
    this.shard = shard;
    this.refreshNanos = nowNanos;
  }

  public void refreshIfDue() {
    long nowNanos = shard.getContext().loop().nanoTime();
    if (nowNanos - refreshNanos >= 0) {
      refreshNanos = nowNanos + RETRY_INTERVAL.toNanos();
      new HistoryCall.Resolver(() -> shard)
          .readSavedSet(answer -> {
            if (answer != null) {
              saved = answer;
              refreshNanos = nowNanos + REFRESH_INTERVAL.toNanos();
            }
          });
    }
  }

  public void offerTo(ServerLink executor) {
    if (saved != null) {
      executor.send(new QueryRequest.OfferSavedSet(saved));
    }
  }
}
