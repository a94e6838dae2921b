package io.schemalog.replication.storage;

import io.schemalog.replication.LogEntry;
import io.schemalog.replication.ReplicationSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Writes a checkpoint and committed entries to a directory, in the format of a member's own files.
 * Used by one thread at a time.
 */
public final class LogCopy implements AutoCloseable {
  /** Only the sizes are used. */
  private static final ReplicationSettings SETTINGS =
      ReplicationSettings.withTimeouts(Duration.ofSeconds(1), Duration.ZERO);

  private final LocalDisk disk;
  private final SegmentLog log;
  private final CheckpointStore checkpoints;

  public LogCopy(Path directory) {
    disk = new LocalDisk(directory);
    log = new SegmentLog(disk, SETTINGS, _ -> {});
    checkpoints = new CheckpointStore(disk, SETTINGS.batchBytes());
  }

  /** Returns the index before the first entry. */
  public long getBaseIndex() {
    return log.baseIndex();
  }

  public long getLastIndex() {
    return log.lastIndex();
  }

  /** Returns the last index that the checkpoint includes, or 0 without a checkpoint. */
  public long getCheckpointIndex() {
    return checkpoints.current().index();
  }

  /**
   * Appends consecutive {@code entries}. If they start after a gap, they replace all earlier ones.
   *
   * @param previousTerm the term of the entry before the first
   */
  public void appendEntries(long previousTerm, List<LogEntry> entries) {
    LogEntry first = entries.getFirst();
    if (first.index() > log.lastIndex() + 1) {
      log.reset(first.index() - 1, previousTerm, first.timestampMillis());
    }
    entries.forEach(log::append);
    log.write();
    log.evictThrough(log.lastIndex());
  }

  /** Stores a range of a checkpoint file. The last range publishes the file, if it is intact. */
  public void writeCheckpointBytes(long offset, byte[] bytes, long fileSize) {
    checkpoints.writeDownloadChunk(offset, bytes);
    if (offset + bytes.length >= fileSize) {
      checkpoints.finishDownload();
    }
  }

  /** Makes the entries durable. */
  public void syncEntries() {
    SegmentLog.Sync sync = log.beginSync();
    if (sync != null) {
      var _ = sync.perform();
      log.collectSync();
    }
  }

  @Override
  public void close() {
    log.close();
    disk.close();
  }
}
