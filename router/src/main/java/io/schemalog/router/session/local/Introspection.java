package io.schemalog.router.session.local;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.router.metadata.SchemaSnapshot;
import io.schemalog.router.routing.Target;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.sql.ddl.render.ColumnDescription;
import io.schemalog.sql.ddl.render.CreateTableText;
import io.schemalog.tracker.ClusterView;
import io.schemalog.tracker.ServerStatus;
import io.schemalog.tracker.ShardStatus;
import io.schemalog.tracker.ShardView;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Answers the SHOW statements about tables and shards from the router's views. */
public final class Introspection {
  private Introspection() {}

  public static LocalResult listDatabases(String database, SessionStatement.ShowDatabases show) {
    LocalResult result = new LocalResult(show.labels());
    return show.filter().test(database) ? result.addRow(database) : result;
  }

  public static LocalResult listShardVersions(
      ClusterView view, SessionStatement.ShowShardVersions show) {
    LocalResult result = new LocalResult(show.labels());
    for (int shard = 0; shard < view.getShardCount(); shard++) {
      boolean connected = view.isConnected(shard);
      ShardView shardView = view.getShardView(shard);
      ShardStatus status = view.getShardStatus(shard);
      ServerStatus primary = status.primary();
      result.addRow(
          (long) shard,
          shardView == null ? null : shardView.position().toString(),
          shardView == null ? null : shardView.catalog().hash().toString(),
          primary == null ? null : primary.node().toString(),
          connected ? 1L : 0L);
    }
    return result;
  }

  /** Lists the tables that any of the target's shards has. */
  public static LocalResult listTables(SchemaSnapshot snapshot, SessionStatement.ShowTables show) {
    LocalResult result = new LocalResult(show.labels());
    for (String name : snapshot.listTableNames(show.filter())) {
      result.addRow(show.full() ? new Object[] {name, "BASE TABLE"} : new Object[] {name});
    }
    return result;
  }

  public static LocalResult listColumns(
      SchemaSnapshot snapshot, String database, SessionStatement.ShowColumns show) {
    LocalResult result = new LocalResult(show.labels());
    for (ColumnDescription column :
        ColumnDescription.describeColumns(getTable(snapshot, database, show.table().name()))) {
      if (!show.filter().test(column.field())) {
        continue;
      }
      if (show.full()) {
        result.addRow(
            column.field(),
            column.type(),
            column.collation(),
            column.nullable(),
            column.key(),
            column.defaultValue(),
            column.extra(),
            "select,insert,update",
            column.comment());
      } else {
        result.addRow(
            column.field(),
            column.type(),
            column.nullable(),
            column.key(),
            column.defaultValue(),
            column.extra());
      }
    }
    return result;
  }

  public static LocalResult showCreateTable(
      SchemaSnapshot snapshot, String database, SessionStatement.ShowCreateTable show) {
    String table = show.table().name();
    return new LocalResult(show.labels())
        .addRow(table, CreateTableText.format(table, getTable(snapshot, database, table)));
  }

  private static TableDefinition getTable(SchemaSnapshot snapshot, String database, String table) {
    TableDefinition definition = snapshot.findTable(table);
    if (definition == null) {
      throw RoutingErrors.createNoSuchTable(database, table);
    }
    return definition.withVisibleNames();
  }

  public static SchemaSnapshot createSnapshot(ClusterView view, String database, Target target) {
    Set<Catalog> catalogs = new LinkedHashSet<>();
    for (int shard : target.listShards(view.getShardCount())) {
      ShardView shardView = view.getShardView(shard);
      if (shardView != null) {
        catalogs.add(shardView.catalog());
      }
    }
    return new SchemaSnapshot(target.formatName(database), List.copyOf(catalogs));
  }
}
