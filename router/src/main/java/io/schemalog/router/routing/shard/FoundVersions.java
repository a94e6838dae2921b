package io.schemalog.router.routing.shard;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.query.GuardFingerprint;
import io.schemalog.protocol.query.TableProvenance;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What executors have reported of tables on MySQL, beyond the views. The guard checks every use, so
 * an outdated entry costs only one more attempt. Owned by one event loop.
 */
public final class FoundVersions {
  private static final int MAX_TABLE_COUNT = 20_000;

  /**
   * What a primary had while the shard's view had {@code saved}.
   *
   * @param provenance null unless {@code definition} has its lineage
   */
  public record Entry(
      @Nullable TableDefinition saved,
      TableDefinition definition,
      @Nullable TableProvenance provenance) {}

  private record Key(int shard, String table) {}

  private final Map<Key, Entry> entries = new HashMap<>();
  private final Map<Fingerprint, Fingerprint> guardFingerprints = new HashMap<>();

  /** The first report for each table, which spares an entry for each shard that agrees. */
  private final Cache<String, TableProvenance> usualProvenances =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_TABLE_COUNT).build();

  /** Returns null if nothing differs from {@code saved}, the view's current definition. */
  public @Nullable Entry findEntry(int shard, String table, @Nullable TableDefinition saved) {
    Entry entry = entries.isEmpty() ? null : entries.get(new Key(shard, table));
    if (entry != null && !Objects.equals(entry.saved, saved)) {
      removeEntry(shard, table);
      return null;
    }
    return entry;
  }

  public Fingerprint getGuardFingerprint(TableDefinition definition) {
    if (guardFingerprints.size() > MAX_TABLE_COUNT) {
      guardFingerprints.clear();
    }
    return guardFingerprints.computeIfAbsent(
        definition.fingerprint(), _ -> GuardFingerprint.compute(definition));
  }

  public @Nullable TableProvenance findUsualProvenance(String table) {
    return usualProvenances.getIfPresent(table);
  }

  public void putEntry(int shard, String table, Entry entry) {
    TableProvenance provenance = entry.provenance;
    if (provenance != null
        && provenance.equals(usualProvenances.get(table, _ -> provenance))
        && entry.definition.equals(entry.saved)) {
      removeEntry(shard, table);
    } else {
      entries.put(new Key(shard, table), entry);
    }
  }

  public void removeEntry(int shard, String table) {
    entries.remove(new Key(shard, table));
  }
}
