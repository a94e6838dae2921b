package io.schemalog.replication.simulation;

import io.schemalog.replication.LogEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** All members apply the same entry at each index, and terms and timestamps never decrease. */
final class AppliedEntriesAgree implements Invariant {
  private final List<LogEntry> history = new ArrayList<>();

  /** Returns the highest index that any member has ever applied. */
  long lastIndex() {
    return history.size();
  }

  LogEntry getEntry(long index) {
    return history.get((int) index - 1);
  }

  @Override
  public void onApplied(SimulatedProcess process, LogEntry entry) {
    if (entry.index() == lastIndex() + 1) {
      if (!history.isEmpty()
          && (entry.term() < history.getLast().term()
              || entry.timestampMillis() < history.getLast().timestampMillis())) {
        throw new AssertionError(entry + " follows " + history.getLast());
      }
      history.add(entry);
    }
    requireInHistory(process, entry);
  }

  void requireInHistory(SimulatedProcess process, LogEntry entry) {
    LogEntry expected = getEntry(entry.index());
    if (entry.term() != expected.term()
        || entry.timestampMillis() != expected.timestampMillis()
        || !Arrays.equals(entry.payload(), expected.payload())) {
      throw new AssertionError(
          "member " + process.memberIndex() + " has " + entry + ", expected " + expected);
    }
  }
}
