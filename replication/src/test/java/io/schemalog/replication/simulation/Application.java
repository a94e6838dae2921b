package io.schemalog.replication.simulation;

import io.schemalog.replication.StateMachine;

/** The state machine under test, and its clients. One instance serves one {@link Simulation}. */
public interface Application {
  /** Creates the empty state of a process that has just started. */
  StateMachine createStateMachine(SimulatedProcess process);

  /** Proposes a random entry. Called on the event loop of a primary that accepts proposals. */
  void propose(SimulatedProcess primary);

  /** Returns whether everything has caught up; required to become true once the faults stop. */
  default boolean hasConverged() {
    return true;
  }
}
