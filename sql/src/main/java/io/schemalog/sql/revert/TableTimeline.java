package io.schemalog.sql.revert;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.TableTransition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one table on one shard, from the first one of a rollout. It follows the table id,
 * not the name, and continues through a TRUNCATE and through a drop that was reverted.
 */
record TableTimeline(String rolloutId, List<Step> steps) {
  static final String UNDO_MARKER = ".undo.";

  /** A table version with the name that it had. */
  record State(String name, TableVersion version) {
    TableDefinition definition() {
      return version.definition();
    }
  }

  /**
   * One change of the table. {@code before} is null if it creates it, {@code after} if it drops.
   */
  record Step(SavedChange change, @Nullable State before, @Nullable State after) {
    boolean isTruncation() {
      return before != null
          && after != null
          && before.version().tableId() != after.version().tableId();
    }
  }

  /** Returns the timelines of the tables that rollout {@code rolloutId} changed. */
  static List<TableTimeline> listAll(String rolloutId, List<SavedChange> changes) {
    List<TableTimeline> timelines = new ArrayList<>();
    Map<Long, TableTimeline> timelinesByTableId = new HashMap<>();
    Map<String, List<TableTimeline>> droppedByRollout = new HashMap<>();
    for (SavedChange change : changes) {
      for (Step step : listSteps(change)) {
        TableTimeline timeline =
            step.before() != null
                ? timelinesByTableId.get(step.before().version().tableId())
                : findRecreated(step, droppedByRollout, rolloutId);
        if (timeline == null && rolloutId.equals(change.rolloutId())) {
          timeline = new TableTimeline(rolloutId, new ArrayList<>());
          timelines.add(timeline);
        }
        if (timeline == null) {
          continue;
        }
        timeline.steps.add(step);
        if (step.after() != null) {
          timelinesByTableId.put(step.after().version().tableId(), timeline);
        } else if (change.rolloutId() != null) {
          droppedByRollout
              .computeIfAbsent(change.rolloutId(), _ -> new ArrayList<>())
              .add(timeline);
        }
      }
    }
    return timelines;
  }

  /** Returns the id of the change that undoes this timeline; every attempt derives the same. */
  String getUndoChangeId() {
    Step first = steps.getFirst();
    State state = first.before() != null ? first.before() : requireNonNull(first.after());
    return rolloutId + UNDO_MARKER + state.version().tableId();
  }

  boolean isOwn(Step step) {
    return rolloutId.equals(step.change().rolloutId());
  }

  List<Step> listOwnSteps() {
    return steps.stream().filter(this::isOwn).toList();
  }

  /** Returns the first {@code count} steps, with each unbroken run of the rollout's own as one. */
  List<Step> listNetSteps(int count) {
    List<Step> netSteps = new ArrayList<>();
    for (Step step : steps.subList(0, count)) {
      Step previous = netSteps.isEmpty() ? null : netSteps.getLast();
      if (previous != null
          && isOwn(previous)
          && isOwn(step)
          && Objects.equals(previous.after(), step.before())) {
        netSteps.set(netSteps.size() - 1, new Step(step.change(), previous.before(), step.after()));
      } else {
        netSteps.add(step);
      }
    }
    return netSteps;
  }

  /** Returns the steps that {@code netStep}, a result of {@link #listNetSteps}, stands for. */
  List<Step> listStepsOf(Step netStep) {
    return steps.stream()
        .dropWhile(step -> !isOwn(step) || !Objects.equals(step.before(), netStep.before()))
        .takeWhile(step -> step.change().index() <= netStep.change().index())
        .toList();
  }

  /** Returns the table's name before the rollout, or null if the rollout created it. */
  @Nullable String findOriginalName() {
    State before = steps.getFirst().before();
    return before == null ? null : before.name();
  }

  /** Returns the name under which the rollout left the table, or null if it dropped it. */
  @Nullable String findFinalName() {
    State after = listOwnSteps().getLast().after();
    return after == null ? null : after.name();
  }

  /** Returns, for each column that {@code step} restores as part of a revert, its former id. */
  Map<Integer, Integer> mapRestoredColumnIds(Step step) {
    State original = findStateBefore(findRevertedId(step));
    Map<Integer, Integer> formerIds = new HashMap<>();
    if (original != null && step.before() != null && step.after() != null) {
      for (Column column : step.after().definition().columns()) {
        Column former = original.definition().findColumn(column.name());
        if (former != null && step.before().definition().findColumnById(column.id()) == null) {
          formerIds.put(column.id(), former.id());
        }
      }
    }
    return formerIds;
  }

  private @Nullable State findStateBefore(@Nullable String otherRolloutId) {
    if (otherRolloutId != null) {
      for (Step step : steps) {
        if (otherRolloutId.equals(step.change().rolloutId())) {
          return step.before();
        }
      }
    }
    return null;
  }

  private static @Nullable TableTimeline findRecreated(
      Step creation, Map<String, List<TableTimeline>> droppedByRollout, String rolloutId) {
    String revertedId = findRevertedId(creation);
    if (revertedId != null && !revertedId.equals(rolloutId)) {
      for (TableTimeline dropped : droppedByRollout.getOrDefault(revertedId, List.of())) {
        State original = dropped.findStateBefore(revertedId);
        if (original != null && original.name().equals(requireNonNull(creation.after()).name())) {
          return dropped;
        }
      }
    }
    return null;
  }

  private static @Nullable String findRevertedId(Step step) {
    String changeId = step.change().changeId();
    int markerIndex = changeId.indexOf(UNDO_MARKER);
    return markerIndex < 0 ? null : changeId.substring(0, markerIndex);
  }

  /** Regroups a change's effects on names into its effects on tables. */
  private static List<Step> listSteps(SavedChange change) {
    Map<String, State> continuations = new HashMap<>();
    List<Step> steps = new ArrayList<>();
    for (TableTransition table : change.tables()) {
      if (table.after() != null) {
        State after = new State(table.name(), table.after());
        if (table.sourceName() != null) {
          continuations.put(table.sourceName(), after);
        } else if (table.before() != null) {
          continuations.put(table.name(), after);
        } else {
          steps.add(new Step(change, null, after));
        }
      }
    }
    for (TableTransition table : change.tables()) {
      if (table.before() != null) {
        State before = new State(table.name(), table.before());
        steps.add(new Step(change, before, continuations.get(table.name())));
      }
    }
    return steps;
  }
}
