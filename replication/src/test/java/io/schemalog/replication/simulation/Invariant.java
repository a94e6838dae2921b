package io.schemalog.replication.simulation;

import io.schemalog.replication.LogEntry;
import io.schemalog.replication.Role;
import io.schemalog.replication.message.PeerMessage;

/** A property that must always hold. Implementations throw {@link AssertionError}. */
public interface Invariant {
  /** Called after every step. */
  default void check() {}

  default void onApplied(SimulatedProcess process, LogEntry entry) {}

  default void onRoleChanged(SimulatedProcess process, Role role, long term) {}

  default void onSent(SimulatedProcess process, PeerMessage message) {}

  /** Called once, when the members have converged after the last fault. */
  default void checkAtEnd() {}
}
