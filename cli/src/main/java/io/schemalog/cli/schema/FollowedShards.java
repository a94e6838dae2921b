package io.schemalog.cli.schema;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.rollout.script.MysqlInspection;
import io.schemalog.rollout.script.NameFolding;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.MysqlSettings;
import io.schemalog.sql.ddl.render.SqlText;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.script.MigrationScript;
import io.schemalog.sql.script.ScriptStatement;
import java.io.UncheckedIOException;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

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

  /** Returns why each of {@code tables} that unsaved DDL has renamed must be left alone. */
  Map<String, String> findUnsavedTables(ControlClient control, List<String> tables) {
    Map<String, String> reasons = new ConcurrentHashMap<>();
    Futures.forEachConcurrently(
        tables.isEmpty() ? List.<Integer>of() : listPendingShards(),
        MAX_CONCURRENT_INSPECTIONS,
        shard -> {
          try {
            for (String table :
                MysqlInspection.create(control, shard).fetchUnsavedNames(tables).keySet()) {
              reasons.put(
                  table,
                  "the MySQL primary of shard %d has renamed it, and that is not saved; repeat this command once a replica has caught up"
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

  /** Returns the rules under which a rollout would read {@code scripts} on the lowest shard. */
  DdlRules fetchScriptRules(ControlClient control, List<MigrationScript> scripts) {
    if (statuses.isEmpty()) {
      return createRules();
    }
    List<String> localTimes =
        scripts.stream()
            .flatMap(script -> script.getTableDdl().stream())
            .flatMap(FollowedShards::streamLocalTimes)
            .distinct()
            .map(LocalDateTime::toString)
            .toList();
    ControlResponse.Settings settings =
        control.callLeader(
            statuses.firstKey(),
            new ControlRequest.GetSettings(localTimes),
            ControlResponse.Settings.class);
    return DdlRules.forMysql(
        createRules().databaseCollation(),
        MysqlSettings.parse(settings.variables(), settings.offsetSeconds()));
  }

  private static Stream<LocalDateTime> streamLocalTimes(ScriptStatement statement) {
    try {
      return MysqlSettings.streamLocalTimes(DdlParser.parseStatement(statement.sql()));
    } catch (SqlException _) {
      // The replay reports it, with its file and line.
      return Stream.empty();
    }
  }

  /**
   * Returns the start of a shard's repair. Shards' databases can have one name, so it sets an
   * invalid {@code sql_mode}, and thereby fails, on a server that lacks the shard's transactions.
   */
  String formatPreamble(int shard) {
    return """
    -- Run this section alone, on the primary among %s.
    SET NAMES utf8mb4, time_zone = DEFAULT, explicit_defaults_for_timestamp = ON, sql_mode =
      IF(GTID_SUBSET('%s', @@GLOBAL.gtid_executed), 'STRICT_ALL_TABLES', 'this server is not in shard %d');
    USE %s;\
    """
        .formatted(
            mysql.shards().get(shard).servers(),
            requireNonNull(statuses.get(shard)).savedGtids(),
            shard,
            SqlText.quoteIdentifier(mysql.shards().get(shard).database()));
  }
}
