package io.schemalog.replication.simulation;

import io.schemalog.replication.LogEntry;
import io.schemalog.replication.Role;
import io.schemalog.replication.StateMachine;
import java.io.IOException;
import java.io.InputStream;

/** Reports what happens to the application's state machine to the invariants. */
record ObservedStateMachine(Simulation simulation, SimulatedProcess process, StateMachine delegate)
    implements StateMachine {
  @Override
  public boolean apply(LogEntry entry) {
    simulation.invariants().forEach(invariant -> invariant.onApplied(process, entry));
    return delegate.apply(entry);
  }

  @Override
  public void onBatchApplied() {
    delegate.onBatchApplied();
  }

  @Override
  public void onRoleChanged(Role role, long term, int leader) {
    simulation.trace(
        "member "
            + process.memberIndex()
            + " is "
            + role
            + " in term "
            + term
            + ", leader "
            + leader
            + ", last index "
            + process.member().lastIndex());
    simulation.invariants().forEach(invariant -> invariant.onRoleChanged(process, role, term));
    simulation.faults().onRoleChanged();
    delegate.onRoleChanged(role, term, leader);
  }

  @Override
  public Snapshot takeSnapshot() {
    return delegate.takeSnapshot();
  }

  @Override
  public Runnable readCheckpoint(long index, long term, InputStream input) throws IOException {
    simulation.count("checkpoint restored");
    return delegate.readCheckpoint(index, term, input);
  }

  @Override
  public void onFailure(Exception cause) {
    boolean fenced =
        process.isReplaced()
            && String.valueOf(cause.getMessage()).contains("replaced by generation");
    if (!fenced && !SimulatedDisk.INJECTED_FAILURE.equals(cause.getMessage())) {
      throw new AssertionError("member " + process.memberIndex() + " failed", cause);
    }
    simulation.count(fenced ? "fenced" : "fail-stop");
    simulation.faults().onStopped(process);
  }
}
