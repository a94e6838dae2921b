package io.schemalog.mysqlquery;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.agent.memory.Reservation;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.mysql.query.StatementPayload.Kind;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlException;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.mysqlquery.pool.Pin;
import io.schemalog.mysqlquery.pool.PooledConnection;
import io.schemalog.mysqlquery.pool.PreparedSql;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.TableProvenance;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one statement under the guard on one connection, and commits nothing.
 *
 * <p>In a transaction the sentinels come first and lock the tables. A read without one is followed
 * by its sentinels in the same round trip, and its reply is held until they succeed. A table's
 * first pin shares that round trip.
 */
final class StatementAttempt implements TableGuard.Listener {
  /** The most that a read without a transaction may return. */
  private static final int MAX_HELD_BYTES = 256 << 10;

  /** Smaller results are bounded by the number of connections. */
  private static final int MAX_UNCHARGED_BYTES = 32 << 10;

  /** A statement fails with error 9001 if DDL invalidates its new pins this often. */
  private static final int MAX_STALE_PIN_COUNT = 20;

  /** How an attempt has ended. */
  sealed interface Outcome {}

  /** MySQL has answered the statement, with a result or an error, under the planned definitions. */
  record Answered(Reply reply) implements Outcome {}

  /** MySQL has {@code definition}, or no such table. The statement has changed nothing. */
  record Mismatched(
      String table, @Nullable TableDefinition definition, @Nullable TableProvenance provenance)
      implements Outcome {}

  /** See {@link TableGuard.Listener#onVersionRequired}. The statement has not run. */
  record Unversioned(String table) implements Outcome {}

  /** The result of a read without a transaction was too large, and the connection is closed. */
  record Overflowed() implements Outcome {}

  /** The guard or the connection has failed. */
  record Failed(Exception cause) implements Outcome {}

  private final PooledConnection connection;
  private final MysqlChannel channel;
  private final @Nullable Transaction transaction;
  private final StatementPayload statement;
  private final int knownRuleEpoch;
  private final TableGuard guard;
  private final Consumer<Reply> onProgress;
  private final Consumer<Outcome> onFinished;
  private final MemoryBudget memory;
  private @Nullable Reservation heldBytes;
  private @Nullable Reply heldRead;
  private @Nullable Reply heldWarnings;
  private @Nullable PreparedSql prepared;
  private @Nullable ProgramRun programs;
  private boolean hasNamedStatement;
  private int stalePinCount;

  /** Whether the prepared statement itself fails unless its tables are the planned ones. */
  private boolean isSelfGuarded;

  private boolean isCancelled;
  private boolean hasOverflowed;

  /**
   * Creates an attempt.
   *
   * @param transaction null unless one has been begun on {@code connection}
   * @param onProgress gets an incomplete reply whose content is valid and may be taken
   */
  StatementAttempt(
      PooledConnection connection,
      @Nullable Transaction transaction,
      QueryRequest.Execute request,
      MysqlExecutor executor,
      StatementPayload statement,
      Consumer<Reply> onProgress,
      Consumer<Outcome> onFinished) {
    this.connection = connection;
    this.channel = connection.getChannel();
    this.transaction = transaction;
    this.statement = statement;
    this.onProgress = onProgress;
    this.onFinished = onFinished;
    this.memory = executor.memory;
    this.knownRuleEpoch = executor.getRuleEpoch();
    Pin.Purpose purpose = Pin.Purpose.of(statement.kind());
    this.guard =
        new TableGuard(
            connection,
            request.tables(),
            request.viewSchemaIndex(),
            executor,
            purpose,
            statement,
            this);
  }

  void start() {
    if (statement.ruleEpoch() > knownRuleEpoch) {
      onFailure(new IOException("its server has not received the current placement rules"));
      return;
    }
    prepared = statement.arguments() == null ? null : connection.findStatement(statement.sql());
    isSelfGuarded =
        transaction == null
            && !isCancelled
            && prepared != null
            && prepared.guards(guard.tables(), guard.viewIndex() > 0)
            && !guard.mayBeRenamed();
    if (isSelfGuarded) {
      // The pool prefers a connection by this pin, which must therefore stay.
      connection.findPin(guard.getKey(guard.tables().getFirst()));
      sendStatement();
    } else if (transaction != null && holdsLocks(transaction)) {
      prepareIfNeeded();
    } else if (transaction != null) {
      lockTables(transaction);
    } else if (stalePinCount == 0 && guard.lacksOnlyPin() && isReadyToSend()) {
      guard.pinAndProve(this::sendHeldRead, this::finishHeldRead, this::prepareIfNeeded);
    } else {
      guard.pinTables(this::prepareIfNeeded);
    }
  }

  private void lockTables(Transaction open) {
    Runnable onLocked =
        () -> {
          for (PlannedTable table : guard.tables()) {
            open.lockedTables.put(guard.getKey(table), table.getStrictestFingerprint());
          }
          prepareIfNeeded();
        };
    Runnable onPinned =
        () -> {
          guard.sendSentinels(onLocked);
          channel.flush();
        };
    if (!connection.hasWorkingSentinels()) {
      guard.tables().forEach(table -> connection.discardPin(guard.getKey(table)));
    }
    if (stalePinCount == 0 && guard.lacksOnlyPin()) {
      guard.pinAndProve(() -> {}, onLocked, onPinned);
    } else {
      guard.pinTables(onPinned);
    }
  }

  /** Returns whether the statement is a text that needs no other step before it. */
  private boolean isReadyToSend() {
    return !isCancelled
        && statement.kind() == Kind.READ
        && statement.arguments() == null
        && statement.argumentVariables().isEmpty()
        && !ProgramRun.isNeeded(guard);
  }

  /** Keeps the statement from being sent, if it has not been yet. */
  void cancel() {
    isCancelled = true;
  }

  @Override
  public void onMismatch(
      String table, @Nullable TableDefinition definition, @Nullable TableProvenance provenance) {
    finish(new Mismatched(table, definition, provenance));
  }

  @Override
  public void onVersionRequired(String table) {
    finish(new Unversioned(table));
  }

  @Override
  public void onStalePin() {
    if (++stalePinCount < MAX_STALE_PIN_COUNT) {
      start();
    } else {
      onFailure(
          new SqlException(
              SqlError.SCHEMA_MISMATCH, "The statement's tables keep changing on MySQL; retry"));
    }
  }

  @Override
  public void onFailure(Exception failure) {
    finish(hasOverflowed ? new Overflowed() : new Failed(failure));
  }

  private boolean holdsLocks(Transaction open) {
    return guard.tables().stream()
            .allMatch(table ->
                table.getStrictestFingerprint().equals(open.lockedTables.get(guard.getKey(table))))
        && guard.findDoubtfulTable() == null
        // The pin says whether the table may be written.
        && (!statement.kind().isWrite()
            || (guard.tables().stream().allMatch(this::isKnownTransactional)
                && guard.findEscape() == null));
  }

  private boolean isKnownTransactional(PlannedTable table) {
    Pin pin = connection.findPin(guard.getKey(table));
    return pin != null && pin.isTransactional();
  }

  private void prepareIfNeeded() {
    boolean isPrepared = statement.arguments() != null;
    prepared = isPrepared ? connection.findStatement(statement.sql()) : null;
    if (isCancelled) {
      onFailure(new SqlException(SqlError.QUERY_INTERRUPTED, "Query execution was interrupted"));
    } else if (statement.kind() == Kind.DESCRIBE || (isPrepared && prepared == null)) {
      connection.prepareStatement(statement.sql(), guard.tables().size(), this::onPrepared);
    } else if (!statement.argumentVariables().isEmpty() && !hasNamedStatement) {
      NamedExecution.prepare(
          channel,
          statement,
          reply -> {
            hasNamedStatement = reply.findFailure() == null;
            onPrepared(reply);
          });
    } else if (programs == null && ProgramRun.isNeeded(guard)) {
      ProgramRun.begin(
          guard,
          begun -> {
            programs = begun;
            prepareIfNeeded();
          },
          this::onFailure);
    } else if (prepared != null
        && !isProven()
        && prepared.shouldBecomeSentinel(statement.sql(), guard.tables())) {
      connection.replaceStatement(statement.sql(), prepared, /* isSentinel= */ true, this::start);
    } else {
      sendStatement();
    }
  }

  private void onPrepared(Reply reply) {
    if (reply.findFailure() == null && statement.kind() != Kind.DESCRIBE) {
      prepareIfNeeded();
    } else if (isProven() || isDisconnection(reply)) {
      finishWith(reply);
    } else {
      guard.sendSentinels(() -> finishWith(reply));
      channel.flush();
    }
  }

  private void sendStatement() {
    byte[] arguments = statement.arguments();
    if (prepared != null && arguments != null && !prepared.tryBindTypes(arguments)) {
      connection.replaceStatement(statement.sql(), prepared, /* isSentinel= */ false, this::start);
      return;
    }
    if (isProven()) {
      Reply reply = sendCommand(this::finishProvenStatement);
      reply.setProgressListener(() -> onProgress.accept(reply));
    } else {
      sendHeldRead();
      guard.sendSentinels(this::finishHeldRead);
    }
    channel.flush();
  }

  private Reply sendCommand(Consumer<Reply> onReply) {
    byte[] arguments = statement.arguments();
    return prepared == null || arguments == null
        ? channel.sendQuery(
            hasNamedStatement ? NamedExecution.formatExecution(statement) : statement.sql(),
            onReply)
        : channel.sendExecute(prepared.statementId, arguments, onReply);
  }

  private void sendHeldRead() {
    Reply reply = sendCommand(_ -> {});
    heldRead = reply;
    reply.setProgressListener(() -> {
      if (!tryHold(reply.getBufferedLength())) {
        hasOverflowed = true;
        channel.close(new IOException("the result is too large to hold"));
      }
    });
    // The sentinels clear the warnings.
    heldWarnings =
        connection.expectsWarnings()
            ? channel.sendQuery(FollowUp.WARNINGS_QUERY, _ -> {}).translateRows()
            : null;
  }

  private boolean tryHold(int byteCount) {
    if (byteCount <= MAX_UNCHARGED_BYTES) {
      return true;
    }
    heldBytes = heldBytes == null ? memory.createReservation() : heldBytes;
    return byteCount <= MAX_HELD_BYTES
        && (heldBytes.getSizeBytes() > 0 || heldBytes.tryReserve(2L * MAX_HELD_BYTES));
  }

  /** DDL or an argument of another type has made MySQL prepare a sentinel's text again. */
  private boolean tryRestart(Reply reply) {
    if (prepared == null || !prepared.isSentinel || !reply.hasError(MysqlException.SYNTAX_ERROR)) {
      return false;
    }
    connection.replaceStatement(statement.sql(), prepared, /* isSentinel= */ false, this::start);
    return true;
  }

  private void finish(Outcome outcome) {
    if (heldBytes != null) {
      heldBytes.close();
    }
    if (programs != null) {
      programs.end();
    }
    if (hasNamedStatement) {
      NamedExecution.sendDeallocation(channel);
    }
    onFinished.accept(outcome);
  }

  /** A read whose warnings were not expected is repeated, to get their text. */
  private void finishHeldRead() {
    Reply reply = requireNonNull(heldRead);
    Reply warnings = heldWarnings;
    if (tryRestart(reply)) {
      return;
    }
    if (prepared != null && reply.findFailure() == null) {
      prepared.recordGuardedExecution(guard.tables(), prepared.isSentinel && guard.isLogRead());
    }
    if (reply.getWarningCount() > 0) {
      connection.onWarnings();
      if (warnings == null) {
        prepareIfNeeded();
        return;
      }
      FollowUp.setWarnings(reply, warnings);
    }
    finishWith(reply);
  }

  private void finishProvenStatement(Reply reply) {
    if (tryRestart(reply)) {
      return;
    }
    if (isDisconnection(reply)
        || !new FollowUp(
                connection,
                reply,
                programs,
                failure -> {
                  if (failure == null) {
                    verifyPrograms(reply);
                  } else {
                    onFailure(failure);
                  }
                })
            .tryStart(statement.kind().isWrite())) {
      verifyPrograms(reply);
    }
  }

  private void verifyPrograms(Reply reply) {
    if (programs == null || isDisconnection(reply)) {
      finishWith(reply);
      return;
    }
    programs.verify(failure -> {
      if (failure == null) {
        finishWith(reply);
      } else {
        onFailure(failure);
      }
    });
  }

  /** Returns whether the definitions are certain before the statement runs. */
  private boolean isProven() {
    return transaction != null || isSelfGuarded || guard.tables().isEmpty();
  }

  private void finishWith(Reply reply) {
    IOException failure = reply.findFailure();
    if (failure != null && isDisconnection(reply)) {
      onFailure(failure);
    } else {
      finish(new Answered(reply));
    }
  }

  private static boolean isDisconnection(Reply reply) {
    return reply.findFailure() != null && !(reply.findFailure() instanceof MysqlException);
  }
}
