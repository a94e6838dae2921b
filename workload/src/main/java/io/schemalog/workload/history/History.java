package io.schemalog.workload.history;

import io.schemalog.catalog.LogPosition;
import io.schemalog.workload.load.CompletedOperation;
import io.schemalog.workload.load.ShardViewSample;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * What was sent and seen during one run. All times are this process's {@link System#nanoTime}.
 * Thread-safe; the checkers read it once recording has ended.
 */
public final class History {
  final Queue<CompletedOperation> operations = new ConcurrentLinkedQueue<>();
  final Queue<ShardViewSample> viewSamples = new ConcurrentLinkedQueue<>();
  final Queue<Acknowledgement> acknowledgements = new ConcurrentLinkedQueue<>();
  final Queue<ReaderSession> readerSessions = new ConcurrentLinkedQueue<>();
  final Queue<Fault> faults = new ConcurrentLinkedQueue<>();
  final Map<String, Long> shadowRevisionsByRolloutId = new ConcurrentHashMap<>();

  /** Statements that MySQL itself has acknowledged, which are saved only later. */
  final Queue<Acknowledgement> directChanges = new ConcurrentLinkedQueue<>();

  final boolean isMysql;

  /** Creates the history of a run on stand-ins. */
  public History() {
    this(/* isMysql= */ false);
  }

  public History(boolean isMysql) {
    this.isMysql = isMysql;
  }

  /**
   * A report that a change is saved on a shard.
   *
   * @param position where a rollout reported it; null for a statement that returned OK
   * @param source the rollout's id, or the statement's text
   */
  public record Acknowledgement(
      int shard, @Nullable LogPosition position, String source, long nanos) {}

  public void addOperation(CompletedOperation operation) {
    operations.add(operation);
  }

  public List<CompletedOperation> listOperations() {
    return List.copyOf(operations);
  }

  public void addViewSample(ShardViewSample sample) {
    viewSamples.add(sample);
  }

  public void addAcknowledgement(Acknowledgement acknowledgement) {
    acknowledgements.add(acknowledgement);
  }

  public void addDirectChange(Acknowledgement acknowledgement) {
    directChanges.add(acknowledgement);
  }

  /**
   * Returns whether every later primary read must show what {@code read} has shown. MySQL's
   * replicas can apply a transaction before their primary shows it, and an asynchronous primary
   * shows transactions that a failover loses.
   */
  boolean showsCommittedState(CompletedOperation read) {
    return !isMysql
        || read.kind().isWrite()
        || (!read.onReplica()
            && faults.stream()
                .noneMatch(fault ->
                    fault.kind().losesCommits()
                        && fault.affectsShard(read.shard())
                        && fault.startNanos() <= read.completedNanos()
                        && read.sentNanos() <= fault.repairNanos()));
  }

  public void addReaderSession(ReaderSession session) {
    readerSessions.add(session);
  }

  public void addFault(Fault fault) {
    faults.add(fault);
  }

  /** Records that the rows of the shadow table which the rollout creates get {@code revision}. */
  public void addShadowRevision(String rolloutId, long revision) {
    shadowRevisionsByRolloutId.put(rolloutId, revision);
  }
}
