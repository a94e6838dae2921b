package io.schemalog.server.execution;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decoded plans, direct-mapped and keyed by content alone. All servers and threads of a process
 * share them. Plans are immutable, so a race only repeats a compilation or loses a count.
 *
 * <p>A plan that is not cached dies young, whereas a cached one is copied by young collections and
 * then promoted. A miss therefore evicts only a plan that has stopped being used; see
 * journal/server-allocation.md.
 */
final class CompiledPlanCache {
  /** A slot's plan is replaced by the last of this many consecutive misses on that slot. */
  static final int MISSES_PER_EVICTION = 16;

  /** With the limit on a plan's size, these bound the memory of decoded plans. */
  private static final int HEAP_BYTES_PER_SLOT = 64 << 10;

  private static final int MIN_SLOT_COUNT = 2_048;
  private static final int MAX_SLOT_COUNT = 128 << 10;

  private static final int MAX_CACHED_PLAN_BYTES = 256;

  /** A plan retains its definition, which the history's budget covers only until it is pruned. */
  private static final long MAX_DEFINITION_BYTES = Runtime.getRuntime().maxMemory() / 32;

  static final CompiledPlanCache INSTANCE =
      new CompiledPlanCache(
          Integer.highestOneBit(
              Math.clamp(
                  Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SLOT,
                  MIN_SLOT_COUNT,
                  MAX_SLOT_COUNT)));

  private final @Nullable CompiledPlan[] plans;
  private final byte[] missCounts;

  /** The definitions of all plans that were cached since the cache was last cleared. */
  private final Set<Fingerprint> chargedDefinitions = new HashSet<>();

  private long definitionBytes;

  /** {@code slotCount} is a power of two. */
  CompiledPlanCache(int slotCount) {
    plans = new CompiledPlan[slotCount];
    missCounts = new byte[slotCount];
  }

  CompiledPlan getPlan(byte[] bytes, TableDefinition definition) {
    int hash = Arrays.hashCode(bytes) ^ definition.hashCode();
    int slot = (hash ^ (hash >>> 16)) & (plans.length - 1);
    CompiledPlan cached = plans[slot];
    if (cached != null
        && cached.keys().definition().equals(definition)
        && Arrays.equals(cached.bytes(), bytes)) {
      // An unconditional write would take the cache line from the other cores.
      if (missCounts[slot] != 0) {
        missCounts[slot] = 0;
      }
      return cached;
    }
    CompiledPlan compiled = CompiledPlan.compile(bytes, definition);
    if (bytes.length <= MAX_CACHED_PLAN_BYTES
        && (cached == null || ++missCounts[slot] >= MISSES_PER_EVICTION)) {
      chargeDefinition(definition);
      plans[slot] = compiled;
      missCounts[slot] = 0;
    }
    return compiled;
  }

  private synchronized void chargeDefinition(TableDefinition definition) {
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
