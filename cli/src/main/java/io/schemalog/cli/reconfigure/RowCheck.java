package io.schemalog.cli.reconfigure;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.catalog.placement.ShardFunction;
import io.schemalog.sql.routing.ShardingKey;
import java.math.BigInteger;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds, on the MySQL primaries, the rows that a placement would not find. */
final class RowCheck {
  private static final int FETCH_SIZE = 1000;

  private final ChangeContext context;
  private final TableCheck tables;
  private final Placement target;
  private final List<String> changedTables;

  /** The entries of each lookup table, read at their first use. */
  private final Map<ShardFunction.Lookup, Map<Object, Long>> entries = new ConcurrentHashMap<>();

  /** For each reference table, its copy on shard 0. */
  private Map<String, List<String>> firstDigests = Map.of();

  RowCheck(ChangeContext context, TableCheck tables) {
    this.context = context;
    this.tables = tables;
    this.target = tables.target();
    this.changedTables = tables.listChangedTables();
  }

  /** Returns at most one problem for each table and shard. */
  List<String> findProblems() {
    firstDigests = context.queryPrimary(0, this::readFirstDigests);
    List<String> problems = new ArrayList<>();
    ChangeContext.mapShards(
            0,
            tables.tablesByShard().size(),
            shard -> context.queryPrimary(shard, session -> checkShard(session, shard)))
        .forEach(problems::addAll);
    if (target.shardCount() < tables.source().shardCount()) {
      target.listLookups().forEach(lookup -> problems.addAll(findRetiredEntries(lookup)));
    }
    return problems;
  }

  private Map<String, List<String>> readFirstDigests(MysqlSession session) throws SQLException {
    Map<String, List<String>> digests = new HashMap<>();
    for (String table : changedTables) {
      if (target.findRule(table) instanceof PlacementRule.Reference) {
        digests.put(table, computeDigest(session, 0, table));
      }
    }
    return digests;
  }

  private List<String> checkShard(MysqlSession session, int shard) throws SQLException {
    List<String> problems = new ArrayList<>();
    for (String table : changedTables) {
      context.progress.report(
          "Checking the rows of table '%s' on shard %d".formatted(table, shard));
      String problem =
          findDefinition(shard, table) == null ? null : findProblem(session, shard, table);
      if (problem != null) {
        problems.add("shard %d: table '%s' %s".formatted(shard, table, problem));
      }
    }
    return problems;
  }

  private @Nullable String findProblem(MysqlSession session, int shard, String table)
      throws SQLException {
    PlacementRule former = tables.source().findRule(table);
    PlacementRule rule = target.findRule(table);
    boolean wasUsed = TableCheck.usesShard(tables.source(), table, shard);
    if (!TableCheck.usesShard(target, table, shard)) {
      // Copies of a reference table hold nothing that shard 0 lacks. Routers refuse a table without
      // a rule.
      boolean mayKeepRows =
          (former instanceof PlacementRule.Reference && !(rule instanceof PlacementRule.ByColumn))
              || (rule == null && shard < target.shardCount())
              || (former != null && !wasUsed);
      return mayKeepRows
              || session
                  .queryRows("SELECT 1 FROM " + quoteTable(shard, table) + " LIMIT 1")
                  .isEmpty()
          ? null
          : "has rows, and the new placement puts none there";
    }
    if (wasUsed && requireNonNull(rule).equals(former) && !dependsOnShardCount(rule)) {
      return null;
    }
    return switch (requireNonNull(rule)) {
      case PlacementRule.OnShard _ -> null;
      case PlacementRule.Reference _ ->
          shard == 0 || computeDigest(session, shard, table).equals(firstDigests.get(table))
              ? null
              : "is a reference table, and has other rows than on shard 0";
      case PlacementRule.ByColumn byColumn ->
          findMisplacedValue(
              session,
              shard,
              ShardingKey.find(
                  table,
                  requireNonNull(findDefinition(shard, table)),
                  byColumn,
                  target.shardCount()));
    };
  }

  private static boolean dependsOnShardCount(PlacementRule rule) {
    return rule instanceof PlacementRule.ByColumn(_, ShardFunction function)
        && !(function instanceof ShardFunction.Lookup);
  }

  /** A value without a shard is searched on all, so it may be on any. */
  private @Nullable String findMisplacedValue(MysqlSession session, int shard, ShardingKey key)
      throws SQLException {
    ColumnType type = key.column().type();
    try (Statement statement = session.getConnection().createStatement()) {
      statement.setFetchSize(FETCH_SIZE);
      ResultSet values =
          statement.executeQuery(
              "SELECT DISTINCT %1$s FROM %2$s WHERE %1$s IS NOT NULL"
                  .formatted(quoteIdentifier(key.column().name()), quoteTable(shard, key.table())));
      while (values.next()) {
        Object value =
            switch (type.family()) {
              case INTEGER -> parseInteger(values.getString(1));
              case STRING -> values.getString(1);
              default -> values.getBytes(1);
            };
        Long home =
            key.function() instanceof ShardFunction.Lookup lookup
                ? getEntries(lookup).get(value)
                : Long.valueOf(key.function().computeShard(value, type, target.shardCount()));
        if (home == null || (home != shard && home != ShardFunction.NO_SHARD)) {
          return "has rows with %s = %s, which %s"
              .formatted(
                  key.column().name(),
                  value instanceof byte[] bytes ? "0x" + HexFormat.of().formatHex(bytes) : value,
                  home == null ? "has no lookup entry" : "belong on shard " + home);
        }
      }
      return null;
    }
  }

  private List<String> findRetiredEntries(ShardFunction.Lookup lookup) {
    return getEntries(lookup).entrySet().stream()
        .filter(entry -> entry.getValue() >= target.shardCount())
        .limit(1)
        .map(entry ->
            "the lookup table '%s' gives the shard %d for the key %s"
                .formatted(lookup.table(), entry.getValue(), entry.getKey()))
        .toList();
  }

  private Map<Object, Long> getEntries(ShardFunction.Lookup lookup) {
    return entries.computeIfAbsent(lookup, this::readEntries);
  }

  private Map<Object, Long> readEntries(ShardFunction.Lookup lookup) {
    int shard = Math.max(0, target.findHomeShard(lookup.table()));
    String query =
        "SELECT %1$s, %2$s FROM %3$s WHERE %1$s IS NOT NULL AND %2$s >= 0"
            .formatted(
                quoteIdentifier(lookup.keyColumn()),
                quoteIdentifier(lookup.shardColumn()),
                quoteTable(shard, lookup.table()));
    Map<Object, Long> shardsByKey = new HashMap<>();
    context
        .queryPrimary(shard, session -> session.queryRows(query))
        .forEach(
            row -> shardsByKey.put(parseInteger(row.getFirst()), Long.parseLong(row.getLast())));
    return shardsByKey;
  }

  private static Object parseInteger(String text) {
    return Values.fromInteger(new BigInteger(text));
  }

  /** {@code CHECKSUM TABLE} depends on the row format and on MySQL's version. */
  private List<String> computeDigest(MysqlSession session, int shard, String table)
      throws SQLException {
    String row =
        requireNonNull(findDefinition(shard, table)).columns().stream()
            .map(Column::name)
            .sorted(String.CASE_INSENSITIVE_ORDER)
            .map(name -> "IFNULL(SHA2(CAST(" + quoteIdentifier(name) + " AS BINARY), 256), '-')")
            .collect(joining(", ", "CONCAT(", ")"));
    return session
        .queryRows(
            "SELECT COUNT(*), SUM(CAST(CONV(LEFT(SHA2(%s, 256), 15), 16, 10) AS UNSIGNED)) FROM %s"
                .formatted(row, quoteTable(shard, table)))
        .getFirst();
  }

  private @Nullable TableDefinition findDefinition(int shard, String table) {
    return requireNonNull(tables.tablesByShard().get(shard)).get(table);
  }

  private String quoteTable(int shard, String table) {
    return quoteIdentifier(context.getSources().shards().get(shard).database())
        + "."
        + quoteIdentifier(table);
  }
}
