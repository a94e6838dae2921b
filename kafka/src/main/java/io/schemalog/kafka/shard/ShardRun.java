package io.schemalog.kafka.shard;

import io.schemalog.protocol.stream.FormerName;
import io.schemalog.stream.StreamRefusedException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One shard of a task: migrates the offset that it starts at, and then polls. Not thread-safe. */
public final class ShardRun implements AutoCloseable {
  /** Opens the shard's poller at an offset, or without one at the connector's start. */
  public interface PollerFactory {
    ShardPoller openPoller(@Nullable ShardOffset offset) throws StreamRefusedException;
  }

  private record PendingStart(@Nullable ShardOffset offset, CompletableFuture<Void> check) {}

  private final PollerFactory pollerFactory;
  private final Function<ShardOffset, OffsetMigration> migrationFactory;
  private final Function<@Nullable ShardOffset, CompletableFuture<Void>> startCheck;
  private @Nullable PendingStart pendingStart;
  private @Nullable OffsetMigration migration;
  private @Nullable ShardOffset uncommittedOffset;
  private @Nullable ShardPoller poller;

  /** The poller opens at an offset once {@code startCheck} of it has succeeded. */
  public ShardRun(
      @Nullable ShardOffset stored,
      Function<ShardOffset, OffsetMigration> migrationFactory,
      Function<@Nullable ShardOffset, CompletableFuture<Void>> startCheck,
      PollerFactory pollerFactory) {
    this.pollerFactory = pollerFactory;
    this.migrationFactory = migrationFactory;
    this.startCheck = startCheck;
    if (stored == null) {
      checkStart(null);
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
      for (FormerName name : migration.listFormerNames()) {
        offset = offset.withTopics(listener.rememberName(name, offset.topics()));
      }
      listener.onHeartbeat(offset);
      if (migration.needsCommit(offset)) {
        uncommittedOffset = offset;
      } else {
        checkStart(offset);
      }
      migration = null;
    }
    if (pendingStart != null && pendingStart.check().isDone()) {
      if (pendingStart.check().isCompletedExceptionally()) {
        Throwable cause = pendingStart.check().exceptionNow();
        throw new IllegalStateException(cause.getMessage(), cause);
      }
      poller = pollerFactory.openPoller(pendingStart.offset());
      pendingStart = null;
    }
  }

  private void checkStart(@Nullable ShardOffset offset) {
    pendingStart = new PendingStart(offset, startCheck.apply(offset));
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
  public void onCommitted(ShardOffset committed) {
    if (poller != null) {
      poller.onCommitted(committed);
    } else if (committed.equals(uncommittedOffset)) {
      uncommittedOffset = null;
      checkStart(committed);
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
    pendingStart = null;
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
