package io.schemalog.tracker;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.TableDefinition;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The distinct definitions of each table in the shards' views, until a view changes. A rollout
 * changes many views a second, but leaves few distinct catalogs to search. Thread-safe.
 */
final class DistinctDefinitions {
  private final ClusterView cluster;
  private final Map<String, List<TableDefinition>> definitionsByTable = new ConcurrentHashMap<>();
  private volatile @Nullable List<Catalog> catalogs;

  DistinctDefinitions(ClusterView cluster) {
    this.cluster = cluster;
  }

  /** Returns the definitions in the order of their lowest shards. */
  List<TableDefinition> listDefinitions(String table) {
    List<TableDefinition> cached = definitionsByTable.get(table);
    if (cached != null) {
      return cached;
    }
    Set<TableDefinition> distinct = new LinkedHashSet<>();
    for (Catalog catalog : listCatalogs()) {
      TableDefinition definition = catalog.find(table);
      if (definition != null) {
        distinct.add(definition);
      }
    }
    List<TableDefinition> found = List.copyOf(distinct);
    if (!found.isEmpty()) {
      definitionsByTable.put(table, found);
    }
    return found;
  }

  private List<Catalog> listCatalogs() {
    List<Catalog> known = catalogs;
    if (known == null) {
      Set<Catalog> distinct = new LinkedHashSet<>();
      for (int shard = 0; shard < cluster.getShardCount(); shard++) {
        ShardView view = cluster.getShardView(shard);
        if (view != null) {
          distinct.add(view.catalog());
        }
      }
      known = List.copyOf(distinct);
      catalogs = known;
    }
    return known;
  }
}
