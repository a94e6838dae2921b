package io.schemalog.server.control;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.fault.FaultHooks;
import io.schemalog.agent.leader.LeaderTerm;
import io.schemalog.agent.leader.TableGates;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.state.ShardState;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.history.ChangeCheck;
import io.schemalog.catalog.history.DataLoss;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.server.storage.StorageBudget;
import io.schemalog.server.storage.StorageGrowth;
import io.schemalog.server.storage.StoredTable;
import io.schemalog.server.storage.Validation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One schema change on its way into the primary's log. It takes these steps in order:
 *
 * <ol>
 *   <li>waits for earlier changes of its tables, and checks the expected versions;
 *   <li>validates the existing rows in slices, while writes continue and are checked too;
 *   <li>holds new writes to its tables, and waits until the logged ones are applied and checked;
 *   <li>is logged, and releases the writes once it is applied, so that the guard refuses them.
 * </ol>
 *
 * If the term ends, the outcome stays {@link ChangeOutcome.Pending}: only the next primary knows.
 */
final class PendingChange {
  private final SchemaChanger changer;
  private final ShardState state;
  private final LeaderTerm term;
  private final SchemaChange change;
  private final boolean validateOnly;
  private final boolean requiresExactValues;
  private final BooleanSupplier isExpired;
  private final Runnable onLogged;
  private final List<String> tableNames;

  /** The tables whose rows the change discards, and which it may not discard any of. */
  private final List<String> requiredEmptyTables;

  private final List<Consumer<ChangeOutcome>> listeners = new ArrayList<>();
  private final List<Validation> validations = new ArrayList<>();
  private final List<TableGates> heldGates = new ArrayList<>();
  private long epoch;

  PendingChange(
      SchemaChanger changer,
      SchemaChange change,
      boolean validateOnly,
      boolean requiresExactValues,
      BooleanSupplier isExpired,
      Runnable onLogged) {
    this.changer = changer;
    this.state = changer.getContext().state();
    this.term = changer.getTerm();
    this.change = change;
    this.validateOnly = validateOnly;
    this.requiresExactValues = requiresExactValues;
    this.isExpired = isExpired;
    this.onLogged = onLogged;
    this.requiredEmptyTables =
        requiresExactValues ? DataLoss.listDiscardedTables(change.tables()) : List.of();
    this.tableNames = change.tables().stream().map(TableChange::name).toList();
  }

  /** Adds a request for this change. A newer driver of its rollout thereby adopts it. */
  void join(long requestEpoch, Consumer<ChangeOutcome> listener) {
    epoch = Math.max(epoch, requestEpoch);
    listeners.add(listener);
  }

  void start() {
    if (!tryAcquire(changer.getChangeGates(), this::start)) {
      return;
    }
    LogPosition savedPosition = state.findChangePosition(change.changeId());
    switch (savedPosition != null
        ? new ChangeCheck.AlreadySaved(savedPosition)
        : state.getHistory().check(change)) {
      case ChangeCheck.AlreadySaved(LogPosition position) ->
          finish(new ChangeOutcome.Saved(position));
      case ChangeCheck.Conflict(String table) -> finish(new ChangeOutcome.Stale(table));
      case ChangeCheck.NoEffect _ -> finish(new ChangeOutcome.NoEffect());
      case ChangeCheck.Applicable _ -> startValidations();
    }
  }

  private void startValidations() {
    if (finishIfRefused()) {
      return;
    }
    List<TableChange.Alter> alters = new ArrayList<>();
    for (TableChange table : change.tables()) {
      if (lacksPrimaryKey(table)) {
        finish(
            new ChangeOutcome.Rejected(
                new SqlException(
                    SqlError.PRIMARY_KEY_REQUIRED,
                    "Table '" + table.name() + "' needs a primary key")));
        return;
      }
      if (table instanceof TableChange.Alter alter) {
        if (getSource(alter).isBuilding()) {
          getSource(alter).awaitBuild(this::startValidations);
          return;
        }
        if (getSource(alter).wasRekeyed()
            && changer.getContext().log().expediteFollowerRebuilds()) {
          // That replica would stop applying at this change, for all tables and also as the next
          // primary.
          term.retryShortly(this::startValidations);
          return;
        }
        long sharedKey =
            changer.getContext().options().shardCount() > 1
                ? getSource(alter).getSharedAutoIncrement()
                : 0;
        if (alter.autoIncrementStart() != 0
            && Long.compareUnsigned(alter.autoIncrementStart(), sharedKey) <= 0) {
          finish(
              new ChangeOutcome.Rejected(
                  new SqlException(
                      SqlError.NOT_SUPPORTED,
                      "AUTO_INCREMENT of table '%s' must stay above %s: the column is not the first of the primary key, so rows on other shards may have the lower values"
                          .formatted(alter.name(), Long.toUnsignedString(sharedKey)))));
          return;
        }
        alters.add(alter);
      }
    }
    for (TableChange.Alter alter : alters) {
      Validation validation =
          changer
              .getContext()
              .rows()
              .startValidation(
                  getSource(alter),
                  alter,
                  requiresExactValues
                      ? new DataLoss(
                          state.getHistory(),
                          state.getRolloutArchive(),
                          getSource(alter).getVersion(),
                          alter)
                      : null);
      if (validation != null) {
        validations.add(validation);
        if (validateOnly) {
          validation.markDryRun();
        }
      }
    }
    changer.getContext().slices().startMaintenance(this::runValidationStep);
  }

  private boolean runValidationStep() {
    if (finishIfRefused()) {
      return true;
    }
    for (Validation validation : validations) {
      if (!validation.runStep()) {
        return false;
      }
    }
    if (validateOnly) {
      finishValidation();
    } else {
      holdWrites();
    }
    return true;
  }

  private void finishValidation() {
    if (!finishIfRefused() && admitGrowth(this::finishValidation) != null) {
      finish(new ChangeOutcome.NoEffect());
    }
  }

  /**
   * Returns what the change adds to the store, or null if it is refused or {@code retry} will run.
   */
  private @Nullable StorageGrowth admitGrowth(Runnable retry) {
    SpaceAdmission admission = SpaceAdmission.evaluate(changer.getContext(), change);
    SqlException refusal = admission.refusal();
    if (refusal == null) {
      return admission.growth();
    }
    if (admission.isRedundant()) {
      finish(new ChangeOutcome.NoEffect());
    } else if (!changer.getContext().rows().getBudget().waitForMaintenance(retry)) {
      finish(new ChangeOutcome.Rejected(refusal));
    }
    return null;
  }

  private void holdWrites() {
    if (!tryAcquire(term.writeGates(), this::holdWrites)) {
      return;
    }
    if (validations.isEmpty() && requiredEmptyTables.isEmpty()) {
      propose();
    } else {
      term.awaitLogged(_ -> propose());
    }
  }

  private void propose() {
    if (finishIfRefused() || term.waitUnlessProposable(this::propose)) {
      return;
    }
    StorageGrowth growth = admitGrowth(this::propose);
    if (growth == null) {
      return;
    }
    StorageBudget storage = changer.getContext().rows().getBudget();
    storage.reserve(growth);
    int addedTableCount = countAddedTables();
    changer.reserveTables(addedTableCount);
    FaultHooks.INSTANCE.onChangeProposed();
    term.propose(
        new LogRecord.SchemaChanged(change),
        applied -> {
          storage.release(growth);
          changer.reserveTables(-addedTableCount);
          if (applied && requiresExactValues) {
            changer.abortLosingTransactions(change);
          }
          finish(
              applied
                  ? new ChangeOutcome.Saved(state.getAppliedPosition())
                  : new ChangeOutcome.Pending());
        });
    onLogged.run();
  }

  private boolean finishIfRefused() {
    ChangeOutcome refusal = findRefusal();
    if (refusal != null) {
      finish(refusal);
    }
    return refusal != null;
  }

  private @Nullable ChangeOutcome findRefusal() {
    if (!term.isActive()) {
      return new ChangeOutcome.Pending();
    }
    if (isExpired.getAsBoolean()) {
      return new ChangeOutcome.Absent();
    }
    String rolloutId = change.rolloutId();
    if (rolloutId != null && epoch < term.getFenceEpoch(rolloutId)) {
      return new ChangeOutcome.Fenced(term.getFenceEpoch(rolloutId));
    }
    for (Validation validation : validations) {
      SqlException violation = validation.findViolation();
      if (violation != null) {
        return new ChangeOutcome.Rejected(violation);
      }
    }
    for (String name : requiredEmptyTables) {
      StoredTable table = requireNonNull(changer.getContext().rows().findTable(name));
      if (table.getRowCount() > 0 || table.isBuilding()) {
        return new ChangeOutcome.Rejected(DataLoss.createError("The rows of table " + name));
      }
    }
    if (!changer.hasCapacityFor(countAddedTables())) {
      return new ChangeOutcome.Rejected(
          new SqlException(
              SqlError.LIMIT_EXCEEDED,
              "Shard %d would exceed its limit of %d tables (max_tables)"
                  .formatted(state.getShard(), changer.getContext().options().maxTables())));
    }
    return null;
  }

  private int countAddedTables() {
    int count = 0;
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Drop) {
        count--;
      } else if (table.expectedIndex() == TableChange.ABSENT) {
        count++;
      }
    }
    return Math.max(count, 0);
  }

  private static boolean lacksPrimaryKey(TableChange table) {
    return switch (table) {
      case TableChange.Create create -> create.definition().findPrimaryKey() == null;
      case TableChange.Alter alter -> alter.definition().findPrimaryKey() == null;
      case TableChange.Drop _ -> false;
    };
  }

  private StoredTable getSource(TableChange.Alter alter) {
    return requireNonNull(changer.getContext().rows().findTable(alter.sourceName()));
  }

  private boolean tryAcquire(TableGates gates, Runnable retry) {
    return gates.tryAcquire(tableNames, retry) && heldGates.add(gates);
  }

  private void finish(ChangeOutcome outcome) {
    validations.forEach(Validation::close);
    heldGates.forEach(gates -> tableNames.forEach(gates::release));
    if (!FaultHooks.INSTANCE.dropsChangeOutcome()) {
      listeners.forEach(listener -> listener.accept(outcome));
    }
  }
}
