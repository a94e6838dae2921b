package io.schemalog.router.session.mysql;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.query.ProgramState;
import io.schemalog.mysql.query.SessionExchange;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.mysql.server.TextResult;
import io.schemalog.mysql.wire.StatusFlag;
import io.schemalog.router.forwarding.ReplayedSettings;
import io.schemalog.router.forwarding.ServerDefaults;
import io.schemalog.router.forwarding.SetStatement;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.SessionLink;
import io.schemalog.router.routing.Transaction;
import io.schemalog.router.routing.mysql.ForwardedCommit;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.session.local.AccessMode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the session of a MySQL account remembers between statements. Owned by its event loop. */
final class ForwardingState {
  final SessionValues values;
  final ReservedState reserved;
  final NamedStatements namedStatements;
  private final QueryRouter router;
  private final ClientConnection connection;
  private @Nullable ReplayedSettings settings;
  private boolean isAutocommit = true;
  private boolean isSessionReadOnly;
  private @Nullable Transaction transaction;

  // The characteristics of the open or next transaction.
  private final AccessMode accessMode = new AccessMode();
  private SetStatement.@Nullable Assignment nextIsolation;
  private @Nullable ReplayedSettings transactionSettings;

  private @Nullable ReplayedSettings readOnlySettings;

  /** It has no effect, since a router closes no idle connection. */
  private @Nullable Long waitTimeout;

  ForwardingState(QueryRouter router, ClientConnection connection) {
    this.router = router;
    this.connection = connection;
    this.values = new SessionValues(this, connection);
    this.reserved = new ReservedState(new SessionLink(router));
    this.namedStatements = new NamedStatements(values.variables);
  }

  ReplayedSettings createSettings(ServerDefaults defaults) {
    return ReplayedSettings.create(
        new ReplayedSettings.Login(
            router.getContext().settings().database(),
            connection.getUser(),
            connection.countsFoundRows(),
            connection.getHandshakeCollation()),
        defaults);
  }

  /** Returns false until {@link #setSettings} has been called. */
  boolean hasSettings() {
    return settings != null;
  }

  ReplayedSettings getSettings() {
    return requireNonNull(settings);
  }

  void setSettings(ReplayedSettings updated) {
    settings = updated;
    transactionSettings = null;
    connection.setStatementCharacterSet(updated.getParser().characterSet());
    connection.setResultCharacterSet(updated.getResultCharacterSet());
  }

  /**
   * Adopts what a statement's stored programs have assigned, and returns false if some of it is
   * lost. With {@code isReserved}, their connection keeps a system variable that none can replay.
   */
  boolean tryApply(ProgramState programs, boolean isReserved) {
    if (!programs.variables().isEmpty()) {
      TextResult result = TextResult.decode(programs.values());
      if (result == null) {
        return false;
      }
      Map<String, UserValue> changes = UserValue.readAll(result, programs.variables());
      changes.values().removeIf(value -> value.bytes() == null);
      values.variables.putAll(changes);
    }
    boolean isComplete = true;
    for (ProgramState.Setting setting : programs.settings()) {
      try {
        setSettings(getSettings().withReportedValue(setting.name(), setting.value()));
      } catch (SqlException _) {
        isComplete = isReserved;
      }
      if (setting.name().equals(ReplayedSettings.AUTOCOMMIT)) {
        isAutocommit = setting.value().equals("ON");
      }
    }
    return isComplete;
  }

  /** Returns the settings of a statement on tables, with the transaction's characteristics. */
  ReplayedSettings getTransactionSettings(boolean forcesReadOnly) {
    if (transactionSettings == null) {
      transactionSettings =
          nextIsolation == null || nextIsolation.equals(getSettings().getIsolation())
              ? getSettings()
              : getSettings().apply(List.of(nextIsolation));
      readOnlySettings = null;
    }
    if (!forcesReadOnly && !isReadOnly()) {
      return transactionSettings;
    }
    if (readOnlySettings == null) {
      readOnlySettings = transactionSettings.withReadOnly();
    }
    return readOnlySettings;
  }

  boolean isAutocommit() {
    return isAutocommit;
  }

  void setAutocommit(boolean enabled) {
    isAutocommit = enabled;
  }

  SessionExchange.Mode getMode(boolean isDirect, boolean joinsTransaction) {
    if (!isDirect) {
      return SessionExchange.Mode.WRAPPED;
    }
    return isAutocommit || !joinsTransaction
        ? SessionExchange.Mode.DIRECT
        : SessionExchange.Mode.DIRECT_WITHOUT_AUTOCOMMIT;
  }

  boolean isSessionReadOnly() {
    return isSessionReadOnly;
  }

  boolean isReadOnly() {
    return accessMode.isReadOnly();
  }

  /** Applies the transaction characteristics of {@code set}, whose values have been checked. */
  void setCharacteristics(SetStatement set) {
    SetStatement.Assignment readOnly = set.findAssignment(ReplayedSettings.READ_ONLY);
    SetStatement.Assignment isolation = set.findAssignment(ReplayedSettings.ISOLATION);
    if (readOnly != null && !set.isForNextTransaction()) {
      isSessionReadOnly = readOnly.getFlag(false);
    }
    if (readOnly != null) {
      accessMode.request(readOnly.getFlag(false));
    }
    if (transaction == null) {
      nextIsolation = isolation == null ? nextIsolation : isolation;
      transactionSettings = null;
    }
  }

  boolean isInTransaction() {
    return transaction != null;
  }

  @Nullable Transaction findTransaction() {
    return transaction;
  }

  /** Forgets a transaction that MySQL has ended by itself. */
  void discardEndedTransaction() {
    if (transaction != null && transaction.isEnded()) {
      endTransaction();
    }
  }

  /** {@code readOnly} is null to keep the access mode that is set. */
  void beginTransaction(@Nullable Boolean readOnly) {
    accessMode.onBegin(readOnly == null ? isReadOnly() : readOnly);
    openTransaction();
  }

  private void openTransaction() {
    nextIsolation = nextIsolation == null ? getSettings().getIsolation() : nextIsolation;
    transaction = router.beginForwardedTransaction();
  }

  /** Returns the transaction of a statement on tables, which starts one if autocommit is off. */
  @Nullable Transaction joinTransaction() {
    if (transaction == null && !isAutocommit) {
      openTransaction();
    }
    return transaction;
  }

  /** Called after a statement on tables, which may have been, or ended, a transaction. */
  void onQueryFinished(boolean hasFailed) {
    if (transaction == null || transaction.isEnded()) {
      discardTransaction();
    }
    if (hasFailed) {
      accessMode.onTablePossiblyUsed(isSessionReadOnly, isAutocommit, isInTransaction());
    } else {
      accessMode.onTableUsed(isSessionReadOnly, isInTransaction());
    }
  }

  /**
   * Commits the open transaction, if any, and then continues; a failure is the reply instead. As in
   * MySQL, the access mode outlasts this, until {@link #endTransaction}.
   */
  void commit(Runnable continuation) {
    accessMode.onImplicitCommit();
    Transaction open = transaction;
    if (open == null) {
      continuation.run();
      return;
    }
    transaction = null;
    ForwardedCommit.commit(
        router,
        open,
        outcome -> {
          if (outcome instanceof Outcome.Failed failed) {
            onQueryFinished(/* hasFailed= */ true);
            connection.sendCommitError(failed.error());
          } else {
            connection.runGuarded(continuation);
          }
        });
  }

  /** Rolls back what is open, and lets the next transaction follow the session's variables. */
  void endTransaction() {
    discardTransaction();
    accessMode.onEnd(isSessionReadOnly);
  }

  /** Rolls back after an error. */
  void abortTransaction() {
    discardTransaction();
    onQueryFinished(/* hasFailed= */ true);
  }

  /** Rolls back what is open, but keeps the access mode. */
  void discardTransaction() {
    if (transaction != null) {
      transaction.rollBack();
    }
    transaction = null;

    nextIsolation = null;
    transactionSettings = null;
  }

  @Nullable Long findWaitTimeout() {
    return waitTimeout;
  }

  void setWaitTimeout(@Nullable Long seconds) {
    waitTimeout = seconds;
  }

  int getStatusFlags() {
    return (isAutocommit ? StatusFlag.AUTOCOMMIT : 0)
        | (transaction == null ? 0 : StatusFlag.IN_TRANSACTION)
        | (transaction != null && isReadOnly() ? StatusFlag.IN_READ_ONLY_TRANSACTION : 0)
        | (settings != null && settings.getParser().dialect().noBackslashEscapes()
            ? StatusFlag.NO_BACKSLASH_ESCAPES
            : 0);
  }
}
