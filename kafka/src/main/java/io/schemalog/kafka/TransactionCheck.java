package io.schemalog.kafka;

import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Verifies that the worker runs a task in transactions. Connect checks {@code exactly.once.support}
 * only when properties are submitted, and its API does not report the worker's mode.
 *
 * <p>A worker with transactions commits between polls, on the task's thread, also after a poll
 * without records. One without them commits from a timer's thread. Thread-safe.
 */
final class TransactionCheck {
  private final AtomicReference<@Nullable Thread> firstCommitThread = new AtomicReference<>();

  /** Must be called by the task's {@code commit}. */
  void recordCommit() {
    firstCommitThread.compareAndSet(null, Thread.currentThread());
  }

  /**
   * Returns false until the first commit. Must be called by the task's {@code poll}.
   *
   * @throws ConnectException if the worker has no transactions
   */
  boolean isConfirmed() {
    Thread commitThread = firstCommitThread.get();
    if (commitThread != null && !commitThread.equals(Thread.currentThread())) {
      throw new ConnectException(
          "The worker runs this task without transactions, so a replaced worker could write old"
              + " rows after its successor's newer ones. The task has sent nothing. Set"
              + " exactly.once.source.support=enabled on all workers, and restart it. If the Connect"
              + " cluster never has a second worker, set accept.unfenced.tasks=true instead.");
    }
    return commitThread != null;
  }
}
