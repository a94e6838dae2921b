package io.schemalog.router.routing;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.TableIdentity;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The MySQL shards on which a transaction has used each table, and the versions that it has read
 * there. Its metadata locks keep those from changing.
 */
public final class UsedVersions {
  /** A table on one shard, with the lineages of its columns. */
  public record Version(TableDefinition definition, TableIdentity identity) {}

  private record Key(String table, int shard) {}

  private final Map<String, BitSet> shardsByTable = new HashMap<>(0);
  private final Map<Key, Version> versions = new HashMap<>(0);

  /** Returns the shards of {@code table}, to which the caller adds. */
  public BitSet getShards(String table) {
    return shardsByTable.computeIfAbsent(table, _ -> new BitSet());
  }

  public @Nullable Version findVersion(String table, int shard) {
    return versions.get(new Key(table, shard));
  }

  public void putVersion(String table, int shard, Version version) {
    versions.put(new Key(table, shard), version);
  }

  /** Called when metadata locks may be released, as by a rollback to a savepoint. */
  public void discardVersions() {
    versions.clear();
  }
}
