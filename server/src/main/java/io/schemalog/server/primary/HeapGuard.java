package io.schemalog.server.primary;

/** Notices when the servers that share a heap have together loaded more than it can hold. */
final class HeapGuard {
  private static final Runtime RUNTIME = Runtime.getRuntime();

  /** With more rows, the process is about to run out of memory. */
  private static final long MAX_LOADABLE_BYTES =
      RUNTIME.maxMemory() - Math.max(20 << 20, RUNTIME.maxMemory() / 8);

  /** The heap suffices as long as every server is within its own limit. */
  private static volatile boolean hasOvercommittedServer;

  private HeapGuard() {}

  static void recordOvercommitment() {
    hasOvercommittedServer = true;
  }

  /** Returns whether a server with {@code storedBytes} of rows cannot load more. Thread-safe. */
  static boolean isExhausted(long storedBytes, boolean isPacked) {
    return storedBytes > MAX_LOADABLE_BYTES
        || (hasOvercommittedServer && isPacked && isHeapFull() && isFullAfterCollection());
  }

  /** Other servers wait here, so that they do not fill the remainder during the collection. */
  private static synchronized boolean isFullAfterCollection() {
    if (isHeapFull()) {
      RUNTIME.gc();
    }
    return isHeapFull();
  }

  private static boolean isHeapFull() {
    return RUNTIME.totalMemory() - RUNTIME.freeMemory() > MAX_LOADABLE_BYTES;
  }
}
