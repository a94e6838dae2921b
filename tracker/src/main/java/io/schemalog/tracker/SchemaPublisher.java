package io.schemalog.tracker;

import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Publishes one server's schema history to its subscribers. Owned by the server's event loop. */
public final class SchemaPublisher {
  public static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(2);

  /** The updates that may follow each other without delay, as those of a small rollout do. */
  static final int UPDATE_BURST_SIZE = 32;

  /** The interval between further updates, which bounds the packets of a large migration. */
  static final Duration UPDATE_INTERVAL = Duration.ofMillis(100);

  /**
   * An update also follows each multiple of this many changes of one rollout, which is sooner.
   * Every shard then announces the same catalogs, and a subscriber builds them for the first shard
   * only.
   */
  static final int ALIGNED_CHANGE_COUNT = 128;

  private final EventLoop loop;
  private final PublisherHost host;
  private final Set<PublisherSession> sessions = new LinkedHashSet<>();
  private final UpdateBuilder updates = new UpdateBuilder();

  private EventLoop.@Nullable Timer heartbeatTimer;
  private LongConsumer acknowledgementListener = _ -> {};
  private EventLoop.@Nullable Timer publishTimer;

  /** The rollout of the last change, and the number of consecutive changes that it has made. */
  private @Nullable String rolloutId;

  private long rolloutChangeCount;

  /** The time up to which updates have used the budget of one for each {@link #UPDATE_INTERVAL}. */
  private long budgetUsedUntilNanos = Long.MIN_VALUE;

  public SchemaPublisher(EventLoop loop, PublisherHost host) {
    this.loop = loop;
    this.host = host;
  }

  /**
   * Sets the receiver of the schema index that every connected subscriber has confirmed to hold.
   */
  public void setAcknowledgementListener(LongConsumer listener) {
    acknowledgementListener = listener;
  }

  /** Starts the heartbeats. */
  public void start() {
    heartbeatTimer =
        loop.schedule(
            HEARTBEAT_INTERVAL,
            () -> {
              sendHeartbeats();
              start();
            });
  }

  /** Returns the handler for one accepted connection of {@link TrackerMessage#PROTOCOL}. */
  public ConnectionHandler<TrackerMessage> newConnectionHandler() {
    return new PublisherSession(host, updates, sessions, this::reportAcknowledgedIndex);
  }

  /**
   * Announces the host's history. Called after each change; all calls until the update is due make
   * one update.
   */
  public void onSchemaChanged() {
    SchemaHistory history = host.getHistory();
    SavedChange change = history.findChange(history.schemaPosition().index());
    String changeRolloutId = change == null ? null : change.rolloutId();
    rolloutChangeCount = Objects.equals(changeRolloutId, rolloutId) ? rolloutChangeCount + 1 : 1;
    rolloutId = changeRolloutId;
    if (rolloutId != null && rolloutChangeCount % ALIGNED_CHANGE_COUNT == 0) {
      publish();
    } else if (publishTimer == null) {
      long nowNanos = loop.nanoTime();
      long intervalNanos = UPDATE_INTERVAL.toNanos();
      long requiredUntilNanos =
          Math.max(budgetUsedUntilNanos, nowNanos - UPDATE_BURST_SIZE * intervalNanos)
              + intervalNanos;
      budgetUsedUntilNanos = Math.min(requiredUntilNanos, nowNanos + intervalNanos);
      publishTimer =
          loop.schedule(
              requiredUntilNanos <= nowNanos ? Duration.ZERO : UPDATE_INTERVAL, this::publish);
    }
  }

  /** Announces a new role or term without waiting for the next heartbeat. */
  public void onRoleChanged() {
    sendHeartbeats();
  }

  public int getSubscriberCount() {
    return sessions.size();
  }

  public void close() {
    if (heartbeatTimer != null) {
      heartbeatTimer.cancel();
    }
    sessions.forEach(PublisherSession::close);
  }

  private void publish() {
    if (publishTimer != null) {
      publishTimer.cancel();
      publishTimer = null;
    }
    sessions.forEach(PublisherSession::publish);
  }

  private void reportAcknowledgedIndex() {
    long index = Long.MAX_VALUE;
    for (PublisherSession session : sessions) {
      index = Math.min(index, session.getAcknowledgedIndex());
    }
    acknowledgementListener.accept(index);
  }

  private void sendHeartbeats() {
    Heartbeat heartbeat = host.getHeartbeat();
    for (PublisherSession session : sessions) {
      session.sendHeartbeat(heartbeat);
    }
  }
}
