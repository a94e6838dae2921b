package io.schemalog.stream;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.stream.LogMark;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.stream.StreamMessage.Batch;
import io.schemalog.protocol.stream.StreamMessage.FetchDefinitions;
import io.schemalog.protocol.stream.StreamMessage.Located;
import io.schemalog.protocol.stream.StreamMessage.Origin;
import io.schemalog.protocol.stream.StreamMessage.Request;
import io.schemalog.protocol.stream.StreamMessage.Response;
import io.schemalog.protocol.stream.StreamMessage.SnapshotEnd;
import io.schemalog.protocol.stream.StreamMessage.Subscribe;
import io.schemalog.protocol.stream.StreamMessage.Subscribed;
import io.schemalog.protocol.stream.StreamRecord;
import io.schemalog.protocol.transport.Connection;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How far one shard's events have been handed to the consumer, and the only code that advances
 * that. A new connection starts exactly there, so a change of server has no gap and no repeat.
 * Owned by the event loop.
 */
final class ShardCursor {
  private final ReaderOptions.Subscription options;
  private final ReceiveWindow window;
  private final EventDecoder decoder;
  private final Consumer<Delivery> sink;

  /** Batches and snapshot ends behind a batch whose definitions are being fetched. */
  private final Queue<Response> waiting = new ArrayDeque<>();

  private StartPoint next;
  private @Nullable LogMark end;
  private @Nullable String incompleteReason;
  private @Nullable StartLocator locator;
  private @Nullable Subscribed subscription;
  private boolean listsPassedChanges;
  private @Nullable UnloggedChangeException refusal;
  private boolean fetching;
  private boolean advanced;

  ShardCursor(
      StartPoint start,
      ReaderOptions.Subscription options,
      ReceiveWindow window,
      EventDecoder decoder,
      Consumer<Delivery> sink) {
    this.next = start;
    this.options = options;
    this.window = window;
    this.decoder = decoder;
    this.sink = sink;
    // With a position, a checkpoint also holds the changes that the shard has passed.
    this.listsPassedChanges = !(options.resumed() && start instanceof StartPoint.After);
  }

  /** Returns whether the next request is one that only the leader can answer. */
  boolean needsLeader() {
    return end == null && (options.untilNow() || StartLocator.isTime(next) || isInSnapshot());
  }

  boolean isInSnapshot() {
    return next instanceof StartPoint.Snapshot;
  }

  boolean isAtEnd() {
    return options.untilNow()
        && next instanceof StartPoint.After after
        && after.position().index() >= requireNonNull(end).position().index();
  }

  /** Returns the index at which a reader with an end finishes. */
  long getEndIndex() {
    return requireNonNull(end).position().index();
  }

  void onEndIncomplete(String reason) {
    incompleteReason = reason;
  }

  /** Returns why the end may precede the requested one, or null. A later snapshot has all rows. */
  @Nullable String findIncompleteReason() {
    return (incompleteReason == null
            || (next instanceof StartPoint.After after && after.position().index() > getEndIndex()))
        ? null
        : incompleteReason;
  }

  boolean hasAdvancedOnConnection() {
    return advanced;
  }

  String describe() {
    return switch (next) {
      case StartPoint.After after -> "position " + after.position();
      case StartPoint.Time time -> "time " + time.time();
      case StartPoint.Now _ -> "the time at which the reader first started";
      case StartPoint.Earliest _ -> "the earliest position";
      case StartPoint.Snapshot _ -> "the position of the snapshot";
    };
  }

  /** Discards what the last connection left undelivered, and returns the new one's request. */
  Request startConnection(boolean acceptsFallback, long creditLimit) {
    waiting.clear();
    fetching = false;
    advanced = false;
    subscription = null;
    locator = needsLeader() ? new StartLocator(next) : null;
    if (locator != null) {
      incompleteReason = null;
      return locator.createFirstRequest(options.untilNow());
    }
    Origin origin = isInSnapshot() ? Origin.SNAPSHOT : Origin.EARLIEST;
    LogMark mark =
        new LogMark(
            end != null ? end.position() : LogPosition.startOf(window.getShard()),
            LogMark.NO_CHECKSUM);
    if (next instanceof StartPoint.After after) {
      origin = Origin.POSITION;
      long checksum = after.checksum();
      mark =
          new LogMark(
              after.position(), LogMark.isWholeChecksum(checksum) ? checksum : LogMark.NO_CHECKSUM);
    }
    return new Subscribe(
        options.readerName(),
        origin,
        mark,
        options.filter(),
        creditLimit,
        acceptsFallback,
        listsPassedChanges);
  }

  StartLocator getLocator() {
    if (locator == null) {
      throw new MalformedDataException("a server answered a request that was not sent");
    }
    return locator;
  }

  void onLocated(Located located) {
    next = getLocator().resolveStart(located);
    end = located.end();
    if (options.untilNow()) {
      window.progress.setEndIndex(getEndIndex());
    }
    Instant serverTime = getLocator().findServerTime();
    if (serverTime != null) {
      sink.accept(new Delivery.StartTime(serverTime));
    }
  }

  /** Returns whether the server has another entry at the start than the checkpoint names. */
  boolean isForeign(Subscribed accepted) {
    return next instanceof StartPoint.After after && accepted.mark().contradicts(after.checksum());
  }

  /** Returns why the reader cannot continue after the events that it has been given, or null. */
  @Nullable UnloggedChangeException findRefusal() {
    return refusal;
  }

  void onCascadingTables(List<String> tables) {
    refusal =
        tables.stream()
            .filter(options.acceptsUnlogged().negate())
            .findFirst()
            .map(UnloggedChangeException::forCascade)
            .orElse(null);
  }

  void onSubscribed(Subscribed accepted) {
    subscription = accepted;
    LogPosition position = accepted.mark().position();
    if (next instanceof StartPoint.Snapshot snapshot) {
      ChangeEvent started = new ChangeEvent.SnapshotStarted(position, snapshot.interrupted());
      deliver(() -> List.of(started), new StartPoint.Snapshot(true), List.of(), 0);
      return;
    }
    if (next instanceof StartPoint.After after && !after.position().equals(position)) {
      throw new MalformedDataException("asked for " + describe() + ", received " + position);
    }
    boolean hasChecksum =
        next instanceof StartPoint.After after && LogMark.isWholeChecksum(after.checksum());
    if (listsPassedChanges || !hasChecksum) {
      deliverStart(List.of());
    }
  }

  void onBatch(Batch batch, Connection<StreamMessage> connection) {
    waiting.add(batch);
    deliverWaiting(connection);
  }

  void onSnapshotEnd(Connection<StreamMessage> connection) {
    waiting.add(new SnapshotEnd());
    deliverWaiting(connection);
  }

  void onDefinitions(List<TableDefinition> definitions, Connection<StreamMessage> connection) {
    decoder.addDefinitions(definitions);
    fetching = false;
    deliverWaiting(connection);
  }

  private void deliverWaiting(Connection<StreamMessage> connection) {
    while (refusal == null && !fetching && !waiting.isEmpty() && !isAtEnd()) {
      if (waiting.element() instanceof Batch batch) {
        Set<Fingerprint> unknown = deliverBatch(batch);
        if (!unknown.isEmpty()) {
          fetching = true;
          connection.send(
              new FetchDefinitions(unknown.stream().limit(FetchDefinitions.MAX_COUNT).toList()));
          return;
        }
      } else if (isInSnapshot()) {
        deliverStart(
            List.of(new ChangeEvent.SnapshotCompleted(getSubscription().mark().position())));
      } else {
        throw new MalformedDataException("a snapshot ended, but none was in progress");
      }
      waiting.remove();
    }
  }

  /** Delivers {@code batch}, or returns the fingerprints that must be fetched first. */
  private Set<Fingerprint> deliverBatch(Batch batch) {
    long expectedIndex =
        (next instanceof StartPoint.After after
                ? after.position()
                : getSubscription().mark().position())
            .index();
    if (batch.previousIndex() != expectedIndex) {
      throw new MalformedDataException(
          "expected a batch after index " + expectedIndex + ", found " + batch.previousIndex());
    }
    byte[] records = batch.records();
    LogMark mark = batch.mark();
    if (isInSnapshot()) {
      if (!options.snapshotDefinitions()) {
        records =
            StreamRecord.filterAll(
                records,
                record -> !(StreamRecord.unwrapRecord(record) instanceof StreamRecord.Ddl));
      }
    } else if (options.untilNow() && mark.position().index() > getEndIndex()) {
      records =
          StreamRecord.filterAll(records, record -> record.position().index() <= getEndIndex());
      mark = requireNonNull(end);
    }
    Instant notBefore = findNotBefore();
    List<String> passedChangeIds = new ArrayList<>();
    if (notBefore != null) {
      records = skipBefore(notBefore, records, passedChangeIds);
    }
    Set<Fingerprint> unknown = new HashSet<>();
    List<StreamRecord.Ddl> changes = new ArrayList<>();
    Supplier<List<ChangeEvent>> events =
        decoder.prepare(records, isInSnapshot(), unknown, changes::add);
    for (StreamRecord.Ddl change : changes) {
      UnloggedChangeException found = decoder.findRefusal(change, options, unknown);
      if (found != null && unknown.isEmpty()) {
        return deliverAndRefuse(batch, change.position().index(), found);
      }
    }
    if (unknown.isEmpty()) {
      advanced = true;
      window.acquire(batch.cost(), records);
      // A stream has no gaps, so the first delivered record ends the skipping.
      StartPoint newNext =
          isInSnapshot()
              ? next
              : new StartPoint.After(
                  mark.position(), mark.checksum(), records.length == 0 ? notBefore : null);
      deliver(events, newNext, passedChangeIds, batch.cost());
    }
    return unknown;
  }

  /** Like {@link #deliverBatch} for the records before {@code index}, which is then refused. */
  private Set<Fingerprint> deliverAndRefuse(
      Batch batch, long index, UnloggedChangeException cause) {
    List<StreamRecord> earlier = new ArrayList<>();
    byte[] records =
        StreamRecord.filterAll(
            batch.records(), record -> record.position().index() < index && earlier.add(record));
    Set<Fingerprint> unknown = Set.of();
    if (!earlier.isEmpty()) {
      StreamRecord last = earlier.getLast();
      LogMark mark =
          new LogMark(last.position(), LogMark.computePartialChecksum(last.timestampMillis()));
      unknown = deliverBatch(new Batch(batch.previousIndex(), mark, records));
    }
    refusal = unknown.isEmpty() ? cause : null;
    return unknown;
  }

  /**
   * Removes the leading records committed before {@code time}, and adds their rollout statements'
   * ids.
   */
  private static byte[] skipBefore(Instant time, byte[] records, List<String> changeIds) {
    AtomicBoolean hasStarted = new AtomicBoolean();
    return StreamRecord.filterAll(
        records,
        record -> {
          boolean skipped =
              !hasStarted.get() && StreamRecord.getCommitMillis(record) < time.toEpochMilli();
          hasStarted.set(!skipped);
          if (skipped
              && StreamRecord.unwrapRecord(record) instanceof StreamRecord.Ddl ddl
              && ddl.rolloutId() != null) {
            changeIds.add(SchemaChange.getRequestedId(ddl.changeId()));
          }
          return !skipped;
        });
  }

  private @Nullable Instant findNotBefore() {
    return next instanceof StartPoint.After after ? after.notBefore() : null;
  }

  /** Moves to the subscription's position, which is the first that a checkpoint can hold. */
  private void deliverStart(List<ChangeEvent> events) {
    listsPassedChanges = false;
    Subscribed accepted = getSubscription();
    LogMark mark = accepted.mark();
    deliver(
        () -> events,
        new StartPoint.After(mark.position(), mark.checksum(), findNotBefore()),
        accepted.passedChangeIds(),
        0);
  }

  private void deliver(
      Supplier<List<ChangeEvent>> events,
      StartPoint newNext,
      List<String> passedChangeIds,
      int cost) {
    next = newNext;
    sink.accept(
        new Delivery.Events(
            window,
            () -> new EventBatch(window.getShard(), events.get(), newNext, passedChangeIds),
            cost));
  }

  private Subscribed getSubscription() {
    if (subscription == null) {
      throw new MalformedDataException("data arrived before the subscription was accepted");
    }
    return subscription;
  }
}
