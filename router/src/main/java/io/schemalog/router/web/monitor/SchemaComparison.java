package io.schemalog.router.web.monitor;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.sql.drift.TableDrift;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * How a set of distinct catalogs differs. Immutable.
 *
 * @param versionCounts for every table, the number of its definitions that are not equivalent; its
 *     absence counts as one
 * @param aliasRollouts the ids of the rollouts whose old column names still exist
 */
public record SchemaComparison(
    Set<Catalog> catalogs,
    NavigableMap<String, Integer> versionCounts,
    SortedSet<String> aliasRollouts) {
  /** {@code versionCount} is 0 for a name that no shard has any longer. */
  public record Table(String name, int versionCount) {}

  /**
   * {@code catalogs} must iterate in the order of their first shards, as {@code status} compares.
   */
  static SchemaComparison compareCatalogs(Set<Catalog> catalogs, Placement placement) {
    Set<String> names = new HashSet<>();
    Set<TableDefinition> definitions = new HashSet<>();
    catalogs.forEach(catalog ->
        catalog.forEach((name, definition) -> {
          names.add(name);
          definitions.add(definition);
        }));
    SortedSet<String> aliasRollouts = new TreeSet<>();
    definitions.forEach(definition -> addAliasRollouts(definition, aliasRollouts));
    NavigableMap<String, Integer> versionCounts =
        TableDrift.countVariants(names, catalogs, Catalog::find);
    versionCounts.replaceAll(
        (table, count) -> count > 1 && placement.findHomeShard(table) >= 0 ? 1 : count);
    return new SchemaComparison(catalogs, versionCounts, aliasRollouts);
  }

  public List<String> listDifferingTables() {
    return versionCounts.entrySet().stream()
        .filter(entry -> entry.getValue() > 1)
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Returns the tables with {@code part} in their names, in any case: the exact name first, then
   * those that differ, and last those of {@code removedNames} that are no longer in use.
   */
  public List<Table> searchTables(String part, List<String> removedNames) {
    String lowerCasePart = part.strip().toLowerCase(Locale.ROOT);
    List<Table> differing = new ArrayList<>();
    List<Table> uniform = new ArrayList<>();
    versionCounts.forEach((name, versionCount) -> {
      if (name.toLowerCase(Locale.ROOT).contains(lowerCasePart)) {
        (versionCount > 1 ? differing : uniform).add(new Table(name, versionCount));
      }
    });
    differing.addAll(uniform);
    removedNames.stream()
        .filter(name -> name.toLowerCase(Locale.ROOT).contains(lowerCasePart))
        .filter(name -> !versionCounts.containsKey(name))
        .forEach(name -> differing.add(new Table(name, 0)));
    differing.sort(
        Comparator.comparing((Table table) -> !table.name().equalsIgnoreCase(part.strip()))
            .thenComparing(table -> !table.name().equals(part.strip())));
    return differing;
  }

  private static void addAliasRollouts(TableDefinition definition, Set<String> rolloutIds) {
    if (definition.hasAliases()) {
      for (Column column : definition.columns()) {
        if (column.alias() != null) {
          rolloutIds.add(column.alias().rolloutId());
        }
      }
    }
  }
}
