package io.schemalog.server.query;

import io.schemalog.server.execution.HashedKey;
import io.schemalog.server.storage.TableLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Exclusive row locks of open transactions, by storage key. A statement that needs a held lock is
 * discarded, and runs again after the release. Owned by the event loop.
 */
final class LockTable {
  /** One hot row must not fill the server's and the routers' limits on unanswered requests. */
  static final int MAX_WAITERS = 256;

  /** A statement that waits for a lock. */
  interface Waiter {
    /** Runs the statement again. */
    void onLockReleased();
  }

  /** One row's lock. It exists while it has an owner or waiters. */
  static final class RowLock {
    private final HashedKey key;

    /** Null until there is a waiter, because one transaction can lock 200,000 rows. */
    private @Nullable LinkedHashSet<Waiter> waiters;

    private @Nullable OpenTransaction owner;

    private RowLock(HashedKey key) {
      this.key = key;
    }

    private boolean conflictsWith(@Nullable OpenTransaction requester) {
      return owner != null && !owner.equals(requester);
    }

    boolean tryAddWaiter(Waiter waiter) {
      if (waiters == null) {
        waiters = new LinkedHashSet<>();
      }
      return waiters.size() < MAX_WAITERS && waiters.add(waiter);
    }

    void removeWaiter(Waiter waiter) {
      if (waiters != null) {
        waiters.remove(waiter);
      }
    }
  }

  /** The storage keys of a large statement, which are locked and released as a whole. */
  private record KeySetLock(Set<HashedKey> keys, OpenTransaction owner) {}

  private final List<KeySetLock> keySetLocks = new ArrayList<>();
  private final Map<HashedKey, RowLock> locks = new HashMap<>();
  private final ArrayDeque<RowLock> released = new ArrayDeque<>();
  private boolean waking;

  /** Returns a lock on one of the rows that a transaction other than {@code requester} holds. */
  @Nullable RowLock findConflict(
      TableLayout layout, List<byte[]> primaryKeys, @Nullable OpenTransaction requester) {
    if (locks.isEmpty() && keySetLocks.isEmpty()) {
      return null;
    }
    for (byte[] primaryKey : primaryKeys) {
      HashedKey key = new HashedKey(layout.getStorageKey(primaryKey));
      RowLock lock = locks.get(key);
      if (lock != null && lock.conflictsWith(requester)) {
        return lock;
      }
      for (int index = 0; index < keySetLocks.size(); index++) {
        KeySetLock other = keySetLocks.get(index);
        if (!other.owner().equals(requester) && other.keys().contains(key)) {
          return other.owner().getEndLock();
        }
      }
    }
    return null;
  }

  /** Does the same for a large statement, in time proportional to the smaller set of keys. */
  @Nullable RowLock findConflict(Set<HashedKey> storageKeys, @Nullable OpenTransaction requester) {
    for (HashedKey key : locks.size() < storageKeys.size() ? locks.keySet() : storageKeys) {
      RowLock lock = locks.get(key);
      if (lock != null && lock.conflictsWith(requester) && storageKeys.contains(key)) {
        return lock;
      }
    }
    for (KeySetLock other : keySetLocks) {
      if (!other.owner().equals(requester) && intersects(other.keys(), storageKeys)) {
        return other.owner().getEndLock();
      }
    }
    return null;
  }

  private static boolean intersects(Set<HashedKey> first, Set<HashedKey> second) {
    return first.size() > second.size()
        ? intersects(second, first)
        : first.stream().anyMatch(second::contains);
  }

  /** Locks keys that have no other owner, in constant time. Their waiters take the end lock. */
  void acquireAll(Set<HashedKey> storageKeys, OpenTransaction owner) {
    keySetLocks.add(new KeySetLock(storageKeys, owner));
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
    for (RowLock next = lock;
        next != null && next.owner != null;
        next = next.owner.getAwaitedLock()) {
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
  void release(OpenTransaction owner, List<RowLock> ownedLocks) {
    if (!keySetLocks.isEmpty()) {
      keySetLocks.removeIf(lock -> lock.owner().equals(owner));
    }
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
