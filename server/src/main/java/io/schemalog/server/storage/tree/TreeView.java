package io.schemalog.server.storage.tree;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One state of an {@link OrderedMap}. Once it is a snapshot, any thread may read it. */
final class TreeView implements SortedView {
  /** Snapshots whose lifetimes overlap. Their views expire together. */
  static final class SnapshotGroup {
    final AtomicInteger openCount = new AtomicInteger();
    volatile boolean expired;
  }

  /** Null once the snapshot is aborted. */
  private volatile @Nullable TreeNode root;

  private @Nullable SnapshotGroup group;
  private boolean expired;

  /** The snapshot's scans, each of which retains a leaf and so up to 32 rows. Guarded by this. */
  private @Nullable Set<Cursor> cursors;

  TreeView(@Nullable TreeNode root) {
    this.root = root;
  }

  void setGroup(SnapshotGroup group) {
    this.group = group;
  }

  void expireUnlessSnapshot() {
    expired = group == null;
  }

  /** Frees the rows, also those under a scan that has stalled. */
  synchronized void abort() {
    root = null;
    if (cursors != null) {
      cursors.forEach(cursor -> cursor.currentLeaf = null);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return requireRoot().get(key);
  }

  @Override
  public Iterator<Entry> scan(byte[] from, byte[] to, boolean descending) {
    return new LookaheadIterator<Entry>(new Cursor(from, to, descending));
  }

  private synchronized void addCursor(Cursor cursor) {
    if (cursors == null) {
      cursors = Collections.newSetFromMap(new WeakHashMap<>(2));
    }
    cursors.add(cursor);
  }

  private TreeNode requireRoot() {
    TreeNode tree = root;
    if (tree == null) {
      throw new SqlException(
          SqlError.OVERLOADED,
          "The snapshot was aborted because the server has no memory for the rows that changed since; retry, or raise server_heap");
    }
    if (expired || (group != null && group.expired)) {
      throw new IllegalStateException("the map was written after this view was taken");
    }
    return tree;
  }

  private final class Cursor implements Supplier<@Nullable Entry> {
    private final byte[] from;
    private final byte[] to;
    private final boolean descending;
    private @Nullable TreeNode currentLeaf;
    private int index;
    private byte @Nullable [] lastKey;
    private boolean registered;

    Cursor(byte[] from, byte[] to, boolean descending) {
      this.from = from;
      this.to = to;
      this.descending = descending;
    }

    @Override
    public @Nullable Entry get() {
      if (!registered && group != null) {
        registered = true;
        addCursor(this);
      }
      TreeNode tree = requireRoot();
      TreeNode leaf = currentLeaf;
      if (leaf == null || index < 0 || index == leaf.size()) {
        // Leaves have no sibling links, which copying one would invalidate.
        byte[] bound =
            lastKey == null
                ? (descending ? to : from)
                : descending ? lastKey : Keyspace.computeSuccessor(lastKey);
        leaf = tree.findLeaf(bound, descending);
        currentLeaf = leaf;
        if (leaf == null) {
          return null;
        }
        index = leaf.findLowerBound(bound) - (descending ? 1 : 0);
      }
      Entry entry = leaf.getEntry(index);
      index += descending ? -1 : 1;
      lastKey = entry.key();
      boolean inRange =
          descending
              ? Arrays.compareUnsigned(lastKey, from) >= 0
              : Arrays.compareUnsigned(lastKey, to) < 0;
      return inRange ? entry : null;
    }
  }
}
