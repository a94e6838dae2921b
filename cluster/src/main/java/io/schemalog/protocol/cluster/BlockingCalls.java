package io.schemalog.protocol.cluster;

import io.netty.util.concurrent.FastThreadLocalThread;

/** Keeps slow calls off event loops. Tests run their nodes with assertions enabled. */
public final class BlockingCalls {
  private BlockingCalls() {}

  /** Begins each method that waits, or whose time nothing bounds. */
  public static void assertOffEventLoop() {
    assert !(Thread.currentThread() instanceof FastThreadLocalThread)
        : "a blocking call on the event loop " + Thread.currentThread().getName();
  }
}
