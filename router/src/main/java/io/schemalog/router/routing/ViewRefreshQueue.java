package io.schemalog.router.routing;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.tracker.ConfirmedTable;
import io.schemalog.tracker.TableLineage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the requests that one loop's statements make to leaders, whatever their number. Statements
 * that need the same {@link ViewRefresh} share the next one to start, which therefore begins after
 * each of them. Owned by the loop.
 */
public final class ViewRefreshQueue {
  /** While statements wait, a refresh is followed by a delay of this much for each shard. */
  private static final Duration DELAY_PER_SHARD = Duration.ofNanos(400_000);

  /** A refresh holds back others for at most this long, since it may await a failed shard. */
  private static final Duration MAX_ACTIVE_TIME = Duration.ofMillis(250);

  /** Different tables cannot share a refresh, so theirs queue, for at most the time below. */
  private static final int MAX_ACTIVE_TABLE_COUNT = 4;

  private static final Duration MAX_TABLE_WAIT = Duration.ofSeconds(1);

  /** Only the view is needed, not a table's lineage. */
  private static final String NO_TABLE = "";

  /** Receives the distinct answers, and an error if there are none. */
  public interface Listener {
    void onRefreshed(List<ConfirmedTable> answers, @Nullable SqlException error);
  }

  private record Request(BitSet shards, String table) {
    boolean hasTable() {
      return !table.equals(NO_TABLE);
    }
  }

  private record AnswerKey(@Nullable TableDefinition definition, TableLineage lineage) {}

  /** The statements that share one refresh. */
  private final class Batch {
    final Request request;
    final long createdNanos = loop.nanoTime();
    final List<Listener> listeners = new ArrayList<>();

    Batch(Request request) {
      this.request = request;
    }

    void notifyListeners(List<ConfirmedTable> answers, @Nullable SqlException error) {
      // Separate tasks, since a listener may throw or add to the queue.
      listeners.forEach(listener -> loop.execute(() -> listener.onRefreshed(answers, error)));
      listeners.clear();
    }
  }

  private final RoutingContext context;
  private final EventLoop loop;
  private final Map<Request, Batch> waitingBatches = new LinkedHashMap<>();
  private final Map<Request, Batch> activeBatches = new HashMap<>();
  private final BitSet unconfirmedShards = new BitSet();
  private int activeTableCount;

  ViewRefreshQueue(RoutingContext context) {
    this.context = context;
    this.loop = context.loop();
  }

  /** {@code listener} receives an error if none of {@code shards} answered, otherwise null. */
  void refreshViews(BitSet shards, Consumer<@Nullable SqlException> listener) {
    confirmTable(shards, NO_TABLE, (_, error) -> listener.accept(error));
  }

  /** Also reads the lineage of {@code table}. The caller must not modify {@code shards} later. */
  public void confirmTable(BitSet shards, String table, Listener listener) {
    Batch batch = waitingBatches.computeIfAbsent(new Request(shards, table), Batch::new);
    batch.listeners.add(listener);
    if (tryStartBatch(batch)) {
      waitingBatches.remove(batch.request);
    }
  }

  /** Returns the number of shards that did not answer their latest refresh. */
  int countUnconfirmedShards() {
    return unconfirmedShards.cardinality();
  }

  public boolean isUnconfirmed(int shard) {
    return unconfirmedShards.get(shard);
  }

  private boolean tryStartBatch(Batch batch) {
    Request request = batch.request;
    if ((request.hasTable() && activeTableCount == MAX_ACTIVE_TABLE_COUNT)
        || activeBatches.putIfAbsent(request, batch) != null) {
      return false;
    }
    activeTableCount += request.hasTable() ? 1 : 0;
    loop.schedule(MAX_ACTIVE_TIME, () -> deactivateBatch(batch));
    Map<AnswerKey, ConfirmedTable> answers = new LinkedHashMap<>();
    BitSet silentShards = (BitSet) request.shards.clone();
    ViewRefresh.start(
        context,
        request.shards.stream().boxed().toList(),
        request.table,
        answer -> {
          int shard = answer.view().position().shard();
          silentShards.clear(shard);
          unconfirmedShards.clear(shard);
          answers.putIfAbsent(
              new AnswerKey(answer.view().findTable(request.table), answer.lineage()), answer);
        },
        error -> {
          unconfirmedShards.or(silentShards);
          batch.notifyListeners(List.copyOf(answers.values()), error);
          onRefreshFinished(batch);
        });
    return true;
  }

  private void onRefreshFinished(Batch batch) {
    Request request = batch.request;
    if (waitingBatches.containsKey(request)
        || (request.hasTable() && activeTableCount == MAX_ACTIVE_TABLE_COUNT)) {
      // The statements of all shards may be asking the few that still have a table.
      int shardCount =
          request.hasTable() ? context.settings().shardCount() : request.shards.cardinality();
      loop.schedule(DELAY_PER_SHARD.multipliedBy(shardCount), () -> deactivateBatch(batch));
    } else {
      deactivateBatch(batch);
    }
  }

  private void deactivateBatch(Batch batch) {
    if (activeBatches.remove(batch.request, batch)) {
      activeTableCount -= batch.request.hasTable() ? 1 : 0;
      waitingBatches.values().removeIf(next -> tryStartBatch(next) || tryExpireBatch(next));
    }
  }

  private boolean tryExpireBatch(Batch batch) {
    boolean isExpired =
        batch.request.hasTable() && loop.nanoTime() - batch.createdNanos > MAX_TABLE_WAIT.toNanos();
    if (isExpired) {
      batch.notifyListeners(List.of(), RoutingErrors.createShed());
    }
    return isExpired;
  }
}
