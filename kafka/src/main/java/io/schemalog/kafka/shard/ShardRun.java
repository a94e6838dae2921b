package io.schemalog.kafka.shard;

import io.schemalog.stream.StreamRefusedException;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One shard of a task: migrates the offset that it starts at, and then polls. Not thread-safe. */
public final class ShardRun implements AutoCloseable {
  /** Opens the shard's poller at an offset, or without one at the connector's start. */
  public interface PollerFactory {
    ShardPoller openPoller(@Nullable ShardOffset offset) throws StreamRefusedException;
  }

  private final PollerFactory pollerFactory;
  private final Function<ShardOffset, OffsetMigration> migrationFactory;
  private @Nullable OffsetMigration migration;
  private @Nullable ShardOffset uncommittedOffset;
  private @Nullable ShardPoller poller;

  public ShardRun(
      @Nullable ShardOffset stored,
      Function<ShardOffset, OffsetMigration> migrationFactory,
      PollerFactory pollerFactory)
      throws StreamRefusedException {
    this.pollerFactory = pollerFactory;
    this.migrationFactory = migrationFactory;
    if (stored == null) {
      poller = pollerFactory.openPoller(null);
    } else {
      migration = migrationFactory.apply(stored);
    }
  }

  /** Passes the events that have arrived to {@code listener}, without blocking. */
  public void poll(ShardPoller.Listener listener)
      throws StreamRefusedException, InterruptedException {
    if (poller != null) {
      poller.poll(listener);
    }
    ShardOffset offset = migration == null ? null : migration.pollOffset();
    if (migration != null && offset != null) {
      listener.onHeartbeat(offset);
      if (migration.needsCommit(offset)) {
        uncommittedOffset = offset;
      } else {
        poller = pollerFactory.openPoller(offset);
      }
      migration = null;
    }
  }

  /** Does nothing while the offset is being migrated. */
  public void updateTopics(UnaryOperator<TopicState> update) {
    if (poller != null) {
      poller.updateTopics(update);
    }
  }

  /** Returns whether {@link #poll} delivers nothing until {@link #onCommitted}. */
  public boolean isAwaitingCommit() {
    return poller != null ? poller.isAwaitingCommit() : uncommittedOffset != null;
  }

  /** Reports the offset that a restart would now resume from. */
  public void onCommitted(ShardOffset committed) throws StreamRefusedException {
    if (poller != null) {
      poller.onCommitted(committed);
    } else if (committed.equals(uncommittedOffset)) {
      uncommittedOffset = null;
      poller = pollerFactory.openPoller(committed);
    }
  }

  /**
   * Restarts at {@code foreign}, through which another task has just written, unless this one has
   * delivered nothing later. Returns whether it has restarted.
   */
  public boolean rewindTo(ShardOffset foreign) {
    if (poller != null && !poller.mayHavePassed(foreign)) {
      return false;
    }
    close();
    poller = null;
    uncommittedOffset = null;
    migration = migrationFactory.apply(foreign);
    return true;
  }

  @Override
  public void close() {
    if (poller != null) {
      poller.close();
    }
  }
}
