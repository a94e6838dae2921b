package io.schemalog.workload.load;

/** The traffic mixes. Shares are fractions of all requests, and the remainder is point reads. */
public enum Workload {
  /** 90% reads, a few of them on several shards. */
  STEADY(0.10, 0, 0.005),
  /** Like STEADY, and for one second in ten, as many requests again on four rows of table 0. */
  HOT_ROWS(0.10, 0, 0.005),
  /** Like STEADY, with every request on shard 0. Run it beside STEADY to observe the others. */
  HOT_SHARD(0.10, 0, 0),
  /** 60% writes, a third of them read-modify-write transactions. */
  BILLING(0.40, 0.20, 0.005),
  /** Like STEADY, with half of the requests reading several shards. */
  MULTI_SHARD(0.10, 0, 0.50),
  /** Enough of every kind of request to check it during faults. */
  MIXED(0.25, 0.05, 0.05),
  /** Only reads by key on primaries, either all prepared or all text. */
  POINT_SELECTS(0, 0, 0),
  /** Only reads of one row of table 0 that use no index, and so scan it on every shard. */
  SCANS(0, 0, 0),
  /** Only transactions on one row of table 0, each of which holds its lock for 2 ms more. */
  LOCKED_ROW(0, 1, 0);

  final double autocommitWriteShare;
  final double transactionShare;
  final double multiShardReadShare;

  Workload(double autocommitWriteShare, double transactionShare, double multiShardReadShare) {
    this.autocommitWriteShare = autocommitWriteShare;
    this.transactionShare = transactionShare;
    this.multiShardReadShare = multiShardReadShare;
  }

  /** Returns whether some requests could proceed while the others' shard is stalled. */
  boolean spreadsOverShards() {
    return this != HOT_SHARD && this != SCANS && this != LOCKED_ROW;
  }
}
