package io.schemalog.tracker;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.tracker.TrackerMessage.Confirm;
import io.schemalog.tracker.TrackerMessage.Confirmed;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The callers that wait for one shard's view to reach an index or for its leader to confirm one.
 */
final class PendingRequests {
  static final int MAX_PENDING_COUNT = 4096;
  static final int TIMEOUT_TICKS = 10;
  static final String NO_TABLE = "";

  private record Waiter(long index, long deadlineTick, CompletableFuture<ShardView> result) {}

  private record Confirmation(
      Confirm request, long startTick, CompletableFuture<Confirmed> result) {}

  private final int shard;
  private final Map<Long, Confirmation> confirmations = new LinkedHashMap<>();
  private final List<Waiter> waiters = new ArrayList<>();

  /** The tables with an unanswered request that was made since the last tick. */
  private final Set<String> tablesInFlight = new HashSet<>();

  /** The confirmations that no server has received yet, so that further callers can share them. */
  private final Map<String, Confirmation> deferredByTable = new LinkedHashMap<>();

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

  /**
   * Returns the reply to a request that is sent after this call. While one for {@code table} is in
   * flight, callers share the next. One for {@link #NO_TABLE} is never refused, because the view's
   * own confirmation must not fail when statements overload the shard.
   */
  CompletableFuture<Confirmed> addConfirmation(String table, @Nullable HeartbeatLink leader) {
    Confirmation deferred = deferredByTable.get(table);
    if (deferred != null) {
      return deferred.result();
    }
    CompletableFuture<Confirmed> result = new CompletableFuture<>();
    if (table.equals(NO_TABLE) || admit(result)) {
      Confirm request = new Confirm(nextRequestId++, table);
      Confirmation confirmation = new Confirmation(request, tick, result);
      confirmations.put(request.requestId(), confirmation);
      if (!tablesInFlight.add(table)) {
        deferredByTable.put(table, confirmation);
      } else if (leader != null) {
        leader.send(request);
      }
    }
    return result;
  }

  void onView(ShardView view) {
    removeWaiters(waiter -> waiter.index() <= view.schemaIndex())
        .forEach(waiter -> waiter.result().complete(view));
  }

  /** Any leader's answer will do, since it was confirmed after the request was first made. */
  void onConfirmed(HeartbeatLink source, Confirmed reply) {
    Confirmation confirmation = confirmations.remove(reply.requestId());
    if (confirmation != null) {
      String table = confirmation.request().table();
      Confirmation deferred = deferredByTable.remove(table);
      if (deferred == null) {
        tablesInFlight.remove(table);
      } else {
        source.send(deferred.request());
      }
      confirmation.result().complete(reply);
    }
  }

  void onLeaderChanged(HeartbeatLink leader) {
    deferredByTable.clear();
    tablesInFlight.clear();
    confirmations.values().forEach(confirmation -> leader.send(confirmation.request()));
  }

  void onTick(@Nullable HeartbeatLink leader) {
    tick++;
    // The requests in flight may be lost.
    if (leader != null) {
      deferredByTable.values().forEach(deferred -> leader.send(deferred.request()));
    }
    deferredByTable.clear();
    tablesInFlight.clear();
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
      } else if (age > 1 && leader != null) {
        leader.send(confirmation.request());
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
