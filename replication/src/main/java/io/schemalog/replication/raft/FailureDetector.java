package io.schemalog.replication.raft;

import io.schemalog.replication.ReplicationSettings;

/**
 * Decides when a follower gives up on a silent leader. See journal/failure-detection.md.
 *
 * <p>It pings a leader that has been silent, and counts the unanswered pings rather than time, so a
 * follower that was itself paused does not blame its leader. While no client is known to wait, the
 * silence must also last the election timeout. While one waits, the pings start early and suffice,
 * and more of them are required after the leader has been slow.
 */
final class FailureDetector {
  private static final int MIN_PING_COUNT = 5;

  /** The silence before the first ping while a client waits. It exceeds a standby's batching. */
  private static final int EARLY_SILENCE_INTERVALS = 2;

  /** The extra pings decrease by one in this many ping intervals. */
  private static final int DECAY_INTERVALS = 10;

  private static final int MAX_EXTRA_PING_COUNT = 20;

  /**
   * Election timeouts for which large messages may continuously occupy the link. Statements time
   * out sooner.
   */
  private static final long TRANSFER_TIMEOUTS = 8;

  /** Election timeouts without a slow message, after which the transfer limit is reset. */
  private static final long TRANSFER_RESET_TIMEOUTS = 600;

  private final int timeoutMillis;
  private final int intervalMillis;
  private long contactMillis;
  private long messageMillis;
  private long partialMessageMillis;
  private long transferTimeouts = TRANSFER_TIMEOUTS;
  private boolean transferOverdue;
  private boolean isLinkOccupied;
  private long transferStartMillis;
  private long pingMillis;
  private int unansweredPingCount;
  private long clientWaitEndMillis;

  /** When the number of extra pings reaches 0. */
  private long decayEndMillis;

  /** A process that has just started is slow, and so are those started with it. */
  FailureDetector(ReplicationSettings settings, long nowMillis) {
    timeoutMillis = settings.electionTimeoutMillis();
    intervalMillis = settings.pingIntervalMillis();
    clientWaitEndMillis = nowMillis;
    decayEndMillis = nowMillis;
    expectDelay(nowMillis);
  }

  void onContact(long nowMillis) {
    messageMillis = nowMillis;
    transferOverdue = false;
    endSilence(nowMillis);
  }

  /** Counts an unfinished message as contact, until a leader with faster links is worth a try. */
  void onPartialMessage(long nowMillis) {
    if (nowMillis - partialMessageMillis > TRANSFER_RESET_TIMEOUTS * timeoutMillis) {
      transferTimeouts = TRANSFER_TIMEOUTS;
    }
    boolean wasIdle =
        messageMillis >= partialMessageMillis
            && nowMillis - partialMessageMillis > timeoutMillis / 4;
    if (wasIdle || !isLinkOccupied) {
      transferStartMillis = messageMillis;
    }
    partialMessageMillis = nowMillis;
    isLinkOccupied = true;
    transferOverdue = nowMillis - transferStartMillis > transferTimeouts * timeoutMillis;
    if (!transferOverdue) {
      endSilence(nowMillis);
    }
  }

  /** All links may be slow, so the retry of an abandoned message gets twice the time. */
  void onNewTerm() {
    isLinkOccupied = false;
    if (transferOverdue) {
      transferTimeouts *= 2;
      transferOverdue = false;
    }
  }

  private void endSilence(long nowMillis) {
    requireExtraPings(2 * unansweredPingCount - MIN_PING_COUNT, nowMillis);
    unansweredPingCount = 0;
    contactMillis = nowMillis;
  }

  void onClientWaiting(long nowMillis) {
    clientWaitEndMillis = nowMillis + timeoutMillis / 2;
  }

  /** Makes the next silence last about the election timeout, also while a client waits. */
  void expectDelay(long nowMillis) {
    requireExtraPings(MAX_EXTRA_PING_COUNT, nowMillis);
  }

  /** Returns when to check {@link #hasExpired}, and otherwise to ping. */
  long getDeadlineMillis() {
    if (unansweredPingCount > 0) {
      return pingMillis + intervalMillis;
    }
    long earlyMillis = contactMillis + (long) EARLY_SILENCE_INTERVALS * intervalMillis;
    return earlyMillis < clientWaitEndMillis
        ? earlyMillis
        : contactMillis + timeoutMillis - (long) MIN_PING_COUNT * intervalMillis;
  }

  boolean hasExpired(long nowMillis) {
    if (nowMillis - contactMillis >= timeoutMillis) {
      return unansweredPingCount >= MIN_PING_COUNT;
    }
    long extraPingCount = Math.max(0, decayEndMillis - nowMillis) / getDecayMillis();
    return nowMillis < clientWaitEndMillis
        && unansweredPingCount >= MIN_PING_COUNT + extraPingCount;
  }

  void onPingSent(long nowMillis) {
    unansweredPingCount++;
    pingMillis = nowMillis;
  }

  private void requireExtraPings(int count, long nowMillis) {
    decayEndMillis =
        Math.max(
            decayEndMillis, nowMillis + Math.min(count, MAX_EXTRA_PING_COUNT) * getDecayMillis());
  }

  private long getDecayMillis() {
    return (long) DECAY_INTERVALS * intervalMillis;
  }
}
