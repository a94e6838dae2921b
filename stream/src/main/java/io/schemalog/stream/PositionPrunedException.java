package io.schemalog.stream;

import io.schemalog.catalog.LogPosition;

/** The shard has pruned entries that the reader has yet to consume. */
public final class PositionPrunedException extends StreamRefusedException {
  private static final long serialVersionUID = 1L;

  private final transient LogPosition oldestPosition;

  PositionPrunedException(String requested, LogPosition oldestPosition) {
    super(
        "%s is pruned: the oldest available position of shard %d is %s"
            .formatted(requested, oldestPosition.shard(), oldestPosition));
    this.oldestPosition = oldestPosition;
  }

  /** Returns the oldest position at which the shard can be resumed. */
  public LogPosition getOldestPosition() {
    return oldestPosition;
  }
}
