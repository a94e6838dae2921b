package io.schemalog.router.routing;

import static java.util.Objects.requireNonNull;

import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.transport.Backoff;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One loop's connection to one server, with the requests in flight on it. It reconnects, and
 * notices a server that has stopped answering while its socket stays open.
 */
final class ServerLink implements ConnectionHandler<QueryMessage> {
  private static final Duration MIN_RECONNECT_DELAY = Duration.ofMillis(20);
  private static final Duration MAX_RECONNECT_DELAY = Duration.ofMillis(500);

  /** Silent ticks before a ping, which tells a slow statement from a stalled server. */
  private static final int PING_TICKS = 2;

  private static final int UNRESPONSIVE_TICKS = 4;

  /** Awaits one response. */
  interface Receiver {
    void onResponse(ServerLink link, QueryResponse response);

    /** Called instead if the connection closes; the server may have executed the request. */
    void onConnectionLost();
  }

  private enum State {
    IDLE,
    CONNECTING,
    OPEN,
    BACKING_OFF
  }

  private final EventLoop loop;
  private final NodeName node;
  private final ShardClient shard;
  private final Backoff backoff = new Backoff(MIN_RECONNECT_DELAY, MAX_RECONNECT_DELAY);
  private Map<Long, Receiver> receivers = new HashMap<>();
  private State state = State.IDLE;
  private @Nullable Connection<QueryMessage> connection;
  private long lastCorrelationId;
  private int connectionCount;
  private int silentTicks;

  ServerLink(EventLoop loop, NodeName node, ShardClient shard) {
    this.loop = loop;
    this.node = node;
    this.shard = shard;
  }

  NodeName getNode() {
    return node;
  }

  /** Identifies the open connection, with which transactions end; -1 if there is none. */
  int getConnectionNumber() {
    return state == State.OPEN ? connectionCount : -1;
  }

  boolean isResponsive() {
    return state == State.OPEN && silentTicks < UNRESPONSIVE_TICKS;
  }

  boolean isWritable() {
    return requireNonNull(connection).isWritable();
  }

  void connectIfIdle() {
    if (state == State.IDLE) {
      state = State.CONNECTING;
      connection = loop.connect(node, QueryMessage.PROTOCOL, this);
    }
  }

  /** Returns the correlation id for a request whose response goes to {@code receiver}. */
  long addReceiver(Receiver receiver) {
    receivers.put(++lastCorrelationId, receiver);
    return lastCorrelationId;
  }

  void removeReceiver(long correlationId) {
    receivers.remove(correlationId);
  }

  void send(QueryRequest request) {
    requireNonNull(connection).send(request);
  }

  /** Counts ticks, not time, so that a pause of the router itself blames no server. */
  void onTick() {
    boolean awaitsResponse = !receivers.isEmpty() || silentTicks >= PING_TICKS;
    if (state != State.OPEN || !awaitsResponse) {
      silentTicks = 0;
    } else if (silentTicks < UNRESPONSIVE_TICKS && ++silentTicks == PING_TICKS) {
      send(new QueryRequest.GetTerm(++lastCorrelationId));
    }
  }

  @Override
  public void onOpen(Connection<QueryMessage> opened) {
    state = State.OPEN;
    connectionCount++;
    silentTicks = 0;
    backoff.reset();
    shard.onLinkRecovered(this);
  }

  @Override
  public void onMessage(Connection<QueryMessage> source, QueryMessage message) {
    if (!(message instanceof QueryResponse response)) {
      throw new MalformedDataException(node + " sent a request to a router");
    }
    boolean recovered = silentTicks >= UNRESPONSIVE_TICKS;
    silentTicks = 0;
    Receiver receiver = receivers.remove(response.correlationId());
    if (receiver != null) {
      receiver.onResponse(this, response);
    }
    if (recovered) {
      shard.onLinkRecovered(this);
    }
  }

  @Override
  public void onWritable(Connection<QueryMessage> writable) {
    shard.reviewCalls();
  }

  @Override
  public void onClose(Connection<QueryMessage> closed, @Nullable Throwable cause) {
    state = State.BACKING_OFF;
    loop.schedule(
        backoff.nextDelay(),
        () -> {
          state = State.IDLE;
          shard.connectToReachableServers();
        });
    Map<Long, Receiver> lost = receivers;
    receivers = new HashMap<>();
    lost.values().forEach(Receiver::onConnectionLost);
  }
}
