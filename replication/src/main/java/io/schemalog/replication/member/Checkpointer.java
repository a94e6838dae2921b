package io.schemalog.replication.member;

import io.schemalog.replication.StateMachine;
import io.schemalog.replication.storage.CheckpointStore;
import io.schemalog.replication.storage.SegmentLog;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when to write or restore a checkpoint, and prunes the segments that it covers. Owned by
 * the event loop. The log's prefix is deleted only under a durable checkpoint, and a checkpoint
 * that is lost afterwards is written again or, if the state is lost too, downloaded.
 */
final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

  private static final int PHASE_COUNT = 256;

  /** Near the golden ratio of the count, which spreads any number of consecutive logs evenly. */
  private static final int PHASE_STRIDE = 159;

  private final MemberRuntime runtime;
  private final CheckpointStore store;
  private final SegmentLog log;
  private final Applier applier;
  private final MemberConfig config;
  private CheckpointStore.Description current;
  private boolean busy;
  private long requiredIndex;
  private long requestedIndex;
  private long preferredIndex;
  private long pruneIndex;
  private long appliedBytesAtCheckpoint;

  Checkpointer(
      MemberRuntime runtime,
      CheckpointStore store,
      SegmentLog log,
      Applier applier,
      MemberConfig config) {
    this.runtime = runtime;
    this.store = store;
    this.log = log;
    this.applier = applier;
    this.config = config;
    current = store.current();
  }

  boolean isBusy() {
    return busy;
  }

  CheckpointStore.Description getCurrent() {
    return current;
  }

  /** Returns whether the checkpoint covers {@code index}, and obtains one by any means if not. */
  boolean requireCheckpoint(long index) {
    requiredIndex = index;
    return current.index() >= index;
  }

  /** Downloads a checkpoint that covers {@code index}, unless applying the log gets there first. */
  void preferDownloadThrough(long index) {
    preferredIndex = index;
  }

  /** Writes a checkpoint once {@code index} is applied, unless the current one covers it. */
  void requestCheckpoint(long index) {
    requestedIndex = Math.max(requestedIndex, index);
  }

  void pruneThrough(long index) {
    pruneIndex = Math.max(pruneIndex, index);
  }

  /** Returns whether the checkpoint is ahead of the state, which it is then about to replace. */
  boolean isRestorePending() {
    return current.index() > applier.appliedIndex();
  }

  /**
   * Returns the lowest index of the checkpoint to download, or 0 if none is needed. What the
   * current leader requires comes first: a later checkpoint may need a commit, and so this member.
   */
  long getMissingIndex() {
    long coveredIndex = Math.max(current.index(), applier.appliedIndex());
    long index = Math.max(requiredIndex, log.baseIndex());
    if (index > coveredIndex) {
      return index;
    }
    return preferredIndex > coveredIndex ? preferredIndex : 0;
  }

  /**
   * Runs {@code task} on the background thread, and its action once {@link #current} is updated.
   */
  void accessStore(StoreTask task) {
    runtime.submitToBackground(() -> {
      Runnable action = task.run(store);
      CheckpointStore.Description description = store.current();
      return () -> {
        current = description;
        action.run();
      };
    });
  }

  void close() {
    runtime.environment.backgroundExecutor().execute(store.getUploads()::closeAll);
  }

  void advance(StateMachine stateMachine, long commitIndex) {
    if (busy) {
      return;
    }
    if (isRestorePending()) {
      restore(stateMachine);
      return;
    }
    // A restored floor can be ahead of a log whose uncommitted suffix is yet to be replaced.
    long prunableIndex = Math.min(pruneIndex, commitIndex);
    if (log.findBaseAfterPruning(Math.min(prunableIndex, current.index())) > log.baseIndex()) {
      Runnable deletion = log.detachThrough(Math.min(prunableIndex, current.index()));
      runtime.submitToBackground(() -> {
        deletion.run();
        return null;
      });
    }
    if (isWorthWriting(log.findBaseAfterPruning(prunableIndex))
        || isWorthWriting(requiredIndex)
        || isWorthWriting(requestedIndex)
        || applier.appliedBytes() - appliedBytesAtCheckpoint >= getIntervalBytes()) {
      write(stateMachine);
    }
  }

  /**
   * Differs between the members, so that their disks are rarely busy with checkpoints together, and
   * between the logs, since the shards of a machine grow at the same rate.
   */
  private long getIntervalBytes() {
    long intervalBytes = Math.max(config.settings().checkpointIntervalBytes(), current.fileSize());
    long phase =
        Math.floorMod(
            config.logId() * PHASE_STRIDE + config.member() * PHASE_COUNT / 3, PHASE_COUNT);
    return intervalBytes + intervalBytes * phase / (2 * PHASE_COUNT);
  }

  private boolean isWorthWriting(long index) {
    return current.index() < index && index <= applier.appliedIndex();
  }

  private void write(StateMachine stateMachine) {
    busy = true;
    appliedBytesAtCheckpoint = applier.appliedBytes();
    long index = applier.appliedIndex();
    long term = applier.appliedTerm();
    StateMachine.Snapshot snapshot = stateMachine.takeSnapshot();
    accessStore(checkpoints -> {
      checkpoints.write(index, term, snapshot);
      return () -> busy = false;
    });
  }

  private void restore(StateMachine stateMachine) {
    busy = true;
    accessStore(checkpoints -> {
      Runnable installation = checkpoints.read(stateMachine);
      return () -> {
        busy = false;
        if (installation != null && isRestorePending()) {
          applier.onRestored(current.index(), current.term());
          installation.run();
          LOG.info("Restored the checkpoint at entry {}", current.index());
        }
      };
    });
  }

  /** Work on the background thread that returns its continuation on the event loop. */
  interface StoreTask {
    Runnable run(CheckpointStore store) throws IOException;
  }
}
