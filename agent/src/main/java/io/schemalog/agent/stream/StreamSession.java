package io.schemalog.agent.stream;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.control.ReaderLag;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.stream.StreamMessage.Clock;
import io.schemalog.protocol.stream.StreamMessage.Credit;
import io.schemalog.protocol.stream.StreamMessage.Definitions;
import io.schemalog.protocol.stream.StreamMessage.FetchDefinitions;
import io.schemalog.protocol.stream.StreamMessage.Foreign;
import io.schemalog.protocol.stream.StreamMessage.Locate;
import io.schemalog.protocol.stream.StreamMessage.Origin;
import io.schemalog.protocol.stream.StreamMessage.Pruned;
import io.schemalog.protocol.stream.StreamMessage.ReadClock;
import io.schemalog.protocol.stream.StreamMessage.Subscribe;
import io.schemalog.protocol.stream.StreamMessage.Unavailable;
import io.schemalog.protocol.transport.Connection;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One reader's connection: decides whether this server can answer its request, and which refusal is
 * certain. Owned by the event loop.
 *
 * <p>Applied entries and the prune floor are committed, so any server can prove that a term is
 * wrong or a position pruned. That an index lies beyond the log, only a confirmed leader can.
 */
final class StreamSession {
  /** A replica learns of a commit within tens of milliseconds, so it waits briefly for one. */
  private static final int MAX_APPLY_WAITS = 25;

  private static final Duration APPLY_WAIT = Duration.ofMillis(20);

  // How long a reader may be silent. A paused process stays subscribed for long, so that its lag is
  // reported, unless it pins a snapshot or a large batch. A request whose disk read hangs ends
  // soon.
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration SNAPSHOT_SILENCE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration LARGE_BATCH_SILENCE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SILENCE_TIMEOUT = Duration.ofHours(1);

  /** The reader asks again for the definitions that a response leaves out. */
  private static final int MAX_DEFINITIONS_BYTES = 64 << 10;

  private final StreamContext context;
  private final StreamSource source;
  private final ReaderChannel channel;
  private final ConnectorSession connector;

  private @Nullable Subscription subscription;
  private final Consumer<ReaderRecord> readerListener;
  private StreamMessage.@Nullable HoldClaim heldClaim;
  private boolean requested;
  private boolean isAwaitingEnd;
  private int silentTicks;

  StreamSession(
      StreamContext context,
      Connection<StreamMessage> connection,
      Consumer<ReaderRecord> readerListener,
      Registries registries) {
    this.context = context;
    this.readerListener = readerListener;
    this.source = context.source();

    this.channel = new ReaderChannel(connection, context.sendBuffers());
    this.connector = new ConnectorSession(context, channel, registries, () -> silentTicks = 0);
  }

  void onMessage(StreamMessage message) {
    silentTicks = 0;
    if (channel.isClosed()) {
      return;
    }
    switch (message) {
      case ReadClock _ when !requested -> sendClock();
      case StreamMessage.AwaitEnd _ when !requested -> awaitEnd();
      case Locate locate when !requested -> {
        requested = true;
        confirmLeadership(() -> createLookup().locateReaderStart(locate.timeMillis()));
      }
      case StreamMessage.LocateCommit(long timeMillis) when !requested -> {
        requested = true;
        confirmLeadership(() -> createLookup().locateTime(timeMillis));
      }
      case StreamMessage.ConnectorCall call when !requested && connector.tryBeginRequest() ->
          confirmLeadership(() -> connector.handleRequest(call.request()));
      case StreamMessage.Claim request when !requested -> {
        requested = true;
        confirmLeadership(() -> context.claims().storeClaim(request.claim(), channel::finish));
      }
      case StreamMessage.HoldClaim claim when !requested -> {
        heldClaim = claim;
        checkClaim();
      }
      case Subscribe request when !requested -> {
        requested = true;
        channel.raiseCreditLimit(request.creditLimit());
        admit(request, 0);
      }
      case Credit credit -> {
        channel.raiseCreditLimit(credit.limit());
        if (subscription != null) {
          subscription.onCredit(credit);
        }
      }
      case FetchDefinitions fetch -> sendDefinitions(fetch.fingerprints());
      default -> decline("unexpected " + message.getClass().getSimpleName());
    }
  }

  /** Must be called after an entry that may be a claim, before any later one is applied. */
  void checkClaim() {
    if (heldClaim != null && context.claims().isSuperseded(heldClaim.claim(), heldClaim.index())) {
      channel.finish(new StreamMessage.Fenced());
    }
  }

  void onWritable() {
    channel.onWritable();
    if (subscription != null) {
      subscription.resume();
    }
  }

  void onTick() {
    Duration timeout = getSilenceTimeout();
    if (StreamService.TICK_INTERVAL.multipliedBy(++silentTicks).compareTo(timeout) > 0) {
      decline("no request for " + timeout.toSeconds() + " s");
    }
    if (subscription != null) {
      subscription.onTick();
    }
    channel.onTick();
  }

  private Duration getSilenceTimeout() {
    if (subscription == null) {
      return isAwaitingEnd ? SILENCE_TIMEOUT : REQUEST_TIMEOUT;
    } else if (channel.holdsWorkingMemory()) {
      // A reader on a slow link is not silent: it sends credit while a batch arrives.
      return LARGE_BATCH_SILENCE_TIMEOUT;
    }
    return subscription.holdsSnapshot() ? SNAPSHOT_SILENCE_TIMEOUT : SILENCE_TIMEOUT;
  }

  void onClosed() {
    channel.close();
    if (subscription != null) {
      subscription.close();
      subscription.findRecord().ifPresent(readerListener);
    }
  }

  void decline(String reason) {
    channel.decline(reason);
  }

  Optional<ReaderLag> findStatus() {
    return subscription == null || channel.isClosed()
        ? Optional.empty()
        : Optional.of(subscription.getStatus());
  }

  Optional<ReaderRecord> findRecord() {
    return subscription == null ? Optional.empty() : subscription.findRecord();
  }

  private void awaitEnd() {
    requested = true;
    isAwaitingEnd = true;
    new EndWait(
            context,
            channel,
            () -> {
              requested = false;
              isAwaitingEnd = false;
              silentTicks = 0;
              sendClock();
            })
        .poll();
  }

  private void sendClock() {
    if (context.isLeader()) {
      channel.reply(new Clock(ChronoUnit.MICROS.between(Instant.EPOCH, source.getTime())));
    } else {
      decline("the server is not the primary");
    }
  }

  private PositionLookup createLookup() {
    return new PositionLookup(context, channel, () -> silentTicks = 0);
  }

  private void admit(Subscribe request, int applyWaitCount) {
    if (channel.isClosed()) {
      return;
    }
    String staleness = context.findStaleness();
    LogPosition position =
        request.origin() == Origin.EARLIEST ? source.getPruneFloor() : request.mark().position();
    LogPosition applied = source.getAppliedPosition();
    if (staleness != null) {
      decline(staleness);
    } else if (context.isFallback() && !request.acceptsFallback()) {
      channel.finish(new Unavailable("the server is not the stream replica", true));
    } else if (position.shard() != applied.shard()) {
      decline("the server belongs to shard " + applied.shard());
    } else if (position.index() <= applied.index()) {
      start(request, request.origin() == Origin.SNAPSHOT ? applied : position);
    } else if (context.isLeader()) {
      confirmLeadership(() -> admitOnConfirmedLeader(request));
    } else if (applyWaitCount < MAX_APPLY_WAITS) {
      context.loop().schedule(APPLY_WAIT, () -> admit(request, applyWaitCount + 1));
    } else {
      decline("the replica has applied only " + applied);
    }
  }

  private void admitOnConfirmedLeader(Subscribe request) {
    LogPosition end = source.getAppliedPosition();
    if (request.mark().position().index() > end.index()) {
      channel.finish(new Foreign("the log ends at " + end));
    } else {
      admit(request, 0);
    }
  }

  private void start(Subscribe request, LogPosition position) {
    LogPosition stored = context.findPosition(position.index());
    String stop = source.findStopAfter(position.index());
    if (position.index() < source.getPruneFloor().index()) {
      channel.finish(new Pruned(source.getPruneFloor()));
    } else if (stored == null) {
      decline("the server does not store entry " + position.index());
    } else if (!stored.equals(position)) {
      channel.finish(new Foreign("the entry at that index is " + stored));
    } else if (stop != null && position.index() >= source.getAppliedPosition().index()) {
      // A reader first passes the entries without events, so that pruning them does not refuse it.
      decline(stop);
    } else {
      Subscription admitted = new Subscription(context, channel, request, position);
      if (admitted.tryReserveMemory()) {
        subscription = admitted;
        admitted.start(readerListener);
      } else {
        decline("the filters and snapshots of other readers hold the server's memory");
      }
    }
  }

  private void sendDefinitions(List<Fingerprint> fingerprints) {
    List<TableDefinition> definitions = new ArrayList<>();
    ByteWriter encoded = new ByteWriter();
    for (Fingerprint fingerprint : fingerprints) {
      TableDefinition definition = source.getHistory().findDefinition(fingerprint);
      if (definition == null) {
        // Pruned since the batch was sent. Subscribing again gives the reader the exact refusal.
        decline("definition " + fingerprint + " is not retained");
        return;
      }
      definitions.add(definition);
      definition.encode(encoded);
      if (encoded.size() > MAX_DEFINITIONS_BYTES) {
        break;
      }
    }
    channel.reply(new Definitions(definitions));
  }

  private void confirmLeadership(Runnable continuation) {
    if (!context.isLeader()) {
      decline("the server is not the primary");
      return;
    }
    context
        .log()
        .confirmLeadership(confirmed -> {
          if (confirmed) {
            continuation.run();
          } else {
            decline("the server is no longer the primary");
          }
        });
  }
}
