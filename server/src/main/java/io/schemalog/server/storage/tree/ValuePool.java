package io.schemalog.server.storage.tree;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * The arrays of replaced values, by length. They are in the old generation, so reusing them keeps
 * writes from causing full collections. See journal/server-memory.md.
 */
final class ValuePool {
  /** With the next limit, this bounds the pool to 4 MiB. */
  private static final int MAX_LENGTH = 1_023;

  private static final int ARRAYS_PER_LENGTH = 8;

  private final byte[] @Nullable [] arrays = new byte[(MAX_LENGTH + 1) * ARRAYS_PER_LENGTH][];
  private final byte[] counts = new byte[MAX_LENGTH + 1];

  /**
   * Returns a copy of {@code value}, in a pooled array if there is one of its length. A value that
   * is too long for the pool is never overwritten, so it is returned as it is.
   */
  byte[] copyValue(byte[] value) {
    int length = value.length;
    if (length == 0) {
      return Keyspace.EMPTY;
    } else if (length > MAX_LENGTH) {
      return value;
    } else if (counts[length] == 0) {
      return value.clone();
    }
    int slot = length * ARRAYS_PER_LENGTH + --counts[length];
    byte[] copy = requireNonNull(arrays[slot]);
    arrays[slot] = null;
    System.arraycopy(value, 0, copy, 0, length);
    return copy;
  }

  /** Lets a later {@link #copyValue} overwrite {@code array}. */
  void recycleArray(byte[] array) {
    int length = array.length;
    if (length > 0 && length <= MAX_LENGTH && counts[length] < ARRAYS_PER_LENGTH) {
      arrays[length * ARRAYS_PER_LENGTH + counts[length]++] = array;
    }
  }
}
