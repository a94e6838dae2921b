package io.schemalog.catalog.identity;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Keeps a rename on one shard visible to the others. A column can be the same as another shard's by
 * its name alone, as after a DROP and a separate ADD. Its own lineage would then lose that relation
 * at a rename back to its previous name, or once its name is used again.
 */
public final class RenameAlignment {
  private RenameAlignment() {}

  /**
   * Returns the alignment against which to resolve the statement of {@code changes} again.
   *
   * @param tables what {@code changes} were resolved against
   * @param definitionSource returns the definitions that the shards have for a table name
   */
  public static ColumnAlignment computeAlignment(
      Map<String, TableVersion> tables,
      List<TableChange> changes,
      Function<String, List<TableDefinition>> definitionSource) {
    ColumnAlignment alignment = new ColumnAlignment(Map.of(), new HashMap<>());
    for (TableChange change : changes) {
      if (!(change instanceof TableChange.Alter alter)) {
        continue;
      }
      TableDefinition before = requireNonNull(tables.get(alter.sourceName())).definition();
      Map<String, ColumnLineage> replacements = new HashMap<>();
      for (Column column : before.columns()) {
        Column renamed = alter.definition().findColumnById(column.id());
        if (renamed != null && !renamed.name().equalsIgnoreCase(column.name())) {
          List<Column> counterparts =
              listCounterparts(column, before, definitionSource.apply(alter.sourceName()));
          ColumnLineage lineage = extendLineage(column, renamed, counterparts);
          if (!lineage.equals(column.lineage())) {
            replacements.put(column.name(), lineage);
          }
        }
      }
      if (!replacements.isEmpty()) {
        alignment.lineages().put(alter.sourceName(), Map.of(before.fingerprint(), replacements));
      }
    }
    return alignment;
  }

  /** Returns the columns of {@code others} that are now the same as {@code column}. */
  private static List<Column> listCounterparts(
      Column column, TableDefinition definition, List<TableDefinition> others) {
    List<Column> counterparts = new ArrayList<>();
    for (TableDefinition other : others) {
      Column counterpart = other.findColumn(column.name());
      if (counterpart != null
          && ColumnCorrespondence.between(definition, other).findConflict(column) == null) {
        counterparts.add(counterpart);
      }
    }
    return counterparts;
  }

  private static ColumnLineage extendLineage(
      Column column, Column renamed, List<Column> counterparts) {
    ColumnLineage lineage = column.lineage();
    int generation = lineage.generation();
    boolean losesRelation = false;
    for (Column counterpart : counterparts) {
      generation = Math.max(generation, counterpart.lineage().generation());
      losesRelation |=
          Lineages.listNames(renamed).stream().noneMatch(Lineages.listNames(counterpart)::contains);
    }
    return losesRelation || generation != lineage.generation()
        ? Lineages.retainCurrentName(column, generation)
        : lineage;
  }
}
