package io.schemalog.replication.simulation;

import io.schemalog.replication.LogCursor;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.LogReadException;
import io.schemalog.replication.LogReader;
import java.util.List;

/** Cursors return only committed entries, and in the end each member has all that are retained. */
final class RetainedLogIsComplete implements Invariant {
  private static final int READ_INTERVAL_STEPS = 200;

  private final Simulation simulation;
  private final AppliedEntriesAgree history;
  private int stepCount;

  RetainedLogIsComplete(Simulation simulation, AppliedEntriesAgree history) {
    this.simulation = simulation;
    this.history = history;
  }

  @Override
  public void check() {
    if (++stepCount % READ_INTERVAL_STEPS != 0) {
      return;
    }
    for (SimulatedProcess process : simulation.processes()) {
      LogReader reader = process.member().reader();
      long firstIndex =
          1 + simulation.random().nextLong(reader.baseIndex(), reader.readableIndex() + 1);
      try {
        reader
            .openCursor(firstIndex)
            .read(history.lastIndex(), 200)
            .forEach(entry -> history.requireInHistory(process, entry));
      } catch (LogReadException e) {
        if (e.reason() != LogReadException.Reason.DAMAGED
            || !simulation.faults().isDamaged(process.memberIndex())) {
          throw e;
        }
      }
    }
  }

  @Override
  public void checkAtEnd() {
    for (SimulatedProcess process : simulation.processes()) {
      LogReader reader = process.member().reader();
      LogCursor cursor = reader.openCursor(reader.baseIndex() + 1);
      while (cursor.nextIndex() <= history.lastIndex()) {
        List<LogEntry> entries = cursor.read(history.lastIndex(), 1000);
        if (entries.isEmpty()) {
          throw new AssertionError(
              "member " + process.memberIndex() + " lacks entry " + cursor.nextIndex());
        }
        entries.forEach(entry -> history.requireInHistory(process, entry));
      }
    }
  }
}
