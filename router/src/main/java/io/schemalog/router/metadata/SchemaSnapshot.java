package io.schemalog.router.metadata;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.cluster.BlockingCalls;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tables that one query sees.
 *
 * @param databaseName the session's database, such as {@code orders} or {@code orders:17}
 * @param catalogs the distinct catalogs of that database's shards, in shard order
 */
public record SchemaSnapshot(String databaseName, List<Catalog> catalogs) {
  public SchemaSnapshot {
    catalogs = List.copyOf(catalogs);
  }

  /** Returns the sorted names of the tables that any shard has and {@code filter} accepts. */
  public NavigableSet<String> listTableNames(Predicate<String> filter) {
    BlockingCalls.assertOffEventLoop();
    NavigableSet<String> names = new TreeSet<>();
    if (!catalogs.isEmpty()) {
      Catalog first = catalogs.getFirst();
      first.forEach((name, _) -> {
        if (filter.test(name)) {
          names.add(name);
        }
      });
      catalogs.forEach(
          catalog -> first.findDifferences(catalog).stream().filter(filter).forEach(names::add));
    }
    return names;
  }

  /** Returns the definition on the first shard that has {@code table}. */
  public @Nullable TableDefinition findTable(String table) {
    for (Catalog catalog : catalogs) {
      TableDefinition definition = catalog.find(table);
      if (definition != null) {
        return definition;
      }
    }
    return null;
  }

  /** Returns whether some shard lacks {@code table} or has another definition of it. */
  boolean differsBetweenShards(String table) {
    TableDefinition first = findTable(table);
    return catalogs.stream().anyMatch(catalog -> !Objects.equals(catalog.find(table), first));
  }
}
