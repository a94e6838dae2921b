package io.schemalog.stream;

import io.schemalog.protocol.stream.StreamMessage.Credit;

/** How far one shard's consumer has polled, and where the log ends. Thread-safe. */
final class PollProgress {
  private static final long UNKNOWN = Credit.NONE_POLLED;

  private long firstPolledIndex = UNKNOWN;
  private long polledIndex = UNKNOWN;
  private long firstEndIndex = UNKNOWN;
  private long endIndex = UNKNOWN;

  synchronized void setPolledIndex(long index) {
    firstPolledIndex = firstPolledIndex == UNKNOWN ? index : firstPolledIndex;
    polledIndex = index;
  }

  synchronized void setEndIndex(long index) {
    firstEndIndex = firstEndIndex == UNKNOWN ? index : firstEndIndex;
    endIndex = index;
  }

  /** Returns {@link Credit#polledIndex}. */
  synchronized long getPolledIndex() {
    return polledIndex;
  }

  synchronized long getPolledCount() {
    return polledIndex - firstPolledIndex;
  }

  synchronized long getAppendedCount() {
    return endIndex == UNKNOWN ? 0 : Math.max(endIndex, polledIndex) - firstEndIndex;
  }

  synchronized long getRemainingCount() {
    return polledIndex == UNKNOWN ? 0 : Math.max(0, endIndex - polledIndex);
  }
}
