package io.schemalog.binlog.change;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.schemalog.agent.leader.AgentContext;
import io.schemalog.agent.leader.LeaderTerm;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.binlog.copy.CopyRecord;
import io.schemalog.binlog.follow.AppliedSource;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.history.ChangeCheck;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.StatementTexts;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest.WriteRecord;
import io.schemalog.protocol.control.SystemRecord;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Blocking access to the shard's log during one term. Thread-safe; never called on the event loop.
 * Once the term has ended, waiting ends only by an interrupt.
 */
record AttemptLog(AgentContext context, LeaderTerm term, Supplier<AppliedSource> applied) {
  SchemaHistory getHistory() throws InterruptedException {
    return callOnLoop(result -> result.accept(context.state().getHistory()));
  }

  /** Has the rollouts' changes that an earlier result of {@link #getHistory} has pruned. */
  RolloutArchive getRolloutArchive() throws InterruptedException {
    return callOnLoop(result -> result.accept(context.state().getRolloutArchive()));
  }

  Optional<ChangeOutcome> findSaved(SchemaChange change) throws InterruptedException {
    return callOnLoop(result -> result.accept(lookUpSaved(change)));
  }

  /**
   * Logs {@code attempt}, which allows MySQL to execute {@code change}. Returns the change's
   * outcome instead if it must not be executed.
   */
  Optional<ChangeOutcome> startAttempt(
      SchemaChange change, long epoch, LogRecord.StatementAttempt attempt)
      throws InterruptedException {
    return proposeUnlessEnded(change, epoch, () -> attempt);
  }

  private Optional<ChangeOutcome> proposeUnlessEnded(
      SchemaChange change, long epoch, Supplier<LogRecord> record) throws InterruptedException {
    return callOnLoop(result -> {
      Optional<ChangeOutcome> outcome = lookUpOutcome(change, epoch);
      if (outcome.isPresent()) {
        result.accept(outcome);
      } else {
        propose(record.get(), () -> result.accept(outcome));
      }
    });
  }

  /** Returns the outcome that {@link #startAttempt} would. */
  Optional<ChangeOutcome> findOutcome(SchemaChange change, long epoch) throws InterruptedException {
    return callOnLoop(result -> result.accept(lookUpOutcome(change, epoch)));
  }

  /** Like {@link #startAttempt}, for {@code copy}, which replaces the rollout's earlier one. */
  Optional<ChangeOutcome> startCopy(SchemaChange change, long epoch, CopyRecord copy)
      throws InterruptedException {
    return proposeUnlessEnded(
        change,
        epoch,
        () -> createWrite(CopyRecord.KEY_PREFIX + change.rolloutId(), copy.toBytes()));
  }

  /** Returns the copies by rollout id. */
  Map<String, CopyRecord> mapCopies() throws InterruptedException {
    return callOnLoop(result ->
        result.accept(
            context.state().getSystemRecords().findByPrefix(CopyRecord.KEY_PREFIX).stream()
                .collect(
                    toMap(
                        record -> record.key().substring(CopyRecord.KEY_PREFIX.length()),
                        record -> CopyRecord.fromBytes(record.value())))));
  }

  /** Deletes the rollout's copy if it satisfies {@code condition}, which runs on the event loop. */
  boolean endCopy(String rolloutId, Predicate<CopyRecord> condition) throws InterruptedException {
    return this.<Boolean>callOnLoop(result -> {
      String key = CopyRecord.KEY_PREFIX + rolloutId;
      SystemRecord record = context.state().getSystemRecords().find(key);
      if (record == null || !condition.test(CopyRecord.fromBytes(record.value()))) {
        result.accept(false);
      } else {
        propose(createWrite(key, null), () -> result.accept(true));
      }
    });
  }

  /** Stores {@code texts} for a revert of {@code change}, unless they exceed a record's limit. */
  void storeTexts(SchemaChange change, StatementTexts texts) throws InterruptedException {
    String key =
        StatementTexts.getKeyPrefix(requireNonNull(change.rolloutId())) + change.changeId();
    byte[] value = texts.toBytes();
    if (value.length < context.memory().getLimits().statementBytes()) {
      this.<Boolean>callOnLoop(
          result -> propose(createWrite(key, value), () -> result.accept(true)));
    }
  }

  void endAttempts(String rolloutId) throws InterruptedException {
    this.<Boolean>callOnLoop(
        result -> propose(new LogRecord.AttemptsEnded(rolloutId), () -> result.accept(true)));
  }

  private LogRecord createWrite(String key, byte @Nullable [] value) {
    SystemRecord old = context.state().getSystemRecords().find(key);
    return new LogRecord.RecordWrite(
        new WriteRecord(key, old == null ? SystemRecord.ABSENT : old.version(), value));
  }

  private Optional<ChangeOutcome> lookUpOutcome(SchemaChange change, long epoch) {
    return lookUpSaved(change).or(() -> findRefusal(change, epoch));
  }

  private Optional<ChangeOutcome> lookUpSaved(SchemaChange change) {
    LogPosition position = context.state().findChangePosition(change.changeId());
    return position == null ? Optional.empty() : Optional.of(new ChangeOutcome.Saved(position));
  }

  private Optional<ChangeOutcome> findRefusal(SchemaChange change, long epoch) {
    long fenceEpoch = term.getFenceEpoch(requireNonNull(change.rolloutId()));
    SqlException unknownOutcome = applied.get().attempts().findUnknownOutcome(change.changeId());
    if (fenceEpoch > epoch) {
      return Optional.of(new ChangeOutcome.Fenced(fenceEpoch));
    } else if (unknownOutcome != null) {
      return Optional.of(new ChangeOutcome.Rejected(unknownOutcome));
    }
    return context.state().getHistory().check(change) instanceof ChangeCheck.Conflict(String table)
        ? Optional.of(new ChangeOutcome.Stale(table))
        : Optional.empty();
  }

  private void propose(LogRecord record, Runnable onApplied) {
    term.propose(
        record,
        isApplied -> {
          if (isApplied) {
            onApplied.run();
          }
        });
  }

  private <T> T callOnLoop(Consumer<Consumer<T>> action) throws InterruptedException {
    BlockingQueue<T> result = new ArrayBlockingQueue<>(1);
    context.loop().execute(() -> runWhenProposable(() -> action.accept(result::add)));
    return result.take();
  }

  private void runWhenProposable(Runnable action) {
    if (term.isActive() && !term.waitUnlessProposable(() -> runWhenProposable(action))) {
      action.run();
    }
  }
}
