package io.schemalog.server.storage.tree;

import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the entries for one step of a sliced task. It reuses its key arrays, so a scan of keys of
 * one length leaves no garbage for each row. Owned by the thread that writes the tree.
 */
final class StepReader {
  private final byte[][] keys = new byte[SliceScheduler.ROWS_PER_STEP][0];
  private final byte[][] values = new byte[SliceScheduler.ROWS_PER_STEP][0];

  /** See {@link OrderedMap#visitStep}. */
  byte @Nullable [] visitStep(
      TreeNode root, Keyspace keyspace, byte[] from, BiConsumer<byte[], byte[]> visitor) {
    int count = readEntries(root, keyspace, keyspace.addPrefix(from));
    for (int index = 0; index < count; index++) {
      visitor.accept(keys[index], values[index]);
    }
    Arrays.fill(values, Keyspace.EMPTY);
    if (count < keys.length) {
      return null;
    }
    // Without its prefix, and with a zero byte that makes it the successor.
    byte[] lastKey = keys[count - 1];
    return Arrays.copyOfRange(lastKey, Keyspace.PREFIX_BYTES, lastKey.length + 1);
  }

  private int readEntries(TreeNode root, Keyspace keyspace, byte[] firstKey) {
    int count = 0;
    for (byte[] bound = firstKey; ; bound = Keyspace.computeSuccessor(keys[count - 1])) {
      TreeNode leaf = root.findLeaf(bound, false);
      if (leaf == null) {
        return count;
      }
      for (int index = leaf.findLowerBound(bound); index < leaf.size(); index++) {
        keys[count] = leaf.copyKey(index, keys[count]);
        if (!keyspace.containsKey(keys[count])) {
          return count;
        }
        values[count++] = leaf.getValue(index);
        if (count == keys.length) {
          return count;
        }
      }
    }
  }
}
