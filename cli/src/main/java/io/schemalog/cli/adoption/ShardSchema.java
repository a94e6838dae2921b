package io.schemalog.cli.adoption;

import io.schemalog.binlog.schema.FirstDefinitions;
import io.schemalog.binlog.schema.ViewNames;
import io.schemalog.binlog.source.MysqlConnector;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysqlquery.pool.SideEffectWalk;
import io.schemalog.mysqlquery.pool.SideEffects;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.router.forwarding.ServerDefaults;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The objects of one shard's database, read without a lock.
 *
 * @param functionBodies by lower-case name; empty where the account cannot see one
 * @param sideEffects of the tables that have triggers or cascades, if there are several shards
 */
record ShardSchema(
    MysqlConnector connector,
    String database,
    List<String> serverDatabases,
    ServerDefaults defaults,
    Map<String, TableDefinition> tables,
    Set<String> views,
    Map<String, String> functionBodies,
    List<String> triggerBodies,
    Map<String, SideEffects> sideEffects) {
  private static final String SIDE_EFFECT_QUERY =
      """
      SELECT event_object_table FROM information_schema.triggers WHERE event_object_schema = ?
      UNION SELECT referenced_table_name FROM information_schema.referential_constraints
      WHERE unique_constraint_schema = ? AND (update_rule IN ('CASCADE', 'SET NULL') OR delete_rule IN ('CASCADE', 'SET NULL'))\
      """;

  /** {@code interner} makes the shards share their equal definitions. */
  static ShardSchema read(
      MysqlConnector connector,
      MysqlSources sources,
      String database,
      UnaryOperator<TableDefinition> interner)
      throws SQLException, UnfollowableException {
    try (MysqlSession session = new MysqlSession(connector)) {
      Map<String, TableDefinition> tables =
          FirstDefinitions.readTables(session, database, new ServerFacts(connector));
      tables.replaceAll((_, definition) -> interner.apply(definition));
      Map<String, String> functionBodies = new HashMap<>();
      session
          .queryRows(
              "SELECT routine_name, routine_definition FROM information_schema.routines WHERE routine_schema = ? AND routine_type = 'FUNCTION'",
              database)
          .forEach(
              row -> functionBodies.put(row.getFirst().toLowerCase(Locale.ROOT), row.getLast()));
      Map<String, SideEffects> sideEffects = new HashMap<>();
      for (List<String> row :
          sources.shards().size() == 1
              ? List.<List<String>>of()
              : session.queryRows(SIDE_EFFECT_QUERY, database, database)) {
        String table = row.getFirst();
        sideEffects.put(
            table,
            SideEffectWalk.inspectTable(
                table, sources, database, tables::get, session::queryLabeledRows));
      }
      return new ShardSchema(
          connector,
          database,
          session.queryRows("SHOW DATABASES").stream().map(List::getFirst).toList(),
          ServerDefaults.fromRow(
              new ArrayList<>(session.queryRows(ServerDefaults.QUERY).getFirst())),
          tables,
          ViewNames.queryNames(session, database),
          functionBodies,
          session
              .queryRows(
                  "SELECT action_statement FROM information_schema.triggers WHERE trigger_schema = ?",
                  database)
              .stream()
              .map(List::getFirst)
              .toList(),
          sideEffects);
    }
  }
}
