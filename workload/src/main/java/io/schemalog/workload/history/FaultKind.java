package io.schemalog.workload.history;

/** The faults that the harness injects. */
public enum FaultKind {
  /** MySQL's primary is killed, and the most advanced replica is promoted. */
  MYSQL_FAILOVER,
  /** The same, after the primary has committed writes and DDL that no replica receives. */
  MYSQL_LOSSY_FAILOVER,
  /** A replica is promoted while the primary keeps running, writable and asynchronous. */
  MYSQL_DEPOSE_PRIMARY,
  /** MySQL's primary is paused, and continues after a replica has been promoted. */
  MYSQL_PAUSED_FAILOVER,
  /** A planned move of MySQL's primary. */
  MYSQL_SWITCHOVER,
  MYSQL_RESTART_PRIMARY,
  MYSQL_PAUSE_PRIMARY,
  MYSQL_KILL_REPLICA,
  MYSQL_PAUSE_REPLICA,
  /** MySQL's servers end the connections of Schemalog's servers. */
  MYSQL_KILL_CONNECTIONS,
  /** This and the further kinds strike Schemalog's nodes, whose Raft leader is their primary. */
  KILL_PRIMARY,
  PAUSE_PRIMARY,
  /** SIGTERM, which hands leadership over first. */
  STOP_PRIMARY,
  /** A planned move of the primary. */
  PROMOTE_REPLICA,
  KILL_REPLICA,
  PAUSE_REPLICA,
  KILL_TWO_SERVERS,
  PAUSE_TWO_SERVERS,
  KILL_ALL_SERVERS,
  /** A server restarts with an earlier copy of its data directory. */
  OLD_DISK,
  EMPTY_DISK,
  /**
   * One replica falls behind; then the primary is killed and the other replica loses its disk. The
   * two replicas are a majority, but only the primary has the latest writes.
   */
  EMPTY_DISK_WITHOUT_PRIMARY,
  /** A server starts with an empty disk, and any server of its shard is killed meanwhile. */
  KILL_DURING_REBUILD,
  /** A server restarts with one byte of one of its files changed. */
  DAMAGED_FILE,
  /** SIGKILL of a packed process, with all its servers. The other kills end one server alone. */
  KILL_PROCESS,
  DELAY_REPLICAS,
  KILL_ROUTER,
  PAUSE_ROUTER,
  /** The primary is cut off from its peers, in one direction or both. Routers still reach it. */
  PARTITION_PRIMARY,
  /** A router is cut off from some or all servers of a shard, in one direction or both. */
  PARTITION_ROUTER,
  /** The stream readers are cut off likewise. */
  PARTITION_READERS,
  /** A third of the links to a shard's servers are cut, each in one direction or both. */
  PARTITION_RANDOM_LINKS,
  /** The links to a shard's servers each lose, duplicate and delay datagrams, or block them. */
  DATAGRAM_FAULTS,
  /** One server of every shard is killed, with the zone's router and MySQL servers. */
  KILL_ZONE,
  /** The same are cut off from the other two zones, and keep running. */
  ISOLATE_ZONE,
  /** Two zones are cut off from each other, and both still reach the third. */
  CUT_ZONE_LINK;

  /** Returns whether the fault strikes all shards at once. */
  public boolean strikesZone() {
    return compareTo(KILL_ZONE) >= 0;
  }

  /** Returns whether the fault strikes MySQL, and no node of the cluster. */
  public boolean strikesMysql() {
    return compareTo(KILL_PRIMARY) < 0;
  }

  /** Returns whether a primary can show writes that are not acknowledged, and are then lost. */
  public boolean losesCommits() {
    return this == MYSQL_LOSSY_FAILOVER || this == MYSQL_DEPOSE_PRIMARY;
  }

  /** Returns whether the fault sends a signal, which reaches every server of a packed process. */
  public boolean signalsServerProcess() {
    return switch (this) {
      case KILL_PROCESS,
          PAUSE_PRIMARY,
          PAUSE_REPLICA,
          PAUSE_TWO_SERVERS,
          EMPTY_DISK_WITHOUT_PRIMARY ->
          true;
      default -> false;
    };
  }

  /** Returns whether the fault needs a relay on every link. */
  public boolean isPartition() {
    return compareTo(PARTITION_PRIMARY) >= 0;
  }
}
