package io.schemalog.replication.storage;

import io.schemalog.codec.ByteWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The write-ahead log of one process: one sync makes the new entries of all its members durable.
 * Thread-safe. See journal/shared-log.md.
 *
 * <p>Members write their own segments as before, and this log holds a copy of the bytes that they
 * have not synced. It alternates between two files, and overwrites one only after every segment
 * with bytes in it has been synced. It may decline any commit, and the member then syncs its
 * segment.
 */
public final class SharedLog {
  private static final Logger LOG = LoggerFactory.getLogger(SharedLog.class);
  private static final int ZERO_CHUNK_BYTES = 64 << 10;

  /** A commit waits for the disk behind these; hundreds at once delay it by milliseconds. */
  private static final int MAX_CONCURRENT_SEGMENT_SYNCS = 2;

  /** A segment whose unsynced bytes this log holds. */
  interface Source {
    /** Tells {@code listener}, on any thread, whether all bytes written so far are now durable. */
    void requestSync(Consumer<Boolean> listener);
  }

  /** Exactly one of the methods is called, on the commit thread. */
  interface Commit {
    Source getSource();

    void onDurable();

    void onDeclined();
  }

  private final long id;
  private final Disk disk;
  private final int fileBytes;
  private final Executor commitExecutor;
  private final Executor backgroundExecutor;

  // Guarded by this.
  private ByteWriter pendingBatch = new ByteWriter();
  private List<Commit> pendingCommits = new ArrayList<>();
  private @Nullable LogFile spareFile;
  private int fileCount;
  private boolean hasFailed;

  // Owned by the commit thread.
  private ByteWriter idleBatch = new ByteWriter();
  private @Nullable LogFile activeFile;
  private @Nullable Recycling recycling;

  /**
   * Creates a log in the empty directory {@code disk}. Its files are allocated in the background.
   *
   * @param commitExecutor a single thread
   */
  public SharedLog(
      long id, Disk disk, int fileBytes, Executor commitExecutor, Executor backgroundExecutor) {
    this.id = id;
    this.disk = disk;
    this.fileBytes = fileBytes;
    this.commitExecutor = commitExecutor;
    this.backgroundExecutor = backgroundExecutor;
    SharedLogContent.startBatch(pendingBatch);
    backgroundExecutor.execute(this::allocateSpareFile);
  }

  public long getId() {
    return id;
  }

  /** Adds {@code bytes} to the next batch, or returns false and never calls {@code commit}. */
  boolean tryCommit(long streamId, Segment segment, long offset, ByteWriter bytes, Commit commit) {
    boolean startsBatch;
    synchronized (this) {
      if (hasFailed || pendingBatch.size() + bytes.size() > fileBytes / 2) {
        return false;
      }
      SharedLogContent.writeRecord(pendingBatch, streamId, segment, offset, bytes);
      startsBatch = pendingCommits.isEmpty();
      pendingCommits.add(commit);
    }
    if (startsBatch) {
      commitExecutor.execute(this::commitBatch);
    }
    return true;
  }

  private void commitBatch() {
    ByteWriter batch;
    List<Commit> commits;
    SharedLogContent.startBatch(idleBatch);
    synchronized (this) {
      batch = pendingBatch;
      commits = pendingCommits;
      pendingBatch = idleBatch;
      pendingCommits = new ArrayList<>();
    }
    idleBatch = batch;
    SharedLogContent.finishBatch(batch);
    LogFile file = findFileWithRoom(batch.size());
    if (file != null && tryAppend(file, batch)) {
      for (Commit commit : commits) {
        file.sources.add(commit.getSource());
        commit.onDurable();
      }
      if (recycling != null) {
        recycling.advance(file.position);
      }
    } else {
      commits.forEach(Commit::onDeclined);
    }
  }

  private @Nullable LogFile findFileWithRoom(int byteCount) {
    LogFile previous = activeFile;
    synchronized (this) {
      if (hasFailed) {
        return null;
      } else if (previous != null && previous.position + byteCount <= fileBytes) {
        return previous;
      } else if (spareFile == null) {
        return null;
      }
      activeFile = spareFile;
      spareFile = null;
    }
    if (previous == null) {
      backgroundExecutor.execute(this::allocateSpareFile);
    } else {
      recycling = new Recycling(previous);
    }
    return activeFile;
  }

  private boolean tryAppend(LogFile file, ByteWriter batch) {
    try {
      file.handle.write(file.position, batch.array(), 0, batch.size());
      file.handle.sync();
      file.position += batch.size();
      return true;
    } catch (UncheckedIOException e) {
      fail(e);
      return false;
    }
  }

  /** Fills a file with zeros, so that no commit changes the file system's metadata. */
  private void allocateSpareFile() {
    try {
      DiskFile handle = disk.openForWriting(createNextFileName());
      fillWithZeros(handle);
      handle.sync();
      disk.syncDirectory();
      setSpareFile(handle);
    } catch (UncheckedIOException e) {
      fail(e);
    }
  }

  private void fillWithZeros(DiskFile handle) {
    byte[] zeros = new byte[Math.min(fileBytes, ZERO_CHUNK_BYTES)];
    try {
      for (int position = 0; position < fileBytes; position += zeros.length) {
        handle.write(position, zeros, 0, zeros.length);
      }
    } catch (UncheckedIOException e) {
      // The members need the last free space of a nearly full disk.
      handle.truncate(0);
      throw e;
    }
  }

  private synchronized String createNextFileName() {
    return SharedLogContent.createFileName(fileCount++);
  }

  private synchronized void setSpareFile(DiskFile handle) {
    spareFile = new LogFile(handle);
  }

  private synchronized void fail(UncheckedIOException cause) {
    hasFailed = true;
    LOG.warn(
        "The write-ahead log has failed; each server syncs its own log until the process restarts",
        cause);
  }

  /**
   * Syncs the segments with bytes in a full file, and then makes it the spare. If a sync fails, the
   * file is kept for that member's next start.
   *
   * <p>The syncs are spread over the first half of the active file. At once, they would occupy the
   * disk for seconds, and every commit would wait behind them.
   */
  private final class Recycling {
    private final DiskFile handle;
    private final List<Source> sources;

    // Guarded by this.
    private int dueCount;
    private int startedCount;
    private int finishedCount;
    private boolean isFileNeeded;

    Recycling(LogFile file) {
      handle = file.handle;
      sources = List.copyOf(file.sources);
    }

    /** Starts the syncs that are due once the active file holds {@code activeBytes}. */
    void advance(int activeBytes) {
      synchronized (this) {
        dueCount =
            (int) Math.min(sources.size(), 1 + 2L * sources.size() * activeBytes / fileBytes);
      }
      startDueSyncs();
    }

    private void startDueSyncs() {
      for (Source source; (source = takeDueSource()) != null; ) {
        // Closed sources answer at once, so a direct call could recurse without bound.
        source.requestSync(succeeded -> backgroundExecutor.execute(() -> onSynced(succeeded)));
      }
    }

    private synchronized @Nullable Source takeDueSource() {
      return startedCount < dueCount && startedCount - finishedCount < MAX_CONCURRENT_SEGMENT_SYNCS
          ? sources.get(startedCount++)
          : null;
    }

    private void onSynced(boolean succeeded) {
      synchronized (this) {
        isFileNeeded |= !succeeded;
        if (++finishedCount == sources.size()) {
          finish();
        }
      }
      startDueSyncs();
    }

    private void finish() {
      if (isFileNeeded) {
        backgroundExecutor.execute(handle::close);
        backgroundExecutor.execute(SharedLog.this::allocateSpareFile);
      } else {
        setSpareFile(handle);
      }
    }
  }

  private static final class LogFile {
    final DiskFile handle;
    final Set<Source> sources = new LinkedHashSet<>();
    int position;

    LogFile(DiskFile handle) {
      this.handle = handle;
    }
  }
}
