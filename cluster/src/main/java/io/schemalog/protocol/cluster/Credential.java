package io.schemalog.protocol.cluster;

/** The secrets of a cluster. Each grants only what its holder needs. */
public enum Credential {
  /** Servers and routers, toward each other. */
  NODE,
  /** Operators: status, history, rollouts, pruning and replacement. */
  ADMIN,
  /** Change-stream readers. */
  STREAM,
  /** The password of the MySQL account {@link ClusterDirectory#APPLICATION_USER}. */
  APPLICATION,
  /** The password of the HTTP user {@code monitor}, for metrics and the status page. */
  MONITOR
}
