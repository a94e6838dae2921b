package io.schemalog.agent.primary;

import io.schemalog.agent.log.ClockInterval;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.state.ClockIntervals;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What lookups by time need from the leader of one term. Owned by the event loop. */
public final class LeaderClock {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderClock.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  private final AgentContext context;
  private final PrimaryTerm term;
  private final ClockMonitor monitor;
  private final RecentCommits commits = new RecentCommits();

  @SuppressWarnings("NullAway") // The listener runs only after construction.
  public LeaderClock(AgentContext context, PrimaryTerm term) {
    this.context = context;
    this.term = term;
    monitor =
        new ClockMonitor(
            context.state(),
            context.log()::readClockMillis,
            LeaderClock::readMonotonicMillis,
            this::onIntervalFound);
    onApplied(context.state().getAppliedIndex());
  }

  /** Checks the clock until the term ends. */
  public void checkPeriodically() {
    if (term.isActive()) {
      var _ = monitor.checkClock();
      context.loop().schedule(CHECK_INTERVAL, this::checkPeriodically);
    }
  }

  /** Implements {@link ClockMonitor#checkClock}. */
  public ClockIntervals checkClock() {
    return monitor.checkClock();
  }

  public void onApplied(long index) {
    commits.addCommit(readMonotonicMillis(), index);
  }

  /** Returns the commit index of {@code ageMillis} ago, if that is in this term and recent. */
  public OptionalLong findCommitIndex(long ageMillis) {
    return commits.findCommitIndex(readMonotonicMillis() - ageMillis);
  }

  private void onIntervalFound(ClockInterval interval) {
    LOG.warn(
        "The clock of shard {} has stepped; lookups of times from {} through {} are refused",
        context.state().getShard(),
        Instant.ofEpochMilli(interval.firstMillis()),
        Instant.ofEpochMilli(interval.lastMillis()));
    logInterval(interval);
  }

  private void logInterval(ClockInterval interval) {
    if (term.isActive() && !term.waitUnlessProposable(() -> logInterval(interval))) {
      term.propose(new LogRecord.ClockStepped(interval), _ -> {});
    }
  }

  /** The shard's clock is real even on a simulated event loop. */
  private static long readMonotonicMillis() {
    return Math.floorDiv(System.nanoTime(), 1_000_000);
  }
}
