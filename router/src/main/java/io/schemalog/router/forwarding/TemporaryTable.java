package io.schemalog.router.forwarding;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A session's temporary table, which exists on its reserved connection to {@code shard}.
 *
 * @param definition null if it is unreadable
 */
public record TemporaryTable(int shard, @Nullable TableDefinition definition) {
  /** Returns {@code placement} with a first rule for each of {@code tables}, by name. */
  static Placement addRules(Map<String, TemporaryTable> tables, Placement placement) {
    if (tables.isEmpty()) {
      return placement;
    }
    List<Placement.Entry> entries = new ArrayList<>();
    tables.forEach((name, table) -> {
      if (!name.matches("[^*?\\[\\\\]*")) {
        throw createRefusal(name, "whose name has a wildcard");
      }
      entries.add(new Placement.Entry(List.of(name), new PlacementRule.OnShard(table.shard())));
    });
    entries.addAll(placement.entries());
    return new Placement(entries, placement.shardCount());
  }

  TableDefinition getDefinition(String name) {
    if (definition == null) {
      throw createRefusal(name, "whose definition is unreadable");
    }
    return definition;
  }

  private static SqlException createRefusal(String name, String reason) {
    return ForwardingParser.createRefusal(
        "Routing a statement with other tables and the temporary table '%s', %s,"
            .formatted(name, reason));
  }
}
