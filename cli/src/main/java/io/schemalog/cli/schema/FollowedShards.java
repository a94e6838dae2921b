package io.schemalog.cli.schema;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.rollout.MysqlInspection;
import io.schemalog.rollout.NameFolding;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.render.SqlText;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;

/** The shards that follow MySQL now. The history of any other may differ from its database. */
record FollowedShards(MysqlSources mysql, NavigableMap<Integer, SourceStatus> statuses) {
  private static final int MAX_CONCURRENT_INSPECTIONS = 32;

  static FollowedShards collect(ControlClient control, ClusterConfig config, MysqlSources mysql) {
    NavigableMap<Integer, SourceStatus> statuses =
        control.getSourceStatuses(config.servers().stream().map(NodeConfig::name).toList());
    statuses.values().removeIf(status -> status.state() != SourceStatus.State.FOLLOWING);
    return new FollowedShards(mysql, statuses);
  }

  /** Returns whether all of these shards are known to have {@code lower_case_table_names}. */
  boolean foldsNames(ControlClient control) {
    return !statuses.isEmpty()
        && statuses.keySet().stream().allMatch(shard -> NameFolding.foldsNames(control, shard));
  }

  /**
   * Returns why each of {@code tables} whose history may be behind a MySQL primary must be left
   * alone.
   */
  Map<String, String> findUnsavedTables(ControlClient control, List<String> tables) {
    Map<String, String> reasons = new ConcurrentHashMap<>();
    Futures.forEachConcurrently(
        tables.isEmpty() ? List.<Integer>of() : listPendingShards(),
        MAX_CONCURRENT_INSPECTIONS,
        shard -> {
          try {
            for (String table : MysqlInspection.create(control, shard).findUnsavedTables(tables)) {
              reasons.put(
                  table,
                  "the MySQL primary of shard %d may have DDL for it that is not saved; repeat this command once a replica has caught up, and all servers run this release"
                      .formatted(shard));
            }
          } catch (UncheckedIOException failure) {
            tables.forEach(
                table -> reasons.put(table, "it may have unsaved DDL; " + failure.getMessage()));
          }
        });
    return reasons;
  }

  /** Returns the shards whose primary has transactions that the history lacks. */
  List<Integer> listPendingShards() {
    return statuses.entrySet().stream()
        .filter(entry -> !entry.getValue().pendingGtids().isEmpty())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns rules that give a table without a collation that of the lowest shard's database. */
  DdlRules createRules() {
    return statuses.values().stream()
        .map(SourceStatus::databaseCollation)
        .filter(name -> !name.isEmpty())
        .findFirst()
        .map(name -> DdlRules.forMysql(new Collation(name)))
        .orElse(DdlRules.OFFLINE);
  }

  /**
   * Returns the start of a shard's repair. Every shard's database has the same name, so it sets an
   * invalid {@code sql_mode}, and thereby fails, on a server that lacks the shard's transactions.
   */
  String formatPreamble(int shard) {
    return """
    -- Run this section alone, on the primary among %s.
    SET NAMES utf8mb4, time_zone = '+00:00', explicit_defaults_for_timestamp = ON, sql_mode =
      IF(GTID_SUBSET('%s', @@GLOBAL.gtid_executed), 'STRICT_ALL_TABLES', 'this server is not in shard %d');
    USE %s;\
    """
        .formatted(
            mysql.shards().get(shard),
            requireNonNull(statuses.get(shard)).savedGtids(),
            shard,
            SqlText.quoteIdentifier(mysql.database()));
  }
}
