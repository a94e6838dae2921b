package io.schemalog.server.storage;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps a view readable across writes, by any thread, until it is closed. While a snapshot is open,
 * writes copy what they change. One that is never closed ends when its view is garbage collected.
 */
public final class StoreSnapshot implements AutoCloseable {
  private final SortedView view;
  private final AtomicInteger openCount;
  private boolean closed;

  StoreSnapshot(SortedView view, AtomicInteger openCount) {
    this.view = view;
    this.openCount = openCount;
    openCount.incrementAndGet();
  }

  public SortedView view() {
    return view;
  }

  /** Called by the thread that reads the view, after its last read. */
  @Override
  public void close() {
    if (!closed) {
      closed = true;
      openCount.decrementAndGet();
    }
  }
}
