package io.schemalog.workload.history;

/** The faults that the harness injects. */
public enum FaultKind {
  KILL_PRIMARY,
  PAUSE_PRIMARY,
  /** SIGTERM, which hands leadership over first. */
  STOP_PRIMARY,
  KILL_REPLICA,
  PAUSE_REPLICA,
  KILL_TWO_SERVERS,
  KILL_ALL_SERVERS,
  /** A server restarts with an earlier copy of its data directory. */
  OLD_DISK,
  EMPTY_DISK,
  DELAY_REPLICAS,
  KILL_ROUTER,
  PAUSE_ROUTER
}
