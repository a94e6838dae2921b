package io.schemalog.replication.simulation;

import io.schemalog.replication.Role;
import java.util.HashMap;
import java.util.Map;

/** No two processes, not even two incarnations of one member, are primary in the same term. */
final class SinglePrimaryPerTerm implements Invariant {
  private final Map<Long, SimulatedProcess> primaries = new HashMap<>();

  @Override
  public void onRoleChanged(SimulatedProcess process, Role role, long term) {
    if (role == Role.PRIMARY && primaries.put(term, process) != null) {
      throw new AssertionError("term " + term + " has a second primary");
    }
  }
}
