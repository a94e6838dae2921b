package io.schemalog.replication.simulation;

import io.schemalog.replication.Role;
import io.schemalog.replication.member.Member;

/**
 * A read that is accepted, by read index, a term witness or a relay, sees every acknowledged write.
 */
final class LinearizableReads implements Invariant {
  private final Simulation simulation;
  private long acknowledgedIndex;

  LinearizableReads(Simulation simulation) {
    this.simulation = simulation;
  }

  @Override
  public void check() {
    for (SimulatedProcess process : simulation.processes()) {
      if (process.member().role() == Role.PRIMARY) {
        acknowledgedIndex = Math.max(acknowledgedIndex, process.member().appliedIndex());
      }
    }
  }

  long getAcknowledgedIndex() {
    return acknowledgedIndex;
  }

  /** A client has seen the entry at {@code index}, so every later read must see it too. */
  void onObserved(long index) {
    acknowledgedIndex = Math.max(acknowledgedIndex, index);
  }

  /** Reads in all modes from {@code primary}, which may have been deposed without knowing it. */
  void issueReads(SimulatedProcess primary) {
    long requiredIndex = acknowledgedIndex;
    Member member = primary.member();
    member.confirmLeadership(confirmed -> {
      if (confirmed) {
        requireFresh("read index", member.appliedIndex(), requiredIndex);
      }
    });
    long term = member.term();
    long appliedIndex = member.appliedIndex();
    for (SimulatedProcess witness : simulation.processes()) {
      if (witness.memberIndex() != primary.memberIndex()) {
        witness.execute(() -> {
          if (witness.member().witnessTerm() == term) {
            requireFresh("term witness", appliedIndex, requiredIndex);
          }
          relayRead(primary, witness.member().witnessTerm(), requiredIndex);
        });
      }
    }
  }

  /**
   * The datagram arrives twice, and the second copy may be seconds late. It only observes the
   * primary, even a paused one, and so changes no run.
   */
  private void relayRead(SimulatedProcess primary, long witnessedTerm, long requiredIndex) {
    Runnable read =
        () -> {
          Member member = primary.member();
          if (primary.isAlive()
              && member.role() == Role.PRIMARY
              && member.term() == witnessedTerm) {
            requireFresh("relay", member.appliedIndex(), requiredIndex);
          }
        };
    read.run();
    simulation.scheduler().schedule(requiredIndex * 37 % 3000, read);
  }

  void requireFresh(String mode, long appliedIndex, long requiredIndex) {
    simulation.count("read by " + mode);
    if (appliedIndex < requiredIndex) {
      throw new AssertionError(
          "a read by "
              + mode
              + " saw index "
              + appliedIndex
              + " after "
              + requiredIndex
              + " was acknowledged");
    }
  }
}
