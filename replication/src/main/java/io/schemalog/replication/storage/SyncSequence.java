package io.schemalog.replication.storage;

import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Runs the syncs of one log one at a time, and fails every sync after one has failed. Thread-safe.
 *
 * <p>Linux reports a write-back error once and marks the pages clean. A concurrent or later sync of
 * the same file, through any descriptor, could therefore succeed without having saved them.
 */
final class SyncSequence {
  private volatile @Nullable UncheckedIOException failure;

  boolean hasFailed() {
    return failure != null;
  }

  synchronized void requireNoFailure() {
    if (failure != null) {
      throw new UncheckedIOException(failure.getMessage(), failure.getCause());
    }
  }

  synchronized void sync(DiskFile file) {
    requireNoFailure();
    try {
      file.sync();
    } catch (UncheckedIOException e) {
      failure = e;
      throw e;
    }
  }
}
