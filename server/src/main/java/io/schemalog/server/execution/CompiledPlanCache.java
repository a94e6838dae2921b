package io.schemalog.server.execution;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decoded plans, direct-mapped and keyed by content alone. Confined to one thread, whose servers
 * share it.
 *
 * <p>A plan that is not cached dies young, whereas a cached one is copied by young collections and
 * then promoted. A miss therefore evicts only a plan that has stopped being used; see
 * journal/server-allocation.md.
 */
final class CompiledPlanCache {
  /** A slot's plan is replaced by the last of this many consecutive misses on that slot. */
  static final int MISSES_PER_EVICTION = 16;

  /** A power of two. With the next limit, it bounds the memory of decoded plans. */
  private static final int DEFAULT_SLOT_COUNT = 2_048;

  private static final int MAX_CACHED_PLAN_BYTES = 256;

  /** A plan retains its definition, which the history's budget covers only until it is pruned. */
  private static final long MAX_DEFINITION_BYTES = Runtime.getRuntime().maxMemory() / 32;

  private static final ThreadLocal<CompiledPlanCache> INSTANCES =
      ThreadLocal.withInitial(() -> new CompiledPlanCache(DEFAULT_SLOT_COUNT));

  private final @Nullable CompiledPlan[] plans;
  private final byte[] missCounts;

  /** The definitions of all plans that were cached since the cache was last cleared. */
  private final Set<Fingerprint> chargedDefinitions = new HashSet<>();

  private long definitionBytes;

  CompiledPlanCache(int slotCount) {
    plans = new CompiledPlan[slotCount];
    missCounts = new byte[slotCount];
  }

  static CompiledPlanCache getForCurrentThread() {
    return INSTANCES.get();
  }

  CompiledPlan getPlan(byte[] bytes, TableDefinition definition) {
    int hash = Arrays.hashCode(bytes) ^ definition.hashCode();
    int slot = (hash ^ (hash >>> 16)) & (plans.length - 1);
    CompiledPlan cached = plans[slot];
    if (cached != null
        && cached.keys().definition().equals(definition)
        && Arrays.equals(cached.bytes(), bytes)) {
      missCounts[slot] = 0;
      return cached;
    }
    CompiledPlan compiled = CompiledPlan.compile(bytes, definition);
    if (bytes.length <= MAX_CACHED_PLAN_BYTES
        && (cached == null || ++missCounts[slot] == MISSES_PER_EVICTION)) {
      chargeDefinition(definition);
      plans[slot] = compiled;
      missCounts[slot] = 0;
    }
    return compiled;
  }

  private void chargeDefinition(TableDefinition definition) {
    if (definitionBytes > MAX_DEFINITION_BYTES) {
      Arrays.fill(plans, null);
      chargedDefinitions.clear();
      definitionBytes = 0;
    }
    if (chargedDefinitions.add(definition.fingerprint())) {
      definitionBytes += definition.estimateHeapBytes();
    }
  }
}
