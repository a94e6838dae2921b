package io.schemalog.stream;

import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.stream.ReaderClaim;
import io.schemalog.protocol.stream.StreamMessage.Subscribe;
import io.schemalog.protocol.stream.TableFilter;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link ChangeStreamReader} reads. Setters return this object and throw {@link
 * IllegalArgumentException} for invalid values. Changes after a reader is opened do not affect it.
 */
public final class ReaderOptions {
  public static final int DEFAULT_BUFFER_BYTES = 64 << 20;

  /** Orders the claims of this process, also within one millisecond. */
  private static final AtomicLong LAST_START_MILLIS = new AtomicLong();

  private String name;
  private @Nullable StartPoint start;
  private @Nullable SortedMap<Integer, StartPoint> positions;
  private @Nullable Checkpoint checkpoint;
  private @Nullable SortedSet<Integer> shards;
  private TableFilter filter = TableFilter.ALL;
  private Predicate<String> acceptsUnlogged = _ -> false;
  private boolean keepsCheckpoint;
  private boolean checksResume = true;
  private boolean acceptsAddedTables;
  private Predicate<String> handlesUnlogged = _ -> false;
  private boolean newNames;
  private boolean untilNow;
  private boolean snapshotDefinitions;
  private int bufferBytes = DEFAULT_BUFFER_BYTES;

  /** Creates the default options. {@code name} labels the reader in metrics and status. */
  public ReaderOptions(String name) {
    Subscribe.checkReaderName(name);
    this.name = name;
  }

  /** Removes the name, so that the shards do not remember the reader after it exits. */
  public ReaderOptions unnamed() {
    this.name = ReaderRecord.DEFAULT_NAME;
    return this;
  }

  /** Starts every shard at {@code start}. The default is {@link StartPoint#now}. */
  public ReaderOptions from(StartPoint start) {
    this.start = start;
    this.positions =
        start instanceof StartPoint.After after
            ? new TreeMap<>(Map.of(after.position().shard(), start))
            : null;
    return this;
  }

  /** Reads only the shards of {@code resumePositions}, each after its position. */
  public ReaderOptions fromPositions(Collection<LogPosition> resumePositions) {
    SortedMap<Integer, StartPoint> starts = new TreeMap<>();
    for (LogPosition position : resumePositions) {
      if (starts.put(position.shard(), new StartPoint.After(position)) != null) {
        throw new IllegalArgumentException("shard " + position.shard() + " has two positions");
      }
    }
    this.positions = starts;
    return this;
  }

  /**
   * Resumes the shards of {@code checkpoint}, in place of any other start, unless it is null.
   * Either way, a named reader then fences the readers that have its name on those shards and also
   * keep a checkpoint, on any machine. An unnamed reader fences the unnamed readers of that
   * checkpoint and of its copies.
   */
  public ReaderOptions resume(@Nullable Checkpoint checkpoint) {
    this.checkpoint = checkpoint;
    this.keepsCheckpoint = true;
    return this;
  }

  /**
   * Resumes although {@link #tables} selects tables that the checkpoint's reader did not. Their
   * earlier rows are not delivered. The default is false, which refuses that.
   */
  public ReaderOptions acceptAddedTables(boolean acceptsAddedTables) {
    this.acceptsAddedTables = acceptsAddedTables;
    return this;
  }

  /**
   * Pass false for a consumer that itself fences its instances and follows added tables and shards,
   * as the Kafka connector does. The reader then fences no other, and its checkpoints list no
   * tables.
   */
  public ReaderOptions checkResume(boolean checksResume) {
    this.checksResume = checksResume;
    return this;
  }

  /** Reads only {@code shards}. The default is all. */
  public ReaderOptions shards(Collection<Integer> shards) {
    this.shards = new TreeSet<>(shards);
    return this;
  }

  /** Reads only the tables that match one of {@code globs}; see {@link TableFilter}. */
  public ReaderOptions tables(List<String> globs) {
    this.filter = new TableFilter(globs);
    return this;
  }

  /**
   * Gives a column that is renamed with {@code --keep-old-names} its new name as soon as it has
   * both. The default is false: it keeps its old name until the shard's {@code rollout complete}.
   */
  public ReaderOptions newNames(boolean newNames) {
    this.newNames = newNames;
    return this;
  }

  /**
   * Reads the tables that match one of {@code globs} although MySQL changes their rows without
   * events. Otherwise that is an {@link UnloggedChangeException}.
   */
  public ReaderOptions acceptUnloggedChanges(List<String> globs) {
    this.acceptsUnlogged = globs.isEmpty() ? _ -> false : new TableFilter(globs)::matches;
    return this;
  }

  /**
   * Delivers a statement that changes rows without events if its table satisfies {@code test},
   * since the consumer then reads that table again; see {@link TableOperation#findUnloggedCause}. A
   * table whose rows can change without events at any time is still refused.
   */
  public ReaderOptions handleUnloggedStatements(Predicate<String> test) {
    this.handlesUnlogged = test;
    return this;
  }

  /** Finishes at the end that each shard's log has when the reader first reaches its primary. */
  public ReaderOptions untilNow(boolean untilNow) {
    this.untilNow = untilNow;
    return this;
  }

  /**
   * Makes a snapshot deliver each table's definition, also an empty table's, as a {@link
   * ChangeEvent.SchemaChanged} before its rows. The default is false: every {@link Row} has its
   * definition, and such an event is no statement.
   */
  public ReaderOptions snapshotDefinitions(boolean snapshotDefinitions) {
    this.snapshotDefinitions = snapshotDefinitions;
    return this;
  }

  /**
   * Limits the encoded events that are received but not yet polled. The shards share the limit
   * equally, and each may exceed its share by one batch.
   */
  public ReaderOptions bufferBytes(int bufferBytes) {
    if (bufferBytes <= 0) {
      throw new IllegalArgumentException("bufferBytes must be positive: " + bufferBytes);
    }
    this.bufferBytes = bufferBytes;
    return this;
  }

  /** The options of one shard's subscription. */
  record Subscription(
      String readerName,
      TableFilter filter,
      Predicate<String> acceptsUnlogged,
      Predicate<String> handlesUnlogged,
      boolean untilNow,
      boolean snapshotDefinitions,
      int windowBytes,
      boolean resumed,
      TableCoverage coverage,
      @Nullable ReaderClaim claim,
      boolean hasNewReaderId) {}

  /** {@code resolved} is the result of {@link #resolveStart}. */
  Subscription resolveSubscription(Checkpoint resolved) {
    boolean checksRecords =
        checkpoint != null && checkpoint.tables() == null && isNamed() && checksTables(checkpoint);
    String readerId = resolved.readerId();
    return new Subscription(
        name,
        filter.withNewNames(newNames),
        acceptsUnlogged,
        handlesUnlogged,
        untilNow,
        snapshotDefinitions,
        Math.max(1, bufferBytes / resolved.shards().size()),
        checkpoint != null,
        new TableCoverage(resolved.tables(), checksRecords ? resolved.shards().keySet() : Set.of()),
        fencesReaders() ? createClaim(readerId == null ? name : name + "/" + readerId) : null,
        readerId != null && (checkpoint == null || checkpoint.readerId() == null));
  }

  private boolean isNamed() {
    return !name.equals(ReaderRecord.DEFAULT_NAME);
  }

  private boolean fencesReaders() {
    return keepsCheckpoint && checksResume;
  }

  private static ReaderClaim createClaim(String claimedName) {
    long startMillis =
        LAST_START_MILLIS.updateAndGet(last -> Math.max(last + 1, System.currentTimeMillis()));
    return new ReaderClaim(claimedName, startMillis, new SecureRandom().nextLong());
  }

  /** Returns the checkpoint at which a reader of the given cluster starts. */
  Checkpoint resolveStart(ClusterConfig config) throws ForeignPositionException {
    String clusterId = config.clusterId();
    int shardCount = config.getJoinedShardCount();
    if (checkpoint != null && !checkpoint.clusterId().equals(clusterId)) {
      throw new ForeignPositionException(
          "the checkpoint",
          "its cluster id is " + checkpoint.clusterId() + ", and this cluster's is " + clusterId);
    }
    Checkpoint resolved =
        checkpoint != null
            ? prepareResume(checkpoint)
            : new Checkpoint(
                clusterId,
                positions != null ? positions : createStarts(shardCount),
                Map.of(),
                null,
                null,
                config.revision().shards().firstCount() == 0 || !checksResume
                    ? 0
                    : config.revision().version());
    Set<Integer> resolvedShards = resolved.shards().keySet();
    if (shards != null && !shards.equals(resolvedShards)) {
      throw new IllegalArgumentException(
          "shards %s differ from those of the %s, %s"
              .formatted(shards, checkpoint != null ? "checkpoint" : "positions", resolvedShards));
    }
    resolved =
        checksResume ? ShardListFollower.follow(resolved, config, selectsShards()) : resolved;
    int highestShard = resolved.shards().lastKey();
    if (highestShard >= shardCount) {
      throw new ForeignPositionException(
          "a position of shard " + highestShard, "the cluster has " + shardCount + " shards");
    }
    if (resolved.tables() != null && checksTables(resolved)) {
      TableCoverage.requireCoverage(new TableFilter(resolved.tables()), filter.listGlobs());
    }
    return new Checkpoint(
        clusterId,
        resolved.shards(),
        resolved.pendingChanges(),
        checksResume ? filter.listGlobs() : null,
        fencesReaders() && !isNamed()
            ? Objects.requireNonNullElseGet(resolved.readerId(), ReaderOptions::createReaderId)
            : null,
        resolved.shardListVersion());
  }

  boolean checksResume() {
    return checksResume;
  }

  /** Returns whether the reader is to keep its shards when the cluster adds one. */
  boolean selectsShards() {
    return shards != null || (checkpoint == null && positions != null);
  }

  /** A shard without a position has delivered nothing that the consumer may keep. */
  private boolean checksTables(Checkpoint start) {
    return checksResume
        && !acceptsAddedTables
        && start.shards().values().stream().anyMatch(StartPoint.After.class::isInstance);
  }

  private static String createReaderId() {
    return HexFormat.of().toHexDigits(new SecureRandom().nextLong());
  }

  private static Checkpoint prepareResume(Checkpoint checkpoint) {
    SortedMap<Integer, StartPoint> starts = new TreeMap<>(checkpoint.shards());
    starts.replaceAll((_, start) ->
        switch (start) {
          case StartPoint.Now now -> MonotonicClock.resumeStart(now);
          // The consumer may have applied snapshot rows after it stored this checkpoint.
          case StartPoint.Snapshot _ -> new StartPoint.Snapshot(true);
          default -> start;
        });
    return new Checkpoint(
        checkpoint.clusterId(),
        starts,
        checkpoint.pendingChanges(),
        checkpoint.tables(),
        checkpoint.readerId(),
        checkpoint.shardListVersion());
  }

  private SortedMap<Integer, StartPoint> createStarts(int shardCount) {
    StartPoint common = start != null ? start : StartPoint.now();
    SortedMap<Integer, StartPoint> starts = new TreeMap<>();
    for (int shard : shards != null ? shards : IntStream.range(0, shardCount).boxed().toList()) {
      if (shard < 0 || shard >= shardCount) {
        throw new IllegalArgumentException(
            "shard " + shard + " does not exist: the cluster has shards 0 to " + (shardCount - 1));
      }
      starts.put(shard, common);
    }
    return starts;
  }
}
