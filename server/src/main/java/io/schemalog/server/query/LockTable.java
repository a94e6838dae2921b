package io.schemalog.server.query;

import io.schemalog.server.execution.HashedKey;
import io.schemalog.server.storage.TableLayout;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Exclusive row locks of open transactions, by storage key. A statement that needs a held lock is
 * discarded, and runs again after the release. Owned by the event loop.
 */
final class LockTable {
  /** A statement that waits for a lock. */
  interface Waiter {
    /** Runs the statement again. */
    void onLockReleased();
  }

  /** One row's lock. It exists while it has an owner or waiters. */
  static final class RowLock {
    private final HashedKey key;

    /** Null until there is a waiter, because one statement can lock 200,000 rows. */
    private @Nullable LinkedHashSet<Waiter> waiters;

    private @Nullable OpenTransaction owner;

    private RowLock(HashedKey key) {
      this.key = key;
    }

    void addWaiter(Waiter waiter) {
      if (waiters == null) {
        waiters = new LinkedHashSet<>();
      }
      waiters.add(waiter);
    }

    void removeWaiter(Waiter waiter) {
      if (waiters != null) {
        waiters.remove(waiter);
      }
    }
  }

  private final Map<HashedKey, RowLock> locks = new HashMap<>();
  private final ArrayDeque<RowLock> released = new ArrayDeque<>();
  private boolean waking;

  /** Returns a lock on one of the rows that a transaction other than {@code requester} holds. */
  @Nullable RowLock findConflict(
      TableLayout layout, List<byte[]> primaryKeys, @Nullable OpenTransaction requester) {
    if (locks.isEmpty()) {
      return null;
    }
    for (byte[] key : primaryKeys) {
      RowLock lock = locks.get(new HashedKey(layout.getStorageKey(key)));
      if (lock != null && lock.owner != null && !lock.owner.equals(requester)) {
        return lock;
      }
    }
    return null;
  }

  /** Takes a lock that has no other owner, and returns it unless {@code owner} already had it. */
  @Nullable RowLock acquire(byte[] storageKey, OpenTransaction owner) {
    RowLock lock = locks.computeIfAbsent(new HashedKey(storageKey), RowLock::new);
    if (lock.owner != null) {
      return null;
    }
    lock.owner = owner;
    return lock;
  }

  /** Returns a lock that no key finds, for statements that wait for {@code owner} as a whole. */
  static RowLock createRowlessLock(OpenTransaction owner) {
    RowLock lock = new RowLock(new HashedKey(new byte[0]));
    lock.owner = owner;
    return lock;
  }

  /** Returns whether {@code requester} would close a cycle by waiting for {@code lock}. */
  static boolean wouldDeadlock(OpenTransaction requester, RowLock lock) {
    for (RowLock next = lock; next != null && next.owner != null; next = next.owner.awaitedLock()) {
      if (next.owner.equals(requester)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Releases locks and runs their waiters in order of arrival, before any new statement, until one
   * takes the lock. So a hot row serves its clients in turn, each at the cost of one extra run.
   */
  void release(List<RowLock> ownedLocks) {
    for (RowLock lock : ownedLocks) {
      lock.owner = null;
      released.add(lock);
    }
    if (waking) {
      // A waiter ended its own transaction; the loop below is already running.
      return;
    }
    waking = true;
    while (!released.isEmpty()) {
      RowLock lock = released.remove();
      while (lock.owner == null && lock.waiters != null && !lock.waiters.isEmpty()) {
        lock.waiters.removeFirst().onLockReleased();
      }
      if (lock.owner == null) {
        locks.remove(lock.key, lock);
      }
    }
    waking = false;
  }
}
