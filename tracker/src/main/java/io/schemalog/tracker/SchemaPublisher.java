package io.schemalog.tracker;

import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Publishes one server's schema history to its subscribers. Owned by the server's event loop. */
public final class SchemaPublisher {
  static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);

  private static final int TIMESTAMP_COUNT = 1024;

  private final EventLoop loop;
  private final PublisherHost host;
  private final Set<PublisherSession> sessions = new LinkedHashSet<>();
  private final UpdateBuilder updates = new UpdateBuilder();
  private final SchemaTimestamps timestamps = new SchemaTimestamps(TIMESTAMP_COUNT);
  private EventLoop.@Nullable Timer heartbeatTimer;
  private boolean publishScheduled;

  public SchemaPublisher(EventLoop loop, PublisherHost host) {
    this.loop = loop;
    this.host = host;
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
    return new PublisherSession(host, updates, sessions);
  }

  /** Announces the host's history. All calls within one loop iteration make one update. */
  public void onSchemaChanged() {
    if (host.getHeartbeat().role() == ServerRole.PRIMARY) {
      timestamps.addPosition(host.getHistory().schemaPosition());
    }
    if (publishScheduled) {
      return;
    }
    publishScheduled = true;
    loop.execute(() -> {
      publishScheduled = false;
      sessions.forEach(PublisherSession::publish);
    });
  }

  /** Announces a new role or term without waiting for the next heartbeat. */
  public void onRoleChanged() {
    sendHeartbeats();
  }

  /** Returns when this server, as the primary, saved its latest changes. */
  public SchemaTimestamps getTimestamps() {
    return timestamps;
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

  private void sendHeartbeats() {
    Heartbeat heartbeat = host.getHeartbeat();
    for (PublisherSession session : sessions) {
      session.sendHeartbeat(heartbeat);
    }
  }
}
