package io.schemalog.agent.stream;

import io.schemalog.protocol.stream.StreamMessage.Credit;
import io.schemalog.protocol.stream.StreamRecord;

/**
 * The age of the oldest record that a reader was sent and its consumer has not polled, by this
 * server's clock. The reader's reports decide while they arrive. Once one is overdue, whatever was
 * sent since the last counts as unpolled. While they name the same record, its age grows between
 * them, so that the time at which a consumer stalled can be derived from any reading. Owned by the
 * event loop.
 */
final class ConsumerLag {
  private static final long OVERDUE_TICKS =
      Credit.INTERVAL.plusSeconds(1).dividedBy(StreamService.TICK_INTERVAL);

  private long reportedLagMillis;
  private long reportedOldestMillis = Credit.NONE_UNPOLLED;
  private boolean isStalled;
  private long oldestUnconfirmedMillis = Credit.NONE_UNPOLLED;
  private int ticksSinceReport;

  void onReport(long oldestUnpolledMillis, long nowMillis) {
    isStalled =
        oldestUnpolledMillis != Credit.NONE_UNPOLLED
            && oldestUnpolledMillis == reportedOldestMillis;
    reportedOldestMillis = oldestUnpolledMillis;
    oldestUnconfirmedMillis = oldestUnpolledMillis;
    reportedLagMillis = computeUnconfirmedAgeMillis(nowMillis);
    ticksSinceReport = 0;
  }

  /** Accounts for the concatenated {@code records} of a batch. */
  void onSent(byte[] records) {
    if (oldestUnconfirmedMillis == Credit.NONE_UNPOLLED && records.length > 0) {
      oldestUnconfirmedMillis = StreamRecord.readFirstTimestampMillis(records);
    }
  }

  void onTick() {
    ticksSinceReport++;
  }

  long getMillis(long nowMillis) {
    return isStalled || ticksSinceReport > OVERDUE_TICKS
        ? computeUnconfirmedAgeMillis(nowMillis)
        : reportedLagMillis;
  }

  private long computeUnconfirmedAgeMillis(long nowMillis) {
    return oldestUnconfirmedMillis == Credit.NONE_UNPOLLED
        ? 0
        : Math.max(0, nowMillis - oldestUnconfirmedMillis);
  }
}
