package io.schemalog.mysqlquery.pool;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysqlquery.connection.DatabaseAlias;
import io.schemalog.protocol.cluster.MysqlSources;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One shard's database, on servers that other shards may share. Owned by the event loop. */
public final class ShardDatabase {
  final String name;
  final String clientName;

  /** Null if clients use its own name. */
  final @Nullable DatabaseAlias alias;

  /** Returns a table's saved definition, which only triggers and cascades need. */
  final Function<String, @Nullable TableDefinition> history;

  private final int shard;
  private Set<String> otherNames = Set.of();
  private @Nullable MysqlSources sources;

  public ShardDatabase(
      MysqlSources sources, int shard, Function<String, @Nullable TableDefinition> history) {
    this.name = sources.shards().get(shard).database();
    this.clientName = sources.database();
    this.alias = name.equals(clientName) ? null : new DatabaseAlias(name, clientName);
    this.history = history;
    this.shard = shard;
    updateSources(sources);
  }

  /** Records which other shards are on its servers. Cheap if {@code current} is not new. */
  @SuppressWarnings("ReferenceEquality")
  public void updateSources(MysqlSources current) {
    if (current != sources) {
      sources = current;
      otherNames = current.listOtherDatabases(shard);
    }
  }

  /** Returns whether {@code database} is that of another shard on the same servers. */
  boolean isOtherShard(String database) {
    return !otherNames.isEmpty() && otherNames.contains(database.toLowerCase(Locale.ROOT));
  }

  boolean sharesServers() {
    return !otherNames.isEmpty();
  }

  /** Returns whether a client's statement can be sent as it is. */
  boolean isPlain() {
    return alias == null && otherNames.isEmpty();
  }
}
