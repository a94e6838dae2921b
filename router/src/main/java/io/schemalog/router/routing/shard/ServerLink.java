package io.schemalog.router.routing.shard;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlException;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryRequest.CommitLease;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.RequestId;
import io.schemalog.protocol.transport.Backoff;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One loop's connection to one server, with the requests in flight on it. It reconnects, and
 * notices a server that has stopped answering while its socket stays open.
 */
public final class ServerLink implements ConnectionHandler<QueryMessage> {
  private static final Duration MIN_RECONNECT_DELAY = Duration.ofMillis(20);
  private static final Duration MAX_RECONNECT_DELAY = Duration.ofMillis(500);

  private static final long TICK_NANOS = ShardClient.TICK.toNanos();

  /**
   * An unanswered ping is repeated at this interval. A partition can leave the connection
   * half-open, and only new data makes the server's kernel reset it.
   */
  private static final long PING_INTERVAL_TICKS = Duration.ofMillis(500).toNanos() / TICK_NANOS;

  private static final long MAX_LIVENESS_TICKS = Duration.ofSeconds(1).toNanos() / TICK_NANOS;

  /** Outlasts the drain of a server that stops. */
  private static final long AVOIDANCE_NANOS = Duration.ofSeconds(5).toNanos();

  /** Awaits one response. */
  public interface Receiver {
    /** Reserves memory for a response of {@code byteCount} bytes, or returns why it cannot. */
    default @Nullable SqlException reserveResponse(int byteCount) {
      return null;
    }

    /** Receives a part that precedes the response. {@code onConsumed} returns its credit. */
    default void onChunk(byte[] content, Runnable onConsumed) {
      onConsumed.run();
    }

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

  private final DatagramWindow window = new DatagramWindow();
  private final NodeName node;
  private final ShardClient shard;
  private final Function<ConnectionHandler<QueryMessage>, Connection<QueryMessage>> connector;
  private final AdaptiveTimeout pingDelay;
  private final Backoff backoff = new Backoff(MIN_RECONNECT_DELAY, MAX_RECONNECT_DELAY);
  private final ReceiverTable receivers;
  private final int member;
  private State state = State.IDLE;
  private @Nullable Connection<QueryMessage> connection;
  private @Nullable ServerClock clock;
  private @Nullable ProcessBacklog backlog;
  private int receiverCount;
  private int branchCount;
  private int connectionCount;
  private boolean datagramsPrepared;
  private boolean isTunneled;
  private int silentTicks;
  private long ticksSinceMessage;
  private long avoidanceEndNanos;
  private long keepAliveEndNanos;
  private long leaseRenewalNanos;
  private long fenceNanos;
  private CommitConnections commitConnections;
  private boolean isKeepAliveScheduled;

  /** The value of {@link #silentTicks} when the unanswered ping was sent; 0 if there is none. */
  private int pingTick;

  ServerLink(
      NodeName node,
      ShardClient shard,
      ReceiverTable receivers,
      AdaptiveTimeout pingDelay,
      Function<ConnectionHandler<QueryMessage>, Connection<QueryMessage>> connector) {
    this.connector = connector;
    this.member = node.member();
    this.receivers = receivers;
    this.node = node;
    this.shard = shard;
    this.pingDelay = pingDelay;
    this.avoidanceEndNanos = shard.getContext().loop().nanoTime();
    this.fenceNanos = avoidanceEndNanos;
    this.commitConnections = new CommitConnections(shard);
  }

  /**
   * Returns the silence before a ping, for all links of one loop. The ping tells a slow statement
   * from a stalled server, which is unresponsive once the silence has lasted twice as long.
   */
  public static AdaptiveTimeout createPingDelay() {
    return new AdaptiveTimeout(Duration.ofMillis(50), Duration.ofMillis(400), 0.001);
  }

  /** Returns this server's bit in a set of its shard's members. */
  public int getMemberBit() {
    return 1 << member;
  }

  public int getMember() {
    return member;
  }

  public NodeName getNode() {
    return node;
  }

  /** Identifies the open connection, with which transactions end; -1 if there is none. */
  public int getConnectionNumber() {
    return state == State.OPEN ? connectionCount : -1;
  }

  public boolean isResponsive() {
    return state == State.OPEN && !isPingExpired();
  }

  int getReceiverCount() {
    return receiverCount;
  }

  /** Returns for how long requests have awaited any response. */
  public long getSilentNanos() {
    return silentTicks * TICK_NANOS;
  }

  /** Returns whether the server has answered within the last second, and pings it if not. */
  boolean verifyLiveness() {
    boolean isRecent = ticksSinceMessage < MAX_LIVENESS_TICKS;
    if (!isRecent && pingTick == 0) {
      pingTick = ++silentTicks;
      send(new QueryRequest.GetTerm(receivers.createId()));
    }
    return isRecent;
  }

  /** Makes this executor the last choice for a while, since it may be stopping. */
  public void avoid() {
    avoidanceEndNanos = shard.getContext().loop().nanoTime() + AVOIDANCE_NANOS;
  }

  boolean isAvoided() {
    return shard.getContext().loop().nanoTime() - avoidanceEndNanos < 0;
  }

  public boolean isWritable() {
    return requireNonNull(connection).isWritable();
  }

  public boolean isTunneled() {
    return isTunneled;
  }

  /** Counts the open transactions, which end with the connection. */
  public void addBranches(int count) {
    branchCount += count;
  }

  void connectIfIdle() {
    if (state == State.IDLE) {
      state = State.CONNECTING;
      connection = connector.apply(this);
    }
  }

  void close() {
    if (connection != null) {
      connection.close();
    }
  }

  /** Returns the correlation id for a request whose response goes to {@code receiver}. */
  public long addReceiver(Receiver receiver) {
    receiverCount++;
    return receivers.add(this, receiver);
  }

  /** Returns the receiver, if it was still waiting. */
  public @Nullable Receiver removeReceiver(long correlationId) {
    Receiver receiver = receivers.remove(this, correlationId);
    receiverCount -= receiver == null ? 0 : 1;
    return receiver;
  }

  public void send(QueryRequest request) {
    requireNonNull(connection).send(request);
  }

  /** Tells the server that no receiver awaits the read with {@code correlationId} any more. */
  public void cancelRead(long correlationId) {
    if (state == State.OPEN) {
      send(new QueryRequest.Cancel(correlationId));
    }
  }

  /** Sends keep-alives for as long as the transaction of the next statement can stay open. */
  public void extendKeepAlive() {
    keepAliveEndNanos =
        shard.getContext().loop().nanoTime()
            + QueryRequest.TRANSACTION_IDLE_TIMEOUT.toNanos()
            + shard.getContext().settings().queryTimeout().toNanos();
    if (!isKeepAliveScheduled) {
      sendKeepAlive();
    }
  }

  private void sendKeepAlive() {
    if (state == State.OPEN && isWritable()) {
      send(new QueryRequest.KeepAlive());
    }
    isKeepAliveScheduled = shard.getContext().loop().nanoTime() - keepAliveEndNanos < 0;
    if (isKeepAliveScheduled) {
      shard.getContext().loop().schedule(QueryRequest.KeepAlive.INTERVAL, this::sendKeepAlive);
    }
  }

  /** Lets the executor commit for a while longer, unless it has stopped answering. */
  void renewCommitLease() {
    long nowNanos = shard.getContext().loop().nanoTime();
    if (isResponsive() && nowNanos - leaseRenewalNanos >= 0) {
      long endNanos = nowNanos + CommitLease.DURATION.toNanos();
      send(new CommitLease(convertDeadline(endNanos)));
      leaseRenewalNanos = nowNanos + CommitLease.DURATION.toNanos() / 8;
      fenceNanos = endNanos + CommitLease.MYSQL_IDLE_TIMEOUT.toNanos();
    }
  }

  /** Returns the time from which MySQL takes no commit under the leases so far. */
  long getFenceNanos() {
    return fenceNanos;
  }

  /** Returns those of the open connection, or else of the latest. */
  CommitConnections getCommitConnections() {
    return commitConnections;
  }

  /** Returns {@code routerNanos} as a {@link RequestId#deadlineNanos} for this server. */
  long convertDeadline(long routerNanos) {

    long nowNanos = shard.getContext().loop().nanoTime();
    requestClockIfDue(nowNanos);
    return requireNonNull(clock).convertTime(routerNanos, nowNanos);
  }

  private void requestClockIfDue(long nowNanos) {
    if (requireNonNull(clock).tryStartRequest(nowNanos)) {
      send(new QueryRequest.GetClock(receivers.createId()));
    }
  }

  public void sendDatagram(QueryRequest request) {
    prepareDatagrams();
    requireNonNull(connection).sendDatagram(request);
  }

  /** Negotiates datagrams at their first use, since many links never need them. */
  public void prepareDatagrams() {
    if (!datagramsPrepared) {
      datagramsPrepared = true;
      probeDatagrams();
    }
  }

  public void probeDatagrams() {
    requireNonNull(connection).probeDatagrams();
  }

  /** Returns whether a best-effort request may be sent, which {@link #releaseWindow} then ends. */
  public boolean tryAcquireWindow(long nowNanos) {
    prepareDatagrams();
    return requireNonNull(connection).usesDatagrams() && window.tryAcquire(nowNanos);
  }

  public void releaseWindow(boolean answered) {
    if (window.release(answered)) {
      probeDatagrams();
    }
  }

  /** Records that a lookup needs this open link's server, to answer or to relay it. */
  public void recordLookup(long sentNanos) {
    requireNonNull(backlog).recordLookup(sentNanos);
  }

  public void recordLookupResponse(long sentNanos) {
    requireNonNull(backlog).recordResponse(sentNanos);
  }

  /** Returns whether this open link's process is behind the others, on any of its shards. */
  public boolean isStalled(long nowNanos) {
    return requireNonNull(backlog).isStalled(nowNanos);
  }

  /** Reacts to a best-effort request that has timed out. */
  public void backOff(long nowNanos) {
    window.backOff(nowNanos);
    probeDatagrams();
  }

  /** Counts ticks, not time, so that a pause of the router itself blames no server. */
  void onTick() {
    if (isTunneled) {
      leaveTunnelIfIdle();
    }
    ticksSinceMessage++;
    boolean awaitsResponse = receiverCount > 0 || pingTick > 0;
    if (state != State.OPEN || !awaitsResponse) {
      silentTicks = 0;
    } else {
      silentTicks++;
      if (pingTick == 0 && silentTicks >= pingDelay.getNanos() / TICK_NANOS) {
        pingTick = silentTicks;
      }
      if (pingTick > 0 && (silentTicks - pingTick) % PING_INTERVAL_TICKS == 0) {
        send(new QueryRequest.GetTerm(receivers.createId()));
      }
    }
  }

  /** Asks for another route to this server. */
  void reportSilence() {
    if (connection != null) {
      connection.reportSilence();
    }
  }

  private void leaveTunnelIfIdle() {
    if (state == State.OPEN
        && receiverCount + branchCount == 0
        && requireNonNull(connection).hasOutdatedRoute()) {
      connection.close();
    }
  }

  private boolean isPingExpired() {
    return pingTick > 0 && silentTicks >= 2 * pingTick;
  }

  @Override
  public void onOpen(Connection<QueryMessage> opened) {
    state = State.OPEN;
    connectionCount++;
    commitConnections = new CommitConnections(shard);
    ticksSinceMessage = 0;
    silentTicks = 0;
    pingTick = 0;
    datagramsPrepared = false;
    isTunneled = opened.isTunneled();
    backlog = shard.getHedges().getBacklog(shard.getContext().settings().processes().apply(node));
    backoff.reset();
    if (connectionCount > 1) {
      shard.getReplicas().startWarmUp(this);
    }

    opened.send(new QueryRequest.Identify(shard.getSessionId()));
    long nowNanos = shard.getContext().loop().nanoTime();
    clock = new ServerClock(nowNanos);
    leaseRenewalNanos = nowNanos;
    requestClockIfDue(nowNanos);
    if (isKeepAliveScheduled) {
      opened.send(new QueryRequest.KeepAlive());
    }
    shard.onLinkRecovered(this);
  }

  /** A result that is too large fails its own statement, not the others on this connection. */
  @Override
  public boolean admitLargeMessage(int length, ByteReader prefix) {
    long correlationId = QueryResponse.readCorrelationId(prefix);
    Receiver receiver = receivers.find(this, correlationId);
    SqlException refusal = receiver == null ? null : receiver.reserveResponse(length);
    if (refusal != null) {
      onMessage(requireNonNull(connection), new QueryResponse.Failed(correlationId, refusal));
    }
    if (receiver == null) {
      // It may be a chunk of an abandoned reply, which must not stall.
      returnCredit(correlationId, length);
    }
    return receiver != null && refusal == null;
  }

  private void returnCredit(long correlationId, int byteCount) {
    if (state == State.OPEN) {
      send(new QueryRequest.Credit(correlationId, byteCount));
    }
  }

  private void deliverChunk(QueryResponse.Chunk chunk, @Nullable Receiver receiver) {
    long correlationId = chunk.correlationId();
    int length = chunk.content().length;
    if (receiver == null) {
      returnCredit(correlationId, length);
    } else {
      receiver.onChunk(chunk.content(), () -> returnCredit(correlationId, length));
    }
  }

  @Override
  public void onMessage(Connection<QueryMessage> source, QueryMessage message) {
    if (!(message instanceof QueryResponse response)) {
      throw new MalformedDataException(node + " sent a request to a router");
    }
    if (response instanceof QueryResponse.CommitConnections announcement) {
      commitConnections.replaceConnections(announcement.connections());
      source.send(new QueryRequest.AllowCommits());
      return;
    }
    if (response instanceof QueryResponse.Colocation colocation) {
      shard.onColocation(colocation);
      return;
    }
    if (response instanceof QueryResponse.Clock reading) {
      long nowNanos = shard.getContext().loop().nanoTime();
      requireNonNull(clock).recordReading(reading.nanos(), nowNanos);
      leaseRenewalNanos = nowNanos;
    }
    Receiver receiver =
        response instanceof QueryResponse.Chunk
            ? receivers.find(this, response.correlationId())
            : removeReceiver(response.correlationId());
    if (pingTick == 0) {
      pingDelay.recordTimelyResponse();
    } else if (receiver != null) {
      // The ping was needless: another response has ended the silence.
      pingDelay.recordExpiry();
    }
    boolean recovered = isPingExpired();
    ticksSinceMessage = 0;
    silentTicks = 0;
    pingTick = 0;
    if (response instanceof QueryResponse.Chunk chunk) {
      deliverChunk(chunk, receiver);
    } else if (receiver != null) {
      receiver.onResponse(this, response);
    }
    if (recovered) {
      shard.onLinkRecovered(this);
    }
  }

  @Override
  public void onWritable(Connection<QueryMessage> writable) {
    shard.resumeCalls();
  }

  @Override
  public void onClose(Connection<QueryMessage> closed, @Nullable Throwable cause) {
    state = State.BACKING_OFF;
    commitConnections.markFinal();
    shard
        .getContext()
        .loop()
        .schedule(
            backoff.nextDelay(),
            () -> {
              state = State.IDLE;
              shard.connectToReachableServers();
            });
    for (long correlationId : receiverCount == 0 ? List.<Long>of() : receivers.listIds(this)) {
      Receiver receiver = removeReceiver(correlationId);
      if (receiver != null) {
        receiver.onConnectionLost();
      }
    }
  }
}
