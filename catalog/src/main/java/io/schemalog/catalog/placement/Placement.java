package io.schemalog.catalog.placement;

import io.schemalog.catalog.value.WildcardSyntax;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The placement rules of a database, of which the first that matches a table applies. */
public record Placement(List<Entry> entries, int shardCount) {
  /** A rule for the tables whose names match one of {@code globs}. */
  public record Entry(List<String> globs, PlacementRule rule) {}

  /** No table has a rule, so each is expected on all shards. */
  public static final Placement NONE = new Placement(List.of(), 0);

  /** Routers compare a placement with itself for every statement. */
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Placement placement
            && shardCount == placement.shardCount
            && entries.equals(placement.entries));
  }

  @Override
  public int hashCode() {
    return Objects.hash(entries, shardCount);
  }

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

  /** Returns whether {@code other} puts every row of {@code table} on the same shards. */
  public boolean placesAlike(String table, Placement other) {
    PlacementRule rule = findRule(table);
    return Objects.equals(rule, other.findRule(table))
        && (shardCount == other.shardCount
            || rule == null
            || rule instanceof PlacementRule.OnShard);
  }

  /** Returns the distinct lookup functions of the rules. */
  public List<ShardFunction.Lookup> listLookups() {
    return entries.stream()
        .flatMap(entry ->
            entry.rule() instanceof PlacementRule.ByColumn(_, ShardFunction.Lookup lookup)
                ? Stream.of(lookup)
                : Stream.empty())
        .distinct()
        .toList();
  }

  /** Returns the only shard that has {@code table}, or -1. */
  public int findHomeShard(String table) {
    return findRule(table) instanceof PlacementRule.OnShard(int shard) ? shard : -1;
  }

  /** Returns those of {@code valuesByShard} whose shards are meant to have {@code table}. */
  public <V> NavigableMap<Integer, V> selectShards(
      String table, NavigableMap<Integer, V> valuesByShard) {
    int shard = findHomeShard(table);
    return shard < 0 ? valuesByShard : valuesByShard.subMap(shard, true, shard, true);
  }

  /**
   * Returns a former name of {@code table} whose rule put its rows on other shards than the rule of
   * its current name expects, or null if it has none.
   */
  public @Nullable String findConflictingName(String table, List<String> formerNames) {
    PlacementRule rule = findRule(table);
    for (String name : rule == null ? List.<String>of() : formerNames) {
      PlacementRule formerRule = findRule(name);
      if (formerRule != null && !formerRule.equals(rule) && !isOnlineCopy(name, table)) {
        return name;
      }
    }
    return null;
  }

  /** gh-ost, pt-online-schema-change and LHM fill such a copy from the same shard's table. */
  private static boolean isOnlineCopy(String name, String table) {
    return name.matches("_%1$s_gho|_+%1$s_new|lhmn_%1$s".formatted(Pattern.quote(table)));
  }
}
