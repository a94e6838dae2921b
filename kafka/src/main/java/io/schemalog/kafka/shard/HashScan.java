package io.schemalog.kafka.shard;

import io.schemalog.kafka.table.TableStates;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.StreamRefusedException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Learns the hashes of the tables that the connector has not sent whole, from a snapshot whose rows
 * it does not send. The shard's changes wait only for that to start. Not thread-safe.
 */
final class HashScan implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HashScan.class);
  private static final Duration RETRY_DELAY = Duration.ofMinutes(10);

  private final ShardContext context;
  private final TableStates states;
  private @Nullable TableRefresh snapshot;
  private boolean coversAllTables;
  private boolean mayBeNeeded = true;
  private Deadline nextAttempt = Deadline.after(Duration.ZERO);

  HashScan(ShardContext context, TableStates states) {
    this.context = context;
    this.states = states;
  }

  /** Starts a snapshot if a hash is unknown, and none is running. */
  void startIfNeeded() throws StreamRefusedException {
    if (snapshot != null || !mayBeNeeded || !nextAttempt.hasPassed()) {
      return;
    }
    coversAllTables = !states.isComplete();
    List<String> globs =
        coversAllTables
            ? context.settings().globs()
            : states.listNames((_, state) -> state.needsHash()).stream()
                .limit(TableFilter.MAX_GLOB_COUNT - 1)
                .toList();
    mayBeNeeded = !globs.isEmpty();
    if (mayBeNeeded) {
      var options = context.createAuxiliaryOptions(globs).acceptUnloggedChanges(List.of("*"));
      snapshot = new TableRefresh(context, globs, options);
    }
  }

  /** Must be called for each of the shard's rows and statements. */
  void applyChange(ChangeEvent event) {
    mayBeNeeded |= event instanceof ChangeEvent.SchemaChanged;
    if (snapshot != null) {
      snapshot.applyChange(event);
    }
  }

  /**
   * Hashes the rows that have arrived, and returns whether the shard's changes may continue.
   *
   * @param appliedIndex no event that {@link #applyChange} has got is later
   * @param passedIndex it has got all events through this one
   */
  boolean poll(long appliedIndex, long passedIndex) throws InterruptedException {
    TableRefresh running = snapshot;
    if (running == null) {
      return true;
    }
    try {
      long snapshotIndex = running.pollSnapshotIndex(appliedIndex);
      if (snapshotIndex == TableRefresh.NOT_STARTED) {
        return running.isOverdue();
      } else if (running.pollRows(_ -> true) && passedIndex >= snapshotIndex) {
        running.getHashes().fillUnknownHashes(states);
        if (coversAllTables) {
          states.markComplete();
        }
        close();
      }
    } catch (StreamRefusedException | IllegalStateException e) {
      // Only a replacement of a table needs its hash, and fails without it.
      LOGGER.warn("Cannot hash the tables of shard {}: {}", context.shard(), e.getMessage());
      nextAttempt = Deadline.after(RETRY_DELAY);
      close();
    }
    return true;
  }

  /** Ends the running snapshot. Another can start later. */
  @Override
  public void close() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }
}
