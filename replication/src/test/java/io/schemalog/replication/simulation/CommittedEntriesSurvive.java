package io.schemalog.replication.simulation;

import io.schemalog.replication.LogEntry;
import io.schemalog.replication.Role;
import io.schemalog.replication.member.Member;

/** The primary of a term holds every entry of an earlier term that any member has applied. */
final class CommittedEntriesSurvive implements Invariant {
  private final Simulation simulation;
  private final AppliedEntriesAgree history;

  CommittedEntriesSurvive(Simulation simulation, AppliedEntriesAgree history) {
    this.simulation = simulation;
    this.history = history;
  }

  @Override
  public void check() {
    if (history.lastIndex() == 0) {
      return;
    }
    LogEntry last = history.getEntry(history.lastIndex());
    for (SimulatedProcess process : simulation.processes()) {
      Member member = process.member();
      if (member.role() == Role.PRIMARY
          && member.term() > last.term()
          && member.appliedIndex() <= last.index()) {
        throw new AssertionError("the primary of term " + member.term() + " lacks " + last);
      }
    }
  }
}
