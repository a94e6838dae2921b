package io.schemalog.server.query;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.plan.PlanKind;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.server.execution.Execution;
import io.schemalog.server.execution.ExecutionResult;
import io.schemalog.server.execution.TableReader;
import io.schemalog.server.storage.SliceScheduler;
import io.schemalog.server.storage.StoreSnapshot;
import io.schemalog.server.storage.StoredTable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One statement's execution: at once if it is short, otherwise in slices. */
abstract class StatementRun implements SliceScheduler.Task {
  private static final Logger LOG = LoggerFactory.getLogger(StatementRun.class);

  /** Large enough for a typical range read or batch insert to finish in its first step. */
  private static final int ROWS_PER_STEP = 128;

  private static final int LONG_SCAN_STEPS = 16;

  final QueryService service;
  final RouterConnection connection;
  final QueryRequest.Execute request;
  private @Nullable Execution execution;
  private @Nullable StoreSnapshot snapshot;
  private int stepCount;

  StatementRun(QueryService service, RouterConnection connection, QueryRequest.Execute request) {
    this.service = service;
    this.connection = connection;
    this.request = request;
  }

  abstract void onResult(ExecutionResult result);

  abstract void onError(SqlException error);

  /** Returns the guard's refusal to run on {@code table}, which is null if it does not exist. */
  final @Nullable QueryResponse findRefusal(@Nullable StoredTable table) {
    return QueryGuard.findRefusal(
        request, table == null ? null : table.version(), service.context().state().schemaIndex());
  }

  /** Starts to execute, and returns false if the statement continues in slices. */
  final boolean execute(TableReader table) {
    stepCount = 0;
    try {
      execution = service.executor().start(request.plan(), request.parameters(), table);
    } catch (RuntimeException e) {
      onError(toInternalError(e));
      return true;
    }
    if (resumeExecution()) {
      return true;
    }
    // The execution's view must now outlive the writes between its slices.
    snapshot = service.context().state().rows().takeSnapshot();
    service.context().slices().add(this);
    return false;
  }

  @Override
  public final boolean runStep() {
    // A locking statement holds its table's gate, so it must not wait for one router.
    if (requireNonNull(execution).kind() != PlanKind.SELECT) {
      return resumeExecution();
    }
    SliceScheduler slices = service.context().slices();
    if (connection.waitIfCongested(() -> slices.add(this))) {
      return true;
    }
    if (++stepCount == LONG_SCAN_STEPS) {
      connection.startLongScan(() -> slices.add(this));
      return true;
    }
    // Read first, because a finished execution may start the next one.
    boolean longScan = stepCount > LONG_SCAN_STEPS;
    boolean finished = resumeExecution();
    if (finished && longScan) {
      connection.finishLongScan();
    }
    return finished;
  }

  private boolean resumeExecution() {
    if (connection.isClosed()) {
      closeSnapshot();
      onError(new SqlException(SqlError.CONFLICT, "The router's connection closed"));
      return true;
    }
    ExecutionResult result;
    try {
      result = requireNonNull(execution).resume(ROWS_PER_STEP);
    } catch (RuntimeException e) {
      closeSnapshot();
      onError(toInternalError(e));
      return true;
    }
    if (result != null) {
      closeSnapshot();
      onResult(result);
    }
    return result != null;
  }

  private void closeSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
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
