package io.schemalog.server.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.agent.memory.Reservation;
import io.schemalog.agent.query.QueryGuard;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.identity.TableIdentity;
import io.schemalog.catalog.identity.TableLineages;
import io.schemalog.plan.PlanCodec;
import io.schemalog.plan.PlanKind;
import io.schemalog.plan.Refusals;
import io.schemalog.plan.WorkMeter;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.server.execution.Execution;
import io.schemalog.server.execution.ExecutionResult;
import io.schemalog.server.execution.PlanExecutor;
import io.schemalog.server.execution.TableReader;
import io.schemalog.server.storage.StoredTable;
import io.schemalog.server.storage.tree.SliceScheduler;
import io.schemalog.server.storage.tree.StoreSnapshot;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One statement's execution: at once if it is short and the {@link FirstStepBudget} allows,
 * otherwise in slices. If a single row or the request itself is too expensive for a slice, the
 * execution starts again, and its steps run on the worker thread. The event loop owns this object,
 * except that the worker has {@link #execution} and {@link #memory} for the duration of a step.
 */
abstract class StatementRun implements SliceScheduler.Task {
  private static final Logger LOG = LoggerFactory.getLogger(StatementRun.class);

  /** Large enough for a typical range read or batch insert to finish in its first step. */
  static final int ROWS_PER_STEP = 128;

  /** A few milliseconds, against which the two thread switches of a step are negligible. */
  private static final int ROWS_PER_WORKER_STEP = 4096;

  /** Gives a step a cost under a simulated clock, which does not advance while it runs. */
  private static final long MIN_STEP_NANOS = 10_000;

  private static final String WAITED_TOO_LONG =
      "The statement has waited too long to finish within query_timeout";

  final StandInExecutor service;
  final RouterConnection connection;
  final QueryRequest.Execute request;
  private final PlanKind kind;
  private final Reservation memory;
  private final long deadlineNanos;
  private @Nullable TableReader table;
  private TableLineages lineages = TableLineages.EMPTY;
  private @Nullable Execution execution;
  private @Nullable StoreSnapshot snapshot;
  private boolean usesWorker;
  private boolean cancelled;
  private boolean interrupted;

  /** Null unless the execution continues in slices. */
  private ScanQueue.@Nullable Scan scan;

  StatementRun(StandInExecutor service, RouterConnection connection, QueryRequest.Execute request) {
    this.service = service;
    this.connection = connection;
    this.request = request;
    this.kind = PlanCodec.peekKind(request.plan());
    this.deadlineNanos = service.getContext().loop().nanoTime() + service.getTimeoutNanos();
    MemoryBudget budget = service.getContext().memory();
    this.memory =
        kind == PlanKind.DELETE ? budget.createDeleteReservation() : budget.createReservation();
  }

  /** Precedes {@link #onResult}, while the finished {@code execution} still exists. */
  void onExecuted(Execution execution) {}

  /**
   * Throws a {@link SqlException} to end an execution whose rows have reached {@code byteCount}.
   */
  void checkResultSize(int byteCount) {}

  /** Returns the statement's reservation, which is empty when its execution has ended. */
  final Reservation getMemory() {
    return memory;
  }

  final QueryResponse.Rows createResponse(long term, ExecutionResult.Rows rows) {
    // Only a merge compares the shards' tables.
    TableIdentity identity =
        rows.columns().plan().partial() ? lineages.getIdentity(request.table()) : null;
    return new QueryResponse.Rows(
        request.correlationId(), term, rows.rowCount(), rows.content(), identity);
  }

  abstract void onResult(ExecutionResult result);

  abstract void onError(SqlException error);

  /** Returns the guard's refusal to run on {@code table}, which is null if it does not exist. */
  final @Nullable QueryResponse findRefusal(@Nullable StoredTable table) {
    return QueryGuard.findRefusal(
        request,
        request.tables().getFirst(),
        table == null ? null : table.getVersion(),
        service.getContext().state().getSchemaIndex());
  }

  /** Returns whether even the first step must run in a slice. */
  boolean mustYield() {
    return service.getFirstStepBudget().isExhausted(request.table());
  }

  /** Starts to execute, and returns false if the statement continues in slices. */
  final boolean execute(TableReader table) {
    this.table = table;
    lineages = service.getContext().state().getLineages();
    long remainingNanos = deadlineNanos - service.getContext().loop().nanoTime();
    boolean startsNow = !usesWorker && !mustYield();
    if (remainingNanos <= 0) {
      failAsOverloaded(WAITED_TOO_LONG);
      return true;
    } else if (startsNow && runStepOnLoop()) {
      return true;
    }
    ScanQueue.Scan created = createScan();
    created.addCost(startsNow ? MIN_STEP_NANOS : 0);
    // A locking statement has queued at its table's gate. One that has hardly waited there runs
    // whatever its estimate, which only a finished execution can correct.
    if (kind != PlanKind.SELECT
        && remainingNanos < service.getTimeoutNanos() / 10 * 9
        && remainingNanos < created.estimateCostNanos()) {
      failAsOverloaded(WAITED_TOO_LONG);
      return true;
    }
    // The execution's view must now outlive the writes between its slices.
    snapshot = service.getContext().rows().takeSnapshot();
    connection.getSlicedStatements().put(request.correlationId(), this);
    scheduleStep();
    return false;
  }

  /** Ends an execution in slices. */
  final void cancel() {
    if (scan == null) {
      return;
    } else if (kind == PlanKind.SELECT && request.transactionId() == QueryRequest.AUTOCOMMIT) {
      cancelled = true;
      scan.refuseIfWaiting();
    } else {
      interrupted = true;
    }
  }

  @Override
  public final boolean runStep() {
    ScanQueue.Scan current = requireNonNull(scan);
    EventLoop loop = service.getContext().loop();
    long startNanos = loop.nanoTime();
    if (interrupted) {
      fail(Refusals.createInterrupted());
      return true;
    } else if (cancelled || startNanos - deadlineNanos >= 0) {
      failAsOverloaded("The statement did not finish within query_timeout");
      return true;
    }
    if (deferIfCongested() || (kind == PlanKind.SELECT && !current.tryAdmit())) {
      return true;
    } else if (usesWorker && !connection.isClosed()) {
      // The results of the steps ahead of this one may congest the connection.
      service.getWorker().submitStep(this::deferIfCongested, this::runStepOnWorker, loop);
      return true;
    } else if (runStepOnLoop()) {
      return true;
    }
    current.addCost(Math.max(MIN_STEP_NANOS, loop.nanoTime() - startNanos));
    if (usesWorker) {
      current.leave();
      createScan();
    }
    return false;
  }

  /** A locking statement holds its table's gate, so it must not wait for one router. */
  private boolean deferIfCongested() {
    boolean deferred = kind == PlanKind.SELECT && connection.waitIfCongested(this::scheduleStep);
    if (deferred) {
      requireNonNull(scan).leave();
    }
    return deferred;
  }

  private ScanQueue.Scan createScan() {
    scan =
        service.getScanQueue(usesWorker)
        .new Scan(
            request.table(),
            request.plan(),
            deadlineNanos,
            this::scheduleStep,
            () ->
                failAsOverloaded(
                    "Too many scans of table '%s' are waiting; retry later, or use an index"
                        .formatted(request.table())));
    return scan;
  }

  private void scheduleStep() {
    service.getContext().slices().add(this);
  }

  /** Returns whether the execution has finished. */
  private boolean runStepOnLoop() {
    if (connection.isClosed()) {
      fail(new SqlException(SqlError.CONFLICT, "The router's connection closed"));
      return true;
    }
    ExecutionResult result;
    try {
      result = resumeExecution(service.getExecutor(), ROWS_PER_STEP);
    } catch (WorkMeter.PreemptedException _) {
      discardExecution();
      usesWorker = true;
      return false;
    } catch (RuntimeException e) {
      fail(toInternalError(e));
      return true;
    }
    if (result != null) {
      succeed(result);
    }
    return result != null;
  }

  /** Returns what the event loop must do next. */
  private Runnable runStepOnWorker(PlanExecutor executor) {
    try {
      // Many steps can be queued ahead of this one, so the deadline may have passed since.
      long startNanos = service.getContext().loop().nanoTime();
      boolean late = startNanos - deadlineNanos >= 0;
      ExecutionResult result = late ? null : resumeExecution(executor, ROWS_PER_WORKER_STEP);
      long costNanos =
          Math.max(MIN_STEP_NANOS, service.getContext().loop().nanoTime() - startNanos);
      return () -> {
        requireNonNull(scan).addCost(costNanos);
        if (result == null) {
          scheduleStep();
        } else {
          succeed(result);
        }
      };
    } catch (RuntimeException e) {
      return () -> fail(toInternalError(e));
    }
  }

  private @Nullable ExecutionResult resumeExecution(PlanExecutor executor, int rowBudget) {
    if (execution == null) {
      return startExecution(executor, rowBudget);
    }
    ExecutionResult result = execution.resume(rowBudget);
    checkResultSize(execution.getResultBytes());
    return result;
  }

  private @Nullable ExecutionResult startExecution(PlanExecutor executor, int rowBudget) {
    WorkMeter meter = usesWorker ? WorkMeter.createNonPreemptible() : WorkMeter.createPreemptible();
    try {
      execution =
          executor.start(
              request.plan(), request.parameters(), requireNonNull(table), meter, memory);
      return resumeExecution(executor, rowBudget);
    } finally {
      if (!usesWorker && scan == null) {
        service.getFirstStepBudget().recordStep(request.table(), meter.getTotalWork());
      }
    }
  }

  private void succeed(ExecutionResult result) {
    if (scan != null) {
      scan.recordCost();
    }
    onExecuted(requireNonNull(execution));
    releaseResources();
    onResult(result);
  }

  private void failAsOverloaded(String message) {
    fail(new SqlException(SqlError.OVERLOADED, message));
  }

  private void fail(SqlException error) {
    releaseResources();
    onError(error);
  }

  private void releaseResources() {
    discardExecution();
    table = null;
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
    if (scan != null) {
      scan.leave();
      scan = null;
      connection.getSlicedStatements().remove(request.correlationId(), this);
    }
  }

  private void discardExecution() {
    execution = null;
    memory.close();
  }

  /** An execution changes nothing, so its defects fail one statement rather than the server. */
  static SqlException toInternalError(RuntimeException failure) {
    if (failure instanceof SqlException error) {
      return error;
    }
    LOG.warn("cannot execute a statement", failure);
    return new SqlException(SqlError.INTERNAL_ERROR, "Cannot execute the statement: " + failure);
  }
}
