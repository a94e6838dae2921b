package io.schemalog.mysqlquery.pool;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.query.ConnectionSettings;
import io.schemalog.mysql.query.GuardFingerprint;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlException;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.render.SqlText;
import io.schemalog.sql.ddl.text.TableText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A connection with one client's settings, and what it has prepared. Owned by the event loop. */
public final class PooledConnection {
  /** Bounds the statement texts that one connection keeps in the executor's heap. */
  private static final int MAX_STATEMENT_BYTES = 256 << 10;

  private static final int WARNING_MEMORY_READ_COUNT = 16;

  /** Receives the outcome of {@link #pinTable}. */
  public interface PinListener {
    /** {@code definition} is null, and nothing is pinned, if the table does not exist. */
    void onPinned(@Nullable TableDefinition definition);

    void onFailure(Exception failure);
  }

  final ServerPool pool;
  StatementQueue.@Nullable Ticket ticket;
  long lastUseNanos;
  private final MysqlChannel channel;
  private final boolean hasPassedSelfTest;
  private final SequencedMap<Pin.Key, Pin> pins = new LinkedHashMap<>(16, 0.75f, true);

  /** By the statement's bytes, each as one character. */
  private final SequencedMap<String, Integer> statementIds = new LinkedHashMap<>(16, 0.75f, true);

  private ConnectionSettings settings;
  private SessionSetup.Facts facts;
  private @Nullable Runnable holder;
  private int warningCountdown;
  private boolean isReusable = true;
  private int statementBytes;
  private long pinCount;

  PooledConnection(
      ServerPool pool,
      MysqlChannel channel,
      ConnectionSettings settings,
      SessionSetup.Facts facts,
      boolean hasPassedSelfTest) {
    this.hasPassedSelfTest = hasPassedSelfTest;
    this.pool = pool;
    this.channel = channel;
    this.settings = settings;
    this.facts = facts;
  }

  public MysqlChannel getChannel() {
    return channel;
  }

  public String getServerUuid() {
    return facts.serverUuid();
  }

  public ConnectionSettings getSettings() {
    return settings;
  }

  /**
   * Returns whether DDL makes a sentinel fail. If not, a pin takes its tables' metadata locks
   * before it reads the definition, and holds only until its transaction releases them.
   */
  public boolean hasWorkingSentinels() {
    return hasPassedSelfTest && !facts.parsesSentinels();
  }

  /** Returns the connection to its pool. A transaction must have been ended, or its end sent. */
  public void release() {
    if (holder == null) {
      pool.release(this);
    } else {
      holder.run();
    }
  }

  public @Nullable Runnable findHolder() {
    return holder;
  }

  /** Makes {@link #release} call {@code onRelease} instead, unless that is null. */
  public void setHolder(@Nullable Runnable onRelease) {
    holder = onRelease;
  }

  /** Counts a read, and returns whether one of the latest has had warnings. */
  public boolean expectsWarnings() {
    warningCountdown = Math.max(0, warningCountdown - 1);
    return warningCountdown > 0;
  }

  public void onWarnings() {
    warningCountdown = WARNING_MEMORY_READ_COUNT;
  }

  /** Interrupts the running statement from another connection, and then calls {@code onDone}. */
  public void killQuery(Runnable onDone) {
    pool.getKiller().killQuery(this, onDone);
  }

  /** Closes the connection with {@code cause}, and ends whatever it runs. */
  public void kill(IOException cause) {
    pool.getKiller().killConnection(this, cause);
  }

  /** Stops counting the borrower's statement against the limit of its tables. Idempotent. */
  public void finishStatement() {
    StatementQueue.Ticket finished = ticket;
    if (finished != null) {
      ticket = null;
      pool.finishStatement(this, finished);
    }
  }

  /** Changes the settings inside a transaction, after which no other client gets the connection. */
  public void changeSettings(
      ConnectionSettings newSettings, Runnable onChanged, Consumer<Exception> onFailure) {
    isReusable = false;
    List<String> names = newSettings.assignments().stream().map(PooledConnection::getName).toList();
    List<String> assignments = new ArrayList<>();
    settings.assignments().stream()
        .map(PooledConnection::getName)
        .filter(name -> !names.contains(name))
        .forEach(name -> assignments.add(name + " = DEFAULT"));
    assignments.addAll(newSettings.assignments());
    SessionSetup.applySettings(
        channel,
        assignments,
        newSettings.syntaxModes(),
        newFacts -> {
          settings = newSettings;
          facts = newFacts;
          onChanged.run();
        },
        failure -> {
          channel.close(new IOException("its settings are unknown: " + failure.getMessage()));
          onFailure.accept(failure);
        });
  }

  public @Nullable Pin findPin(Pin.Key key) {
    return pins.get(key);
  }

  /** Records the {@link Pin#version} of the pin of {@code key}, if that still exists. */
  public void setPinVersion(Pin.Key key, Fingerprint version) {
    pins.computeIfPresent(key, (_, pin) -> pin.withVersion(version));
  }

  /** Returns whether the history has changed a table on which {@code pin} depends. */
  public boolean isOutdated(Pin pin) {
    return !pool.sideEffects.isCurrent(pin.sideEffects());
  }

  public void discardPin(Pin.Key key) {
    Pin pin = pins.remove(key);
    if (pin != null) {
      pool.addStatementCount(-1);
      channel.sendQuery("DEALLOCATE PREPARE " + pin.statementName(), _ -> {});
    }
  }

  /**
   * Prepares a sentinel, and then reads the definition that it protects.
   *
   * @param keptPinCount how many of the most recently used pins the caller still needs
   */
  public void pinTable(Pin.Key key, int keptPinCount, PinListener listener) {
    discardPin(key);
    evictStatements(keptPinCount);
    sendPin(key, List.of(), key.purpose() != Pin.Purpose.READ, listener);
  }

  /** Returns the id of {@code sql} if this connection has prepared it. */
  public @Nullable Integer findStatementId(byte[] sql) {
    return statementIds.get(new String(sql, ISO_8859_1));
  }

  /** Prepares {@code sql} afresh, so that the reply describes the tables as they are now. */
  public void prepareStatement(byte[] sql, int keptPinCount, Consumer<Reply> onReply) {
    String text = new String(sql, ISO_8859_1);
    closeStatement(text);
    evictStatements(keptPinCount);
    channel.sendPrepare(
        sql,
        reply -> {
          if (reply.findFailure() == null) {
            statementIds.put(text, reply.getStatementId());
            statementBytes += sql.length;
            pool.addStatementCount(1);
          }
          onReply.accept(reply);
        });
    channel.flush();
  }

  boolean isReusable() {
    return isReusable && channel.isOpen();
  }

  boolean hasPinned(Pin.Key key) {
    return pins.containsKey(key);
  }

  int getMaxStatementCount() {
    return facts.maxStatementCount();
  }

  /** Forgets the statements of a connection that has closed. */
  void clearStatements() {
    pool.addStatementCount(-pins.size() - statementIds.size());
    pins.clear();
    statementIds.clear();
  }

  /** Closes the statements that exceed the heap's bound, which a long one does by itself. */
  void trimStatements() {
    while (statementBytes > MAX_STATEMENT_BYTES && !statementIds.isEmpty()) {
      closeStatement(statementIds.firstEntry().getKey());
    }
  }

  private void sendPin(
      Pin.Key key, List<String> reachedTables, boolean locksForWrite, PinListener listener) {
    String name = "schemalog_" + pinCount++;
    channel.sendRequiredQuery("SET NAMES utf8mb4, sql_mode = " + Pin.SQL_MODE);
    Reply preparation =
        channel.sendQuery(
            Pin.formatPreparation(name, key.table(), reachedTables, locksForWrite), _ -> {});
    Reply locking =
        hasWorkingSentinels() ? preparation : channel.sendQuery("EXECUTE " + name, _ -> {});
    channel.sendRequiredQuery("SET sql_mode = ''");
    Reply shown =
        channel.sendQuery("SHOW CREATE TABLE " + SqlText.quoteIdentifier(key.table()), _ -> {});
    channel.sendQuery(
        facts.restoreSql(),
        restored -> {
          if (restored.findFailure() != null) {
            channel.close(restored.findFailure());
            listener.onFailure(new IOException(restored.findFailure().getMessage()));
          } else if (locksForWrite && preparation.hasError(MysqlException.TABLE_ACCESS_DENIED)) {
            // The account can at most read or insert into this table.
            sendPin(key, reachedTables, false, listener);
          } else if (!reachedTables.isEmpty()
              && preparation.hasError(MysqlException.NO_SUCH_TABLE)) {
            sendPin(key, List.of(), true, listener);
          } else if (!reachedTables.isEmpty()
              && preparation.hasError(MysqlException.TABLE_ACCESS_DENIED)) {
            listener.onFailure(
                pool.sideEffects.createRefusal(
                    key.table(),
                    "the account needs SELECT on %s, which its triggers or cascades use"
                        .formatted(reachedTables)));
          } else {
            finishPin(
                key,
                reachedTables,
                name,
                preparation,
                locking.findFailure() == null ? shown : locking,
                listener);
          }
        });
    channel.flush();
  }

  private void finishPin(
      Pin.Key key,
      List<String> reachedTables,
      String name,
      Reply preparation,
      Reply shown,
      PinListener listener) {
    Reply failed = preparation.findFailure() != null ? preparation : shown;
    Exception failure = failed.findFailure();
    TableDefinition definition = null;
    try {
      definition = failure == null ? readDefinition(key.table(), shown) : null;
    } catch (SqlException unreadable) {
      failure = unreadable;
    }
    if (definition != null) {
      boolean isTransactional =
          definition.constraints().stream()
              .noneMatch(constraint -> constraint.kind() == Constraint.Kind.ENGINE);
      pins.put(
          key,
          new Pin(
              name, GuardFingerprint.compute(definition), isTransactional, null, SideEffects.NONE));
      pool.addStatementCount(1);
    } else if (preparation.findFailure() == null) {
      channel.sendQuery("DEALLOCATE PREPARE " + name, _ -> {});
    }
    if (definition != null && key.purpose() == Pin.Purpose.PLACED_WRITE) {
      checkSideEffects(key, reachedTables, definition, listener);
    } else if (failure == null || failed.hasError(MysqlException.NO_SUCH_TABLE)) {
      listener.onPinned(definition);
    } else {
      listener.onFailure(failure);
    }
  }

  /**
   * A new trigger or referring foreign key invalidates a sentinel of its table. So the check holds
   * if the sentinel precedes it, and has each table that it reaches among {@code pinnedTables}.
   */
  private void checkSideEffects(
      Pin.Key key, List<String> pinnedTables, TableDefinition definition, PinListener listener) {
    pool.sideEffects.checkSideEffects(
        key.table(),
        effects -> {
          Pin pin = pins.get(key);
          if (pin == null || !channel.isOpen()) {
            discardPin(key);
            listener.onFailure(new IOException("the connection was closed"));
          } else if (pinnedTables.containsAll(effects.reachedTables())) {
            pins.put(
                key,
                new Pin(
                    pin.statementName(), pin.fingerprint(), pin.isTransactional(), null, effects));
            listener.onPinned(definition);
          } else {
            discardPin(key);
            sendPin(key, effects.reachedTables(), true, listener);
          }
        },
        failure -> {
          discardPin(key);
          listener.onFailure(failure);
        });
  }

  private static TableDefinition readDefinition(String table, Reply shown) {
    String sql = shown.decodeRows().getFirst().get("Create Table");
    if (sql == null) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED, "'" + table + "' is a view, which routers do not support");
    }
    try {
      return TableText.resolveDefinition(sql, DdlRules.OFFLINE);
    } catch (SqlException unreadable) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          "The definition of table '%s' is unreadable: %s"
              .formatted(table, unreadable.getMessage()));
    }
  }

  /** Closes this connection's oldest statements while the pool has more than its share. */
  private void evictStatements(int keptPinCount) {
    for (int count = 0; count < 2 && pool.hasTooManyStatements(); count++) {
      if (pins.size() > Math.max(keptPinCount, statementIds.size())) {
        discardPin(pins.firstEntry().getKey());
      } else if (!statementIds.isEmpty()) {
        closeStatement(statementIds.firstEntry().getKey());
      }
    }
  }

  private void closeStatement(String text) {
    Integer statementId = statementIds.remove(text);
    if (statementId != null) {
      statementBytes -= text.length();
      pool.addStatementCount(-1);
      channel.sendCloseStatement(statementId);
    }
  }

  private static String getName(String assignment) {
    return assignment.substring(0, assignment.indexOf('=')).strip();
  }
}
