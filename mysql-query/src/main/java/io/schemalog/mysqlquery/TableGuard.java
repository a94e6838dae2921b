package io.schemalog.mysqlquery;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.fault.FaultHooks;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.query.GuardFingerprint;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.mysql.server.ResultPackets;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlException;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.mysqlquery.pool.Pin;
import io.schemalog.mysqlquery.pool.PooledConnection;
import io.schemalog.mysqlquery.pool.SideEffects;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.protocol.query.ResolvedVersion;
import io.schemalog.protocol.query.TableProvenance;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Proves that the tables of one statement have their planned definitions on one connection. */
record TableGuard(
    PooledConnection connection,
    List<PlannedTable> tables,
    VersionResolver versions,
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
        connection.pinTable(getKey(table), index, new PinOutcome(this, table, onPinned));
        return;
      }
      if (statement.kind().isWrite() && !requireNonNull(pin).isTransactional()) {
        listener.onFailure(
            new SqlException(
                SqlError.NOT_SUPPORTED,
                "Writes through routers need InnoDB tables, and '"
                    + table.name()
                    + "' is not one"));
        return;
      }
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

  /** A statement changes a reference table only if it uses no table of another kind. */
  private boolean mayCauseSideEffects(int index, SideEffects effects) {
    return statement.kind() == StatementPayload.Kind.PLACED_INSERT
        ? index == 0 && effects.hasTriggers()
        : !effects.isReferenceTable()
            || tables.stream().allMatch(table -> getSideEffects(table).isReferenceTable());
  }

  private SideEffects getSideEffects(PlannedTable table) {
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

  private void checkReplies(Reply[] replies, Runnable onProven) {
    boolean isStale = false;
    for (int index = 0; index < replies.length; index++) {
      Reply reply = replies[index];
      if (reply.hasError(MysqlException.SYNTAX_ERROR)
          || reply.hasError(MysqlException.NO_SUCH_TABLE)) {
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
      if (definition == null || table.version() == null) {
        comparePin(definition, null);
        return;
      }
      // The set is read after the pin and before its sentinel, so it has the table's last change.
      MysqlChannel channel = guard.connection.getChannel();
      channel.sendQuery(
          "SELECT CAST(@@global.gtid_executed AS BINARY) AS gtids LIMIT 1",
          reply -> {
            if (reply.findFailure() != null) {
              onFailure(reply.findFailure());
              return;
            }
            guard.versions.resolveVersion(
                table.name(),
                guard.connection.getServerUuid(),
                requireNonNull(reply.decodeRows().getFirst().get("gtids")),
                version -> onResolved(definition, version));
          });
      channel.flush();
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
