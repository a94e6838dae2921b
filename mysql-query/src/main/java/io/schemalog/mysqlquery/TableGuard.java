package io.schemalog.mysqlquery;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.fault.FaultHooks;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.query.GuardFingerprint;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.mysqlquery.connection.MysqlException;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.mysqlquery.pool.ExecutedSet;
import io.schemalog.mysqlquery.pool.Pin;
import io.schemalog.mysqlquery.pool.PooledConnection;
import io.schemalog.mysqlquery.pool.SideEffects;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.protocol.query.ResolvedVersion;
import io.schemalog.protocol.query.TableProvenance;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Proves that the tables of one statement have their planned definitions on one connection.
 *
 * @param viewIndex of the view by which the placement has chosen the shard, or 0
 */
record TableGuard(
    PooledConnection connection,
    List<PlannedTable> tables,
    long viewIndex,
    MysqlExecutor executor,
    Pin.Purpose purpose,
    StatementPayload statement,
    Listener listener) {
  /** Receives the outcome of a step, unless that is a success. */
  interface Listener {
    /**
     * MySQL has {@code definition}, or no such table, instead of the planned one. {@code
     * provenance} is null unless the version was required, and could be resolved.
     */
    void onMismatch(
        String table, @Nullable TableDefinition definition, @Nullable TableProvenance provenance);

    /**
     * The definition of {@code table} does not show that its names mean what they do in the view.
     */
    void onVersionRequired(String table);

    /** DDL has committed since a table was pinned. The pin is discarded. */
    void onStalePin();

    void onFailure(Exception failure);
  }

  /** Pins each table that has no pin of its planned definition, and then calls {@code onPinned}. */
  void pinTables(Runnable onPinned) {
    for (int index = 0; index < tables.size(); index++) {
      PlannedTable table = tables.get(index);
      Pin pin = connection.findPin(getKey(table));
      if (!isPinned(table, pin) || connection.isOutdated(requireNonNull(pin))) {
        // The pin may be the outdated side, so only a new one can refuse the plan.
        connection.pinTable(getKey(table), index, null, new PinOutcome(this, table, onPinned));
        return;
      }
      if (statement.kind().isWrite() && !requireNonNull(pin).isTransactional()) {
        listener.onFailure(
            new SqlException(SqlError.NOT_SUPPORTED, Pin.describeEngineRefusal(table.name())));
        return;
      }
    }
    String doubtfulTable = findDoubtfulTable();
    if (doubtfulTable != null) {
      listener.onVersionRequired(doubtfulTable);
      return;
    }
    String escape = findEscape();
    if (escape == null) {
      onPinned.run();
    } else {
      // The cause may have been removed, which only a sentinel's execution would show.
      sendSentinels(() -> listener.onFailure(new SqlException(SqlError.NOT_SUPPORTED, escape)));
      connection.getChannel().flush();
    }
  }

  /** Returns whether {@link #pinAndProve} applies. */
  boolean lacksOnlyPin() {
    if (tables.size() != 1 || !connection.hasWorkingSentinels()) {
      return false;
    }
    PlannedTable table = tables.getFirst();
    Pin pin = connection.findPin(getKey(table));
    // That request is always refused. Only a new pin can get a version.
    return !PlannedTable.ABSENT.equals(table.version())
        && (pin == null || (table.version() != null && pin.version() == null));
  }

  /**
   * Pins the only table, and runs {@code sender} and the new sentinel in the same round trip. If
   * the first pin holds, it then calls {@code onProven} as {@link #sendSentinels} does. If it
   * needed another, which cannot prove what {@code sender} has sent, it calls {@code onPinned}.
   */
  void pinAndProve(Runnable sender, Runnable onProven, Runnable onPinned) {
    PlannedTable table = tables.getFirst();
    EarlySentinel sentinel = new EarlySentinel(connection.getChannel(), sender);
    Runnable onOutcome =
        () -> {
          int statementId = requireNonNull(connection.findPin(getKey(table))).statementId();
          Reply reply = sentinel.findReply(statementId);
          if (reply != null) {
            checkReplies(new Reply[] {reply}, onProven);
          } else if (sentinel.isPreparedAs(statementId)) {
            sendSentinels(onProven);
            connection.getChannel().flush();
          } else {
            onPinned.run();
          }
        };
    connection.pinTable(getKey(table), 0, sentinel, new PinOutcome(this, table, onOutcome));
  }

  /**
   * Returns how a trigger or cascade of the statement escapes the placement. All tables are pinned.
   */
  @Nullable String findEscape() {
    for (int index = 0; purpose == Pin.Purpose.PLACED_WRITE && index < tables.size(); index++) {
      SideEffects effects = getSideEffects(tables.get(index));
      if (effects.escape() != null && mayCauseSideEffects(index, effects)) {
        return effects.escape();
      }
      if (statement.lacksGapLocks()
          && effects.needsGapLocks()
          && mayCauseSideEffects(index, effects)) {
        return "A trigger that table '%s' reaches uses a reference table, and below REPEATABLE READ it could see other rows in each copy; use that level"
            .formatted(tables.get(index).name());
      }
    }
    return null;
  }

  private boolean mayCauseSideEffects(int index, SideEffects effects) {
    return effects.mayBeCaused(
        index,
        statement.kind() == StatementPayload.Kind.PLACED_INSERT,
        () -> tables.stream().allMatch(table -> getSideEffects(table).isReferenceTable()));
  }

  SideEffects getSideEffects(PlannedTable table) {
    return requireNonNull(connection.findPin(getKey(table))).sideEffects();
  }

  /**
   * Sends the sentinels of the pinned tables, without a flush. They prove the definitions from the
   * time of pinning until their execution, and in a transaction until its end.
   */
  void sendSentinels(Runnable onProven) {
    Reply[] replies = new Reply[tables.size()];
    for (int index = 0; index < replies.length; index++) {
      Pin pin = requireNonNull(connection.findPin(getKey(tables.get(index))));
      replies[index] =
          connection
              .getChannel()
              .sendExecute(
                  pin.statementId(),
                  ResultPackets.NO_BYTES,
                  index == replies.length - 1 ? _ -> checkReplies(replies, onProven) : _ -> {});
    }
  }

  /**
   * Returns a table whose names may have changed since the view, unless its version is required.
   * That includes one without a pin, and one on which the proof of a trigger or cascade rests.
   */
  @Nullable String findDoubtfulTable() {
    for (int index = 0; viewIndex > 0 && index < tables.size(); index++) {
      PlannedTable table = tables.get(index);
      Pin pin = connection.findPin(getKey(table));
      if (pin == null || (table.version() == null && !isLogRead(table, pin))) {
        return table.name();
      }
      for (String reached : pin.sideEffects().savedDefinitions().keySet()) {
        if (mayBeRenamed(reached)) {
          return reached;
        }
      }
      if (table.version() == null && mayBeRenamed(table.name())) {
        return table.name();
      }
    }
    return null;
  }

  /** Returns whether the DDL log has read all that precedes the pin of each table. */
  boolean isLogRead() {
    for (PlannedTable table : tables) {
      Pin pin = connection.findPin(getKey(table));
      if (pin == null || !isLogRead(table, pin)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether DDL that was read rules out planning by the view's names. */
  boolean mayBeRenamed() {
    for (int index = 0; viewIndex > 0 && index < tables.size(); index++) {
      if (mayBeRenamed(tables.get(index).name())) {
        return true;
      }
    }
    return false;
  }

  private boolean mayBeRenamed(String table) {
    return executor.ddlLog.getMinimumViewIndex(table) > viewIndex;
  }

  private boolean isLogRead(PlannedTable table, Pin pin) {
    ExecutedSet executed = pin.unreadSet();
    if (executed != null && executor.ddlLog.hasRead(executed)) {
      connection.markPinRead(getKey(table), pin);
      return true;
    }
    return executed == null;
  }

  Pin.Key getKey(PlannedTable table) {
    return new Pin.Key(table.name(), purpose);
  }

  private static boolean isPinned(PlannedTable table, @Nullable Pin pin) {
    // A router that has no version yet asks for one, and needs the mismatch to learn it.
    if (FaultHooks.INSTANCE.skipsQueryGuard() && !PlannedTable.ABSENT.equals(table.version())) {
      return pin != null;
    }
    return pin != null
        && pin.fingerprint().equals(table.fingerprint())
        && (table.version() == null || table.version().equals(pin.version()));
  }

  static boolean isStale(Reply sentinel) {
    return sentinel.hasError(MysqlException.SYNTAX_ERROR)
        || sentinel.hasError(MysqlException.NO_SUCH_TABLE);
  }

  private void checkReplies(Reply[] replies, Runnable onProven) {
    boolean isStale = false;
    for (int index = 0; index < replies.length; index++) {
      Reply reply = replies[index];
      if (isStale(reply)) {
        connection.discardPin(getKey(tables.get(index)));
        isStale = true;
      } else if (reply.findFailure() != null) {
        listener.onFailure(reply.findFailure());
        return;
      }
    }
    if (isStale) {
      listener.onStalePin();
    } else {
      onProven.run();
    }
  }

  private record PinOutcome(TableGuard guard, PlannedTable table, Runnable onPinned)
      implements PooledConnection.PinListener {
    @Override
    public void onPinned(@Nullable TableDefinition definition) {
      Pin pin = guard.connection.findPin(guard.getKey(table));
      if (definition == null || pin == null || (table.version() == null && guard.viewIndex == 0)) {
        comparePin(definition, null);
        return;
      }
      ExecutedSet executed = requireNonNull(pin.unreadSet());
      DdlLog log = guard.executor.ddlLog;
      if (log.hasRead(executed)) {
        onLogRead(definition, executed);
      } else {
        var _ =
            log.awaitRead(executed)
                .thenRun(() -> guard.executor.loop.execute(() -> onLogRead(definition, executed)));
      }
    }

    private void onLogRead(TableDefinition shown, ExecutedSet executed) {
      if (table.version() == null) {
        onResolved(shown, null);
        return;
      }
      // Without unsaved DDL in the set, the resolver need not read the binary log.
      String reduced = guard.executor.ddlLog.omitRowChanges(executed.gtids());
      resolveVersion(
          reduced,
          version -> {
            if (version != null || reduced.equals(executed.gtids())) {
              onResolved(shown, version);
            } else {
              resolveVersion(executed.gtids(), second -> onResolved(shown, second));
            }
          });
    }

    private void resolveVersion(String gtids, Consumer<@Nullable ResolvedVersion> listener) {
      guard.executor.versions.resolveVersion(
          table.name(), guard.connection.getServerUuid(), gtids, listener);
    }

    private void onResolved(TableDefinition shown, @Nullable ResolvedVersion version) {
      if (!guard.connection.getChannel().isOpen()) {
        onFailure(new IOException("the connection was closed"));
      } else if (version == null
          || !GuardFingerprint.compute(version.definition())
              .equals(GuardFingerprint.compute(shown))) {
        comparePin(shown, null);
      } else {
        guard.connection.setPinVersion(
            guard.getKey(table), version.provenance().computeVersion(version.definition()));
        comparePin(version.definition(), version.provenance());
      }
    }

    private void comparePin(
        @Nullable TableDefinition definition, @Nullable TableProvenance provenance) {
      if (isPinned(table, guard.connection.findPin(guard.getKey(table)))) {
        guard.pinTables(onPinned);
      } else {
        guard.listener.onMismatch(table.name(), definition, provenance);
      }
    }

    @Override
    public void onFailure(Exception failure) {
      guard.listener.onFailure(failure);
    }
  }
}
