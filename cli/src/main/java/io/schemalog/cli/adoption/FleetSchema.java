package io.schemalog.cli.adoption;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.catalog.placement.ShardFunction;
import io.schemalog.mysqlquery.pool.Pin;
import io.schemalog.mysqlquery.pool.SideEffects;
import io.schemalog.router.forwarding.ServerDefaults;
import io.schemalog.router.session.mysql.RoutingPreview;
import io.schemalog.sql.routing.RoutineBody;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The objects of all shards that could be read, as a router would see them. Thread-safe. */
final class FleetSchema implements RoutingPreview.Schema, AutoCloseable {
  private static final int MAX_CACHED_ENTRY_COUNT = 1 << 20;

  private final Placement placement;
  private final NavigableMap<Integer, ShardSchema> shards;
  private final Map<String, List<TableDefinition>> definitionsByTable = new HashMap<>();
  private final Set<String> serverDatabases = new HashSet<>();
  private final Set<String> views = new HashSet<>();
  private final Map<String, RoutineBody> functions = new HashMap<>();
  private final Map<String, SideEffects> sideEffects = new HashMap<>();
  private final Map<Key, Integer> lookupEntries = new HashMap<>();
  private final Map<Integer, MysqlSession> lookupSessions = new HashMap<>();

  /** {@code shards} is not empty. */
  FleetSchema(Placement placement, NavigableMap<Integer, ShardSchema> shards) {
    this.placement = placement;
    this.shards = shards;
    for (ShardSchema shard : shards.values()) {
      shard
          .tables()
          .forEach((table, definition) -> {
            List<TableDefinition> known =
                definitionsByTable.computeIfAbsent(table, _ -> new ArrayList<>());
            if (!known.contains(definition)) {
              known.add(definition);
            }
          });
      serverDatabases.addAll(shard.serverDatabases());
      views.addAll(shard.views());
      shard
          .functionBodies()
          .forEach((name, body) ->
              functions.merge(
                  name,
                  body.isEmpty() ? RoutineBody.UNKNOWN : RoutineBody.analyze(body),
                  RoutineBody::combine));
      shard
          .sideEffects()
          .forEach((table, effects) ->
              sideEffects.merge(
                  table, effects, (first, later) -> first.escape() == null ? later : first));
    }
  }

  Set<String> listTables() {
    return new TreeSet<>(definitionsByTable.keySet());
  }

  /** Omits the shards that could not be read. */
  List<Integer> listShardsWithout(String table) {
    return shards.entrySet().stream()
        .filter(shard -> !shard.getValue().tables().containsKey(table))
        .map(Map.Entry::getKey)
        .toList();
  }

  boolean hasDatabase(String name) {
    return serverDatabases.contains(name);
  }

  Stream<String> streamProgramBodies() {
    return shards.values().stream()
        .flatMap(shard ->
            Stream.concat(shard.triggerBodies().stream(), shard.functionBodies().values().stream()))
        .distinct();
  }

  @Override
  public ServerDefaults getDefaults() {
    return shards.firstEntry().getValue().defaults();
  }

  @Override
  public List<TableDefinition> listDefinitions(String table) {
    return definitionsByTable.getOrDefault(table, List.of());
  }

  @Override
  public boolean isView(String name) {
    return views.contains(name);
  }

  @Override
  public RoutineBody getFunctionBody(String name) {
    return functions.getOrDefault(
        name.toLowerCase(Locale.ROOT).replace("`", ""), RoutineBody.UNKNOWN);
  }

  @Override
  public @Nullable String findWriteRefusal(List<String> tables, BooleanSupplier onlyAddsRows) {
    for (int index = 0; index < tables.size(); index++) {
      String table = tables.get(index);
      SideEffects effects = sideEffects.get(table);
      if (!listDefinitions(table).stream().allMatch(TableDefinition::isInnodb)) {
        return Pin.describeEngineRefusal(table);
      } else if (effects != null
          && effects.escape() != null
          && effects.mayBeCaused(
              index,
              onlyAddsRows.getAsBoolean(),
              () ->
                  tables.stream()
                      .allMatch(
                          other -> placement.findRule(other) instanceof PlacementRule.Reference))) {
        return effects.escape();
      }
    }
    return null;
  }

  /** Reads the entry of {@code key} from its lookup table, without a lock. */
  @Override
  public synchronized int findShard(Key key) {
    if (lookupEntries.size() >= MAX_CACHED_ENTRY_COUNT) {
      lookupEntries.clear();
    }
    return lookupEntries.computeIfAbsent(key, this::queryEntry);
  }

  @Override
  public synchronized void close() throws SQLException {
    for (MysqlSession session : lookupSessions.values()) {
      session.close();
    }
  }

  private int queryEntry(Key key) {
    ShardFunction.Lookup lookup = key.function();
    int homeShard = Math.max(0, placement.findHomeShard(lookup.table()));
    ShardSchema shard = shards.get(homeShard);
    try {
      if (shard == null) {
        throw new SQLException("shard " + homeShard + " was not read");
      } else if (!lookupSessions.containsKey(homeShard)) {
        lookupSessions.put(homeShard, new MysqlSession(shard.connector()));
      }
      return lookupSessions
          .get(homeShard)
          .queryRows(
              "SELECT %1$s FROM %2$s.%3$s WHERE %4$s = %5$s AND %1$s BETWEEN 0 AND %6$d"
                  .formatted(
                      quoteIdentifier(lookup.shardColumn()),
                      quoteIdentifier(shard.database()),
                      quoteIdentifier(lookup.table()),
                      quoteIdentifier(lookup.keyColumn()),
                      key.value(),
                      placement.shardCount() - 1))
          .stream()
          .mapToInt(row -> new BigDecimal(row.getFirst()).intValue())
          .findFirst()
          .orElse(ABSENT);
    } catch (SQLException failure) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          "The lookup table '"
              + lookup.table()
              + "' is unreadable: "
              + TopologyMonitor.describeFailure(failure));
    }
  }
}
