package io.schemalog.server.storage.tree;

/**
 * Keeps a view readable across writes, by any thread, until it is closed. While a snapshot is open,
 * writes copy what they change. If the replaced rows outgrow the memory budget, the oldest snapshot
 * is aborted: its reads then throw error 9004, and its owner still closes it.
 */
public final class StoreSnapshot implements AutoCloseable {
  private final SortedView view;
  private final Runnable onClosed;
  private boolean closed;

  public StoreSnapshot(SortedView view, Runnable onClosed) {
    this.view = view;
    this.onClosed = onClosed;
  }

  public SortedView view() {
    return view;
  }

  /** Called by the thread that reads the view, after its last read. */
  @Override
  public void close() {
    if (!closed) {
      closed = true;
      onClosed.run();
    }
  }
}
