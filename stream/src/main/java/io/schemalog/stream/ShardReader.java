package io.schemalog.stream;

import static java.util.Objects.requireNonNull;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.stream.ConnectorRequest;
import io.schemalog.protocol.stream.ConnectorResponse;
import io.schemalog.protocol.stream.LogMark;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.stream.StreamMessage.Batch;
import io.schemalog.protocol.stream.StreamMessage.Clock;
import io.schemalog.protocol.stream.StreamMessage.CompressedBatch;
import io.schemalog.protocol.stream.StreamMessage.Credit;
import io.schemalog.protocol.stream.StreamMessage.Definitions;
import io.schemalog.protocol.stream.StreamMessage.Foreign;
import io.schemalog.protocol.stream.StreamMessage.Heartbeat;
import io.schemalog.protocol.stream.StreamMessage.Located;
import io.schemalog.protocol.stream.StreamMessage.LogEnd;
import io.schemalog.protocol.stream.StreamMessage.Pruned;
import io.schemalog.protocol.stream.StreamMessage.Request;
import io.schemalog.protocol.stream.StreamMessage.SnapshotEnd;
import io.schemalog.protocol.stream.StreamMessage.Subscribed;
import io.schemalog.protocol.stream.StreamMessage.Unavailable;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.HandshakeException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps one shard's subscription alive. It first asks the leader for whatever depends on the end of
 * the log, then subscribes to a replica, and moves to another server whenever that one fails, falls
 * silent or declines. Owned by the event loop.
 */
final class ShardReader implements ConnectionHandler<StreamMessage> {
  static final int TICK_MILLIS = 500;

  // Counted in ticks rather than by a clock, so that a pause of this process is not a timeout.
  private static final int SILENCE_TIMEOUT_TICKS = 3_000 / TICK_MILLIS;
  private static final int SNAPSHOT_SILENCE_TIMEOUT_TICKS = 15_000 / TICK_MILLIS;
  private static final int CREDIT_INTERVAL_TICKS = (int) Credit.INTERVAL.toMillis() / TICK_MILLIS;
  private static final int WARNING_INTERVAL_TICKS = 10_000 / TICK_MILLIS;

  private final ShardReaderGroup group;
  private final EventLoop loop;
  private final int shard;

  final DeliveryQueue deliveries;
  private final ReceiveWindow window;
  private final ShardCursor cursor;
  private final ServerRotation rotation;
  private final Set<NodeName> rejectingServers = new HashSet<>();

  /**
   * By server name. Only one of the servers may know the cause, as the leader does for a snapshot.
   */
  private final Map<String, String> lastProblems = new TreeMap<>();

  private ServerRotation.Attempt attempt;
  private @Nullable Connection<StreamMessage> connection;

  private StreamMessage.@Nullable HoldClaim heldClaim;
  private boolean subscribed;
  private boolean stopped;
  private int silentTicks;
  private int ticksSinceCredit;
  private int unsubscribedTicks;

  ShardReader(ShardReaderGroup group, int shard, StartPoint start, DeliveryQueue deliveries) {
    this.group = group;
    this.loop = group.loop;
    this.shard = shard;
    this.deliveries = deliveries;
    this.window =
        new ReceiveWindow(shard, group.options.windowBytes(), () -> loop.execute(this::sendCredit));
    this.cursor = new ShardCursor(start, group.options, window, group.decoder, deliveries::add);
    if (group.options.hasNewReaderId()) {
      // No earlier run can exist, so this one needs no leader, and any claim fences it.
      heldClaim = new StreamMessage.HoldClaim(requireNonNull(group.options.claim()), 0);
    }
    this.rotation = new ServerRotation(shard, needsClaim() || cursor.needsLeader());
    this.attempt = rotation.nextAttempt();
  }

  PollProgress getProgress() {
    return window.progress;
  }

  void connect() {
    if (stopped) {
      return;
    }
    silentTicks = 0;
    window.startConnection();
    connection = loop.connect(attempt.server(), StreamMessage.PROTOCOL, this);
    if (group.options.coverage().needsCheck(shard)) {
      var request = new ConnectorRequest.DescribeReader(group.options.readerName(), 0, 0L);
      connection.send(new StreamMessage.ConnectorCall(request));
      return;
    }
    if (needsClaim()) {
      connection.send(new StreamMessage.Claim(requireNonNull(group.options.claim())));
      return;
    }
    if (heldClaim != null) {
      connection.send(heldClaim);
    }
    connection.send(
        cursor.startConnection(attempt.acceptsFallback(), group.getCreditLimit(window)));
  }

  private boolean needsClaim() {
    return group.options.claim() != null && heldClaim == null;
  }

  /** Ends the shard, which the cluster has retired. May be called from any thread. */
  void retire() {
    deliveries.discard();
    loop.execute(this::stop);
  }

  void stop() {
    stopped = true;
    if (subscribed && cursor.isAtEnd()) {
      // A finished shard has no connection by the time its last events are polled.
      sendCredit(Credit.NONE_UNPOLLED, cursor.getEndIndex());
    } else if (subscribed) {
      sendCredit();
    }
    disconnect();
  }

  void onTick() {
    if (stopped) {
      return;
    }
    int timeoutTicks =
        subscribed && cursor.isInSnapshot()
            ? SNAPSHOT_SILENCE_TIMEOUT_TICKS
            : SILENCE_TIMEOUT_TICKS;
    if (connection != null && ++silentTicks > timeoutTicks) {
      moveToNextServer("no message for " + timeoutTicks * TICK_MILLIS + " ms");
    }
    if (++ticksSinceCredit >= CREDIT_INTERVAL_TICKS) {
      sendCredit();
    }
    unsubscribedTicks = subscribed ? 0 : unsubscribedTicks + 1;
    if (unsubscribedTicks > 0 && unsubscribedTicks % WARNING_INTERVAL_TICKS == 0) {
      LoggerFactory.getLogger(ShardReader.class)
          .warn(
              "shard {} is unavailable, still retrying: {}",
              shard,
              String.join("; ", lastProblems.values()));
    }
  }

  @Override
  public void onOpen(Connection<StreamMessage> source) {
    if (isCurrent(source)) {
      silentTicks = 0;
      rejectingServers.clear();
    }
  }

  /** A server is not silent while the bytes of a large message arrive. */
  @Override
  public boolean admitLargeMessage(int length, ByteReader prefix) {
    silentTicks = 0;
    return true;
  }

  @Override
  public void onMessage(Connection<StreamMessage> source, StreamMessage message) {
    if (!isCurrent(source)) {
      return;
    }
    silentTicks = 0;
    group.recordMessage();
    try {
      switch (message) {
        case Clock clock -> onClock(clock, source);
        case StreamMessage.Claimed(long index) when needsClaim() -> onClaimed(index);
        case StreamMessage.ConnectorReply(ConnectorResponse.ReaderDescription description) ->
            onDescription(description);
        case StreamMessage.Fenced _ -> onFenced();
        case Located located -> onLocated(located);
        case Subscribed accepted when cursor.isForeign(accepted) ->
            onRefusal(new ForeignPositionException(cursor.describe(), LogMark.MISMATCH_REASON));
        case Subscribed accepted -> {
          subscribed = true;
          lastProblems.clear();
          // A new server assumes that the consumer has polled everything before the start.
          if (window.getOldestUnpolledMillis() != Credit.NONE_UNPOLLED) {
            sendCredit();
          }
          cursor.onSubscribed(accepted);
          group.onSubscribed(shard);
        }
        case StreamMessage.CascadingTables tables -> cursor.onCascadingTables(tables.names());
        case Batch batch -> cursor.onBatch(batch, source);
        case CompressedBatch batch -> cursor.onBatch(batch.decompress(), source);
        case SnapshotEnd _ -> cursor.onSnapshotEnd(source);
        case Definitions fetched -> cursor.onDefinitions(fetched.definitions(), source);
        case LogEnd end when !group.options.untilNow() -> window.progress.setEndIndex(end.index());
        case StreamMessage.EndIncomplete(String reason) -> cursor.onEndIncomplete(reason);
        case LogEnd _ when !subscribed && cursor.findIncompleteReason() != null -> finishAtEnd();
        case LogEnd _ when !subscribed ->
            moveToNextServer("the shard is stopped; 'status' gives the cause");
        case Heartbeat _, LogEnd _ -> {}
        case Pruned pruned ->
            onRefusal(new PositionPrunedException(cursor.describe(), pruned.oldestPosition()));
        case StreamMessage.AmbiguousTime(String reason) ->
            onRefusal(new AmbiguousTimeException(cursor.describe(), reason));
        case Foreign foreign ->
            onRefusal(new ForeignPositionException(cursor.describe(), foreign.reason()));
        case StreamMessage.SnapshotRefused(String reason) ->
            finish(
                new Delivery.Failed(
                    new IllegalStateException(
                        "shard " + shard + " cannot give a snapshot: " + reason)));
        case StreamMessage.EndRefused(String reason) ->
            finish(
                new Delivery.Failed(
                    new IllegalStateException(
                        "the end of shard " + shard + " is unknown: " + reason)));
        case Unavailable unavailable when unavailable.isFallback() ->
            onFallback(unavailable.reason());
        case Unavailable unavailable -> moveToNextServer(unavailable.reason());
        case Request _, StreamMessage.Claimed _, StreamMessage.ConnectorReply _ ->
            throw new MalformedDataException("a server sent " + message.getClass());
      }
    } catch (MalformedDataException e) {
      moveToNextServer(e.toString());
    }
    StreamRefusedException refusal = cursor.findRefusal();
    if (!stopped && refusal != null) {
      onRefusal(refusal);
    } else if (!stopped && subscribed && cursor.isAtEnd()) {
      finishAtEnd();
    }
  }

  private void finishAtEnd() {
    String reason = cursor.findIncompleteReason();
    finish(
        reason == null
            ? new Delivery.Finished()
            : new Delivery.Incomplete(
                "the stream of shard " + shard + " is incomplete: " + reason));
  }

  @Override
  public void onClose(Connection<StreamMessage> source, @Nullable Throwable cause) {
    if (!isCurrent(source)) {
      return;
    }
    if (cause instanceof HandshakeException) {
      rejectingServers.add(attempt.server());
      if (rejectingServers.size() == NodeName.MEMBER_COUNT) {
        finish(new Delivery.Failed(cause));
        return;
      }
    }
    moveToNextServer(cause == null ? "connection closed" : cause.toString());
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isCurrent(Connection<StreamMessage> source) {
    return source == connection;
  }

  private void onClock(Clock clock, Connection<StreamMessage> source) {
    try {
      source.send(cursor.getLocator().onClock(clock));
    } catch (IllegalArgumentException e) {
      finish(new Delivery.InvalidStart(e));
    }
  }

  private void onLocated(Located located) {
    cursor.onLocated(located);
    moveToReplica();
  }

  private void onDescription(ConnectorResponse.ReaderDescription description) {
    try {
      group.options.coverage().checkShard(shard, description.filter());
    } catch (IllegalArgumentException e) {
      finish(new Delivery.InvalidStart(e));
    }
    disconnect();
    connect();
  }

  private void onFenced() {
    String name = group.options.readerName();
    String identity =
        name.equals(ReaderRecord.DEFAULT_NAME) ? "of this checkpoint" : "named '" + name + "'";
    String message =
        "another reader %s has started on shard %d; give each consumer its own name"
            .formatted(identity, shard);
    finish(new Delivery.Failed(new IllegalStateException(message)));
  }

  private void onClaimed(long index) {
    heldClaim = new StreamMessage.HoldClaim(requireNonNull(group.options.claim()), index);
    if (cursor.needsLeader()) {
      disconnect();
      connect();
    } else {
      moveToReplica();
    }
  }

  private void moveToReplica() {
    disconnect();
    rotation.restartWithLeader(attempt.server());
    attempt = rotation.nextAttempt();
    connect();
  }

  private void onRefusal(StreamRefusedException refusal) {
    finish(new Delivery.Refused(refusal));
  }

  private void finish(Delivery last) {
    stop();
    deliveries.add(last);
  }

  void sendCredit() {
    sendCredit(window.getOldestUnpolledMillis(), window.progress.getPolledIndex());
  }

  private void sendCredit(long oldestUnpolledMillis, long polledIndex) {
    ticksSinceCredit = 0;
    if (connection != null && !needsClaim() && !cursor.needsLeader()) {
      connection.send(new Credit(group.getCreditLimit(window), oldestUnpolledMillis, polledIndex));
    }
  }

  private void onFallback(String reason) {
    if (subscribed) {
      rotation.restart(attempt.server());
    }
    rotation.addFallback(attempt.server());
    // What the server has last answered as a fallback says more.
    lastProblems.putIfAbsent(attempt.server().toString(), attempt.server() + ": " + reason);
    scheduleNextAttempt();
  }

  private void moveToNextServer(String problem) {
    // A server that accepts and then fails before any progress must not reset the backoff.
    if (subscribed && cursor.hasAdvancedOnConnection()) {
      rotation.restartAfterFailure(attempt);
    }
    lastProblems.put(attempt.server().toString(), attempt.server() + ": " + problem);
    scheduleNextAttempt();
  }

  private void scheduleNextAttempt() {
    disconnect();
    attempt = rotation.nextAttempt();
    loop.schedule(attempt.delay(), this::connect);
  }

  private void disconnect() {
    subscribed = false;
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }
}
