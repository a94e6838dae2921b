package io.schemalog.sql.revert;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.IndexDefinition.KeyPart;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.sql.ddl.ClusterConstraints;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.DefinitionBuilder;
import io.schemalog.sql.revert.TableTimeline.State;
import io.schemalog.sql.revert.TableTimeline.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What undoes a rollout's changes of one table.
 *
 * @param source the table as it is, or null if it must be recreated
 * @param targetName null if the table must be dropped, and then so is {@code targetDefinition}
 * @param merges the steps from {@code source} to that definition
 */
record TableUndo(
    TableTimeline timeline,
    @Nullable State source,
    @Nullable String targetName,
    @Nullable TableDefinition targetDefinition,
    List<Merge> merges) {
  /** Undoing {@code step} turns {@code current} into {@code merged}. Both have its column ids. */
  record Merge(Step step, @Nullable TableDefinition current, @Nullable TableDefinition merged) {}

  /** Moves a column id out of the range of the ids that tables have. */
  private static final int UNRELATED_ID_OFFSET = 1 << 24;

  /**
   * Returns the undo of {@code timeline} on a shard that has {@code tables}.
   *
   * @throws RevertConflict naming the later change that prevents it
   */
  static TableUndo of(TableTimeline timeline, Map<String, TableVersion> tables, DdlRules rules) {
    if (timeline.listOwnSteps().stream().allMatch(Step::isTruncation)) {
      return new TableUndo(timeline, null, null, null, List.of());
    }
    String name = timeline.findFinalName();
    TableVersion current = name == null ? null : tables.get(name);
    State last = timeline.steps().getLast().after();
    if (timeline.findOriginalName() == null && last == null && current == null) {
      return new TableUndo(timeline, null, null, null, List.of());
    }
    if (name != null
        && (last == null || current == null || current.tableId() != last.version().tableId())) {
      throw new RevertConflict(
          "table "
              + name
              + " was renamed, dropped or replaced"
              + describeCause(findMove(timeline, name)));
    }
    State source = name == null ? null : new State(name, requireNonNull(current));
    if (source != null && timeline.findOriginalName() != null) {
      MysqlUndo.requireNoReplacedForeignKey(timeline, source.definition());
    }
    try {
      List<Merge> merges = new ArrayList<>();
      TableDefinition target =
          computeTarget(timeline, timeline.steps().size(), source, rules, merges);
      return new TableUndo(timeline, source, timeline.findOriginalName(), target, merges);
    } catch (RevertConflict conflict) {
      throw new RevertConflict(conflict.getMessage() + findCause(timeline, rules));
    }
  }

  /** Names {@code change} as the reason for a conflict; null if the history no longer has it. */
  static String describeCause(@Nullable SavedChange change) {
    if (change == null) {
      return ", because of a later change that has been pruned from the history";
    }
    return ", because of %s (%s)"
        .formatted(
            change.rolloutId() != null
                ? "rollout " + change.rolloutId()
                : "the change at " + change.position(),
            change.ddl().strip().replaceAll("\\s+", " "));
  }

  private static @Nullable SavedChange findMove(TableTimeline timeline, String name) {
    for (Step step :
        timeline.steps().reversed().stream().takeWhile(step -> !timeline.isOwn(step)).toList()) {
      if (step.before() != null
          && step.before().name().equals(name)
          && (step.after() == null || !step.after().name().equals(name))) {
        return step.change();
      }
    }
    return null;
  }

  /** Finds the last change before which the undo was possible, and after which it was not. */
  private static String findCause(TableTimeline timeline, DdlRules rules) {
    List<Step> steps = timeline.steps();
    int index = steps.size() - 1;
    for (; !timeline.isOwn(steps.get(index)); index--) {
      Step step = steps.get(index);
      if (step.after() != null && canUndo(timeline, index + 1, step.after(), rules)) {
        return describeCause(null);
      }
      if (step.before() != null && canUndo(timeline, index, step.before(), rules)) {
        // A truncation conflicts only if the archive has merged it across a pruned change.
        return describeCause(
            step.isTruncation() && step.change().ddl().matches("(?is).*TRUNCATE.*")
                ? null
                : step.change());
      }
    }
    if (canUndo(timeline, index + 1, steps.get(index).after(), rules)) {
      return describeCause(null);
    }
    return steps.subList(0, index).reversed().stream()
        .filter(step -> !timeline.isOwn(step))
        .findFirst()
        .map(step -> describeCause(step.change()))
        .orElse("");
  }

  private static boolean canUndo(
      TableTimeline timeline, int stepCount, @Nullable State source, DdlRules rules) {
    try {
      computeTarget(timeline, stepCount, source, rules, new ArrayList<>());
      return true;
    } catch (RevertConflict _) {
      return false;
    }
  }

  /**
   * Undoes the rollout's steps among the first {@code stepCount}, newest first. Meanwhile each
   * column has the id that it had at that step, which differs if a revert has since restored it.
   */
  private static @Nullable TableDefinition computeTarget(
      TableTimeline timeline,
      int stepCount,
      @Nullable State source,
      DdlRules rules,
      List<Merge> merges) {
    TableDefinition target = source == null ? null : source.definition();
    Map<Integer, Integer> sourceIds = new HashMap<>();
    if (target != null) {
      target.columns().forEach(column -> sourceIds.put(column.id(), column.id()));
    }
    List<Step> steps = timeline.listNetSteps(stepCount);
    for (int index = steps.size() - 1; index >= 0; index--) {
      Step step = steps.get(index);
      if (timeline.isOwn(step)) {
        merges.add(new Merge(step, target, undoStep(step, index == 0, target)));
        target = merges.getLast().merged();
      } else if (target != null) {
        target = restoreFormerIds(timeline, step, target, sourceIds);
      }
    }
    if (target == null || source == null) {
      return target;
    }
    int nextColumnId = source.version().nextColumnId();
    for (Column column : target.columns()) {
      if (!sourceIds.containsKey(column.id())) {
        // Stored rows may still hold values under the id of a dropped column.
        sourceIds.put(column.id(), nextColumnId++);
      }
    }
    TableDefinition renumbered = renumberColumns(target, id -> requireNonNull(sourceIds.get(id)));
    TableDefinition checked = checkDefinition(source, renumbered, rules);
    State original = requireNonNull(timeline.steps().getFirst().before());
    // Any ALTER may sort the indexes anew, but an exact undo must give the former definition.
    return target.equals(original.definition()) ? renumbered : checked;
  }

  private static @Nullable TableDefinition undoStep(
      Step step, boolean isFirst, @Nullable TableDefinition current) {
    if (step.after() == null) {
      return step.before() == null ? null : step.before().definition();
    }
    String table = step.after().name();
    TableDefinition after = step.after().definition();
    if (step.before() != null) {
      return new DefinitionMerge(
              table, step.before().definition(), after, requireNonNull(current), isFirst)
          .computeDefinition();
    }
    if (!hasSameStructure(after, requireNonNull(current))) {
      throw new RevertConflict("the new table " + table + " was altered");
    }
    return null;
  }

  private static boolean hasSameStructure(TableDefinition first, TableDefinition second) {
    return DefinitionMerge.hasSameColumns(first, second)
        && first.indexes().size() == second.indexes().size()
        && first.indexes().containsAll(second.indexes())
        && first.collation().equals(second.collation())
        && first.comment().equals(second.comment());
  }

  /** Gives the columns of {@code target} the ids that they had before another party's step. */
  private static TableDefinition restoreFormerIds(
      TableTimeline timeline, Step step, TableDefinition target, Map<Integer, Integer> sourceIds) {
    Map<Integer, Integer> formerIds = timeline.mapRestoredColumnIds(step);
    if (step.before() == null) {
      // A recreated table has a new counter, so a column added since may reuse an id.
      TableDefinition recreated = requireNonNull(step.after()).definition();
      target.columns().stream()
          .map(Column::id)
          .filter(id -> recreated.findColumnById(id) == null)
          .forEach(id -> formerIds.put(id, id + UNRELATED_ID_OFFSET));
    }
    formerIds
        .entrySet()
        .removeIf(ids ->
            !sourceIds.containsKey(ids.getKey()) || target.findColumnById(ids.getValue()) != null);
    formerIds.forEach((id, formerId) -> sourceIds.put(formerId, sourceIds.remove(id)));
    return formerIds.isEmpty()
        ? target
        : renumberColumns(target, id -> formerIds.getOrDefault(id, id));
  }

  /** Applies the checks of an ALTER, and returns {@code target} with its indexes in order. */
  private static TableDefinition checkDefinition(
      State source, TableDefinition target, DdlRules rules) {
    TableDefinition rebuilt;
    try {
      rebuilt =
          new DefinitionBuilder(source.name(), List.of(), rules)
              .buildDefinition(target, target.maxColumnId() + 1);
      ClusterConstraints.checkDefinition(source.name(), source.definition(), rebuilt, rules);
    } catch (SqlException e) {
      throw new RevertConflict("table " + source.name() + " cannot be restored: " + e.getMessage());
    }
    if (!DefinitionMerge.hasSameColumns(rebuilt, target)) {
      throw new RevertConflict(
          "the primary key of table " + source.name() + " does not allow its former columns");
    }
    return rebuilt;
  }

  private static TableDefinition renumberColumns(TableDefinition table, IntUnaryOperator newIds) {
    return TableDefinition.of(
        table.columns().stream()
            .map(column -> column.withId(newIds.applyAsInt(column.id())))
            .toList(),
        table.indexes().stream().map(index -> renumberKeyParts(index, newIds)).toList(),
        table.constraints(),
        table.collation(),
        table.comment());
  }

  private static IndexDefinition renumberKeyParts(IndexDefinition index, IntUnaryOperator newIds) {
    List<KeyPart> parts =
        index.parts().stream()
            .map(part ->
                new KeyPart(
                    part.expression() != null ? 0 : newIds.applyAsInt(part.columnId()),
                    part.prefixLength(),
                    part.descending(),
                    part.expression()))
            .toList();
    return index.withParts(parts);
  }
}
