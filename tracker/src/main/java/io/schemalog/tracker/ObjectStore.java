package io.schemalog.tracker;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.CatalogManifest;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.tracker.TrackerMessage.Fetched;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One subscriber's catalog subtrees and definitions, by hash. All shard views are built from it, so
 * they share whatever is equal, whichever changes brought them there. Unused objects are found by
 * marking rather than by weak references, which keeps a simulation deterministic.
 */
final class ObjectStore {
  /**
   * Unused definitions are kept up to this count, for replicas that lag and for changes that
   * revert.
   */
  private static final int SPARE_DEFINITION_COUNT = 4096;

  /** The same limit for their estimated size. */
  private static final long SPARE_DEFINITION_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** Holds the catalogs that every shard announces while 10,000 tables are altered. */
  private static final int SPARE_SUBTREE_COUNT = 16_384;

  /** Read by query threads through {@link ClusterView}. */
  private final Map<Fingerprint, TableDefinition> definitions = new ConcurrentHashMap<>();

  /** The keys of {@link #definitions}, by {@link CompactDelta#getPrefix}. */
  private final Map<Long, Fingerprint> fingerprintsByPrefix = new HashMap<>();

  /** Fetched nodes whose children or definitions are still missing. */
  private final Map<Fingerprint, CatalogManifest> manifests = new HashMap<>();

  private Map<Fingerprint, Catalog> subtrees =
      new HashMap<>(Map.of(Catalog.EMPTY.hash(), Catalog.EMPTY));
  private int subtreeLimit = SPARE_SUBTREE_COUNT;
  private int definitionLimit = SPARE_DEFINITION_COUNT;

  /** The size of the definitions that were added since unused ones were last dropped. */
  private long addedDefinitionBytes;

  Map<Fingerprint, TableDefinition> getDefinitions() {
    return definitions;
  }

  /** Files objects under the hashes of their content, so a wrong reply can satisfy no request. */
  void add(Fetched reply) {
    for (TableDefinition definition : reply.definitions()) {
      if (definitions.put(definition.fingerprint(), definition) == null) {
        addedDefinitionBytes += definition.estimateHeapBytes();
      }
      fingerprintsByPrefix.put(
          CompactDelta.getPrefix(definition.fingerprint()), definition.fingerprint());
    }
    for (CatalogManifest manifest : reply.manifests()) {
      manifests.put(manifest.computeHash(), manifest);
    }
  }

  @Nullable Fingerprint findFingerprint(long prefix) {
    return fingerprintsByPrefix.get(prefix);
  }

  boolean contains(Fingerprint hash) {
    return definitions.containsKey(hash)
        || manifests.containsKey(hash)
        || subtrees.containsKey(hash);
  }

  @Nullable TableDefinition resolveDefinition(Fingerprint fingerprint, MissingObjects missing) {
    TableDefinition definition = definitions.get(fingerprint);
    if (definition == null) {
      missing.addDefinition(fingerprint);
    }
    return definition;
  }

  /** Returns the subtree {@code hash}, or null after adding what it lacks to {@code missing}. */
  @Nullable Catalog resolveSubtree(Fingerprint hash, MissingObjects missing) {
    Catalog subtree = subtrees.get(hash);
    if (subtree != null) {
      return subtree;
    }
    CatalogManifest manifest = manifests.get(hash);
    if (manifest == null) {
      missing.addSubtree(hash);
      return null;
    }
    boolean complete = true;
    for (Fingerprint reference : manifest.references()) {
      if (missing.isFull()) {
        return null;
      }
      complete &=
          manifest.isBranch()
              ? resolveSubtree(reference, missing) != null
              : resolveDefinition(reference, missing) != null;
    }
    if (!complete) {
      return null;
    }
    subtree =
        Catalog.assemble(
            manifest,
            child -> requireNonNull(subtrees.get(child)),
            fingerprint -> requireNonNull(definitions.get(fingerprint)));
    subtrees.put(hash, subtree);
    manifests.remove(hash);
    return subtree;
  }

  /**
   * Returns {@code base} after the delta, or null after adding what it lacks to {@code missing}.
   */
  @Nullable Catalog resolveDelta(Catalog base, TrackerMessage.Delta delta, MissingObjects missing) {
    // During a rollout, every shard but the first arrives at a catalog that is already here.
    Catalog catalog = subtrees.get(delta.catalogHash());
    if (catalog != null) {
      return catalog;
    }
    for (TableDelta table : delta.tables()) {
      if (table.fingerprint() != null) {
        resolveDefinition(table.fingerprint(), missing);
      }
    }
    if (!missing.isEmpty()) {
      return null;
    }
    catalog = base;
    for (TableDelta table : delta.tables()) {
      catalog =
          catalog.with(
              table.name(),
              table.fingerprint() == null ? null : definitions.get(table.fingerprint()));
    }
    return catalog.share(subtrees);
  }

  /**
   * Drops what no view uses once the store has doubled, so the cost per change is constant.
   *
   * @param fetching whether a fetch is under way, whose partial results must then be kept
   */
  void sweep(ClusterView cluster, boolean fetching) {
    if (!fetching) {
      manifests.clear();
    }
    int slack = fetching ? 16 : 1;
    // A catalog may exceed any limit in bytes, and its fetch must still finish.
    boolean exceedsSpareBytes = !fetching && addedDefinitionBytes > SPARE_DEFINITION_BYTES;
    if (!exceedsSpareBytes
        && subtrees.size() / slack <= subtreeLimit
        && definitions.size() / slack <= definitionLimit) {
      return;
    }
    subtrees = new HashMap<>(Map.of(Catalog.EMPTY.hash(), Catalog.EMPTY));
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      ShardView view = cluster.getShardView(shard);
      if (view != null) {
        mark(view.catalog());
      }
    }
    subtreeLimit = 2 * subtrees.size() + SPARE_SUBTREE_COUNT;
    if (exceedsSpareBytes || definitions.size() > definitionLimit) {
      Set<Fingerprint> used = new HashSet<>();
      subtrees
          .values()
          .forEach(subtree ->
              subtree.leafDefinitions().forEach(definition -> used.add(definition.fingerprint())));
      definitions.keySet().retainAll(used);
      fingerprintsByPrefix.values().retainAll(used);
      definitionLimit = used.size() + SPARE_DEFINITION_COUNT;
      addedDefinitionBytes = 0;
    }
  }

  private void mark(Catalog subtree) {
    if (subtrees.putIfAbsent(subtree.hash(), subtree) == null) {
      subtree.children().forEach(this::mark);
    }
  }
}
