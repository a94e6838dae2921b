package io.schemalog.agent.stream;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import java.time.Instant;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The state of the hosting server that streams are served from. Called on its event loop. */
public interface StreamSource {
  /** All rows at one position. Read by one thread at a time, which is not the event loop. */
  interface RowSnapshot {
    /** Returns the rows of {@code version}, which is current in the snapshot, in its definition. */
    Iterator<byte[]> scanRows(TableVersion version);

    /** Called once, after the last read. */
    void close();
  }

  /** Returns the history with every applied change. */
  SchemaHistory getHistory();

  LogPosition getAppliedPosition();

  /** Returns the earliest position at which a reader can resume; index 0 before any pruning. */
  LogPosition getPruneFloor();

  boolean hasApplyDelay();

  /** Returns why no event will follow the entry at {@code index}, or null if one may. */
  default @Nullable String findStopAfter(long index) {
    return null;
  }

  MemoryBudget getMemory();

  /** Returns the time of the clock by which this server, as the primary, stamps entries. */
  Instant getTime();

  /** Returns the rows at {@link #getAppliedPosition}, without copying them. */
  RowSnapshot takeRowSnapshot();
}
