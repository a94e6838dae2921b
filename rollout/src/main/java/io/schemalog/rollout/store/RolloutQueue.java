package io.schemalog.rollout.store;

import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.rollout.script.RolloutSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;

/** Decides which rollouts share a table with a given one. Used by one thread. */
public final class RolloutQueue {
  private final RolloutStore store;
  private final Set<String> tables;
  private final Map<String, Optional<RolloutSpec.Origin>> overlaps = new HashMap<>();

  public RolloutQueue(RolloutStore store, List<String> tables) {
    this.store = store;
    this.tables = Set.copyOf(tables);
  }

  /**
   * Returns a rollout that {@code id} must wait for: an earlier one, or a revert, on its tables.
   */
  public Optional<Rollout> findBlocker(String id) {
    List<RolloutStore.QueueEntry> queue = store.listQueue();
    List<String> activeIds = queue.stream().map(RolloutStore.QueueEntry::id).toList();
    int ownIndex = activeIds.indexOf(id);
    return findFirst(
        queue,
        id,
        (other, origin) ->
            activeIds.indexOf(other.id()) < ownIndex || origin == RolloutSpec.Origin.REVERT);
  }

  /**
   * Returns an unfinished rollout, other than {@code id}, that has begun to change these tables.
   */
  public Optional<Rollout> findStarted(String id) {
    return findFirst(store.listQueue(), id, (other, _) -> other.started());
  }

  /** Throws a {@link RolloutException} if a new rollout on these tables would have to wait. */
  public void requireNoBlocker() {
    findFirst(store.listQueue(), "", (_, _) -> true)
        .ifPresent(other -> {
          throw new RolloutException(
              "rollout %s is %s on the same table, and the check of uses and readers would be outdated when it ends; nothing was changed, so repeat the command then"
                  .formatted(other.id(), other.status().getLabel()));
        });
  }

  private Optional<Rollout> findFirst(
      List<RolloutStore.QueueEntry> queue,
      String excludedId,
      BiPredicate<Rollout, RolloutSpec.Origin> condition) {
    return queue.stream()
        .filter(
            entry -> entry.tables().isEmpty() || entry.tables().stream().anyMatch(tables::contains))
        .map(RolloutStore.QueueEntry::id)
        .filter(id -> !id.equals(excludedId))
        .flatMap(id ->
            findOverlap(id)
                .flatMap(origin ->
                    store
                        .find(id)
                        .map(RolloutStore.Stored::rollout)
                        .filter(
                            other -> !other.status().isFinal() && condition.test(other, origin)))
                .stream())
        .findFirst();
  }

  /** Returns the origin of rollout {@code id} if it touches one of the tables. */
  private Optional<RolloutSpec.Origin> findOverlap(String id) {
    return overlaps.computeIfAbsent(
        id,
        _ ->
            store
                .findSpec(id)
                .filter(spec -> spec.tables().stream().anyMatch(tables::contains))
                .map(RolloutSpec::origin));
  }
}
