package io.schemalog.cli.reconfigure;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.protocol.admin.ClusterSurvey;
import io.schemalog.rollout.MysqlDrift;
import io.schemalog.sql.drift.TableDrift;
import io.schemalog.sql.routing.ShardingKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The tables whose shards differ between two placements, as the shards' histories have them.
 *
 * @param tablesByShard has every shard of either placement
 */
record TableCheck(
    Placement source,
    Placement target,
    NavigableMap<Integer, Map<String, TableDefinition>> tablesByShard) {
  /** Waits for the histories to have MySQL's tables, and throws unless those fit {@code target}. */
  static TableCheck checkTables(ChangeContext context, Placement source, Placement target) {
    int shardCount = Math.max(source.shardCount(), target.shardCount());
    var _ = ChangeContext.mapShards(0, shardCount, context::awaitSaved);
    NavigableMap<Integer, Map<String, TableDefinition>> tables =
        ClusterSurvey.collect(context.control, context.getConfig())
            .tablesByShard()
            .headMap(shardCount, false);
    if (tables.size() < shardCount) {
      throw ChangeContext.createFailure(
          "only %d of %d shards have listed their tables".formatted(tables.size(), shardCount));
    }
    TableCheck check = new TableCheck(source, target, tables);
    ChangeContext.requireNoProblems(
        "a column has two names, which MySQL cannot give a new shard",
        target.shardCount() > source.shardCount() ? check.listAliases() : List.of(),
        "Complete or revert those rollouts, and repeat the command.");
    ChangeContext.requireNoProblems(
        "the tables do not fit the new placement",
        check.findProblems(context),
        "Create or change them directly on MySQL, or give them another rule, and repeat the command.");
    return check;
  }

  /**
   * Omits the tables without a rule in the target, which routers refuse, unless a shard is retired.
   */
  List<String> listChangedTables() {
    return tablesByShard.values().stream()
        .flatMap(tables -> tables.keySet().stream())
        .distinct()
        .filter(table -> !source.placesAlike(table, target))
        .filter(
            table -> target.findRule(table) != null || target.shardCount() < source.shardCount())
        .sorted()
        .toList();
  }

  /** Returns whether {@code placement} has rows of {@code table} on {@code shard}. */
  static boolean usesShard(Placement placement, String table, int shard) {
    return switch (placement.findRule(table)) {
      case null -> false;
      case PlacementRule.OnShard(int home) -> shard == home;
      default -> shard < placement.shardCount();
    };
  }

  private List<String> listAliases() {
    Set<String> aliases = new TreeSet<>();
    for (String table : listChangedTables()) {
      tablesByShard.values().stream()
          .flatMap(tables -> Stream.ofNullable(tables.get(table)))
          .flatMap(definition -> definition.columns().stream())
          .forEach(column -> {
            if (column.alias() != null) {
              aliases.add(
                  "%s.%s is also '%s' until 'rollout complete %s'"
                      .formatted(
                          table, column.name(), column.alias().name(), column.alias().rolloutId()));
            }
          });
    }
    return List.copyOf(aliases);
  }

  private List<String> findProblems(ChangeContext context) {
    List<String> problems = new ArrayList<>();
    List<TableDrift> drifts = new ArrayList<>();
    for (String table : listChangedTables()) {
      NavigableMap<Integer, Map<String, TableDefinition>> compared = new TreeMap<>();
      tablesByShard.forEach((shard, tables) -> {
        boolean isTarget = usesShard(target, table, shard);
        if (isTarget || (usesShard(source, table, shard) && tables.containsKey(table))) {
          compared.put(shard, tables);
        }
        if (isTarget) {
          checkTable(table, shard, tables, problems);
        }
      });
      compared.values().removeIf(tables -> !tables.containsKey(table));
      TableDrift drift = TableDrift.compareShards(table, compared, Map::get);
      if (drift.variants().size() > 1) {
        drifts.add(drift);
      }
    }
    Set<String> equalTables = MysqlDrift.create(context.control).findEqualTables(drifts);
    for (TableDrift drift : drifts) {
      if (!equalTables.contains(drift.table())) {
        problems.add(
            "table '%s' differs between the shards %s; see 'schema diff'"
                .formatted(
                    drift.table(),
                    drift.variants().stream().map(TableDrift.Variant::shards).toList()));
      }
    }
    return problems;
  }

  private void checkTable(
      String table, int shard, Map<String, TableDefinition> tables, List<String> problems) {
    if (!tables.containsKey(table)) {
      problems.add("shard %d lacks table '%s'".formatted(shard, table));
    } else if (target.findRule(table) instanceof PlacementRule.ByColumn rule) {
      try {
        var _ =
            ShardingKey.find(table, requireNonNull(tables.get(table)), rule, target.shardCount());
      } catch (SqlException e) {
        problems.add("shard " + shard + ": " + e.getMessage());
      }
    }
  }
}
