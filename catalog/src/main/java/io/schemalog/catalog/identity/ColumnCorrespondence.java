package io.schemalog.catalog.identity;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Which columns of two shards' definitions of a table are the same. Immutable.
 *
 * <ol>
 *   <li>Columns with the same name and equal lineages are the same column, and no other.
 *   <li>Two of the remaining columns correspond if they have, or have had, a name in common.
 *   <li>Corresponding columns whose current names differ are a {@link ColumnConflict}.
 * </ol>
 *
 * <p>So a name that both definitions have means one column unless it is part of a conflict. The
 * earlier names of a legacy column are unknown: its id stands in for its lineage in rule 1, and in
 * rule 2 it may have had the name of any other legacy column.
 */
public final class ColumnCorrespondence {
  /** Direct-mapped. A rollout has few distinct pairs of definitions, and many queries for each. */
  private static final AtomicReferenceArray<@Nullable ColumnCorrespondence> CACHE =
      new AtomicReferenceArray<>(1024);

  private final TableDefinition first;
  private final TableDefinition second;
  private final List<ColumnConflict> conflicts;

  private ColumnCorrespondence(TableDefinition first, TableDefinition second) {
    this.first = first;
    this.second = second;
    List<Column> secondRemainder = listUnmatchedColumns(second, first);
    List<ColumnConflict> found = new ArrayList<>();
    for (Column column : listUnmatchedColumns(first, second)) {
      for (Column other : secondRemainder) {
        if (!column.name().equalsIgnoreCase(other.name()) && mayCorrespond(column, other)) {
          found.add(new ColumnConflict(column, other));
        }
      }
    }
    this.conflicts = List.copyOf(found);
  }

  /** Returns the correspondence, from a cache if it was computed recently. Thread-safe. */
  public static ColumnCorrespondence between(TableDefinition first, TableDefinition second) {
    int slot = Math.floorMod(31 * first.hashCode() + second.hashCode(), CACHE.length());
    ColumnCorrespondence cached = CACHE.get(slot);
    if (cached == null || !cached.first.equals(first) || !cached.second.equals(second)) {
      cached = new ColumnCorrespondence(first, second);
      CACHE.set(slot, cached);
    }
    return cached;
  }

  /** Returns the conflicts, each with its column of the first definition first. */
  public List<ColumnConflict> getConflicts() {
    return conflicts;
  }

  /** Returns a conflict of {@code column}, which belongs to the first definition. */
  public @Nullable ColumnConflict findConflict(Column column) {
    for (ColumnConflict conflict : conflicts) {
      if (conflict.column().id() == column.id()) {
        return conflict;
      }
    }
    return null;
  }

  /** Returns whether both have the same column names, and each name means the same column. */
  public boolean isOneToOne() {
    return conflicts.isEmpty()
        && first.columns().size() == second.columns().size()
        && first.columns().stream().allMatch(column -> second.findColumn(column.name()) != null);
  }

  /**
   * Returns the first ordinal that both definitions have and at which their columns are not the
   * same, or -1. A renamed column is still the same column.
   */
  public int findFirstDifferentOrdinal() {
    int commonCount = Math.min(first.columns().size(), second.columns().size());
    for (int ordinal = 0; ordinal < commonCount; ordinal++) {
      Column column = first.columns().get(ordinal);
      Column other = second.columns().get(ordinal);
      boolean isSame =
          column.name().equalsIgnoreCase(other.name())
              ? conflicts.stream()
                  .noneMatch(conflict ->
                      conflict.column().equals(column) || conflict.other().equals(other))
              : haveSameOrigin(column, other);
      if (!isSame) {
        return ordinal;
      }
    }
    return -1;
  }

  /** Rule 1: returns whether the columns are the same column under the same name. */
  public static boolean isExactMatch(Column column, Column other) {
    if (!column.name().equalsIgnoreCase(other.name())) {
      return false;
    }
    return (column.lineage().isLegacy() || other.lineage().isLegacy())
        ? getOriginalId(column) == getOriginalId(other)
        : column.lineage().equals(other.lineage());
  }

  private static List<Column> listUnmatchedColumns(
      TableDefinition definition, TableDefinition otherDefinition) {
    return definition.columns().stream()
        .filter(column -> {
          Column other = otherDefinition.findColumn(column.name());
          return other == null || !isExactMatch(column, other);
        })
        .toList();
  }

  private boolean mayCorrespond(Column column, Column other) {
    boolean isLegacy = column.lineage().isLegacy();
    boolean isOtherLegacy = other.lineage().isLegacy();
    if ((isLegacy && isOtherLegacy)
        || !Collections.disjoint(Lineages.listNames(column), Lineages.listNames(other))) {
      return true;
    }
    // A rollout that added and renamed a column can have been under way during the upgrade.
    return (isLegacy || isOtherLegacy)
        && getOriginalId(column) == getOriginalId(other)
        && hasLegacyColumn(first)
        && hasLegacyColumn(second);
  }

  private static boolean hasLegacyColumn(TableDefinition definition) {
    return definition.columns().stream().anyMatch(column -> column.lineage().isLegacy());
  }

  private static boolean haveSameOrigin(Column column, Column other) {
    return column.lineage().legacyId() == other.lineage().legacyId()
        && Lineages.getFirstName(column).equals(Lineages.getFirstName(other));
  }

  private static int getOriginalId(Column column) {
    ColumnLineage lineage = column.lineage();
    return lineage.isLegacy() ? lineage.legacyId() : column.id();
  }
}
