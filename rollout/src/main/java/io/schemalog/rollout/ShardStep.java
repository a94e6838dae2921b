package io.schemalog.rollout;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.rollout.script.ShardAgreement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an unfinished rollout has done on one shard, to which later drift can be compared. */
public final class ShardStep {
  private final int shard;
  private final ShardAgreement agreement;
  private final Map<String, List<TableTransition>> transitionsByTable = new HashMap<>();

  /** {@code changes} are the rollout's own on {@code shard}, oldest first. */
  ShardStep(int shard, List<SavedChange> changes, ShardAgreement agreement) {
    this.shard = shard;
    this.agreement = agreement;
    for (SavedChange change : changes) {
      for (TableTransition table : change.tables()) {
        transitionsByTable.computeIfAbsent(table.name(), _ -> new ArrayList<>()).add(table);
      }
    }
  }

  /**
   * Returns whether the rollout had no effect on {@code table} here, and is to make that of {@code
   * otherShard} equal to it.
   */
  public boolean isTargetOf(String table, int otherShard) {
    return !changesTable(table) && !agreement.separates(table, shard, otherShard);
  }

  public boolean changesTable(String table) {
    return transitionsByTable.containsKey(table);
  }

  /** Describes what other DDL has done to {@code table} here since the rollout first changed it. */
  public List<String> describeLaterChanges(String table, @Nullable TableDefinition current) {
    List<TableTransition> transitions = transitionsByTable.getOrDefault(table, List.of());
    List<String> lines = new ArrayList<>();
    for (int index = 0; index < transitions.size(); index++) {
      lines.addAll(
          ShardAgreement.describeDifferences(
              findDefinition(transitions.get(index).after()),
              index + 1 < transitions.size()
                  ? findDefinition(transitions.get(index + 1).before())
                  : current));
    }
    return lines;
  }

  /**
   * Describes how {@code definition}, of a shard that the rollout has not reached, differs from the
   * closest definition that {@code table} had here between the rollout's statements.
   */
  public List<String> describeUnreached(String table, @Nullable TableDefinition definition) {
    return transitionsByTable.getOrDefault(table, List.of()).stream()
        .flatMap(transition ->
            Stream.of(
                Optional.ofNullable(transition.before()), Optional.ofNullable(transition.after())))
        .filter(version -> version.isPresent() || definition == null)
        .map(version ->
            ShardAgreement.describeDifferences(findDefinition(version.orElse(null)), definition))
        .min(Comparator.comparingInt(List::size))
        .orElse(List.of());
  }

  private static @Nullable TableDefinition findDefinition(@Nullable TableVersion version) {
    return version == null ? null : version.definition();
  }
}
