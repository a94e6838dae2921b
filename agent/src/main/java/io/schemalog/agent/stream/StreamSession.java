package io.schemalog.agent.stream;

import io.schemalog.agent.state.TimeCoverage;
import io.schemalog.agent.state.TimedChange;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.control.ReaderLag;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.stream.LogMark;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.stream.StreamMessage.Clock;
import io.schemalog.protocol.stream.StreamMessage.Credit;
import io.schemalog.protocol.stream.StreamMessage.Definitions;
import io.schemalog.protocol.stream.StreamMessage.FetchDefinitions;
import io.schemalog.protocol.stream.StreamMessage.Foreign;
import io.schemalog.protocol.stream.StreamMessage.Locate;
import io.schemalog.protocol.stream.StreamMessage.Located;
import io.schemalog.protocol.stream.StreamMessage.Origin;
import io.schemalog.protocol.stream.StreamMessage.Pruned;
import io.schemalog.protocol.stream.StreamMessage.ReadClock;
import io.schemalog.protocol.stream.StreamMessage.Subscribe;
import io.schemalog.protocol.stream.StreamMessage.Unavailable;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.replication.LogReader;
import io.schemalog.replication.TimeLookup;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One reader's connection: decides whether this server can answer its request, and which refusal is
 * certain. Owned by the event loop.
 *
 * <p>Applied entries and the prune floor are committed, so any server can prove that a term is
 * wrong or a position pruned. That an index lies beyond the log, only a confirmed primary can.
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
  private final OldNameTranslator oldNames;
  private @Nullable Subscription subscription;
  private final Consumer<ReaderRecord> readerListener;
  private boolean requested;
  private int silentTicks;

  StreamSession(
      StreamContext context,
      Connection<StreamMessage> connection,
      Consumer<ReaderRecord> readerListener) {
    this.context = context;
    this.readerListener = readerListener;
    this.source = context.source();
    this.oldNames = new OldNameTranslator(source);
    this.channel = new ReaderChannel(connection, context.sendBuffers());
  }

  void onMessage(StreamMessage message) {
    silentTicks = 0;
    if (channel.isClosed()) {
      return;
    }
    switch (message) {
      case ReadClock _ when !requested -> sendClock();
      case Locate locate when !requested -> {
        requested = true;
        confirmLeadership(() -> locate(locate.timeMillis(), /* usesCommitTimes= */ false));
      }
      case StreamMessage.LocateCommit(long timeMillis) when !requested -> {
        requested = true;
        confirmLeadership(() -> locate(timeMillis, /* usesCommitTimes= */ true));
      }
      case StreamMessage.DescribeReader request when !requested -> {
        requested = true;
        confirmLeadership(() -> locateReaderStart(request));
      }
      case StreamMessage.ListTables request when !requested -> {
        requested = true;
        confirmLeadership(() -> listTables(request));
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
      return REQUEST_TIMEOUT;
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

  private void sendClock() {
    if (context.isPrimary()) {
      channel.reply(new Clock(ChronoUnit.MICROS.between(Instant.EPOCH, source.getTime())));
    } else {
      decline("the server is not the primary");
    }
  }

  /** A reader at an index that is not retained is refused when it subscribes. */
  private long clampIndex(long index) {
    return Math.clamp(index, source.getPruneFloor().index(), source.getAppliedPosition().index());
  }

  private Map<String, TableVersion> getVersionsAt(long index) {
    return source.getHistory().advanceTo(index).getVersionsAt(index);
  }

  private void listTables(StreamMessage.ListTables request) {
    Map<String, Fingerprint> fingerprints = new HashMap<>();
    getVersionsAt(clampIndex(request.index()))
        .forEach((name, version) -> {
          if (request.filter().matches(name)) {
            fingerprints.put(name, version.fingerprint());
          }
        });
    channel.finish(new StreamMessage.TableList(fingerprints));
  }

  private void locateReaderStart(StreamMessage.DescribeReader request) {
    Long startMillis = request.startMillis();
    if (startMillis != null) {
      describeReader(request, change -> change.timeMillis() >= startMillis);
    } else {
      scanForReaderStart(
          request,
          new ReaderStartScan(
              context.log().reader(), source.getAppliedPosition().index(), request.name()));
    }
  }

  private void scanForReaderStart(StreamMessage.DescribeReader request, ReaderStartScan scan) {
    silentTicks = 0;
    context
        .reads()
        .submit(
            channel,
            scan::scanSlice,
            isComplete -> {
              if (isComplete) {
                describeReader(request, change -> change.position().index() > scan.getStartIndex());
              } else {
                scanForReaderStart(request, scan);
              }
            });
  }

  private void describeReader(
      StreamMessage.DescribeReader request, Predicate<TimedChange> mayBeConsumed) {
    long index = clampIndex(request.index());
    Map<String, TableVersion> versions = getVersionsAt(index);
    List<String> tables = new ArrayList<>();
    List<String> keyTables = new ArrayList<>();
    versions.forEach((name, version) -> {
      TableDefinition table = version.definition();
      if (table.hasAliases()) {
        tables.add(name);
        if (table.primaryKeyOrdinals().stream()
            .anyMatch(ordinal -> table.columns().get(ordinal).alias() != null)) {
          keyTables.add(name);
        }
      }
    });
    TableFilter recorded = source.findRecordedFilter(request.name());
    Iterable<TimedChange> changes = source.getTimedChanges();
    context
        .reads()
        .submit(
            channel,
            () ->
                FormerNames.listNames(changes, mayBeConsumed, index, versions, request.newFilter()),
            names ->
                channel.finish(
                    new StreamMessage.ReaderDescription(recorded, tables, keyTables, names)));
  }

  private void locate(@Nullable Long timeMillis, boolean usesCommitTimes) {
    record Result(long startIndex, LogMark end) {}
    LogPosition end = source.getAppliedPosition();
    LogPosition floor = source.getPruneFloor();
    LogReader log = context.log().reader();
    TimeCoverage coverage = source.findTimeCoverage();
    if (log.readableIndex() < end.index()) {
      decline("the server is still copying the log");
    } else if (timeMillis == null) {
      context
          .reads()
          .submit(
              channel,
              () -> context.readMark(end, floor),
              mark -> channel.finish(new Located(end, mark)));
    } else if (coverage != null && coverage.attachedIndex() == 0) {
      decline("the shard does not follow MySQL yet");
    } else {
      boolean isPresentTime = !usesCommitTimes && channel.locatesOnlyPresentTime();
      TimeLookup lookup = context.log().createTimeLookup(timeMillis);
      context
          .reads()
          .submit(
              channel,
              () ->
                  new Result(
                      Math.min(
                          end.index(),
                          isPresentTime ? lookup.findIndexByPresentClock() : lookup.findIndex()),
                      context.readMark(end, floor)),
              result -> {
                if (coverage != null && usesCommitTimes && !isPruned(result.startIndex())) {
                  skipEarlierCommits(
                      new CommitScan(log, result.startIndex(), end.index(), timeMillis),
                      result.end(),
                      timeMillis <= coverage.throughMillis());
                } else {
                  finishLocate(result.startIndex(), result.end());
                }
              });
    }
  }

  /**
   * {@code isSaved} is whether {@code end} covers all that MySQL committed before the scan's time.
   */
  private void skipEarlierCommits(CommitScan scan, LogMark end, boolean isSaved) {
    silentTicks = 0;
    context
        .reads()
        .submit(
            channel,
            scan::scanSlice,
            isComplete -> {
              if (!isComplete) {
                skipEarlierCommits(scan, end, isSaved);
              } else if (scan.getStartIndex() == end.position().index() && !isSaved) {
                decline("the shard has not saved MySQL's transactions up to the start time");
              } else {
                finishLocate(scan.getStartIndex(), end);
              }
            });
  }

  /** Returns whether the log may lack changes after a time at which {@code index} was its end. */
  private boolean isPruned(long index) {
    // The base entry is deleted, so nothing shows that it was logged before the requested time.
    boolean atBase = index > 0 && index <= context.log().reader().baseIndex();
    return atBase || index < getOldestCompleteIndex();
  }

  /** The log lacks what MySQL committed before the first definitions were read. */
  private long getOldestCompleteIndex() {
    TimeCoverage coverage = source.findTimeCoverage();
    return Math.max(
        source.getPruneFloor().index(), coverage == null ? 0 : coverage.attachedIndex());
  }

  private void finishLocate(long index, LogMark end) {
    LogPosition start = context.findPosition(index);
    if (isPruned(index)) {
      channel.finish(
          new Pruned(
              Objects.requireNonNullElse(
                  context.findPosition(getOldestCompleteIndex()), source.getPruneFloor())));
    } else if (start == null) {
      decline("the server does not store entry " + index);
    } else {
      channel.finish(new Located(start, end));
    }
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
    } else if (context.isPrimary()) {
      confirmLeadership(() -> admitOnConfirmedPrimary(request));
    } else if (applyWaitCount < MAX_APPLY_WAITS) {
      context.loop().schedule(APPLY_WAIT, () -> admit(request, applyWaitCount + 1));
    } else {
      decline("the replica has applied only " + applied);
    }
  }

  private void admitOnConfirmedPrimary(Subscribe request) {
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
    } else if (stop != null
        && (!channel.supportsStopNotice()
            || position.index() >= source.getAppliedPosition().index())) {
      // A reader first passes the entries without events, so that pruning them does not refuse it.
      decline(stop);
    } else {
      Subscription admitted = new Subscription(context, channel, request, position, oldNames);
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
      TableDefinition definition = oldNames.findDefinition(fingerprint);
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
    if (!context.isPrimary()) {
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
