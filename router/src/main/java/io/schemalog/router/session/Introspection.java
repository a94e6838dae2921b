package io.schemalog.router.session;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.router.routing.RoutingContext;
import io.schemalog.router.routing.RoutingErrors;
import io.schemalog.router.routing.Target;
import io.schemalog.sql.ddl.render.ColumnDescription;
import io.schemalog.sql.ddl.render.CreateTableText;
import io.schemalog.tracker.ClusterView;
import io.schemalog.tracker.ServerStatus;
import io.schemalog.tracker.ShardStatus;
import io.schemalog.tracker.ShardView;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeSet;

/** Answers the SHOW statements about tables and shards from the router's views. */
final class Introspection {
  private final ClusterView view;

  Introspection(RoutingContext context) {
    this.view = context.tracker().view();
  }

  static LocalResult listDatabases(SessionStatement.ShowDatabases show) {
    LocalResult result = new LocalResult(show.labels());
    return show.filter().test(ClusterDirectory.DATABASE)
        ? result.addRow(ClusterDirectory.DATABASE)
        : result;
  }

  LocalResult listShardVersions(SessionStatement.ShowShardVersions show) {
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
  LocalResult listTables(Target target, SessionStatement.ShowTables show) {
    Set<String> names = new TreeSet<>();
    Catalog first = null;
    for (Catalog catalog : listCatalogs(target)) {
      if (first == null) {
        first = catalog;
        catalog.forEach((name, _) -> names.add(name));
      } else {
        names.addAll(first.findDifferences(catalog));
      }
    }
    LocalResult result = new LocalResult(show.labels());
    for (String name : names) {
      if (show.filter().test(name)) {
        result.addRow(show.full() ? new Object[] {name, "BASE TABLE"} : new Object[] {name});
      }
    }
    return result;
  }

  LocalResult listColumns(Target target, SessionStatement.ShowColumns show) {
    LocalResult result = new LocalResult(show.labels());
    for (ColumnDescription column :
        ColumnDescription.describeColumns(getTable(target, show.table().name()))) {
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

  LocalResult showCreateTable(Target target, SessionStatement.ShowCreateTable show) {
    String table = show.table().name();
    return new LocalResult(show.labels())
        .addRow(table, CreateTableText.format(table, getTable(target, table)));
  }

  /** Returns the definition on the first of the target's shards that has the table. */
  private TableDefinition getTable(Target target, String table) {
    for (Catalog catalog : listCatalogs(target)) {
      TableDefinition definition = catalog.find(table);
      if (definition != null) {
        return definition.withVisibleNames();
      }
    }
    throw RoutingErrors.createNoSuchTable(table);
  }

  Set<Catalog> listCatalogs(Target target) {
    Set<Catalog> catalogs = new LinkedHashSet<>();
    for (int shard : target.listShards(view.getShardCount())) {
      ShardView shardView = view.getShardView(shard);
      if (shardView != null) {
        catalogs.add(shardView.catalog());
      }
    }
    return catalogs;
  }
}
