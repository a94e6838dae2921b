package io.schemalog.tracker;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.transport.Backoff;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.HandshakeException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A subscriber's connection to one server: it reconnects with backoff and judges reachability by
 * heartbeats. Silence is counted in ticks rather than in elapsed time, so that a router which was
 * itself paused does not give up on every server when it resumes.
 */
final class HeartbeatLink implements ConnectionHandler<TrackerMessage> {
  private static final Logger LOG = LoggerFactory.getLogger(HeartbeatLink.class);
  private static final int UNREACHABLE_TICKS = 8;
  private static final int RECONNECT_TICKS = 12;
  private static final int SUSPICION_TICKS = 10;
  private static final int TICKS_PER_HEARTBEAT =
      (int) SchemaPublisher.HEARTBEAT_INTERVAL.dividedBy(SchemaSubscriber.TICK_INTERVAL);

  /** Heartbeats grow with shards times routers, so each multiple of this adds an interval. */
  private static final int SHARDS_PER_HEARTBEAT_INTERVAL = 128;

  /** With more, a half-open connection would outlast {@link ClusterView#MAX_STALENESS}. */
  private static final int MAX_SKIPPED_HEARTBEAT_COUNT = 2;

  private static final Duration MIN_RECONNECT_DELAY = Duration.ofMillis(25);
  private static final Duration MAX_RECONNECT_DELAY = Duration.ofMillis(500);

  /** Receives a link's events. */
  interface Listener {
    /** Returns false to treat the server as silent. */
    boolean admitHeartbeat(HeartbeatLink link, Heartbeat heartbeat);

    void onHeartbeat(HeartbeatLink link, boolean roleChanged);

    void onUnreachable(HeartbeatLink link);

    void onMessage(HeartbeatLink link, TrackerMessage message);
  }

  private final EventLoop loop;
  private final NodeName node;
  private final int skippedHeartbeatCount;
  private final Listener listener;
  private final ConnectionQueue connectionQueue;
  private final Backoff backoff = new Backoff(MIN_RECONNECT_DELAY, MAX_RECONNECT_DELAY);
  private Heartbeat heartbeat = new Heartbeat(0, ServerRole.RECOVERING, 0, 0, 0);
  private ServerStatus status;
  private @Nullable Connection<TrackerMessage> connection;

  /** Negative until the last heartbeat that the server may skip is due. */
  private int silentTickCount;

  private int suspicionTickCount;
  private boolean isLogVerified;
  private boolean refusalLogged;
  private boolean closed;

  HeartbeatLink(
      EventLoop loop,
      NodeName node,
      int shardCount,
      Listener listener,
      ConnectionQueue connectionQueue) {
    this.loop = loop;
    this.node = node;
    this.skippedHeartbeatCount =
        Math.clamp(shardCount / SHARDS_PER_HEARTBEAT_INTERVAL - 1, 0, MAX_SKIPPED_HEARTBEAT_COUNT);
    this.listener = listener;
    this.connectionQueue = connectionQueue;
    this.status = ServerStatus.of(node, false, heartbeat);
  }

  ServerStatus getStatus() {
    return status;
  }

  /** Makes the other servers preferable for a while, after this one failed to deliver. */
  void suspect() {
    suspicionTickCount = SUSPICION_TICKS;
  }

  /** Returns 0 for a trusted server, and more the more recently it failed to deliver. */
  int getSuspicion() {
    return suspicionTickCount;
  }

  /** Returns whether the process on the current connection has the log that the view follows. */
  boolean isLogVerified() {
    return isLogVerified;
  }

  void setLogVerified() {
    isLogVerified = true;
  }

  void connect() {
    if (!closed) {
      silentTickCount = 0;
      isLogVerified = false;
      connection = loop.connect(node, TrackerMessage.PROTOCOL, this);
    }
  }

  void send(TrackerMessage message) {
    if (connection != null) {
      connection.send(message);
    }
  }

  void onTick() {
    suspicionTickCount = Math.max(0, suspicionTickCount - 1);
    silentTickCount++;
    if (silentTickCount == UNREACHABLE_TICKS) {
      markUnreachable();
    } else if (silentTickCount == RECONNECT_TICKS && connection != null) {
      connection.close();
    }
  }

  void close() {
    closed = true;
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public void onOpen(Connection<TrackerMessage> opened) {
    if (skippedHeartbeatCount > 0) {
      opened.send(new TrackerMessage.LimitHeartbeats(skippedHeartbeatCount));
    }
  }

  @Override
  public void onMessage(Connection<TrackerMessage> source, TrackerMessage message) {
    if (!(message instanceof Heartbeat next)) {
      listener.onMessage(this, message);
      return;
    }
    if (!listener.admitHeartbeat(this, next)) {
      return;
    }
    boolean roleChanged =
        !status.reachable() || next.role() != heartbeat.role() || next.term() != heartbeat.term();
    heartbeat = next;
    status = ServerStatus.of(node, true, next);
    silentTickCount = -skippedHeartbeatCount * TICKS_PER_HEARTBEAT;
    backoff.reset();
    refusalLogged = false;
    listener.onHeartbeat(this, roleChanged);
    connectionQueue.releaseSlot(this);
  }

  @Override
  public void onClose(Connection<TrackerMessage> source, @Nullable Throwable cause) {
    connection = null;
    if (closed) {
      return;
    }
    if (cause instanceof HandshakeException && !refusalLogged) {
      refusalLogged = true;
      LOG.warn("cannot subscribe to {}: {}", node, cause.getMessage());
    }
    loop.schedule(backoff.nextDelay(), () -> connectionQueue.addLink(this));
    markUnreachable();
  }

  private void markUnreachable() {
    if (status.reachable()) {
      status = ServerStatus.of(node, false, heartbeat);
      listener.onUnreachable(this);
    }
  }
}
