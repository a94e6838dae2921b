package io.schemalog.sql.drift;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.TableEquivalence;
import io.schemalog.sql.ddl.render.DefinitionDiff;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How the shards' definitions of one table name differ. The commands, the metrics and the status
 * page all use this description.
 *
 * @param variants the groups of shards with equivalent definitions, in the order of their first
 *     shards
 */
public record TableDrift(String table, List<Variant> variants) {
  /** {@code definition} is that of the first of the {@code shards}, or null if they lack it. */
  public record Variant(@Nullable TableDefinition definition, List<Integer> shards) {}

  /** Compares {@code table} among {@code catalogs}, which are keyed by shard. */
  public static <C> TableDrift compareShards(
      String table,
      NavigableMap<Integer, C> catalogs,
      BiFunction<C, String, @Nullable TableDefinition> lookup) {
    Map<Optional<TableDefinition>, List<Integer>> shardsByDefinition = new LinkedHashMap<>();
    catalogs.forEach((shard, catalog) ->
        shardsByDefinition
            .computeIfAbsent(
                Optional.ofNullable(lookup.apply(catalog, table)), _ -> new ArrayList<>())
            .add(shard));
    return new TableDrift(
        table,
        groupEquivalent(shardsByDefinition.keySet()).stream()
            .map(group ->
                new Variant(
                    group.getFirst().orElse(null),
                    group.stream()
                        .flatMap(member -> requireNonNull(shardsByDefinition.get(member)).stream())
                        .sorted()
                        .toList()))
            .toList());
  }

  /** Returns the number of variants of each of {@code tables} among the distinct catalogs. */
  public static <C> NavigableMap<String, Integer> countVariants(
      Collection<String> tables,
      Collection<C> catalogs,
      BiFunction<C, String, @Nullable TableDefinition> lookup) {
    // Many tables share their definitions, and the test of equivalence is slow.
    Map<Set<Optional<TableDefinition>>, Integer> knownCounts = new HashMap<>();
    Function<Set<Optional<TableDefinition>>, Integer> counter =
        definitions -> groupEquivalent(definitions).size();
    NavigableMap<String, Integer> counts = new TreeMap<>();
    for (String table : tables) {
      Set<Optional<TableDefinition>> definitions = new LinkedHashSet<>();
      catalogs.forEach(
          catalog -> definitions.add(Optional.ofNullable(lookup.apply(catalog, table))));
      counts.put(table, knownCounts.computeIfAbsent(definitions, counter));
    }
    return counts;
  }

  /** Returns the names of the tables that are not equivalent in all {@code catalogs}, sorted. */
  public static List<String> listDifferingTables(
      Collection<Map<String, TableDefinition>> catalogs) {
    // Shards with equal catalogs share one map, and comparing maps by value is slow.
    Set<Map<String, TableDefinition>> distinct = Collections.newSetFromMap(new IdentityHashMap<>());
    distinct.addAll(catalogs);
    List<String> tables =
        distinct.stream().flatMap(catalog -> catalog.keySet().stream()).distinct().toList();
    return countVariants(tables, distinct, Map::get).entrySet().stream()
        .filter(entry -> entry.getValue() > 1)
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Returns the variant that most shards have, among those that have the table, or null if none has
   * it. Of equally large variants it is the first.
   */
  public @Nullable Variant findMajority() {
    return variants.stream()
        .filter(variant -> variant.definition() != null)
        .max(Comparator.comparingInt(variant -> variant.shards().size()))
        .orElse(null);
  }

  /** Describes what {@code variant} has in addition to the majority (+), and lacks (-). */
  public List<String> describeDifferences(Variant variant) {
    TableDefinition definition = variant.definition();
    return definition == null
        ? List.of()
        : DefinitionDiff.describeByName(
            requireNonNull(requireNonNull(findMajority()).definition()), definition);
  }

  /** Equivalence is not transitive, so a definition joins a group only if it fits every member. */
  private static List<List<Optional<TableDefinition>>> groupEquivalent(
      Collection<Optional<TableDefinition>> definitions) {
    List<List<Optional<TableDefinition>>> groups = new ArrayList<>();
    for (Optional<TableDefinition> definition : definitions) {
      groups.stream()
          .filter(group -> group.stream().allMatch(member -> areEquivalent(member, definition)))
          .findFirst()
          .ifPresentOrElse(
              group -> group.add(definition),
              () -> groups.add(new ArrayList<>(List.of(definition))));
    }
    return groups;
  }

  private static boolean areEquivalent(
      Optional<TableDefinition> first, Optional<TableDefinition> second) {
    return first.isPresent()
        && second.isPresent()
        && TableEquivalence.areEquivalent(first.get(), second.get());
  }
}
