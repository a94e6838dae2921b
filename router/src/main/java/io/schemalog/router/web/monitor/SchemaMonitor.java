package io.schemalog.router.web.monitor;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.placement.Placement;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares the catalogs in the router's own views, again only after one of them has changed. */
public final class SchemaMonitor {
  /** The tables of the shards whose views are current. */
  public record Schemas(int comparedShardCount, SchemaComparison comparison) {}

  private @Nullable SchemaComparison comparison;

  public synchronized Schemas compareShards(List<ShardMonitor.Shard> shards, Placement placement) {
    Set<Catalog> catalogs = new LinkedHashSet<>();
    int comparedShardCount = 0;
    for (ShardMonitor.Shard shard : shards) {
      if (shard.currentView() != null) {
        catalogs.add(shard.currentView().catalog());
        comparedShardCount++;
      }
    }
    if (comparison == null || !comparison.catalogs().equals(catalogs)) {
      comparison = SchemaComparison.compareCatalogs(catalogs, placement);
    }
    return new Schemas(comparedShardCount, comparison);
  }
}
