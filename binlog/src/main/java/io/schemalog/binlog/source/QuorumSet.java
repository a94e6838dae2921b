package io.schemalog.binlog.source;

import java.util.Arrays;

/** Collects the transactions that are in enough of several sets. Not thread-safe. */
public final class QuorumSet {
  /** At each index, the transactions that are in more than that many sets. */
  private final GtidSet[] levels;

  /** {@code quorumSize} is positive. */
  public QuorumSet(int quorumSize) {
    levels = new GtidSet[quorumSize];
    Arrays.fill(levels, GtidSet.EMPTY);
  }

  public void addSet(GtidSet set) {
    for (int level = levels.length - 1; level >= 0; level--) {
      levels[level] = levels[level].addAll(level == 0 ? set : levels[level - 1].intersect(set));
    }
  }

  public GtidSet getSet() {
    return levels[levels.length - 1];
  }
}
