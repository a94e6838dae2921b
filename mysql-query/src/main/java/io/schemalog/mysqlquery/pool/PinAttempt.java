package io.schemalog.mysqlquery.pool;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.SqlException;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlException;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.sql.ddl.render.SqlText;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Creates one {@link Pin}, as {@link PooledConnection#pinTable} describes. */
final class PinAttempt {
  private final PooledConnection connection;
  private final Pin.Key key;
  private final int keptPinCount;
  private final PooledConnection.PinListener listener;

  PinAttempt(
      PooledConnection connection,
      Pin.Key key,
      int keptPinCount,
      PooledConnection.PinListener listener) {
    this.connection = connection;
    this.key = key;
    this.keptPinCount = keptPinCount;
    this.listener = listener;
  }

  void start(PooledConnection.@Nullable PinSuffix suffix) {
    new Round(List.of(), key.purpose() != Pin.Purpose.READ).flush(suffix);
  }

  /** One round trip, and the inspection of the table's triggers and cascades beside it. */
  private final class Round {
    private final MysqlChannel channel = connection.getChannel();
    private final List<String> reachedTables;
    private final boolean locksForWrite;
    private final Reply preparation;
    private final Reply locking;
    private final Reply shown;
    private final Reply executed;
    private final Reply restored;
    private int pendingCount = 1;
    private int ruleVersion = Pin.NO_RULES;
    private SideEffects effects = SideEffects.NONE;
    private @Nullable Exception inspectionFailure;
    private @Nullable Exception suffixFailure;

    Round(List<String> reachedTables, boolean locksForWrite) {
      this.reachedTables = reachedTables;
      this.locksForWrite = locksForWrite;
      byte[] sentinel =
          Pin.formatSentinel(key.table(), reachedTables, locksForWrite).getBytes(UTF_8);
      channel.sendRequiredQuery(connection.getFacts().pinSql());
      preparation = channel.sendPrepare(sentinel, this::inspectTable);
      locking =
          connection.hasWorkingSentinels() ? preparation : channel.sendQuery(sentinel, _ -> {});
      shown =
          channel.sendQuery("SHOW CREATE TABLE " + SqlText.quoteIdentifier(key.table()), _ -> {});
      executed = channel.sendQuery(ExecutedSet.QUERY, _ -> {});
      restored = channel.sendQuery(connection.getFacts().restoreSql(), _ -> finishPart());
    }

    void flush(PooledConnection.@Nullable PinSuffix suffix) {
      if (suffix != null) {
        pendingCount++;
        suffix.sendCommands(
            preparation,
            failure -> {
              suffixFailure = failure;
              finishPart();
            });
      }
      channel.flush();
    }

    /**
     * A new trigger or referring foreign key invalidates a sentinel of its table. So the result
     * holds if the sentinel precedes the inspection, and has each table that it reaches.
     */
    private void inspectTable(Reply reply) {
      if (key.purpose() == Pin.Purpose.READ || reply.findFailure() != null) {
        return;
      }
      pendingCount++;
      Consumer<SideEffects> onFound =
          found -> {
            effects = found;
            finishPart();
          };
      Consumer<Exception> onFailure =
          failure -> {
            inspectionFailure = failure;
            finishPart();
          };
      if (key.purpose() == Pin.Purpose.PLACED_WRITE) {
        ruleVersion = connection.pool.sideEffects.getRuleVersion();
        connection.pool.sideEffects.checkSideEffects(
            connection.getDatabase(), key.table(), onFound, onFailure);
      } else {
        connection.pool.sideEffects.readTriggers(
            connection.getDatabase(), key.table(), onFound, onFailure);
      }
    }

    private void finishPart() {
      if (--pendingCount > 0) {
        return;
      }
      boolean isDenied = preparation.hasError(MysqlException.TABLE_ACCESS_DENIED);
      if (restored.findFailure() != null) {
        channel.close(restored.findFailure());
        listener.onFailure(new IOException(restored.findFailure().getMessage()));
      } else if (suffixFailure != null || !channel.isOpen()) {
        fail(suffixFailure != null ? suffixFailure : new IOException("the connection was closed"));
      } else if (connection.tryMakeRoomAfter(
          preparation, keptPinCount, () -> new Round(reachedTables, locksForWrite).flush(null))) {
        return;
      } else if (locksForWrite && isDenied) {
        // The account can at most read or insert into this table.
        new Round(reachedTables, false).flush(null);
      } else if (!reachedTables.isEmpty() && preparation.hasError(MysqlException.NO_SUCH_TABLE)) {
        new Round(List.of(), true).flush(null);
      } else if (!reachedTables.isEmpty() && isDenied) {
        fail(
            connection.pool.sideEffects.createRefusal(
                key.table(),
                "the account needs SELECT on %s, which its triggers or cascades use"
                    .formatted(reachedTables)));
      } else {
        finishPin();
      }
    }

    private void finishPin() {
      for (Reply reply : List.of(preparation, locking, shown, executed)) {
        if (reply.hasError(MysqlException.NO_SUCH_TABLE)) {
          closeSentinel();
          listener.onPinned(null);
          return;
        } else if (reply.findFailure() != null) {
          fail(reply.findFailure());
          return;
        }
      }
      ShownTable table;
      try {
        table = ShownTable.decode(key.table(), shown);
      } catch (SqlException unreadable) {
        fail(unreadable);
        return;
      }
      if (inspectionFailure != null) {
        fail(inspectionFailure);
      } else if (!reachedTables.containsAll(effects.reachedTables())) {
        closeSentinel();
        new Round(effects.reachedTables(), true).flush(null);
      } else {
        connection.statements.putPin(
            key,
            new Pin(
                preparation.getStatementId(),
                table.fingerprint(),
                table.isTransactional(),
                ExecutedSet.decode(executed),
                null,
                effects,
                ruleVersion));
        UsedTables.INSTANCE.recordPin(connection.getSettings(), key);
        listener.onPinned(table.definition());
      }
    }

    private void fail(Exception failure) {
      closeSentinel();
      listener.onFailure(failure);
    }

    private void closeSentinel() {
      if (preparation.findFailure() == null) {
        channel.sendCloseStatement(preparation.getStatementId());
      }
    }
  }
}
