package io.schemalog.agent.leader;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/** Exclusive holds on table names, with the tasks that wait for them. Owned by the event loop. */
public final class TableGates {
  private final Executor loop;
  private final Map<String, List<Runnable>> waitersByTable = new HashMap<>();

  public TableGates(Executor loop) {
    this.loop = loop;
  }

  /** If {@code table} is held, runs {@code retry} after its release and returns true. */
  public boolean waitIfHeld(String table, Runnable retry) {
    List<Runnable> waiters = waitersByTable.get(table);
    return waiters != null && waiters.add(retry);
  }

  /** Holds all of {@code tables}, or else none, and then runs {@code retry} after a release. */
  public boolean tryAcquire(Collection<String> tables, Runnable retry) {
    for (String table : tables) {
      if (waitIfHeld(table, retry)) {
        return false;
      }
    }
    tables.forEach(this::acquire);
    return true;
  }

  /** Holds {@code table}, which must be free. */
  public void acquire(String table) {
    if (waitersByTable.putIfAbsent(table, new ArrayList<>()) != null) {
      throw new IllegalStateException("table " + table + " is already held");
    }
  }

  /** Releases {@code table}. Its waiters run later, in their order of arrival. */
  public void release(String table) {
    requireNonNull(waitersByTable.remove(table)).forEach(loop::execute);
  }
}
