package io.schemalog.rollout.store;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.rollout.context.Mutex;
import io.schemalog.rollout.context.Scheduler;
import io.schemalog.rollout.script.RolloutSpec;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Limits the total size of the unfinished rollouts' scripts, which their drivers hold in parsed
 * form. The limit is for the whole cluster, since one router may have to take over every rollout.
 * Small scripts have a limit of their own, so that large ones never exclude ordinary DDL.
 */
public final class ScriptBudget {
  /** A parsed script takes 10 to 25 bytes for each unit of its size. */
  private static final int HEAP_DIVISOR = 64;

  private static final int STATEMENT_OVERHEAD = 64;

  private final RolloutStore store;
  private final long maxTotalSize;
  private final Mutex parsingLock;

  public ScriptBudget(RolloutStore store, Scheduler scheduler, long heapBytes) {
    this.store = store;
    this.maxTotalSize = heapBytes / HEAP_DIVISOR;
    this.parsingLock = new Mutex(scheduler);
  }

  static long computeSize(RolloutSpec spec) {
    return spec.scripts().stream()
        .flatMap(script -> script.statements().stream())
        .mapToLong(statement -> (long) STATEMENT_OVERHEAD + statement.sql().length())
        .sum();
  }

  /**
   * Runs a {@code command} that parses a script. Large scripts take turns, as none is counted yet.
   */
  public <T> T runParsingCommand(int scriptLength, Supplier<T> command) {
    return isLarge(scriptLength) ? parsingLock.callExclusively(command) : command.get();
  }

  /** Throws error 9004 unless {@code spec} fits beside the stored rollouts. One always fits. */
  public void requireCapacity(RolloutSpec spec) {
    long size = computeSize(spec);
    if (size == 0) {
      return;
    }
    long limit = isLarge(size) ? maxTotalSize : maxTotalSize / 4;
    long storedSize =
        store.listQueue().stream()
            .mapToLong(this::readSize)
            .filter(other -> isLarge(other) == isLarge(size))
            .sum();
    if (storedSize > 0 && storedSize + size > limit) {
      throw new SqlException(
          SqlError.OVERLOADED,
          "this script's %d bytes and the %d of unfinished rollouts exceed the limit of %d; nothing was changed, so retry when one is done or cancelled, or raise router_heap"
              .formatted(size, storedSize, limit));
    }
  }

  private long readSize(RolloutStore.QueueEntry entry) {
    return Objects.requireNonNullElseGet(
        entry.scriptSize(),
        () -> store.findSpec(entry.id()).map(ScriptBudget::computeSize).orElse(0L));
  }

  private boolean isLarge(long size) {
    return size > maxTotalSize / 64;
  }
}
