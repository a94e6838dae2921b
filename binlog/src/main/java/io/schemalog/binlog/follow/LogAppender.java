package io.schemalog.binlog.follow;

import io.schemalog.agent.leader.LeaderTerm;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.protocol.change.SourceRecord;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.replication.LogEntry;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the tailer thread's records on the event loop, in order, during one term. Once the term
 * has ended, nothing more is proposed, and waiting ends only by an interrupt.
 */
final class LogAppender {
  /** Bounds what is logged and not applied, and so what a failover reads again. */
  private static final int MAX_UNAPPLIED_BYTES = 4 << 20;

  /** The heap of a queued record and its log entry, apart from the payload. */
  private static final int RECORD_OVERHEAD_BYTES = 256;

  private final EventLoop loop;
  private final LeaderTerm term;
  private final Semaphore capacity = new Semaphore(MAX_UNAPPLIED_BYTES);
  private final Queue<byte[]> payloads = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  LogAppender(EventLoop loop, LeaderTerm term) {
    this.loop = loop;
    this.term = term;
  }

  /** Blocks while too much is unapplied. */
  void append(LogRecord record) throws InterruptedException, UnfollowableException {
    byte[] payload = LogRecord.CODEC.toBytes(record);
    if (payload.length > LogEntry.MAX_PAYLOAD_BYTES) {
      throw new UnfollowableException(
          "%s takes %d bytes, and a log entry at most %d"
              .formatted(
                  record instanceof LogRecord.Followed(SourceRecord source)
                      ? "a row or change of transaction " + source.gtid()
                      : "the database's definition",
                  payload.length,
                  LogEntry.MAX_PAYLOAD_BYTES));
    }
    appendPayload(payload);
  }

  /** Logs that the shard is stopped, or with null that it no longer is. */
  void appendStopReason(@Nullable String reason) throws InterruptedException {
    appendPayload(LogRecord.CODEC.toBytes(new LogRecord.SourceStopped(reason)));
  }

  private void appendPayload(byte[] payload) throws InterruptedException {
    capacity.acquire(computeCharge(payload));
    payloads.add(payload);
    if (!isScheduled.getAndSet(true)) {
      loop.execute(this::proposeQueued);
    }
  }

  /** Waits until every appended record is applied. */
  void awaitApplied() throws InterruptedException {
    capacity.acquire(MAX_UNAPPLIED_BYTES);
    capacity.release(MAX_UNAPPLIED_BYTES);
  }

  /** Returns whether every appended record is applied. */
  boolean isApplied() {
    return capacity.availablePermits() == MAX_UNAPPLIED_BYTES;
  }

  private void proposeQueued() {
    if (!term.isActive() || term.waitUnlessProposable(this::proposeQueued)) {
      return;
    }
    isScheduled.set(false);
    for (byte[] payload = payloads.poll(); payload != null; payload = payloads.poll()) {
      int charge = computeCharge(payload);
      term.propose(
          payload,
          applied -> {
            if (applied) {
              capacity.release(charge);
            }
          });
    }
  }

  private static int computeCharge(byte[] payload) {
    return Math.min(MAX_UNAPPLIED_BYTES, payload.length + RECORD_OVERHEAD_BYTES);
  }
}
