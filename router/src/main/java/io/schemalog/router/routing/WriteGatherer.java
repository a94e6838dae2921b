package io.schemalog.router.routing;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.router.routing.shard.CallOutcome;
import io.schemalog.router.routing.shard.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Combines the outcomes of a write or a commit on several shards, which is not atomic. */
public final class WriteGatherer {
  /** What the parts are. */
  public enum Scope {
    AUTOCOMMIT("was applied on the others"),
    TRANSACTION("took effect on the others, in the transaction that is still open"),
    COMMIT("was committed on the others");

    /** What happens to the parts that succeeded if another fails. */
    private final String partialEffect;

    Scope(String partialEffect) {
      this.partialEffect = partialEffect;
    }
  }

  private final @Nullable CallOutcome[] outcomes;
  private final Scope scope;
  private final Consumer<CallOutcome> listener;
  private int remainingCount;

  public WriteGatherer(int partCount, Scope scope, Consumer<CallOutcome> listener) {
    this.outcomes = new CallOutcome[partCount];
    this.scope = scope;
    this.listener = listener;
    this.remainingCount = partCount;
  }

  public Consumer<CallOutcome> createPartListener(int partIndex) {
    return outcome -> {
      outcomes[partIndex] = outcome;
      if (--remainingCount == 0) {
        listener.accept(combineOutcomes());
      }
    };
  }

  private CallOutcome combineOutcomes() {
    long affectedRows = 0;
    long unchangedRows = 0;
    long generatedId = 0;
    boolean hasChangedRow = false;
    List<CallOutcome> failures = new ArrayList<>();
    for (CallOutcome outcome : outcomes) {
      if (outcome instanceof Outcome.Written written) {
        affectedRows += written.affectedRows();
        unchangedRows =
            Math.min(unchangedRows, written.unchangedRows()) < 0
                ? -1
                : unchangedRows + written.unchangedRows();
        hasChangedRow |= written.hasChangedRow();
        if (generatedId == 0 && written.isInsertIdGenerated()) {
          generatedId = written.lastInsertId();
        }
      } else if (outcome instanceof Outcome.Failed(SqlException error)
          && error.error() == SqlError.OUTCOME_UNKNOWN) {
        return outcome;
      } else {
        failures.add(requireNonNull(outcome));
      }
    }
    if (failures.isEmpty()) {
      return scope == Scope.COMMIT
          ? Outcome.Written.NOTHING
          : new Outcome.Written(
              affectedRows, generatedId, generatedId != 0, hasChangedRow, unchangedRows);
    }
    // A retryable failure may have rolled back a branch, and then rolls back all the others.
    Optional<CallOutcome> retryable =
        failures.stream()
            .filter(failure ->
                failure instanceof Outcome.Failed failed && failed.error().error().isRetryable())
            .findFirst();
    if (!hasChangedRow || (scope == Scope.TRANSACTION && retryable.isPresent())) {
      return retryable.orElse(failures.getFirst());
    }
    return new Outcome.Failed(
        new SqlException(
            SqlError.PARTIAL_FAILURE,
            "Failed on %d of %d shards, and %s: %s"
                .formatted(
                    failures.size(),
                    outcomes.length,
                    scope.partialEffect,
                    describe(failures.getFirst()))));
  }

  private static String describe(CallOutcome failure) {
    return switch (failure) {
      case Outcome.Failed failed ->
          // Retrying would repeat the parts that have succeeded.
          failed.error().getMessage().replaceFirst("; retry( it)?$", "");
      case CallOutcome.Unplannable unplannable -> unplannable.error().getMessage();
      case CallOutcome.Misrouted misrouted -> misrouted.error().getMessage();
      default -> throw new IllegalArgumentException("not a failure: " + failure);
    };
  }
}
