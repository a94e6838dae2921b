package io.schemalog.replication;

/** What a member may do for clients. */
public enum Role {
  /** Has not caught up since its start, and must not answer queries, streams or subscriptions. */
  RECOVERING,
  /** Applies committed entries. Includes a leader that has not yet applied its term's no-op. */
  REPLICA,
  /** Leads the current term and has applied every entry of earlier terms. */
  PRIMARY
}
