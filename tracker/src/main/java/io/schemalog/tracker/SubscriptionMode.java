package io.schemalog.tracker;

/** Which servers of a shard a router asks for each update. */
public enum SubscriptionMode {
  /** One current server, normally the leader. The others' heartbeats reveal a lost update. */
  ONE_SERVER,

  /**
   * All three. A leader that goes silent just after a commit then delays no update, where otherwise
   * it costs up to one heartbeat interval. Off by default because it triples the bytes and the
   * query guard makes that delay harmless. Use it where links to leaders often stall. See
   * journal/notification-design.md.
   */
  ALL_SERVERS
}
