package io.schemalog.router.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.router.forwarding.ForwardedSql;
import io.schemalog.router.forwarding.ForwardingParser;
import io.schemalog.router.forwarding.ReplayedSettings;
import io.schemalog.router.forwarding.SetStatement;
import java.util.List;

/** Executes one SET of a MySQL account. MySQL evaluates and checks its values, or none changes. */
final class ForwardedSet {
  private final ForwardingSession session;
  private final ForwardingState state;
  private final ClientConnection connection;

  ForwardedSet(ForwardingSession session, ForwardingState state, ClientConnection connection) {
    this.session = session;
    this.state = state;
    this.connection = connection;
  }

  void execute(SetStatement set) {
    if (set.isForNextTransaction() && state.isInTransaction()) {
      throw new SqlException(
          SqlError.TRANSACTION_IN_PROGRESS,
          "Transaction characteristics can't be changed while a transaction is in progress");
    }
    String evaluation = set.createEvaluation();
    if (evaluation == null) {
      confirmValues(set);
      return;
    }
    ReplayedSettings settings = state.getSettings();
    if (!evaluation.chars().allMatch(character -> character < 0x80)
        || !(settings.getParser().parseStatement(evaluation.getBytes(UTF_8))
            instanceof ForwardedSql sql)
        || !sql.getTables().isEmpty()
        || sql.getParameterCount() > 0
        || sql.readsTransactionMode()) {
      throw ForwardingParser.createRefusal("This expression in SET");
    }
    session.queryRow(evaluation, settings, values -> confirmValues(set.withValues(values)));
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
    boolean commits = isAutocommit && !state.isAutocommit() && state.isInTransaction();
    Runnable finish =
        () -> {
          if (commits) {
            state.discardTransaction();
          }
          if (!set.isForNextTransaction()) {
            state.setSettings(confirmed);
          }
          state.setAutocommit(isAutocommit);
          state.setCharacteristics(set);
          if (set.findAssignment(ReplayedSettings.SERVER_CHARACTER_SET) != null) {
            connection.onServerCharacterSetAssigned();
          }
          connection.sendOk(0, 0);
        };
    if (commits) {
      state.commit(finish);
    } else {

      finish.run();
    }
  }
}
