package io.schemalog.agent.stream;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.agent.state.ClockIntervals;
import io.schemalog.agent.state.EndCheck;
import io.schemalog.agent.state.TimeCoverage;
import io.schemalog.agent.state.TimedChange;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.stream.TableFilter;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state of the hosting server that streams are served from. Called on its event loop. */
public interface StreamSource {
  /** All rows at one position. Read by one thread at a time, which is not the event loop. */
  interface RowSnapshot {
    /** Returns the rows of {@code version}, which is current in the snapshot, in its definition. */
    Iterator<byte[]> scanRows(String name, TableVersion version);

    /** Returns the position of the rows, given the applied one at which they were handed over. */
    default LogPosition getPosition(LogPosition applied) {
      return applied;
    }

    /** Returns the executor for reads that wait for another machine, or null if they do not. */
    default @Nullable Executor findExecutor() {
      return null;
    }

    /** Called once. With an executor of its own, a read may still be running. */
    void close();
  }

  /** Returns the history with every applied change. */
  SchemaHistory getHistory();

  /** Returns the applied changes, also pruned ones that are still kept, oldest first. Immutable. */
  default Iterable<TimedChange> getTimedChanges() {
    return List.of();
  }

  LogPosition getAppliedPosition();

  /** Returns the earliest position at which a reader can resume; index 0 before any pruning. */
  LogPosition getPruneFloor();

  boolean hasApplyDelay();

  /** Returns why no event will follow the entry at {@code index}, or null if one may. */
  default @Nullable String findStopAfter(long index) {
    return null;
  }

  MemoryBudget getMemory();

  /** Returns the time of the clock by which this server, as the leader, stamps entries. */
  Instant getTime();

  /** Returns the times that identify no position. Called on a confirmed leader. */
  default ClockIntervals checkClock() {
    return ClockIntervals.EMPTY;
  }

  /** Returns this leader's commit index of {@code ageMillis} ago, if it remembers that. */
  default OptionalLong findCommitIndex(long ageMillis) {
    return OptionalLong.empty();
  }

  /**
   * Opens the rows of at least the tables that {@code filter} selects, at or after the applied
   * position. Calls one of the callbacks on the loop, now or later.
   */
  void openRowSnapshot(
      TableFilter filter, Consumer<RowSnapshot> onOpened, Consumer<String> onFailed);

  /** Returns null unless the log follows an external database. */
  default @Nullable TimeCoverage findTimeCoverage() {
    return null;
  }

  /** Called on the leader, for a reader that stops at the present end. */
  default EndCheck createEndCheck() {
    return EndCheck.COMPLETE;
  }

  /** Returns the filter in the stored record of the reader {@code name}, or null. */
  default @Nullable TableFilter findRecordedFilter(String name) {
    return null;
  }

  /** Returns whether a table can have a foreign key. */
  default boolean hasForeignKeys() {
    return false;
  }
}
