package io.schemalog.catalog.identity;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Which columns of two shards' definitions of a table are the same. Immutable.
 *
 * <ol>
 *   <li>Columns with the same current name and the same origin (first name and its generation) are
 *       the same column, and no other.
 *   <li>Two of the remaining columns correspond if they have, or have had, a name in common, unless
 *       that is a former name of both and each has a never renamed namesake with its id.
 *   <li>Corresponding columns whose current names differ are a {@link ColumnConflict}, unless an
 *       alias gives them a name in common. Any other columns that share an alias are a conflict
 *       too.
 * </ol>
 *
 * <p>So a name that both definitions have means one column unless it is part of a conflict. The
 * earlier names of a legacy column are unknown: its id stands in for its origin in rule 1, and in
 * rule 2 it may have had the name of any other legacy column.
 */
public final class ColumnCorrespondence {
  /** Direct-mapped. A rollout has few distinct pairs of definitions, and many queries for each. */
  private static final AtomicReferenceArray<@Nullable ColumnCorrespondence> CACHE =
      new AtomicReferenceArray<>(1024);

  /** A column, and the column of the other definition that rule 1 makes it the same as. */
  private record Side(Column column, @Nullable Column match) {}

  private final TableDefinition first;
  private final TableDefinition second;
  private final List<ColumnConflict> conflicts;

  private ColumnCorrespondence(TableDefinition first, TableDefinition second) {
    this.first = first;
    this.second = second;
    List<ColumnConflict> found = new ArrayList<>();
    List<Side> otherSides = listSides(second, first);
    for (Side side : listSides(first, second)) {
      for (Side other : otherSides) {
        if (!side.column.name().equalsIgnoreCase(other.column.name()) && isConflict(side, other)) {
          found.add(new ColumnConflict(side.column, other.column));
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
          column.sharesNameWith(other)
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

  /** Applies rule 1. */
  private static List<Side> listSides(TableDefinition definition, TableDefinition otherDefinition) {
    List<Side> sides = new ArrayList<>();
    for (Column column : definition.columns()) {
      Column other = otherDefinition.findColumn(column.name());
      if (other == null) {
        other =
            otherDefinition.columns().stream()
                .filter(column::sharesNameWith)
                .findFirst()
                .orElse(null);
      }
      sides.add(new Side(column, (other != null && haveSameOrigin(column, other)) ? other : null));
    }
    return sides;
  }

  /** Applies rule 3 to columns with different names. */
  private boolean isConflict(Side side, Side other) {
    if (!side.column.sharesNameWith(other.column)) {
      return (mayCorrespond(side, other) || mayCorrespond(other, side))
          && !shareOnlyTemporaryName(side.column, other.column);
    }
    return first.findColumn(other.column.name()) != null
        || second.findColumn(side.column.name()) != null
        || Collections.disjoint(
            listNamesBeforeAlias(side.column), listNamesBeforeAlias(other.column));
  }

  /**
   * Returns whether both columns have a namesake with their id, and neither has had the other's
   * name. A rename on one shard cannot have exchanged them then, since it keeps ids.
   */
  private boolean shareOnlyTemporaryName(Column column, Column other) {
    return hasNamesakeWithSameId(column, second)
        && hasNamesakeWithSameId(other, first)
        && !Lineages.listNames(column).contains(Lineages.listNames(other).getLast())
        && !Lineages.listNames(other).contains(Lineages.listNames(column).getLast());
  }

  private static boolean hasNamesakeWithSameId(Column column, TableDefinition otherDefinition) {
    Column namesake = otherDefinition.findColumn(column.name());
    return namesake != null
        && namesake.id() == column.id()
        && !isLegacy(column)
        && namesake.lineage().equals(ColumnLineage.NEW);
  }

  /** A rename back to the previous name removes the old one from the lineage. */
  private static List<String> listNamesBeforeAlias(Column column) {
    List<String> names = Lineages.listNames(column);
    names.add(column.visibleName().toLowerCase(Locale.ROOT));
    return names;
  }

  /** Applies rule 2. */
  private boolean mayCorrespond(Side side, Side other) {
    if (side.match != null) {
      return false;
    }
    boolean shareName =
        !Collections.disjoint(Lineages.listNames(side.column), Lineages.listNames(other.column));
    if (other.match == null && shareName) {
      return true;
    }
    // A table without legacy columns is a new one, whose ids have no relation to the old one's.
    if (!isLegacy(side.column) || !hasLegacyColumn(first) || !hasLegacyColumn(second)) {
      return false;
    }
    if (haveSameOrigin(side.column, other.column)) {
      return true;
    }
    // Unless both columns of a match have the same legacy id, their ids may be equal by chance.
    return isLegacy(other.column)
        && (other.match == null
            || (shareName
                && other.match.lineage().legacyId() != other.column.lineage().legacyId()));
  }

  private static boolean haveSameOrigin(Column column, Column other) {
    return (isLegacy(column) || isLegacy(other))
        ? hasLegacyIdOf(column, other) || hasLegacyIdOf(other, column)
        : Lineages.getFirstName(column).equals(Lineages.getFirstName(other));
  }

  /** A rollout that spans the upgrade adds a legacy column on some shards only, under one id. */
  private static boolean hasLegacyIdOf(Column column, Column legacyColumn) {
    int legacyId = legacyColumn.lineage().legacyId();
    return legacyId != 0 && (column.lineage().legacyId() == legacyId || column.id() == legacyId);
  }

  private static boolean hasLegacyColumn(TableDefinition definition) {
    return definition.columns().stream().anyMatch(ColumnCorrespondence::isLegacy);
  }

  private static boolean isLegacy(Column column) {
    return column.lineage().isLegacy();
  }
}
