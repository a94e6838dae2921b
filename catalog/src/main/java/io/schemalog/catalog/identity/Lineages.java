package io.schemalog.catalog.identity;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.ColumnLineage.Name;
import io.schemalog.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the lineages of a table's columns from those that they had before a change. */
public final class Lineages {
  /** Bounds a definition's size. A longer lineage keeps its first name and its latest ones. */
  static final int MAX_FORMER_NAME_COUNT = 8;

  /**
   * How often a legacy column's names were used before is unknown, and can differ between shards.
   * Their later uses count from the legacy id times this, so as to equal no other count by chance.
   */
  private static final int LEGACY_GENERATION_STRIDE = 256;

  /** A column's lineage so far; {@code generation} is null if its current name is a new use. */
  private record Draft(int legacyId, List<Name> formerNames, @Nullable Integer generation) {}

  private Lineages() {}

  /**
   * Returns {@code columns}, which succeed those of {@code old} by id, with their lineages. A
   * rename appends the previous name, and a rename back to that name removes it again. A column
   * that one statement drops and adds keeps its lineage.
   *
   * @param resetIds the columns that start a new lineage although they keep their values
   */
  public static List<Column> deriveLineages(
      TableDefinition old, List<Column> columns, Set<Integer> resetIds) {
    List<Draft> drafts = new ArrayList<>();
    Map<String, Integer> nextGenerations = new HashMap<>();
    for (Column column : columns) {
      Column predecessor =
          resetIds.contains(column.id()) ? null : findPredecessor(column, old, columns);
      Draft draft =
          predecessor == null
              ? new Draft(0, List.of(), null)
              : continueLineage(predecessor, column.name());
      drafts.add(draft);
      for (Name name : draft.formerNames) {
        int next = Math.max(name.generation() + 1, draft.legacyId * LEGACY_GENERATION_STRIDE);
        nextGenerations.merge(name.text(), next, Math::max);
      }
    }
    List<Column> derived = new ArrayList<>();
    for (int ordinal = 0; ordinal < columns.size(); ordinal++) {
      Column column = columns.get(ordinal);
      Draft draft = drafts.get(ordinal);
      int generation =
          draft.generation != null
              ? draft.generation
              : nextGenerations.getOrDefault(getCurrentName(column).text(), 0);
      derived.add(
          column.withLineage(new ColumnLineage(draft.legacyId, draft.formerNames, generation)));
    }
    return derived;
  }

  /**
   * Returns the lineage of {@code column} with {@code generation}, and such that it keeps the
   * current name even through a rename back to the previous one. For a column that is the same as
   * another shard's by that name alone.
   */
  static ColumnLineage retainCurrentName(Column column, int generation) {
    List<Name> formerNames = new ArrayList<>(column.lineage().formerNames());
    if (!formerNames.isEmpty()) {
      if (formerNames.getLast().text().equalsIgnoreCase(column.name())) {
        formerNames.removeLast();
      }
      appendName(formerNames, new Name(column.name(), generation));
    }
    return new ColumnLineage(column.lineage().legacyId(), formerNames, generation);
  }

  /** Returns the name under which {@code column} was added, as far as it is recorded. */
  public static Name getFirstName(Column column) {
    List<Name> formerNames = column.lineage().formerNames();
    return formerNames.isEmpty() ? getCurrentName(column) : formerNames.getFirst();
  }

  /** Returns the former and current names of {@code column}, in lower case. */
  public static List<String> listNames(Column column) {
    List<String> names = new ArrayList<>();
    column.lineage().formerNames().forEach(name -> names.add(name.text()));
    names.add(getCurrentName(column).text());
    return names;
  }

  private static @Nullable Column findPredecessor(
      Column column, TableDefinition old, List<Column> columns) {
    Column sameId = old.findColumnById(column.id());
    if (sameId != null) {
      return sameId;
    }
    Column sameName = old.findColumn(column.name());
    boolean isDropped =
        sameName != null && columns.stream().noneMatch(other -> other.id() == sameName.id());
    return isDropped ? sameName : null;
  }

  private static Name getCurrentName(Column column) {
    return new Name(column.name(), column.lineage().generation());
  }

  private static Draft continueLineage(Column predecessor, String newName) {
    ColumnLineage lineage = predecessor.lineage();
    if (predecessor.name().equalsIgnoreCase(newName)) {
      return new Draft(lineage.legacyId(), lineage.formerNames(), lineage.generation());
    }
    List<Name> formerNames = new ArrayList<>(lineage.formerNames());
    if (!formerNames.isEmpty() && formerNames.getLast().text().equalsIgnoreCase(newName)) {
      int generation = formerNames.removeLast().generation();
      return new Draft(lineage.legacyId(), formerNames, generation);
    }
    appendName(formerNames, getCurrentName(predecessor));
    return new Draft(lineage.legacyId(), formerNames, null);
  }

  private static void appendName(List<Name> formerNames, Name name) {
    formerNames.add(name);
    if (formerNames.size() > MAX_FORMER_NAME_COUNT) {
      formerNames.remove(1);
    }
  }
}
