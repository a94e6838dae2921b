package io.schemalog.replication.storage;

import io.schemalog.codec.ByteWriter;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.LogReadException;
import io.schemalog.replication.LogReader;
import io.schemalog.replication.ReplicationSettings;
import io.schemalog.replication.raft.RaftLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log on disk. Owned by the event loop, except for {@link #reader} and {@link Sync#perform}.
 * Every other sync is part of a {@link FileOperations file operation}, during which entries may
 * only be read and appended.
 *
 * <p>An entry is in memory after {@link #append}, in the page cache after {@link #write}, and
 * durable after a {@link Sync}. A segment is synced before its successor is created, so only the
 * last one can have a torn tail, and only that one is scanned on opening. Any exception other than
 * {@link LogReadException} leaves the log unusable.
 */
public final class SegmentLog implements RaftLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentLog.class);

  private final Disk disk;
  private final ReplicationSettings settings;
  private final Executor syncExecutor;
  private final FileOperations fileOperations;
  private final LongConsumer damageListener;
  private final SegmentReader reader;
  private final SyncSequence syncs = new SyncSequence();
  private final EntryCache cache = new EntryCache();
  private final @Nullable SharedLogStream stream;
  private SegmentWriter writer;
  private SegmentSyncer syncer;
  private long durableIndex;
  private @Nullable Sync runningSync;

  /** Opens a log whose caller may wait for the disk. */
  public SegmentLog(Disk disk, ReplicationSettings settings, LongConsumer damageListener) {
    this(
        disk,
        settings,
        Runnable::run,
        FileOperations.INLINE,
        SharedLogs.NONE,
        RandomGenerator.getDefault(),
        damageListener);
  }

  /**
   * Opens or creates the log, replays what the shared logs hold of it, and discards a torn tail.
   *
   * @param syncExecutor the single thread that performs syncs; files are closed on it too
   * @param damageListener receives, on any thread, the index of each entry that fails to be read
   */
  public SegmentLog(
      Disk disk,
      ReplicationSettings settings,
      Executor syncExecutor,
      FileOperations fileOperations,
      SharedLogs sharedLogs,
      RandomGenerator random,
      LongConsumer damageListener) {
    this.disk = disk;
    this.settings = settings;
    this.syncExecutor = syncExecutor;
    this.fileOperations = fileOperations;
    this.damageListener = damageListener;
    SegmentList segments = SegmentList.load(disk);
    reader = new SegmentReader(disk, segments, settings.indexIntervalBytes(), damageListener);
    List<SharedLogMarker> replayedMarkers =
        SharedLogStream.replay(sharedLogs, disk, segments.segments().getLast());
    writer = openWriter(segments.segments().getLast(), Long.MAX_VALUE);
    syncer = new SegmentSyncer(writer, syncs, syncExecutor);
    if (writer.hasInvalidTail()) {
      LOGGER.warn(
          "Discarding a torn or damaged tail after entry {} in {}; the peers will supply it",
          writer.lastIndex(),
          writer.segment.fileName);
    }
    writer.rewriteRecords();
    stream = SharedLogStream.open(sharedLogs, disk, random);
    makeLogEndDurable(writer);
    replayedMarkers.forEach(marker -> disk.delete(marker.getFileName()));
    durableIndex = writer.lastIndex();
    cache.reset(durableIndex);
  }

  public LogReader reader() {
    return reader;
  }

  /** Returns the writer of segments before the base index. A log has at most one. */
  public LogPrefixWriter createPrefixWriter() {
    return new LogPrefixWriter(disk, syncs, fileOperations, reader, settings.indexIntervalBytes());
  }

  /** Lets readers see the written entries through {@code commitIndex}. */
  public void publishCommitIndex(long commitIndex) {
    reader.readableIndex = Math.min(commitIndex, writer.lastIndex());
  }

  @Override
  public long baseIndex() {
    return reader.baseIndex();
  }

  @Override
  public long baseTimestampMillis() {
    return reader.segments.get(0).firstTimestampMillis;
  }

  @Override
  public long lastIndex() {
    return cache.lastIndex();
  }

  @Override
  public long lastTimestampMillis() {
    return lastIndex() > writer.lastIndex()
        ? cache.get(lastIndex()).timestampMillis()
        : writer.lastTimestampMillis();
  }

  @Override
  public long durableIndex() {
    return durableIndex;
  }

  @Override
  public long getTerm(long index) {
    return cache.contains(index) ? cache.get(index).term() : reader.segments.getTerm(index);
  }

  public @Nullable LogEntry findCachedEntry(long index) {
    return cache.contains(index) ? cache.get(index) : null;
  }

  @Override
  public List<LogEntry> readEntries(long firstIndex, int maxBytes) {
    if (!cache.contains(firstIndex)) {
      try {
        return reader.readEntries(firstIndex, writer.lastIndex(), maxBytes);
      } catch (LogReadException e) {
        // The damage listener has been told.
        return List.of();
      }
    }
    List<LogEntry> entries = new ArrayList<>();
    long byteCount = 0;
    for (long index = firstIndex; index <= lastIndex() && byteCount < maxBytes; index++) {
      entries.add(cache.get(index));
      byteCount += entries.getLast().footprintBytes();
    }
    return entries;
  }

  @Override
  public void append(LogEntry entry) {
    cache.add(entry);
  }

  /**
   * Writes the appended entries, usually with one system call. Those that need a new segment follow
   * the file operation that starts it.
   */
  public void write() {
    if (writer.lastIndex() < lastIndex()) {
      writeThrough(lastIndex());
    }
  }

  private void writeThrough(long index) {
    while (writer.lastIndex() < index && fitsActiveSegment(cache.get(writer.lastIndex() + 1))) {
      writer.append(cache.get(writer.lastIndex() + 1));
    }
    writer.write();
    cache.evict(writer.lastIndex(), settings.cacheBytes());
    if (writer.lastIndex() < index) {
      startSegment(cache.get(writer.lastIndex() + 1), () -> writeThrough(index));
    }
  }

  private boolean fitsActiveSegment(LogEntry entry) {
    return writer.sizeBytes() > 0
        && writer.sizeBytes() < settings.segmentBytes()
        && entry.term() == writer.segment.term;
  }

  /** Frees the written entries through {@code index}, so that they die in the young generation. */
  public void evictThrough(long index) {
    cache.evict(Math.min(index, writer.lastIndex()), 0);
  }

  /** Returns a sync of all written entries, or null if none is needed or one is running. */
  public @Nullable Sync beginSync() {
    if (runningSync != null || durableIndex == writer.lastIndex()) {
      return null;
    }
    runningSync = new Sync(syncer, writer.lastIndex());
    return runningSync;
  }

  /**
   * Starts a sync of all written entries, if one is needed and none is running: in the shared log
   * if that accepts it, and otherwise through {@link SyncListener#submitSync}.
   */
  public void startSync(SyncListener listener) {
    Sync sync = beginSync();
    if (sync == null) {
      return;
    }
    ByteWriter bytes = writer.findUnsyncedBytes();
    boolean isShared = false;
    if (stream != null && bytes != null && !syncs.hasFailed()) {
      syncer.markUsesSharedLog();
      isShared =
          stream
              .log()
              .tryCommit(
                  stream.marker().streamId(),
                  writer.segment,
                  writer.getUnsyncedOffset(),
                  bytes,
                  new SharedCommit(sync, listener));
    }
    writer.clearUnsyncedBytes(isShared);
    if (!isShared) {
      listener.submitSync(sync);
    }
  }

  /** Advances the durable index if the running sync has been performed. */
  public void collectSync() {
    if (runningSync != null && runningSync.state.get() == SyncState.PERFORMED) {
      durableIndex = Math.max(durableIndex, runningSync.lastIndex);
      runningSync = null;
    }
  }

  /**
   * Asks the running sync to wake the event loop if {@code urgent} or if more entries await a sync.
   * Returns false if it is too late for that, because the sync can already be collected.
   */
  public boolean requestWakeUp(boolean urgent) {
    return runningSync == null
        || (!urgent && runningSync.lastIndex == writer.lastIndex())
        || runningSync.state.compareAndExchange(SyncState.RUNNING, SyncState.AWAITED)
            != SyncState.PERFORMED;
  }

  @Override
  public boolean truncateAfter(long index) {
    if (index >= writer.lastIndex()) {
      cache.truncateAfter(index);
      return true;
    }
    SegmentWriter shortened = scanThrough(index);
    if (shortened.lastIndex() < index) {
      shortened.close();
      damageListener.accept(shortened.lastIndex() + 1);
      return false;
    }
    truncateTo(shortened);
    return true;
  }

  /** Reads the record of {@code index} from its file, and returns whether that record fails. */
  public boolean isDamaged(long index) {
    try {
      return index <= writer.lastIndex() && reader.readEntries(index, index, 1).isEmpty();
    } catch (LogReadException e) {
      return e.index() == index;
    }
  }

  /** Deletes the entries from {@code index}, or from earlier damage in its segment, onward. */
  public void discardFromDamage(long index) {
    truncateTo(scanThrough(index - 1));
  }

  @Override
  public void reset(long baseIndex, long baseTerm, long baseTimestampMillis) {

    Segment segment = new Segment(baseIndex + 1, baseTerm, baseTerm, baseTimestampMillis);
    reader.segments = new SegmentList(List.of(segment));
    reader.readableIndex = baseIndex;
    // Also those whose deletion is still queued: after a crash they would precede a gap.
    endLogAt(openWriter(segment, baseIndex), () -> SegmentList.listSegments(disk));
  }

  /** Returns the base index that {@link #detachThrough} would leave. */
  public long findBaseAfterPruning(long index) {
    SegmentList segments = reader.segments;
    return segments.get(segments.findPosition(index + 1)).firstIndex - 1;
  }

  /**
   * Drops the sealed segments through {@code index}, and returns a task that deletes their files.
   */
  public Runnable detachThrough(long index) {
    SegmentList segments = reader.segments;
    int position = segments.findPosition(index + 1);
    reader.segments = segments.slice(position, segments.size());
    return () -> segments.segments().subList(0, position).forEach(segment -> segment.delete(disk));
  }

  /**
   * Overwrites records with a peer's copies, which have the same bytes as the lost originals.
   *
   * @param entries consecutive; those that are not stored with the same term are ignored
   */
  public void repair(List<LogEntry> entries) {
    SegmentList segments = reader.segments;
    int position = segments.findPosition(entries.getFirst().index());
    long limit = Math.min(writer.lastIndex(), segments.getIndexLimit(position));
    fileOperations.submit(() -> overwriteRecords(segments.get(position), entries, limit));
  }

  private void overwriteRecords(Segment segment, List<LogEntry> entries, long limit) {
    long firstIndex = entries.getFirst().index();
    try (DiskFile file = disk.openForWriting(segment.fileName)) {
      RecordScanner scanner = new RecordScanner(file, segment, settings.indexIntervalBytes());
      scanner.seek(segment.loadIndex(disk), firstIndex, Long.MAX_VALUE);
      if (!scanner.advanceTo(firstIndex)) {
        damageListener.accept(scanner.nextIndex());
        return;
      }
      ByteWriter records = new ByteWriter();
      for (LogEntry entry : entries) {
        if (entry.index() <= limit && entry.term() == segment.term) {
          RecordScanner.writeRecord(entry, records);
        }
      }
      RecordOverwriter.overwriteAndSync(file, syncs, scanner.nextOffset(), records);
    }
    disk.syncDirectory();
  }

  /** Closes the active segment once the running sync has ended, and leaves the shared log. */
  public void close() {
    syncExecutor.execute(syncer::close);
    if (stream != null) {
      String markerName = stream.marker().getFileName();
      syncExecutor.execute(() -> {
        if (!syncs.hasFailed()) {
          disk.delete(markerName);
        }
      });
    }
  }

  /** Starts a segment with {@code entry}. */
  private void startSegment(LogEntry entry, Runnable continuation) {
    SegmentWriter previous = writer;
    boolean replacesEmpty = writer.sizeBytes() == 0;
    long previousTerm = replacesEmpty ? writer.segment.previousTerm : writer.segment.term;
    Segment segment =
        new Segment(entry.index(), entry.term(), previousTerm, entry.timestampMillis());
    fileOperations.submit(
        () -> {
          if (replacesEmpty) {
            disk.rename(previous.segment.fileName, segment.fileName);
          } else {
            previous.seal(disk);
            disk.openForWriting(segment.fileName).close();
          }
          disk.syncDirectory();
        },
        () -> {
          replaceWriter(openWriter(segment, entry.index() - 1));
          SegmentList segments = reader.segments;
          reader.segments = segments.withLast(segments.size() - (replacesEmpty ? 1 : 0), segment);
          writer.append(entry);
          continuation.run();
        });
  }

  /** Opens the segment that holds the entry after {@code index}, without changing it. */
  private SegmentWriter scanThrough(long index) {
    return openWriter(reader.segments.get(reader.segments.findPosition(index + 1)), index);
  }

  private void truncateTo(SegmentWriter shortened) {
    SegmentList segments = reader.segments;
    int keptCount = segments.findPosition(shortened.segment.firstIndex) + 1;
    reader.readableIndex = Math.min(reader.readableIndex, shortened.lastIndex());
    reader.segments = segments.slice(0, keptCount);
    endLogAt(shortened, () -> segments.segments().subList(keptCount, segments.size()));
  }

  /** Makes the last record of {@code newWriter} the end of the log: at once, and then durably. */
  private void endLogAt(SegmentWriter newWriter, Supplier<List<Segment>> obsoleteSegments) {
    replaceWriter(newWriter);
    long endIndex = newWriter.lastIndex();
    cache.reset(endIndex);
    durableIndex = Math.min(durableIndex, endIndex);
    if (runningSync != null) {
      runningSync.lastIndex = 0;
    }
    fileOperations.submit(
        () -> {
          syncs.requireNoFailure();
          obsoleteSegments.get().reversed().forEach(segment -> segment.delete(disk));
          makeLogEndDurable(newWriter);
        },
        () -> durableIndex = endIndex);
  }

  private void makeLogEndDurable(SegmentWriter lastWriter) {
    var _ = lastWriter.getFile();
    disk.delete(lastWriter.segment.indexFileName());
    disk.syncDirectory();
    lastWriter.trimAndSync();
  }

  private SegmentWriter openWriter(Segment segment, long maxIndex) {
    return new SegmentWriter(
        () -> disk.openForWriting(segment.fileName),
        syncs,
        segment,
        maxIndex,
        settings.indexIntervalBytes());
  }

  private void replaceWriter(SegmentWriter replacement) {
    syncExecutor.execute(syncer::close);
    writer = replacement;
    syncer = new SegmentSyncer(replacement, syncs, syncExecutor);
  }

  /** The owner of a log's syncs. Its methods are called on any thread. */
  public interface SyncListener {
    /** Runs {@link Sync#perform} on the sync thread. */
    void submitSync(Sync sync);

    /** Makes the event loop call {@link #collectSync}. */
    void wakeUp();
  }

  private record SharedCommit(Sync sync, SyncListener listener) implements SharedLog.Commit {
    @Override
    public SharedLog.Source getSource() {
      return sync.syncer;
    }

    @Override
    public void onDurable() {
      if (sync.complete()) {
        listener.wakeUp();
      }
    }

    @Override
    public void onDeclined() {
      listener.submitSync(sync);
    }
  }

  /** One {@code fdatasync}, shared by all entries written before it began. */
  public static final class Sync {
    private final AtomicReference<SyncState> state = new AtomicReference<>(SyncState.RUNNING);
    private final SegmentSyncer syncer;
    private long lastIndex;

    private Sync(SegmentSyncer syncer, long lastIndex) {
      this.syncer = syncer;
      this.lastIndex = lastIndex;
    }

    /** Syncs, on the sync thread, and returns whether the event loop has asked to be woken. */
    public boolean perform() {
      syncer.sync();
      return complete();
    }

    private boolean complete() {
      return state.getAndSet(SyncState.PERFORMED) == SyncState.AWAITED;
    }
  }

  private enum SyncState {
    RUNNING,
    AWAITED,
    PERFORMED
  }
}
