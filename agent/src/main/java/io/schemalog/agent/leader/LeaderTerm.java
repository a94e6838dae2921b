package io.schemalog.agent.leader;

import io.schemalog.agent.log.ClockInterval;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.state.RolloutFences;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.ReplicatedLog.Completion;
import io.schemalog.replication.Role;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term in which this server is the primary. Every completion is called exactly once, with false
 * if the term ends first. Owned by the event loop.
 */
public final class LeaderTerm {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderTerm.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(2);

  /** Pruning the changes of this many tables takes the event loop about ten milliseconds. */
  private static final int PRUNED_TABLES_PER_ENTRY = 256;

  private record Waiter(
      long index, long startNanos, @Nullable LogRecord record, Completion completion) {}

  private final AgentContext context;
  private final long number;
  private final TableGates writeGates;

  /** In index order. */
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  /** The fences logged in this term, which bind before they are applied. */
  private final RolloutFences loggedFences = new RolloutFences();

  private boolean ended;

  public LeaderTerm(AgentContext context, long number) {
    this.context = context;
    this.number = number;
    this.writeGates = new TableGates(context.loop());
  }

  public long number() {
    return number;
  }

  /** Also asks the log, which announces a change of role only after the event that caused it. */
  public boolean isActive() {
    return !ended && context.log().term() == number && context.log().role() == Role.PRIMARY;
  }

  /**
   * Returns the gates that every write to a table passes. One is held while a schema change is
   * logged but not applied, and while a write statement runs in slices.
   */
  public TableGates writeGates() {
    return writeGates;
  }

  /** If leadership is being handed over, runs {@code retry} shortly and returns true. */
  public boolean waitUnlessProposable(Runnable retry) {
    if (isActive() && context.log().canPropose()) {
      return false;
    }
    retryShortly(retry);
    return true;
  }

  public void retryShortly(Runnable retry) {
    context.loop().schedule(RETRY_DELAY, retry);
  }

  /** Logs {@code record}, and completes directly after applying it. False means outcome unknown. */
  public void propose(LogRecord record, Completion onApplied) {
    long index = context.log().propose(LogRecord.CODEC.toBytes(record));
    // Only a schema change is costly to decode, and other records would be held twice.
    addWaiter(index, record instanceof LogRecord.SchemaChanged ? record : null, onApplied);
  }

  /** Does the same for an encoded record. */
  public void propose(byte[] payload, Completion onApplied) {
    addWaiter(context.log().propose(payload), null, onApplied);
  }

  private void addWaiter(long index, @Nullable LogRecord record, Completion completion) {
    waiters.add(new Waiter(index, context.loop().nanoTime(), record, completion));
  }

  /** Returns the record of the next entry to apply, if this term has proposed and kept it. */
  public @Nullable LogRecord findProposedRecord(LogEntry entry) {
    Waiter next = waiters.peek();
    return next != null && entry.term() == number && entry.index() == next.index()
        ? next.record()
        : null;
  }

  /**
   * Logs the entry that a checkpoint without table lineages needs, if this server has loaded one.
   */
  public void initializeLineages() {
    if (isActive()
        && context.state().needsLineageInitialization()
        && !waitUnlessProposable(this::initializeLineages)) {
      propose(new LogRecord.LineagesInitialized(), _ -> {});
    }
  }

  /** Logs that lookups of the times in {@code interval} are refused, unless the log has that. */
  public void logClockInterval(ClockInterval interval) {
    if (isActive()
        && !context.state().getClockIntervals().contains(interval)
        && !waitUnlessProposable(() -> logClockInterval(interval))) {
      LOG.warn(
          "The clock of shard {} has stepped; lookups of times from {} through {} are refused",
          context.state().getShard(),
          Instant.ofEpochMilli(interval.firstMillis()),
          Instant.ofEpochMilli(interval.lastMillis()));
      propose(new LogRecord.ClockStepped(interval), _ -> {});
    }
  }

  /** Logs a fence. Changes that were logged before it are applied when it completes. */
  public void fenceRollout(String rolloutId, long epoch, Completion completion) {
    loggedFences.raise(rolloutId, epoch);
    propose(new LogRecord.RolloutFence(rolloutId, epoch), completion);
  }

  /**
   * Logs {@code floor}, in several entries if it prunes many schema changes, because applying one
   * takes time for each of them.
   */
  public void raisePruneFloor(LogPosition floor, Completion completion) {
    if (!isActive()) {
      completion.complete(false);
    } else if (!waitUnlessProposable(() -> raisePruneFloor(floor, completion))) {
      LogPosition nextFloor = findNextFloor(floor);
      propose(
          new LogRecord.PruneFloor(nextFloor),
          nextFloor.equals(floor) ? completion : _ -> raisePruneFloor(floor, completion));
    }
  }

  private LogPosition findNextFloor(LogPosition floor) {
    int tableCount = 0;
    for (SavedChange change :
        context.state().getHistory().getChangesAfter(context.state().getPruneFloor().index())) {
      tableCount += change.tables().size();
      if (change.index() >= floor.index()) {
        break;
      } else if (tableCount >= PRUNED_TABLES_PER_ENTRY) {
        return change.position();
      }
    }
    return floor;
  }

  public long getFenceEpoch(String rolloutId) {
    return Math.max(
        loggedFences.getEpoch(rolloutId), context.state().getFences().getEpoch(rolloutId));
  }

  /** Completes once everything logged so far is applied, which may be before it returns. */
  public void awaitLogged(Completion completion) {
    if (!isActive()) {
      completion.complete(false);
    } else if (context.log().lastIndex() <= context.state().getAppliedIndex()) {
      completion.complete(true);
    } else {
      addWaiter(context.log().lastIndex(), null, completion);
    }
  }

  /** Completes once a majority has confirmed this term after the call: the read index barrier. */
  public void confirm(Completion completion) {
    context.log().confirmLeadership(confirmed -> completion.complete(confirmed && isActive()));
  }

  /** Returns for how long the oldest unapplied proposal has waited, or 0 if there is none. */
  public long getProposalLagMillis() {
    return waiters.isEmpty()
        ? 0
        : Duration.ofNanos(context.loop().nanoTime() - waiters.element().startNanos()).toMillis();
  }

  /** Completes the proposals up to the entry that has just been applied. */
  public void onApplied(long term, long index) {
    while (term == number && !waiters.isEmpty() && waiters.element().index() <= index) {
      waiters.remove().completion().complete(true);
    }
  }

  public void end() {
    ended = true;
    while (!waiters.isEmpty()) {
      waiters.remove().completion().complete(false);
    }
  }
}
