package io.schemalog.agent.stream;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.control.ReaderLag;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.stream.LogMark;
import io.schemalog.protocol.stream.StreamMessage.Batch;
import io.schemalog.protocol.stream.StreamMessage.CascadingTables;
import io.schemalog.protocol.stream.StreamMessage.Credit;
import io.schemalog.protocol.stream.StreamMessage.Foreign;
import io.schemalog.protocol.stream.StreamMessage.LogEnd;
import io.schemalog.protocol.stream.StreamMessage.Origin;
import io.schemalog.protocol.stream.StreamMessage.Pruned;
import io.schemalog.protocol.stream.StreamMessage.SnapshotEnd;
import io.schemalog.protocol.stream.StreamMessage.Subscribe;
import io.schemalog.protocol.stream.StreamMessage.Subscribed;
import io.schemalog.protocol.stream.StreamMessage.Unavailable;
import io.schemalog.protocol.stream.TableFilter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An accepted reader. It is sent a snapshot if it asked for one, then the retained log in slices,
 * and then joins the live tail. It drops out of the tail when its credit runs out, and catches up
 * from the log later, so nothing is buffered for it. Owned by the event loop.
 */
final class Subscription {
  private static final int MIN_SLICE_BYTES = 4 << 10;
  private static final int MAX_SLICE_BYTES = 128 << 10;
  private static final int MAX_PASSED_CHANGE_IDS = 1_024;

  /** A fallback serves a reader for this long before it makes it try the stream replica again. */
  private static final long FALLBACK_SERVICE_TICKS =
      Duration.ofMinutes(1).dividedBy(StreamService.TICK_INTERVAL);

  /**
   * The same for a replica whose reader has already tried. If the stream replica is still silent,
   * each attempt costs the reader a timeout.
   */
  private static final long RETRIED_REPLICA_SERVICE_TICKS = 10 * FALLBACK_SERVICE_TICKS;

  /** Heartbeats would otherwise keep a reader on a server whose disk hangs. */
  private static final long READ_TIMEOUT_TICKS =
      Duration.ofSeconds(15).dividedBy(StreamService.TICK_INTERVAL);

  private final StreamContext context;
  private final StreamSource source;
  private final ReaderChannel channel;
  private final Subscribe request;
  private final ConsumerLag consumerLag = new ConsumerLag();

  private LogPosition position;
  private long positionTimestampMillis;
  private long polledIndex;
  private @Nullable SnapshotScan snapshot;
  private @Nullable LogScan logScan;

  /** Starts small, so that a cold reader decodes little before its first event. */
  private int maxSliceBytes = MIN_SLICE_BYTES;

  private boolean reading;
  private boolean isOpeningSnapshot;
  private boolean live;
  private boolean accepted;
  private boolean waitsForMemory;
  private long filterBytes;
  private long snapshotBytes;
  private int ticksSinceProgress;
  private int ticksOnFallback;

  Subscription(
      StreamContext context, ReaderChannel channel, Subscribe request, LogPosition position) {
    this.context = context;
    this.source = context.source();
    this.channel = channel;
    this.request = request;
    this.position = position;
    this.polledIndex = position.index();
    this.positionTimestampMillis = context.getTimeMillis();
  }

  /** Precedes {@link #start}. If it returns true, {@link #close} must be called. */
  boolean tryReserveMemory() {
    filterBytes = ReaderMemory.estimateFilterBytes(request.filter());
    if (request.origin() == Origin.SNAPSHOT) {
      snapshotBytes = ReaderMemory.estimateSnapshotBytes(source.getHistory().catalog().size());
    }
    return context.readerMemory().tryReserve(filterBytes + snapshotBytes);
  }

  /**
   * {@code acceptanceListener} is called unless the position turns out to be foreign, or a stop
   * follows it.
   */
  void start(Consumer<ReaderRecord> acceptanceListener) {
    if (request.origin() != Origin.SNAPSHOT) {
      readStart(acceptanceListener);
      return;
    }
    reading = true;
    isOpeningSnapshot = true;
    source.openRowSnapshot(
        request.filter(), rows -> startSnapshot(rows, acceptanceListener), channel::decline);
  }

  private void startSnapshot(
      StreamSource.RowSnapshot rows, Consumer<ReaderRecord> acceptanceListener) {
    if (channel.isClosed()) {
      context.reads().runCleanup(rows::close);
      return;
    }
    isOpeningSnapshot = false;
    position = rows.getPosition(position);
    polledIndex = position.index();
    snapshot =
        new SnapshotScan(
            rows, source.getHistory(), position, request.filter(), context.getTimeMillis());
    if (!refuseIfPruned()) {
      readStart(acceptanceListener);
    }
  }

  private void readStart(Consumer<ReaderRecord> acceptanceListener) {
    record Start(Subscribed response, List<String> cascadingTables) {}
    SchemaHistory history = source.getHistory();
    LogPosition start = position;
    LogPosition floor = source.getPruneFloor();
    boolean hasForeignKeys = source.hasForeignKeys();
    read(
        () ->
            new Start(
                new Subscribed(
                    context.readMark(start, floor),
                    request.listsPassedChanges() ? listPassedChanges(history, start) : List.of()),
                hasForeignKeys ? listCascadingTables(history, start) : List.of()),
        result -> {
          if (!result.cascadingTables().isEmpty()) {
            channel.send(new CascadingTables(result.cascadingTables()));
          }
          acceptOrRefuse(result.response(), acceptanceListener);
        });
  }

  private List<String> listCascadingTables(SchemaHistory history, LogPosition start) {
    Map<String, TableVersion> tables =
        history.advanceTo(start.index()).getVersionsAt(start.index());
    return tables.entrySet().stream()
        .filter(table ->
            table.getValue().definition().mayChangeWithoutEvents()
                && getFilter().matches(table.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void acceptOrRefuse(Subscribed response, Consumer<ReaderRecord> acceptanceListener) {
    if (response.mark().contradicts(request.mark().checksum())) {
      channel.finish(new Foreign(LogMark.MISMATCH_REASON));
    } else {
      // On a stopped shard, each record would be another entry for which the reader connects.
      accepted = source.findStopAfter(position.index()) == null;
      if (!accepted) {
        channel.send(new LogEnd(source.getAppliedPosition().index()));
      }
      channel.send(response);
      findRecord().ifPresent(acceptanceListener);
    }
  }

  boolean holdsSnapshot() {
    return snapshot != null;
  }

  TableFilter getFilter() {
    return request.filter();
  }

  long getIndex() {
    return position.index();
  }

  /** Continues to catch up, if the reader can take more. */
  void resume() {
    if (reading || live || waitsForMemory || !channel.canSendBatch()) {
      return;
    }
    int sliceBytes = Math.clamp(channel.getCredit(), MIN_SLICE_BYTES, maxSliceBytes);
    maxSliceBytes = Math.min(MAX_SLICE_BYTES, 2 * maxSliceBytes);
    SnapshotScan rows = snapshot;
    if (rows != null) {
      readSlice(() -> rows.readSlice(sliceBytes), this::sendSnapshotSlice);
    } else if (context.tail().tryJoin(this)) {
      live = true;
      logScan = null;
    } else if (!refuseIfPruned()) {
      if (logScan == null) {
        logScan =
            new LogScan(context.log().reader(), context.translator(), position, request.filter());
      }
      LogScan scan = logScan;
      SchemaHistory history = source.getHistory();
      long throughIndex = source.getAppliedPosition().index();
      readSlice(() -> scan.readSlice(history, throughIndex, sliceBytes), this::sendLogSlice);
    }
  }

  /** Returns whether the reader takes the tail's next batch. If not, it has left the tail. */
  boolean staysLive() {
    live = channel.canSendBatch();
    return live;
  }

  /** Without memory for {@code slice}, the reader rereads it from the log at the next tick. */
  boolean trySendSlice(Slice slice) {
    Batch batch = new Batch(position.index(), slice.mark(), slice.records());
    if (!channel.trySendBatch(batch, slice.compressed())) {
      waitsForMemory = true;
      live = false;
      logScan = null;
      return false;
    }
    consumerLag.onSent(slice.records());
    position = slice.mark().position();
    positionTimestampMillis = slice.timestampMillis();
    ticksSinceProgress = 0;
    return true;
  }

  void close() {
    closeSnapshot();
    context.readerMemory().release(filterBytes);
    filterBytes = 0;
  }

  private void closeSnapshot() {
    context.readerMemory().release(snapshotBytes);
    snapshotBytes = 0;
    if (snapshot != null) {
      context.reads().runCleanup(snapshot::close);
      snapshot = null;
    }
  }

  boolean isClosed() {
    return channel.isClosed();
  }

  void onCredit(Credit credit) {
    if (credit.polledIndex() >= 0) {
      polledIndex = Math.min(credit.polledIndex(), position.index());
    }
    consumerLag.onReport(credit.oldestUnpolledMillis(), context.getTimeMillis());
    resume();
  }

  void onTick() {
    ticksSinceProgress++;
    consumerLag.onTick();
    if (waitsForMemory) {
      waitsForMemory = false;
      resume();
    }
    if (live) {
      // A reader that is catching up loses nothing on a stale server, so only a live one moves.
      String staleness = context.findStaleness();
      String stop = source.findStopAfter(position.index());
      accepted |= stop == null;
      if (staleness != null) {
        channel.decline(staleness);
      } else if (stop != null) {
        channel.decline(stop);
      } else if (context.isFallback() && ++ticksOnFallback > getFallbackServiceTicks()) {
        channel.finish(
            new Unavailable("the server returns its readers to the stream replica", true));
      }
    } else if (reading && ticksSinceProgress > READ_TIMEOUT_TICKS && !waitsForDatabase()) {
      channel.decline("a background read has timed out");
    } else {
      refuseIfPruned();
    }
  }

  ReaderLag getStatus() {
    boolean current = live || (snapshot == null && position.equals(source.getAppliedPosition()));
    long nowMillis = context.getTimeMillis();
    long unsentLagMillis = current ? 0 : nowMillis - positionTimestampMillis;
    return new ReaderLag(
        request.readerName(),
        position,
        Math.max(consumerLag.getMillis(nowMillis), unsentLagMillis));
  }

  Optional<ReaderRecord> findRecord() {
    return accepted ? Optional.of(createRecord()) : Optional.empty();
  }

  private ReaderRecord createRecord() {
    return new ReaderRecord(
        request.readerName(),
        request.filter(),
        polledIndex,
        context.getTimeMillis(),
        Math.max(0, getStatus().lagMillis()),
        !channel.isClosed());
  }

  /** Such a wait has its own timeouts, and lasts at least as long as MySQL's replication lag. */
  private boolean waitsForDatabase() {
    return isOpeningSnapshot || (snapshot != null && snapshot.findExecutor() != null);
  }

  private long getFallbackServiceTicks() {
    return request.acceptsFallback() && !context.isLeader()
        ? RETRIED_REPLICA_SERVICE_TICKS
        : FALLBACK_SERVICE_TICKS;
  }

  private boolean refuseIfPruned() {
    boolean pruned = position.index() < source.getPruneFloor().index();
    if (pruned) {
      channel.finish(new Pruned(source.getPruneFloor()));
    }
    return pruned;
  }

  private void sendLogSlice(Slice slice) {
    channel.send(new LogEnd(source.getAppliedPosition().index()));
    trySendSlice(slice);
  }

  private void sendSnapshotSlice(Slice slice) {
    if (!trySendSlice(slice)) {
      channel.decline("no memory for " + slice.records().length + " bytes of snapshot rows");
    } else if (requireNonNull(snapshot).isComplete()) {
      closeSnapshot();
      channel.send(new SnapshotEnd());
    }
  }

  /** Compression takes longer than reading, so it is left out while it would slow a reader down. */
  private void readSlice(Supplier<Slice> task, Consumer<Slice> sender) {
    boolean compresses = context.reads().hasSpareTime();
    read(compresses ? () -> task.get().compress() : task, sender);
  }

  private <T> void read(Supplier<T> task, Consumer<T> sender) {
    reading = true;
    ticksSinceProgress = 0;
    Consumer<T> callback =
        result -> {
          reading = false;
          sender.accept(result);
          resume();
        };
    Executor executor = snapshot == null ? null : snapshot.findExecutor();
    if (executor == null) {
      context.reads().submit(channel, task, callback);
    } else {
      context.reads().submitUnpaced(executor, channel, task, callback);
    }
  }

  private List<String> listPassedChanges(SchemaHistory history, LogPosition start) {
    List<String> ids =
        history.getChangesAfter(0).stream()
            .takeWhile(change -> change.index() <= start.index())
            .filter(change -> change.rolloutId() != null)
            .filter(change ->
                change.tables().stream().anyMatch(table -> getFilter().matches(table.name())))
            .map(SavedChange::requestedId)
            .toList();
    return ids.subList(Math.max(0, ids.size() - MAX_PASSED_CHANGE_IDS), ids.size());
  }
}
