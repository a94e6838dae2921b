package io.schemalog.server.storage.tree;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A node of a B+ tree. It is changed in place by writes of its own generation, and copied by later
 * ones while an open snapshot may share it. Nodes split when full and merge when sparse. An inner
 * node's keys are its children's lower bounds, of which the first is never compared.
 */
final class TreeNode extends PackedKeys {
  /** Two siblings merge if they have this many entries or fewer. */
  private static final int MAX_MERGED_SIZE = CAPACITY * 3 / 4;

  /** A node with its arrays, but without its keys and values. */
  private static final int NODE_BYTES = 480;

  private static final int ARRAY_HEADER_BYTES = 16;

  private final boolean leaf;
  private long generation;

  /**
   * A leaf's values, or an inner node's children. Null while all values are empty, as in an index,
   * whose writes then store no reference that a collection would have to scan.
   */
  private Object @Nullable [] values;

  /** The generation that wrote each of a leaf's values. Null if all precede every open snapshot. */
  private long @Nullable [] valueGenerations;

  private int lastInsertedIndex;

  private TreeNode(long generation, boolean leaf) {
    this.generation = generation;
    this.leaf = leaf;
  }

  /** Copies the entries of {@code source} from {@code fromIndex} on. */
  private TreeNode(long generation, TreeNode source, int fromIndex) {
    super(source, fromIndex);
    this.generation = generation;
    this.leaf = source.leaf;
    this.lastInsertedIndex = source.lastInsertedIndex - fromIndex;
    if (source.values != null) {
      values = Arrays.copyOfRange(source.values, fromIndex, fromIndex + CAPACITY);
    }
    if (source.valueGenerations != null) {
      valueGenerations =
          Arrays.copyOfRange(source.valueGenerations, fromIndex, fromIndex + CAPACITY);
    }
  }

  static TreeNode createEmpty(long generation, boolean leaf) {
    return new TreeNode(generation, leaf);
  }

  SortedView.Entry getEntry(int index) {
    return new SortedView.Entry(copyKey(index), getValue(index));
  }

  byte @Nullable [] get(byte[] key) {
    TreeNode node = this;
    while (!node.leaf) {
      node = node.getChild(node.findChildIndex(key));
    }
    int index = node.searchKey(0, key);
    return index < 0 ? null : node.getValue(index);
  }

  /** Returns the index of a leaf's first key that is at least {@code key}, or its size. */
  int findLowerBound(byte[] key) {
    int index = searchKey(0, key);
    return index < 0 ? -index - 1 : index;
  }

  /** Returns the leaf with the first key from {@code key} on, or with the last key before it. */
  @Nullable TreeNode findLeaf(byte[] key, boolean descending) {
    if (leaf) {
      return findLowerBound(key) == (descending ? 0 : size()) ? null : this;
    }
    for (int index = findChildIndex(key);
        index >= 0 && index < size();
        index += descending ? -1 : 1) {
      TreeNode found = getChild(index).findLeaf(key, descending);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  /** Returns this root, or its replacement, such that {@link #write} may be called on it. */
  TreeNode prepareRoot(long currentGeneration, @Nullable SnapshotLedger ledger) {
    if (!leaf && size() <= 1) {
      return size() == 0
          ? createEmpty(currentGeneration, true)
          : getChild(0).prepareRoot(currentGeneration, ledger);
    }
    if (size() < CAPACITY) {
      return toWritable(currentGeneration, ledger);
    }
    TreeNode parent = createEmpty(currentGeneration, false);
    parent.insert(0, copyKey(0), this);
    return parent;
  }

  /**
   * Sets or removes a key and returns its previous value. This node is writable and not full.
   *
   * @param ledger null if no snapshot is open
   */
  byte @Nullable [] write(byte[] key, byte @Nullable [] value, @Nullable SnapshotLedger ledger) {
    if (leaf) {
      return writeLeaf(key, value, ledger);
    }
    int index = findChildIndex(key);
    TreeNode child = getWritableChild(index, ledger);
    if (child.size() == CAPACITY) {
      TreeNode upper = child.split(key);
      byte[] lowerBound = upper.copyKey(0);
      insert(index + 1, lowerBound, upper);
      if (Arrays.compareUnsigned(key, lowerBound) >= 0) {
        child = upper;
        index++;
      }
    }
    byte[] previous = child.write(key, value, ledger);
    if (child.size() == 0) {
      remove(index);
    } else if (value == null && !mergeIfSparse(index, ledger)) {
      var _ = mergeIfSparse(index + 1, ledger);
    }
    return previous;
  }

  private TreeNode getWritableChild(int index, @Nullable SnapshotLedger ledger) {
    TreeNode child = getChild(index);
    // Storing an unchanged reference would still make the next collection scan this node.
    if (child.generation != generation) {
      child = child.toWritable(generation, ledger);
      setValue(index, child);
    }
    return child;
  }

  /** Moves the child at {@code index} into its predecessor if both exist and are sparse. */
  private boolean mergeIfSparse(int index, @Nullable SnapshotLedger ledger) {
    if (index == 0
        || index == size()
        || getChild(index - 1).size() + getChild(index).size() > MAX_MERGED_SIZE) {
      return false;
    }
    TreeNode lower = getWritableChild(index - 1, ledger);
    TreeNode upper = getChild(index);
    for (int entry = 0; entry < upper.size(); entry++) {
      if (upper.leaf) {
        lower.insert(lower.size(), upper.copyKey(entry), upper.getValue(entry));
        lower.setValueGeneration(lower.size() - 1, upper.getValueGeneration(entry));
      } else {
        lower.insert(
            lower.size(),
            entry == 0 ? copyKey(index) : upper.copyKey(entry),
            upper.getChild(entry));
      }
    }
    if (ledger != null) {
      upper.recordReplaced(ledger);
    }
    remove(index);
    return true;
  }

  private byte @Nullable [] writeLeaf(
      byte[] key, byte @Nullable [] value, @Nullable SnapshotLedger ledger) {
    if (ledger == null && valueGenerations != null) {
      valueGenerations = null;
    }
    long valueGeneration = ledger == null || value == null || value.length == 0 ? 0 : generation;
    int index = searchKey(0, key);
    if (index < 0) {
      if (value != null) {
        insert(-index - 1, key, value);
        setValueGeneration(-index - 1, valueGeneration);
      }
      return null;
    }
    byte[] previous = getValue(index);
    if (ledger != null && previous.length > 0) {
      ledger.recordReplaced(getValueGeneration(index), ARRAY_HEADER_BYTES + (long) previous.length);
    }
    if (value == null) {
      remove(index);
    } else {
      setValue(index, value);
      setValueGeneration(index, valueGeneration);
    }
    return previous;
  }

  private TreeNode toWritable(long currentGeneration, @Nullable SnapshotLedger ledger) {
    if (ledger == null || generation == currentGeneration) {
      generation = currentGeneration;
      return this;
    }
    recordReplaced(ledger);
    return new TreeNode(currentGeneration, this, 0);
  }

  private void recordReplaced(SnapshotLedger ledger) {
    ledger.recordReplaced(generation, NODE_BYTES + (long) getKeyCapacityBytes());
  }

  private long getValueGeneration(int index) {
    return valueGenerations == null ? 0 : valueGenerations[index];
  }

  private void setValueGeneration(int index, long valueGeneration) {
    if (valueGenerations == null && valueGeneration != 0) {
      valueGenerations = new long[CAPACITY];
    }
    if (valueGenerations != null) {
      valueGenerations[index] = valueGeneration;
    }
  }

  /**
   * Moves the upper half of this full node to a new one. If {@code key} continues an ascending
   * sequence, the keys before it stay, since nothing would fill the lower half again.
   */
  private TreeNode split(byte[] key) {
    int splitIndex = CAPACITY / 2;
    if (leaf && findLowerBound(key) == lastInsertedIndex + 1) {
      splitIndex = Math.clamp(lastInsertedIndex + 1L, splitIndex, CAPACITY - 1);
    }
    TreeNode upper = new TreeNode(generation, this, splitIndex);
    truncateKeys(splitIndex);
    releaseUnusedValues();
    upper.releaseUnusedValues();
    upper.trimSlack();
    return upper;
  }

  private void insert(int index, byte[] key, Object value) {
    if (values != null) {
      System.arraycopy(values, index, values, index + 1, size() - index);
    }
    if (valueGenerations != null) {
      System.arraycopy(valueGenerations, index, valueGenerations, index + 1, size() - index);
    }
    insertKey(index, key);
    setValue(index, value);
    lastInsertedIndex = index;
  }

  private void remove(int index) {
    removeKey(index);
    if (valueGenerations != null) {
      System.arraycopy(valueGenerations, index + 1, valueGenerations, index, size() - index);
    }
    if (values != null) {
      System.arraycopy(values, index + 1, values, index, size() - index);
      releaseUnusedValues();
    }
  }

  private void releaseUnusedValues() {
    if (values != null) {
      Arrays.fill(values, size(), CAPACITY, null);
      for (int index = 0; index < size(); index++) {
        if (!values[index].equals(Keyspace.EMPTY)) {
          return;
        }
      }
      values = null;
    }
  }

  private void setValue(int index, Object value) {
    if (values == null) {
      if (value.equals(Keyspace.EMPTY)) {
        return;
      }
      values = new Object[CAPACITY];
      Arrays.fill(values, Keyspace.EMPTY);
    }
    values[index] = value;
  }

  byte[] getValue(int index) {
    return values == null ? Keyspace.EMPTY : (byte[]) values[index];
  }

  private TreeNode getChild(int index) {
    return (TreeNode) requireNonNull(values)[index];
  }

  private int findChildIndex(byte[] key) {
    int index = searchKey(1, key);
    return index < 0 ? -index - 2 : index;
  }
}
