package io.schemalog.workload.load;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.client.ServerError;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.workload.dataset.Dataset;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.Metric;
import io.schemalog.workload.result.ViolationKind;
import io.schemalog.workload.result.Violations;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes each request from its arrival to its outcome, as a careful application would: it retries
 * what had no effect until a deadline, and never repeats a write whose outcome is unknown. Owned by
 * one generator thread.
 */
final class RequestTracker {
  /** No attempt starts later than this after the intended send time. A failure counts as this. */
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /** An attempt without an answer is abandoned this long after the intended send time. */
  static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(12);

  /**
   * Statements on the busiest tables are prepared and the others are text. With 5,000 tables that
   * is about half of the traffic each, and at most 8 statements per such table and connection.
   */
  private static final int PREPARED_TABLE_COUNT = 64;

  private static final int MAX_BACKOFF_EXPONENT = 6;
  private static final long LOCK_HOLD_MILLIS = 2;

  private final IoThread loop;
  private final Dataset dataset;
  private final OperationSource source;
  private final AnswerChecker checker;
  private final Measurements measurements;
  private final Violations violations;
  private final Consumer<CompletedOperation> listener;
  private final Applications applications;
  private final ClientSettings clients;
  private final Workload workload;
  private final SellerNames sellerNames;
  private final AtomicInteger slowShard;

  /** For each table, without and then with the alias. */
  private final @Nullable TableStatements[] statements;

  /** In a capped pool, a stalled shard may hold only this many connections. */
  private final int maxAdmittedPerShard;

  private final int[] admittedCounts;
  private final List<ArrayDeque<Operation>> admissionQueues;
  private final Set<Integer> reportedErrorNumbers = new HashSet<>();
  private int unfinishedCount;

  RequestTracker(
      IoThread loop,
      LoadContext context,
      OperationSource source,
      Measurements measurements,
      Consumer<CompletedOperation> listener) {
    LoadSettings settings = context.settings();
    this.loop = loop;
    this.dataset = context.dataset();
    this.source = source;
    this.checker =
        new AnswerChecker(
            context.committedRevisions(),
            getTableCount() - settings.readOnlyTableCount(),
            /* areReadsCommitted= */ !context.target().isMysql(),
            context.violations());
    this.measurements = measurements;
    this.listener = listener;
    this.applications = new Applications(loop, context, this);
    this.clients = settings.clients();
    this.workload = settings.workload();
    this.statements = new TableStatements[2 * getTableCount()];
    this.sellerNames = context.sellerNames();
    this.slowShard = context.slowShard();
    boolean singleShard = !workload.spreadsOverShards() || dataset.getShardCount() == 1;
    this.maxAdmittedPerShard =
        singleShard || settings.clients().poolSize() != ClientSettings.CAPPED_POOL
            ? Integer.MAX_VALUE
            : Math.max(1, settings.clients().connectionCount() / settings.threadCount() / 4);
    this.admittedCounts = new int[dataset.getShardCount() + 1];
    this.admissionQueues =
        Stream.generate(ArrayDeque<Operation>::new).limit(admittedCounts.length).toList();
    this.violations = context.violations();
  }

  /** Returns how {@code operation} ends if it must not wait for a connection any longer. */
  @Nullable RequestOutcome findTimeout(Operation operation) {
    long nowNanos = System.nanoTime();
    if (nowNanos - operation.intendedNanos > REQUEST_TIMEOUT.toNanos()) {
      return RequestOutcome.FAILED;
    }
    Duration poolTimeout = clients.poolTimeout();
    return poolTimeout != null && nowNanos - operation.queuedNanos > poolTimeout.toNanos()
        ? RequestOutcome.POOL_TIMEOUT
        : null;
  }

  /** With a pool timeout, the time on a connection is what shows how the cluster copes. */
  void onAttemptEnded(Operation operation) {
    if (clients.poolTimeout() != null) {
      measurements
          .getHistogram(Metric.ATTEMPTS)
          .recordValue((System.nanoTime() - operation.sentNanos) / 1000);
    }
  }

  CompletableFuture<?> openConnections() {
    return applications.openConnections();
  }

  void closeConnections() {
    applications.closeConnections();
  }

  void enforceTimeouts() {
    applications.enforceTimeouts(System.nanoTime());
  }

  /** Returns whether the statements of {@code operation} are prepared. */
  boolean preparesStatements(Operation operation) {
    // One request in seven on a prepared table is sent as text, so a small dataset has both.
    return clients.prepareStatements()
        && (workload == Workload.POINT_SELECTS
            || (operation.table.index() < PREPARED_TABLE_COUNT
                && operation.intendedNanos % 7 != 0));
  }

  /** Runs a transaction's next statement, after the application's own work if it has any. */
  void runAfterLockHoldTime(Runnable statement) {
    if (workload == Workload.LOCKED_ROW) {
      loop.getNettyLoop().schedule(statement, LOCK_HOLD_MILLIS, TimeUnit.MILLISECONDS);
    } else {
      statement.run();
    }
  }

  int getUnfinishedCount() {
    return unfinishedCount;
  }

  private int getTableCount() {
    return dataset.getTables().size();
  }

  AnswerChecker getChecker() {
    return checker;
  }

  TableStatements getStatements(Table table) {
    boolean usesAlias = sellerNames.drawAlias(table);
    int index = 2 * table.index() + (usesAlias ? 1 : 0);
    TableStatements found = statements[index];
    if (found == null) {
      found =
          TableStatements.create(
              table,
              Math.min(OperationSource.MULTI_SHARD_KEY_COUNT, dataset.getShardCount()),
              usesAlias);
      statements[index] = found;
    }
    return found;
  }

  void submit(Operation operation) {
    if (applications.routesByShard() && operation.kind.isMultiShard()) {
      operation.unfinishedPartCount = operation.ids.length;
      for (int key = 0; key < operation.ids.length; key++) {
        submit(operation.createPart(key, dataset.findShard(operation.ids[key])));
      }
      return;
    }
    unfinishedCount++;
    operation.queuedNanos = operation.intendedNanos;
    operation.pool = applications.drawPool(operation);
    int queueIndex = getAdmissionQueueIndex(operation);
    if (admittedCounts[queueIndex] < maxAdmittedPerShard) {
      admittedCounts[queueIndex]++;
      submitToPool(operation);
    } else {
      admissionQueues.get(queueIndex).add(operation);
    }
  }

  void onError(Operation operation, ServerError error, boolean committing) {
    if (error.isShutdown()) {
      measurements.addToCounter(Metric.REPEATED_AFTER_SHUTDOWN, 1);
      scheduleRetry(operation);
      return;
    }
    operation.lastErrorNumber = error.number();
    measurements.addToCounter(Metric.CLIENT_ERROR_PREFIX + error.number(), 1);
    if (reportedErrorNumbers.add(error.number())) {
      measurements.addWarning(
          "first client " + error + " (" + operation + " at " + Instant.now() + ")");
    }
    if (!clients.retryOverload() && error.number() == SqlError.OVERLOADED.number()) {
      complete(operation, RequestOutcome.FAILED);
      return;
    }
    if (error.isRetryable()) {
      scheduleRetry(operation);
      return;
    }
    if (!error.isOutcomeUnknown() || !operation.kind.isWrite()) {
      violations.add(ViolationKind.UNEXPECTED_ERROR, operation + " received " + error);
    }
    complete(operation, committing ? RequestOutcome.UNKNOWN : RequestOutcome.FAILED);
  }

  void onDisconnect(Operation operation, Throwable cause, boolean committing) {
    measurements.addToCounter(Metric.CLIENT_ERROR_PREFIX + "disconnect", 1);
    if (cause instanceof MalformedDataException) {
      violations.add(
          ViolationKind.WRONG_COLUMN,
          operation + " received a malformed answer: " + cause.getMessage());
    }
    if (committing) {
      complete(operation, RequestOutcome.UNKNOWN);
    } else {
      scheduleRetry(operation);
    }
  }

  void complete(Operation operation, RequestOutcome outcome) {
    if (outcome == RequestOutcome.SUCCEEDED && operation.kind.isIncrement()) {
      checker.onIncrementAcknowledged(operation);
    } else if (outcome == RequestOutcome.SUCCEEDED && operation.kind == OperationKind.INSERT) {
      source.onInsertAcknowledged(operation);
    }
    reportOutcome(operation, outcome);
    unfinishedCount--;
    int queueIndex = getAdmissionQueueIndex(operation);
    ArrayDeque<Operation> queue = admissionQueues.get(queueIndex);
    Operation next = queueIndex == slowShard.get() ? queue.pollLast() : queue.pollFirst();
    if (next == null) {
      admittedCounts[queueIndex]--;
    } else {
      submitToPool(next);
    }
  }

  private void reportOutcome(Operation operation, RequestOutcome outcome) {
    Operation parent = operation.parent;
    if (parent == null) {
      listener.accept(operation.toCompleted(outcome, System.nanoTime()));
      return;
    }
    parent.hasFailedPart |= outcome != RequestOutcome.SUCCEEDED;
    if (--parent.unfinishedPartCount == 0) {
      reportOutcome(
          parent, parent.hasFailedPart ? RequestOutcome.FAILED : RequestOutcome.SUCCEEDED);
    }
  }

  /** Multi-shard reads have the last queue, since any stalled shard can hold them. */
  private int getAdmissionQueueIndex(Operation operation) {
    return operation.kind.isMultiShard() ? dataset.getShardCount() : operation.shard;
  }

  private void scheduleRetry(Operation operation) {
    long delayMicros = 500L << Math.min(operation.attemptCount, MAX_BACKOFF_EXPONENT);
    operation.queuedNanos = System.nanoTime() + delayMicros * 1000;
    loop.getNettyLoop().schedule(() -> submitToPool(operation), delayMicros, TimeUnit.MICROSECONDS);
  }

  private void submitToPool(Operation operation) {
    requireNonNull(operation.pool).submit(operation);
  }
}
