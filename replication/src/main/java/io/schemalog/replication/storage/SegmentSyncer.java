package io.schemalog.replication.storage;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Syncs and closes the file of one {@link SegmentWriter}, on the sync thread. A file with bytes in
 * the shared log is synced before it is closed, so a later request needs no file. Thread-safe.
 */
final class SegmentSyncer implements SharedLog.Source {
  private final SegmentWriter writer;
  private final SyncSequence syncs;
  private final Executor syncExecutor;
  private volatile boolean usesSharedLog;

  // Guarded by this.
  private final List<Consumer<Boolean>> listeners = new ArrayList<>();
  private boolean isClosed;

  SegmentSyncer(SegmentWriter writer, SyncSequence syncs, Executor syncExecutor) {
    this.writer = writer;
    this.syncs = syncs;
    this.syncExecutor = syncExecutor;
  }

  void markUsesSharedLog() {
    usesSharedLog = true;
  }

  /** Makes all written bytes durable. Called on the sync thread. */
  void sync() {
    if (isClosed()) {
      syncs.requireNoFailure();
    } else {
      syncs.sync(writer.getFile());
    }
  }

  @Override
  public void requestSync(Consumer<Boolean> listener) {
    synchronized (this) {
      if (!isClosed) {
        // A stopping server's executor drops the task, and then closing answers the listener.
        listeners.add(listener);
        syncExecutor.execute(this::syncForListeners);
        return;
      }
    }
    listener.accept(!syncs.hasFailed());
  }

  /** Called on the sync thread. */
  void close() {
    if (usesSharedLog) {
      trySync();
    }
    synchronized (this) {
      isClosed = true;
    }
    syncForListeners();
    writer.close();
  }

  private synchronized boolean isClosed() {
    return isClosed;
  }

  private void syncForListeners() {
    List<Consumer<Boolean>> waiting;
    synchronized (this) {
      waiting = List.copyOf(listeners);
      listeners.clear();
    }
    if (!waiting.isEmpty()) {
      trySync();
      waiting.forEach(listener -> listener.accept(!syncs.hasFailed()));
    }
  }

  private void trySync() {
    try {
      sync();
    } catch (UncheckedIOException _) {
      // The sequence keeps the failure, and stops the member at its next sync.
    }
  }
}
