package io.schemalog.catalog.placement;

import io.schemalog.catalog.value.WildcardSyntax;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The placement rules of a database, of which the first that matches a table applies. */
public record Placement(List<Entry> entries, int shardCount) {
  /** A rule for the tables whose names match one of {@code globs}. */
  public record Entry(List<String> globs, PlacementRule rule) {}

  /** Returns the rule of {@code table}. With one shard, every table is on that shard. */
  public @Nullable PlacementRule findRule(String table) {
    if (shardCount == 1) {
      return new PlacementRule.OnShard(0);
    }
    for (Entry entry : entries) {
      for (String glob : entry.globs()) {
        if (WildcardSyntax.GLOB.matches(glob, table)) {
          return entry.rule();
        }
      }
    }
    return null;
  }
}
