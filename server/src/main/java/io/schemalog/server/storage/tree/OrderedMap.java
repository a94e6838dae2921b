package io.schemalog.server.storage.tree;

import io.schemalog.agent.memory.MemoryLimits;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The one B+ tree that holds all of a server's rows and index entries. It is changed in place, and
 * copies a node only when a snapshot may share it. Owned by one thread; its snapshots take constant
 * time and may be read by any. See journal/row-store.md.
 */
public final class OrderedMap implements KeyValueSink {
  /** The value's array header and padding, and the entry's share of a half-full leaf. */
  private static final int ENTRY_OVERHEAD_BYTES = 40;

  private final MemoryLimits limits;
  private final ValuePool pool = new ValuePool();
  private final StepReader stepReader = new StepReader();
  private final SnapshotLedger ledger = new SnapshotLedger();
  private WeakReference<TreeView.SnapshotGroup> snapshots =
      new WeakReference<>(new TreeView.SnapshotGroup());
  private long generation;
  private TreeNode root = TreeNode.createEmpty(generation, true);
  private @Nullable TreeView currentView;
  private int lastKeyspaceId;
  private long sizeBytes;
  private long historyBytes;
  private boolean discarded;

  public OrderedMap(MemoryLimits limits) {
    this.limits = limits;
  }

  public Keyspace createKeyspace() {
    return new Keyspace(++lastKeyspaceId);
  }

  @Override
  public void write(byte[] key, byte @Nullable [] value) {
    var _ = replace(key, value);
  }

  /** Writes like {@link #write} and returns the previous value, which the next write may reuse. */
  public byte @Nullable [] replace(byte[] key, byte @Nullable [] value) {
    expireCurrentView();
    ledger.removeClosedSnapshots();
    boolean shared = !expireSnapshotsIfClosed();
    root = root.prepareRoot(generation, shared ? ledger : null);
    byte[] previous =
        root.write(key, value == null ? null : pool.copyValue(value), shared ? ledger : null);
    if (previous != null && !shared) {
      pool.recycleArray(previous);
    }
    sizeBytes += estimateSize(key, value) - estimateSize(key, previous);
    while (ledger.getRetainedBytes() > getMaxRetainedBytes() && ledger.abortOldestSnapshot()) {
      // The next oldest may retain the same rows.
    }
    return previous;
  }

  /** Returns the heap of replaced rows and nodes that open snapshots retain. */
  public long getRetainedBytes() {
    ledger.removeClosedSnapshots();
    return ledger.getRetainedBytes();
  }

  /** Returns whether a snapshot that cannot be aborted has outgrown the budget. */
  public boolean retainsTooMuch() {
    return getRetainedBytes() > getMaxRetainedBytes();
  }

  /**
   * Returns whether maintenance must wait for a checkpoint's end. It leaves half of the snapshots'
   * own budget to writes, all of which wait once {@link #retainsTooMuch} is true.
   */
  public boolean retainsTooMuchForMaintenance() {
    return getRetainedBytes() > getMaxRetainedBytes() - limits.snapshotBytes() / 2
        && (ledger.hasUnabortableSnapshot() || retainsTooMuch());
  }

  /** Frees all entries for good. Every view then throws, and every sliced task finds its end. */
  public void discard() {
    expireCurrentView();
    while (ledger.abortOldestSnapshot()) {
      // Each retains a tree.
    }
    discarded = true;
    root = TreeNode.createEmpty(generation, true);
    sizeBytes = 0;
  }

  public boolean isDiscarded() {
    return discarded;
  }

  /**
   * Passes one step's worth of entries from {@code from} on to {@code visitor}, which may write but
   * must neither keep the key nor start another step. Returns where the next step starts, or null
   * at the end.
   */
  public byte @Nullable [] visitStep(
      Keyspace keyspace, byte[] from, BiConsumer<byte[], byte[]> visitor) {
    return discarded ? null : stepReader.visitStep(root, keyspace, from, visitor);
  }

  /** Returns a task that removes every key of {@code keyspace}. */
  public SliceScheduler.Task createReclamation(Keyspace keyspace) {
    return () -> visitStep(keyspace, Keyspace.EMPTY, (key, _) -> write(key, null)) == null;
  }

  /** Returns an estimate of the heap that the entries occupy. */
  public long sizeBytes() {
    return sizeBytes;
  }

  /** Returns the storage that is taken outside the map, and so is not free for snapshots. */
  public long getHistoryBytes() {
    return historyBytes;
  }

  public void setHistoryBytes(long byteCount) {
    historyBytes = byteCount;
  }

  /** Returns a view that expires at the next write, unless a snapshot is taken before that. */
  public SortedView getCurrentView() {
    if (currentView == null) {
      currentView = createView();
    }
    return currentView;
  }

  /** Returns a snapshot of the current view. */
  public StoreSnapshot takeSnapshot() {
    TreeView view = (TreeView) getCurrentView();
    return openSnapshot(view, view::abort);
  }

  /** Returns a snapshot that is never aborted. Writers must heed {@link #retainsTooMuch}. */
  public StoreSnapshot takeUnabortableSnapshot() {
    return openSnapshot(createView(), null);
  }

  private TreeView createView() {
    return new TreeView(discarded ? null : root);
  }

  private long getMaxRetainedBytes() {
    return limits.snapshotBytes() + Math.max(0, limits.storageBytes() - sizeBytes - historyBytes);
  }

  private void expireCurrentView() {
    if (currentView != null) {
      currentView.expireUnlessSnapshot();
      currentView = null;
    }
  }

  /** An aborted snapshot stays open in its group, since another thread may be amid a read. */
  private StoreSnapshot openSnapshot(TreeView view, @Nullable Runnable abort) {
    TreeView.SnapshotGroup group = snapshots.get();
    if (group == null) {
      group = new TreeView.SnapshotGroup();
      snapshots = new WeakReference<>(group);
    }
    view.setGroup(group);
    AtomicInteger openCount = group.openCount;
    openCount.incrementAndGet();
    long number = ++generation;
    ledger.addSnapshot(number, abort);
    return new StoreSnapshot(
        view,
        () -> {
          ledger.markClosed(number);
          openCount.decrementAndGet();
        });
  }

  /** Returns whether no snapshot is open, and then makes the views of closed ones refuse reads. */
  private boolean expireSnapshotsIfClosed() {
    TreeView.SnapshotGroup group = snapshots.get();
    if (group != null && group.openCount.get() == 0) {
      group.expired = true;
      snapshots.clear();
    }
    return group == null || group.expired;
  }

  public static long estimateSize(byte[] key, byte @Nullable [] value) {
    // Insertions in random order leave a third of a leaf's key array unused.
    return value == null ? 0 : ENTRY_OVERHEAD_BYTES + key.length * 3L / 2 + value.length;
  }
}
