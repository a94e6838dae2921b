package io.schemalog.router.session.mysql;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.router.forwarding.ReplayedSettings;
import io.schemalog.router.forwarding.SetStatement;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Executes one SET of a MySQL account. MySQL evaluates and checks its values, or none changes. */
final class ForwardedSet {
  private static final long MAX_WAIT_TIMEOUT_SECONDS = 31_536_000;

  private final ForwardingSession session;
  private final ForwardingState state;
  private final ClientConnection connection;
  private final Map<String, UserValue> userValues = new HashMap<>();

  ForwardedSet(ForwardingSession session, ForwardingState state, ClientConnection connection) {
    this.session = session;
    this.state = state;
    this.connection = connection;
  }

  /** {@code execution} is for the evaluation of its expressions. */
  void execute(SetStatement set, ForwardedExecution execution) {
    if (set.isForNextTransaction() && state.isInTransaction()) {
      throw new SqlException(
          SqlError.TRANSACTION_IN_PROGRESS,
          "Transaction characteristics can't be changed while a transaction is in progress");
    }
    if (set.evaluation() == null) {
      confirmValues(set);
    } else if (set.assignments().isEmpty()) {
      session.forward(execution, set.evaluation());
    } else {
      execution.collectReply(_ -> confirmValues(set.withValues(this::takeValue)));
      session.runStateful(execution, set.evaluation(), userValues::putAll);
    }
  }

  private @Nullable String takeValue(String variable) {
    return requireNonNull(userValues.remove(variable)).findText();
  }

  private void confirmValues(SetStatement set) {
    ReplayedSettings applied = state.getSettings().apply(set.assignments());
    List<String> names = applied.listUnconfirmed(state.getSettings());
    if (names.isEmpty()) {
      install(set, applied);
    } else {
      session.queryRow(
          ReplayedSettings.createReadBack(names),
          applied,
          values -> install(set, applied.withConfirmedValues(names, values)));
    }
  }

  private void install(SetStatement set, ReplayedSettings confirmed) {
    SetStatement.Assignment autocommit = set.findAssignment(ReplayedSettings.AUTOCOMMIT);
    SetStatement.Assignment readOnly = set.findAssignment(ReplayedSettings.READ_ONLY);
    boolean isAutocommit = autocommit == null ? state.isAutocommit() : autocommit.getFlag(true);
    var _ = readOnly != null && readOnly.getFlag(false);
    SetStatement.Assignment waitTimeout = set.findAssignment(ReplayedSettings.WAIT_TIMEOUT);
    Long seconds = waitTimeout == null ? state.findWaitTimeout() : readTimeout(waitTimeout);
    long insertId =
        set.assignments().stream()
            .filter(assignment -> ReplayedSettings.INSERT_ID_VARIABLES.contains(assignment.name()))
            .map(ForwardedSet::readInteger)
            .reduce(state.values.getLastInsertId(), (_, later) -> later);
    boolean commits = isAutocommit && !state.isAutocommit() && state.isInTransaction();
    Runnable finish =
        () -> {
          if (commits) {
            state.discardTransaction();
          }
          if (!set.isForNextTransaction()) {
            state.setSettings(confirmed);
          }
          state.values.variables.putAll(userValues);
          state.values.setLastInsertId(insertId);
          state.setWaitTimeout(seconds);
          state.setAutocommit(isAutocommit);
          state.setCharacteristics(set);
          if (set.findAssignment(ReplayedSettings.SERVER_CHARACTER_SET) != null) {
            connection.onServerCharacterSetAssigned();
          }
          connection.sendOk(0, 0);
        };
    if (commits) {
      session.commit(finish);
    } else {
      finish.run();
    }
  }

  private static @Nullable Long readTimeout(SetStatement.Assignment assignment) {
    return assignment.value().equals("DEFAULT")
        ? null
        : (Long) Math.clamp(readInteger(assignment), 1L, MAX_WAIT_TIMEOUT_SECONDS);
  }

  private static long readInteger(SetStatement.Assignment assignment) {
    if (!assignment.value().matches("\\d{1,20}")) {
      throw assignment.createValueError();
    }
    return new BigInteger(assignment.value()).longValue();
  }
}
