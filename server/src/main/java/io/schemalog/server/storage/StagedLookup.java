package io.schemalog.server.storage;

/** An experiment: descends several trees level by level, so that their cache misses overlap. */
public final class StagedLookup {
  private final TreeNode[] nodes = new TreeNode[32];
  private final byte[][] keys = new byte[32][];
  private final int[] indexes = new int[32];

  public long touch(StoredTable[] tables, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) if (tables[i] == null) return 0;
    for (int i = 0; i < count; i++) sum += tables[i].getVersion().index() + tables[i].getVersion().definition().hashCode();
    for (int i = 0; i < count; i++) sum += tables[i].getLayout().getFormats().needsCompaction() ? 1 : 0;
    for (int i = 0; i < count; i++) keys[i] = tables[i].getLayout().getStorageKey(Keyspace.EMPTY);
    for (int i = 0; i < count; i++) nodes[i] = ((TreeView) tables[i].getMap().getCurrentView()).requireRoot();
    for (boolean more = count > 0; more; ) {
      more = false;
      for (int i = 0; i < count; i++) if (nodes[i] != null) sum += nodes[i].touchNode();
      for (int i = 0; i < count; i++) if (nodes[i] != null) indexes[i] = nodes[i].isLeafNode() ? nodes[i].findLowerBound(keys[i]) : nodes[i].findChildIndex(keys[i]);
      for (int i = 0; i < count; i++) {
        TreeNode node = nodes[i];
        if (node == null) continue;
        if (node.isLeafNode()) {
          if (indexes[i] < node.size()) sum += node.getValue(indexes[i]).length;
          nodes[i] = null;
        } else {
          nodes[i] = node.getChild(indexes[i]);
          more = true;
        }
      }
    }
    return sum;
  }
}
