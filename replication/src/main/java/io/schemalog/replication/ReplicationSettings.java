package io.schemalog.replication;

import java.time.Duration;

/**
 * Timeouts and sizes of one member. No safety property depends on them.
 *
 * @param electionTimeoutMillis the longest that a follower waits for a message from its leader
 *     before it starts an election; the other timeouts are fractions of it
 * @param hedgeDelayMillis the least time that a leader waits for one follower before it also asks
 *     the other; 0 asks both at once
 * @param segmentBytes the size at which a log segment is sealed
 * @param indexIntervalBytes the distance between the points of a segment's sparse index
 * @param cacheBytes the limit on entries kept in memory until they are applied and sent
 * @param batchBytes the target size of a message that carries entries or checkpoint bytes
 * @param checkpointIntervalBytes a checkpoint is written after this many bytes of entries, or after
 *     the previous checkpoint's size if that is larger
 * @param scrubPeriodMillis the pause between two verifications of all stored data
 * @param leaseRenewalMillis the age at which a member renews its lease for quorum reads
 */
public record ReplicationSettings(
    int electionTimeoutMillis,
    int hedgeDelayMillis,
    int segmentBytes,
    int indexIntervalBytes,
    int cacheBytes,
    int batchBytes,
    int checkpointIntervalBytes,
    int scrubPeriodMillis,
    int leaseRenewalMillis) {
  public static final int MIN_ELECTION_TIMEOUT_MILLIS = 100;
  private static final int MIN_LEASE_RENEWAL_MILLIS = 10;

  public ReplicationSettings {
    if (electionTimeoutMillis < MIN_ELECTION_TIMEOUT_MILLIS) {
      throw new IllegalArgumentException(
          "electionTimeoutMillis must be at least "
              + MIN_ELECTION_TIMEOUT_MILLIS
              + ": "
              + electionTimeoutMillis);
    }
  }

  /** Returns the production sizes with the given timeouts. */
  public static ReplicationSettings withTimeouts(Duration electionTimeout, Duration hedgeDelay) {
    return new ReplicationSettings(
        Math.toIntExact(electionTimeout.toMillis()),
        Math.toIntExact(hedgeDelay.toMillis()),
        16 << 20,
        16 << 10,
        1 << 20,
        128 << 10,
        16 << 20,
        3_600_000,
        Math.toIntExact(electionTimeout.toMillis()));
  }

  public ReplicationSettings withCheckpointInterval(int byteCount) {
    return new ReplicationSettings(
        electionTimeoutMillis,
        hedgeDelayMillis,
        segmentBytes,
        indexIntervalBytes,
        cacheBytes,
        batchBytes,
        byteCount,
        scrubPeriodMillis,
        leaseRenewalMillis);
  }

  /** Returns settings with which a lease of {@code duration} is renewed well before it ends. */
  public ReplicationSettings withLeaseDuration(Duration duration) {
    return new ReplicationSettings(
        electionTimeoutMillis,
        hedgeDelayMillis,
        segmentBytes,
        indexIntervalBytes,
        cacheBytes,
        batchBytes,
        checkpointIntervalBytes,
        scrubPeriodMillis,
        Math.clamp(duration.toMillis() / 3, MIN_LEASE_RENEWAL_MILLIS, electionTimeoutMillis));
  }

  /** Returns the interval of heartbeats, and of retries of unanswered requests. */
  public int heartbeatMillis() {
    return electionTimeoutMillis / 4;
  }

  /** Returns the interval at which a follower pings a silent leader. */
  public int pingIntervalMillis() {
    return electionTimeoutMillis / 30;
  }

  /** Returns how long a leader may defer what no commit waits for. */
  public int flushDelayMillis() {
    return Math.min(60, leaseRenewalMillis / 4);
  }

  /** Returns how far behind a starting member may be before it downloads a checkpoint. */
  public int maxReplayEntryCount() {
    return checkpointIntervalBytes / 64;
  }

  /** Returns how many unacknowledged bytes a leader sends to one follower. */
  public int maxInFlightBytes() {
    return 8 * batchBytes;
  }
}
