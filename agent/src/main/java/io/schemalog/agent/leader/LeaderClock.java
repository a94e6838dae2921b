package io.schemalog.agent.leader;

import io.schemalog.agent.state.ClockIntervals;
import java.time.Duration;
import java.util.OptionalLong;

/** What lookups by time need from the leader of one term. Owned by the event loop. */
public final class LeaderClock {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  private final AgentContext context;
  private final LeaderTerm term;
  private final ClockMonitor monitor;
  private final RecentCommits commits = new RecentCommits();

  public LeaderClock(AgentContext context, LeaderTerm term) {
    this.context = context;
    this.term = term;
    monitor =
        new ClockMonitor(
            context.state(),
            context.log()::readClockMillis,
            ClockReading::readMonotonicMillis,
            term::logClockInterval);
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
    commits.addCommit(ClockReading.readMonotonicMillis(), index);
  }

  /** Returns the commit index of {@code ageMillis} ago, if that is in this term and recent. */
  public OptionalLong findCommitIndex(long ageMillis) {
    return commits.findCommitIndex(ClockReading.readMonotonicMillis() - ageMillis);
  }
}
