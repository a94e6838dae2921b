package io.schemalog.server.query;

import io.schemalog.agent.memory.Reservation;
import io.schemalog.server.execution.ExecutionResult;
import io.schemalog.server.execution.HashedKey;
import io.schemalog.server.storage.TableLayout;
import io.schemalog.server.storage.tree.SliceScheduler;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Consumer;

/** Hashes a large statement's keys in slices, so that the {@link LockTable} takes them at once. */
final class LockKeyCollector {
  private static final int KEYS_PER_STEP = 256;

  private LockKeyCollector() {}

  /** {@code memory} is charged for {@code result} meanwhile, and closed before the callback. */
  static void collectKeys(
      SliceScheduler slices,
      TableLayout layout,
      ExecutionResult result,
      Reservation memory,
      Consumer<Set<HashedKey>> onFinished) {
    int rowBytes = result instanceof ExecutionResult.Rows rows ? rows.content().size() : 0;
    memory.forceReserve(OpenTransaction.measureBytes(result) + rowBytes);
    Set<HashedKey> storageKeys = HashSet.newHashSet(result.lockedKeys().size());
    Iterator<byte[]> primaryKeys = result.lockedKeys().iterator();
    slices.add(() -> {
      for (int count = 0; count < KEYS_PER_STEP && primaryKeys.hasNext(); count++) {
        storageKeys.add(new HashedKey(layout.getStorageKey(primaryKeys.next())));
      }
      if (primaryKeys.hasNext()) {
        return false;
      }
      memory.close();
      onFinished.accept(storageKeys);
      return true;
    });
  }
}
