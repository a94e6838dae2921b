package io.schemalog.server.storage.tree;

import java.util.Arrays;

/**
 * A sorted list of keys in one byte array. A collection has no object per key to copy, and a search
 * no reference to follow. {@link TreeNode} extends it to save an indirection per level.
 */
sealed class PackedKeys permits TreeNode {
  static final int CAPACITY = 32;

  /** Beyond this, the unused part of the array is at most half of the used part. */
  private static final int MAX_FREE_SLACK_BYTES = 512;

  /** Key {@code i} occupies {@link #bytes} from {@code offsets[i]} to {@code offsets[i + 1]}. */
  private final int[] offsets = new int[CAPACITY + 1];

  private byte[] bytes = Keyspace.EMPTY;
  private int size;

  PackedKeys() {}

  /** Copies the keys of {@code source} from {@code fromIndex} on, with room for all of its keys. */
  PackedKeys(PackedKeys source, int fromIndex) {
    int start = source.offsets[fromIndex];
    size = source.size - fromIndex;
    bytes = Arrays.copyOfRange(source.bytes, start, start + source.offsets[source.size]);
    for (int index = 1; index <= size; index++) {
      offsets[index] = source.offsets[fromIndex + index] - start;
    }
  }

  final int size() {
    return size;
  }

  final byte[] copyKey(int index) {
    return Arrays.copyOfRange(bytes, offsets[index], offsets[index + 1]);
  }

  /** Copies a key into {@code reusable} if that has its length, or else into a new array. */
  final byte[] copyKey(int index, byte[] reusable) {
    if (reusable.length != offsets[index + 1] - offsets[index]) {
      return copyKey(index);
    }
    System.arraycopy(bytes, offsets[index], reusable, 0, reusable.length);
    return reusable;
  }

  /** Searches from {@code fromIndex} on, with the result of {@link Arrays#binarySearch}. */
  final int searchKey(int fromIndex, byte[] key) {
    int low = fromIndex;
    int high = size - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order =
          Arrays.compareUnsigned(bytes, offsets[middle], offsets[middle + 1], key, 0, key.length);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }

  final void insertKey(int index, byte[] key) {
    int requiredBytes = offsets[size] + key.length;
    if (requiredBytes > bytes.length) {
      int fullBytes = Math.ceilDiv(requiredBytes, size + 1) * CAPACITY;
      bytes =
          Arrays.copyOf(
              bytes,
              Math.min(
                  Math.min(fullBytes, 2 * requiredBytes),
                  requiredBytes + getMaxSlackBytes(requiredBytes)));
    }
    int start = offsets[index];
    System.arraycopy(bytes, start, bytes, start + key.length, offsets[size] - start);
    System.arraycopy(key, 0, bytes, start, key.length);
    for (int later = ++size; later > index; later--) {
      offsets[later] = offsets[later - 1] + key.length;
    }
  }

  final void removeKey(int index) {
    int end = offsets[index + 1];
    int length = end - offsets[index];
    System.arraycopy(bytes, end, bytes, end - length, offsets[size] - end);
    for (int later = index + 1; later < size; later++) {
      offsets[later] = offsets[later + 1] - length;
    }
    size--;
    trimSlack();
  }

  final void truncateKeys(int newSize) {
    size = newSize;
    trimSlack();
  }

  final int getKeyCapacityBytes() {
    return bytes.length;
  }

  final void trimSlack() {
    int usedBytes = offsets[size];
    if (bytes.length - usedBytes > getMaxSlackBytes(usedBytes)) {
      bytes = Arrays.copyOf(bytes, usedBytes + getMaxSlackBytes(usedBytes) / 2);
    }
  }

  private static int getMaxSlackBytes(int usedBytes) {
    return Math.max(MAX_FREE_SLACK_BYTES, usedBytes / 2);
  }
}
