package io.schemalog.server.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A node of a B+ tree. It is changed in place by writes of its own generation, and copied by later
 * ones, since a snapshot may then share it. Nodes split when full and are removed when empty.
 */
final class TreeNode {
  private static final int CAPACITY = 32;

  private final long generation;
  private final boolean leaf;

  /** In an inner node, each child's lower bound. That of the first child is never compared. */
  private final byte[][] keys;

  /** A leaf's values, or an inner node's children. */
  private final Object[] values;

  private int size;

  private TreeNode(long generation, boolean leaf, byte[][] keys, Object[] values, int size) {
    this.generation = generation;
    this.leaf = leaf;
    this.keys = keys;
    this.values = values;
    this.size = size;
  }

  static TreeNode createEmpty(long generation, boolean leaf) {
    return new TreeNode(generation, leaf, new byte[CAPACITY][], new Object[CAPACITY], 0);
  }

  int size() {
    return size;
  }

  SortedView.Entry getEntry(int index) {
    return new SortedView.Entry(keys[index], (byte[]) values[index]);
  }

  byte @Nullable [] get(byte[] key) {
    TreeNode node = this;
    while (!node.leaf) {
      node = node.getChild(node.findChildIndex(key));
    }
    int index = node.search(0, key);
    return index < 0 ? null : (byte[]) node.values[index];
  }

  /** Returns the index of a leaf's first key that is at least {@code key}, or its size. */
  int findLowerBound(byte[] key) {
    int index = search(0, key);
    return index < 0 ? -index - 1 : index;
  }

  /** Returns the leaf with the first key from {@code key} on, or with the last key before it. */
  @Nullable TreeNode findLeaf(byte[] key, boolean descending) {
    if (leaf) {
      return findLowerBound(key) == (descending ? 0 : size) ? null : this;
    }
    for (int index = findChildIndex(key);
        index >= 0 && index < size;
        index += descending ? -1 : 1) {
      TreeNode found = getChild(index).findLeaf(key, descending);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  /** Returns this root, or its replacement, such that {@link #write} may be called on it. */
  TreeNode prepareRoot(long currentGeneration) {
    if (!leaf && size <= 1) {
      return size == 0
          ? createEmpty(currentGeneration, true)
          : getChild(0).prepareRoot(currentGeneration);
    }
    if (size < CAPACITY) {
      return toWritable(currentGeneration);
    }
    TreeNode parent = createEmpty(currentGeneration, false);
    parent.insert(0, keys[0], this);
    return parent;
  }

  /** Sets or removes a key and returns its previous value. This node is writable and not full. */
  byte @Nullable [] write(byte[] key, byte @Nullable [] value) {
    if (leaf) {
      return writeLeaf(key, value);
    }
    int index = findChildIndex(key);
    TreeNode child = getChild(index).toWritable(generation);
    values[index] = child;
    if (child.size == CAPACITY) {
      TreeNode upper = child.split();
      insert(index + 1, upper.keys[0], upper);
      if (Arrays.compareUnsigned(key, upper.keys[0]) >= 0) {
        child = upper;
        index++;
      }
    }
    byte[] previous = child.write(key, value);
    if (child.size == 0) {
      remove(index);
    }
    return previous;
  }

  private byte @Nullable [] writeLeaf(byte[] key, byte @Nullable [] value) {
    int index = search(0, key);
    if (index < 0) {
      if (value != null) {
        insert(-index - 1, key, value);
      }
      return null;
    }
    byte[] previous = (byte[]) values[index];
    if (value == null) {
      remove(index);
    } else {
      values[index] = value;
    }
    return previous;
  }

  private TreeNode toWritable(long currentGeneration) {
    return generation == currentGeneration
        ? this
        : new TreeNode(currentGeneration, leaf, keys.clone(), values.clone(), size);
  }

  /** Moves the upper half of this full node to a new one. */
  private TreeNode split() {
    size = CAPACITY / 2;
    TreeNode upper =
        new TreeNode(
            generation,
            leaf,
            Arrays.copyOfRange(keys, size, size + CAPACITY),
            Arrays.copyOfRange(values, size, size + CAPACITY),
            size);
    clearSlots(size, CAPACITY);
    return upper;
  }

  private void insert(int index, byte[] key, Object value) {
    System.arraycopy(keys, index, keys, index + 1, size - index);
    System.arraycopy(values, index, values, index + 1, size - index);
    keys[index] = key;
    values[index] = value;
    size++;
  }

  private void remove(int index) {
    size--;
    System.arraycopy(keys, index + 1, keys, index, size - index);
    System.arraycopy(values, index + 1, values, index, size - index);
    clearSlots(size, size + 1);
  }

  private void clearSlots(int from, int to) {
    Arrays.fill(keys, from, to, null);
    Arrays.fill(values, from, to, null);
  }

  private TreeNode getChild(int index) {
    return (TreeNode) values[index];
  }

  private int findChildIndex(byte[] key) {
    int index = search(1, key);
    return index < 0 ? -index - 2 : index;
  }

  private int search(int fromIndex, byte[] key) {
    return Arrays.binarySearch(keys, fromIndex, size, key, Arrays::compareUnsigned);
  }
}
