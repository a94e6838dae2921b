package io.schemalog.tracker;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.tracker.TrackerMessage.Confirm;
import io.schemalog.tracker.TrackerMessage.Confirmed;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The callers that wait for one shard's view to reach an index or for its primary to confirm one.
 */
final class PendingRequests {
  static final int MAX_PENDING_COUNT = 4096;
  static final int TIMEOUT_TICKS = 10;

  private record Waiter(long index, long deadlineTick, CompletableFuture<ShardView> result) {}

  private record Confirmation(
      Confirm request, long startTick, CompletableFuture<Confirmed> result) {}

  private final int shard;
  private final Map<Long, Confirmation> confirmations = new LinkedHashMap<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private long nextRequestId;
  private long tick;

  PendingRequests(int shard) {
    this.shard = shard;
  }

  void addWaiter(long index, CompletableFuture<ShardView> result) {
    if (admit(result)) {
      waiters.add(new Waiter(index, tick + TIMEOUT_TICKS, result));
    }
  }

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  void addConfirmation(
      String table, CompletableFuture<Confirmed> result, @Nullable HeartbeatLink primary) {
    if (admit(result)) {
      Confirm request = new Confirm(nextRequestId++, table);
      confirmations.put(request.requestId(), new Confirmation(request, tick, result));
      if (primary != null) {
        primary.send(request);
      }
    }
  }

  void onView(ShardView view) {
    removeWaiters(waiter -> waiter.index() <= view.schemaIndex())
        .forEach(waiter -> waiter.result().complete(view));
  }

  /** Any primary's answer will do, since it was confirmed after the request was first made. */
  void onConfirmed(Confirmed reply) {
    Confirmation confirmation = confirmations.remove(reply.requestId());
    if (confirmation != null) {
      confirmation.result().complete(reply);
    }
  }

  void onPrimaryChanged(HeartbeatLink primary) {
    confirmations.values().forEach(confirmation -> primary.send(confirmation.request()));
  }

  void onTick(@Nullable HeartbeatLink primary) {
    tick++;
    for (Waiter waiter : removeWaiters(waiter -> waiter.deadlineTick() < tick)) {
      fail(
          waiter.result(),
          SqlError.SCHEMA_MISMATCH,
          "did not announce schema index " + waiter.index() + " in time");
    }
    for (Confirmation confirmation : List.copyOf(confirmations.values())) {
      long age = tick - confirmation.startTick();
      if (age > TIMEOUT_TICKS) {
        confirmations.remove(confirmation.request().requestId());
        fail(confirmation.result(), SqlError.NO_PRIMARY, "has no primary to confirm its schema");
      } else if (age > 1 && primary != null) {
        primary.send(confirmation.request());
      }
    }
  }

  private List<Waiter> removeWaiters(Predicate<Waiter> condition) {
    if (waiters.isEmpty()) {
      return List.of();
    }
    List<Waiter> removed = waiters.stream().filter(condition).toList();
    waiters.removeIf(condition);
    return removed;
  }

  private boolean admit(CompletableFuture<?> result) {
    if (waiters.size() + confirmations.size() < MAX_PENDING_COUNT) {
      return true;
    }
    fail(
        result,
        SqlError.OVERLOADED,
        "has " + MAX_PENDING_COUNT + " requests waiting for its schema");
    return false;
  }

  private void fail(CompletableFuture<?> result, SqlError error, String problem) {
    result.completeExceptionally(new SqlException(error, "shard " + shard + " " + problem));
  }
}
