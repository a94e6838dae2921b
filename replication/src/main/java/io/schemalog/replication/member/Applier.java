package io.schemalog.replication.member;

import io.schemalog.replication.LogEntry;
import io.schemalog.replication.StateMachine;
import io.schemalog.replication.storage.SegmentLog;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Passes committed entries to the state machine, in slices. Owned by the event loop. */
final class Applier {
  /** Bounds the time that one step keeps the event loop from its sockets. */
  private static final int MAX_SLICE_BYTES = 64 << 10;

  /** The same bound for entries that cost more than their size suggests, such as schema changes. */
  private static final int MAX_SLICE_MILLIS = 1;

  /** Lets a delayed replica apply several entries per wake-up. */
  private static final int DELAY_GRANULARITY_MILLIS = 20;

  private final MemberRuntime runtime;
  private final SegmentLog log;
  private final int readBytes;
  private final ArrayDeque<LogEntry> readAhead = new ArrayDeque<>();
  private long appliedIndex;
  private long appliedTerm;
  private long appliedBytes;
  private long oldestUnappliedMillis;
  private boolean declined;

  Applier(MemberRuntime runtime, SegmentLog log, int readBytes) {
    this.runtime = runtime;
    this.log = log;
    this.readBytes = readBytes;
    oldestUnappliedMillis = runtime.environment.wallClockMillis();
  }

  long appliedIndex() {
    return appliedIndex;
  }

  long appliedTerm() {
    return appliedTerm;
  }

  /** Returns the total footprint of the entries applied by this process. */
  long appliedBytes() {
    return appliedBytes;
  }

  /** Returns the timestamp of the next entry, or of the last applied one if that is unknown. */
  long oldestUnappliedMillis() {
    return oldestUnappliedMillis;
  }

  void resume() {
    declined = false;
  }

  void onRestored(long index, long term) {
    appliedIndex = index;
    appliedTerm = term;
    readAhead.clear();
    declined = false;
  }

  /** Applies one slice of the entries that are due, and returns when to continue. */
  long applySlice(StateMachine stateMachine, long commitIndex, long delayMillis) {
    if (declined || appliedIndex >= commitIndex || appliedIndex < log.baseIndex()) {
      return MemberRuntime.NO_DEADLINE;
    }
    if (log.getTerm(appliedIndex) != appliedTerm) {
      throw new IllegalStateException(
          "the log contradicts applied entry "
              + appliedIndex
              + " of term "
              + appliedTerm
              + ": more than one member has lost data");
    }
    long startIndex = appliedIndex;
    long deadlineMillis = applyEntries(stateMachine, commitIndex, delayMillis);
    if (appliedIndex > startIndex) {
      stateMachine.onBatchApplied();
    }
    return deadlineMillis;
  }

  private long applyEntries(StateMachine stateMachine, long commitIndex, long delayMillis) {
    long byteLimit = appliedBytes + MAX_SLICE_BYTES;
    long startIndex = appliedIndex;
    long endMillis = runtime.nowMillis() + MAX_SLICE_MILLIS;
    while (appliedIndex < commitIndex) {
      LogEntry entry = findNextEntry(commitIndex);
      if (entry == null) {
        break;
      }
      oldestUnappliedMillis = entry.timestampMillis();
      if (appliedBytes >= byteLimit
          || (appliedIndex > startIndex && runtime.nowMillis() > endMillis)) {
        return runtime.nowMillis();
      }
      if (delayMillis > 0) {
        long waitMillis =
            entry.timestampMillis() + delayMillis - runtime.environment.wallClockMillis();
        if (waitMillis > 0) {
          return runtime.nowMillis() + waitMillis + DELAY_GRANULARITY_MILLIS;
        }
      }
      // Set first, because the state machine may call resume() from inside apply().
      declined = true;
      if (!stateMachine.apply(entry)) {
        break;
      }
      declined = false;
      readAhead.poll();
      appliedIndex = entry.index();
      appliedTerm = entry.term();
      appliedBytes += entry.footprintBytes();
    }
    return MemberRuntime.NO_DEADLINE;
  }

  /** Returns null while the entry is damaged; its repair requests another step. */
  private @Nullable LogEntry findNextEntry(long commitIndex) {
    if (readAhead.isEmpty()) {
      LogEntry cached = log.findCachedEntry(appliedIndex + 1);
      if (cached != null) {
        return cached;
      }
      for (LogEntry entry : log.readEntries(appliedIndex + 1, readBytes)) {
        if (entry.index() <= commitIndex) {
          readAhead.add(entry);
        }
      }
    }
    return readAhead.peek();
  }
}
