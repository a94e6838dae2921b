package io.schemalog.tracker;

import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Publishes one server's schema history to its subscribers. Owned by the server's event loop. */
public final class SchemaPublisher {
  public static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(2);

  /** The updates that may follow each other without delay, as those of a small rollout do. */
  static final int UPDATE_BURST_SIZE = 32;

  /** The interval between further updates, which bounds the packets of a large migration. */
  static final Duration UPDATE_INTERVAL = Duration.ofMillis(25);

  private final EventLoop loop;
  private final PublisherHost host;
  private final Set<PublisherSession> sessions = new LinkedHashSet<>();
  private final UpdateBuilder updates = new UpdateBuilder();

  private EventLoop.@Nullable Timer heartbeatTimer;
  private LongConsumer acknowledgementListener = _ -> {};
  private boolean publishScheduled;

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

  /** Announces the host's history. All calls until the update is due make one update. */
  public void onSchemaChanged() {
    if (publishScheduled) {
      return;
    }
    publishScheduled = true;
    long nowNanos = loop.nanoTime();
    long intervalNanos = UPDATE_INTERVAL.toNanos();
    budgetUsedUntilNanos =
        Math.max(budgetUsedUntilNanos, nowNanos - UPDATE_BURST_SIZE * intervalNanos)
            + intervalNanos;
    loop.schedule(
        Duration.ofNanos(Math.max(0, budgetUsedUntilNanos - nowNanos)),
        () -> {
          publishScheduled = false;
          sessions.forEach(PublisherSession::publish);
        });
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
