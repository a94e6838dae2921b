package io.schemalog.server.primary;

import java.util.function.LongSupplier;

/** Notices when the servers that share a heap have together loaded more than it can hold. */
final class HeapGuard {
  private static final Runtime RUNTIME = Runtime.getRuntime();
  private static final long MIN_FREE_BYTES = 20 << 20;

  static final HeapGuard INSTANCE =
      new HeapGuard(
          RUNTIME.maxMemory(), () -> RUNTIME.totalMemory() - RUNTIME.freeMemory(), RUNTIME::gc);

  private final long maxBytes;
  private final LongSupplier usedBytes;
  private final Runnable collector;

  /** The heap suffices as long as every server is within its own limit. */
  private volatile boolean hasOvercommittedServer;

  HeapGuard(long maxBytes, LongSupplier usedBytes, Runnable collector) {
    this.maxBytes = maxBytes;
    this.usedBytes = usedBytes;
    this.collector = collector;
  }

  void recordOvercommitment() {
    hasOvercommittedServer = true;
  }

  /**
   * Returns whether a server with {@code storedBytes} of rows cannot load more. Thread-safe.
   *
   * @param checksUsedHeap false for a server that serves, whose statements fill the heap only
   *     briefly
   */
  boolean isExhausted(long storedBytes, boolean checksUsedHeap) {
    return storedBytes > maxBytes - Math.max(MIN_FREE_BYTES, maxBytes / 8)
        || (hasOvercommittedServer && checksUsedHeap && isHeapFull() && isFullAfterCollection());
  }

  /** Other servers wait here, so that they do not fill the remainder during the collection. */
  private synchronized boolean isFullAfterCollection() {
    if (isHeapFull()) {
      collector.run();
    }
    return isHeapFull();
  }

  private boolean isHeapFull() {
    return usedBytes.getAsLong() > maxBytes - Math.max(MIN_FREE_BYTES, maxBytes / 16);
  }
}
