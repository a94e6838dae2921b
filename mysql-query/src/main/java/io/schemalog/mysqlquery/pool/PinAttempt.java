package io.schemalog.mysqlquery.pool;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlException;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.sql.ddl.render.SqlText;
import java.io.IOException;
import java.util.List;

/** Creates one {@link Pin}, as {@link PooledConnection#pinTable} describes. */
record PinAttempt(
    PooledConnection connection,
    Pin.Key key,
    int keptPinCount,
    PooledConnection.PinListener listener) {
  void sendPin(List<String> reachedTables, boolean locksForWrite) {
    MysqlChannel channel = connection.getChannel();
    byte[] sentinel = Pin.formatSentinel(key.table(), reachedTables, locksForWrite).getBytes(UTF_8);
    channel.sendRequiredQuery("SET NAMES utf8mb4, sql_mode = " + Pin.SQL_MODE);
    Reply preparation = channel.sendPrepare(sentinel, _ -> {});
    Reply locking =
        connection.hasWorkingSentinels() ? preparation : channel.sendQuery(sentinel, _ -> {});
    Reply shown =
        channel.sendQuery("SHOW CREATE TABLE " + SqlText.quoteIdentifier(key.table()), _ -> {});
    Reply executed = channel.sendQuery(ExecutedSet.QUERY, _ -> {});
    channel.sendQuery(
        connection.getFacts().restoreSql(),
        restored -> {
          boolean isDenied = preparation.hasError(MysqlException.TABLE_ACCESS_DENIED);
          if (restored.findFailure() != null) {
            channel.close(restored.findFailure());
            listener.onFailure(new IOException(restored.findFailure().getMessage()));
          } else if (connection.tryMakeRoomAfter(
              preparation, keptPinCount, () -> sendPin(reachedTables, locksForWrite))) {
            return;
          } else if (locksForWrite && isDenied) {
            // The account can at most read or insert into this table.
            sendPin(reachedTables, false);
          } else if (!reachedTables.isEmpty()
              && preparation.hasError(MysqlException.NO_SUCH_TABLE)) {
            sendPin(List.of(), true);
          } else if (!reachedTables.isEmpty() && isDenied) {
            listener.onFailure(
                connection.pool.sideEffects.createRefusal(
                    key.table(),
                    "the account needs SELECT on %s, which its triggers or cascades use"
                        .formatted(reachedTables)));
          } else {
            finishPin(
                reachedTables,
                preparation,
                locking.findFailure() == null ? shown : locking,
                executed);
          }
        });
    channel.flush();
  }

  private void finishPin(
      List<String> reachedTables, Reply preparation, Reply shown, Reply executed) {
    Reply failed =
        preparation.findFailure() != null
            ? preparation
            : shown.findFailure() != null ? shown : executed;
    Exception failure = failed.findFailure();
    ShownTable table = null;
    try {
      table = failure == null ? ShownTable.decode(key.table(), shown) : null;
    } catch (SqlException unreadable) {
      failure = unreadable;
    }
    if (table != null) {
      connection.statements.putPin(
          key,
          new Pin(
              preparation.getStatementId(),
              table.fingerprint(),
              table.isTransactional(),
              ExecutedSet.decode(executed),
              null,
              SideEffects.NONE,
              key.purpose() == Pin.Purpose.PLACED_WRITE
                  ? connection.pool.sideEffects.getRuleVersion()
                  : Pin.NO_RULES));
    } else if (preparation.findFailure() == null) {
      connection.getChannel().sendCloseStatement(preparation.getStatementId());
    }
    if (table != null && key.purpose() == Pin.Purpose.PLACED_WRITE) {
      checkSideEffects(reachedTables, table.definition());
    } else if (table != null && key.purpose() == Pin.Purpose.WRITE) {
      readTriggers(table.definition());
    } else if (failure == null || failed.hasError(MysqlException.NO_SUCH_TABLE)) {
      listener.onPinned(table == null ? null : table.definition());
    } else {
      listener.onFailure(failure);
    }
  }

  /** A new trigger invalidates the sentinel, so the result holds for as long as the pin. */
  private void readTriggers(TableDefinition definition) {
    connection.pool.sideEffects.readTriggers(
        connection.getDatabase(),
        key.table(),
        effects -> addEffects(effects, definition),
        this::discardPin);
  }

  private void addEffects(SideEffects effects, TableDefinition definition) {
    Pin pin = connection.findPin(key);
    if (pin == null || !connection.getChannel().isOpen()) {
      discardPin(new IOException("the connection was closed"));
    } else {
      connection.statements.putPin(key, pin.withSideEffects(effects));
      listener.onPinned(definition);
    }
  }

  private void discardPin(Exception failure) {
    connection.discardPin(key);
    listener.onFailure(failure);
  }

  /**
   * A new trigger or referring foreign key invalidates a sentinel of its table. So the check holds
   * if the sentinel precedes it, and has each table that it reaches among {@code pinnedTables}.
   */
  private void checkSideEffects(List<String> pinnedTables, TableDefinition definition) {
    connection.pool.sideEffects.checkSideEffects(
        connection.getDatabase(),
        key.table(),
        effects -> {
          if (pinnedTables.containsAll(effects.reachedTables())) {
            addEffects(effects, definition);
          } else {
            connection.discardPin(key);
            sendPin(effects.reachedTables(), true);
          }
        },
        this::discardPin);
  }
}
