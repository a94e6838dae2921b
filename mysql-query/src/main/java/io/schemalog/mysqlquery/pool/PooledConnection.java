package io.schemalog.mysqlquery.pool;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.query.ConnectionSettings;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.mysql.query.VariableSql;
import io.schemalog.mysqlquery.connection.MysqlChannel;
import io.schemalog.mysqlquery.connection.MysqlException;
import io.schemalog.mysqlquery.connection.Reply;
import io.schemalog.protocol.query.MysqlConnections;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A connection with one client's settings, and what it has prepared. Owned by the event loop. */
public final class PooledConnection {
  private static final int WARNING_MEMORY_READ_COUNT = 16;

  /** Receives the outcome of {@link #pinTable}. */
  public interface PinListener {
    /** {@code definition} is null, and nothing is pinned, if the table does not exist. */
    void onPinned(@Nullable TableDefinition definition);

    void onFailure(Exception failure);
  }

  /** Commands that follow a pin in its round trip. */
  public interface PinSuffix {
    /**
     * Sends them without a flush. The pin has no outcome before {@code onAnswered}, which takes a
     * failure that ends it, or null.
     */
    void sendCommands(Reply preparation, Consumer<@Nullable Exception> onAnswered);
  }

  final ServerPool pool;
  StatementQueue.@Nullable Ticket ticket;
  long lastUseNanos;
  private final MysqlChannel channel;
  private final boolean hasPassedSelfTest;
  final StatementCache statements;
  private ConnectionSettings settings;
  private SessionSetup.Facts facts;
  private @Nullable Runnable holder;
  private int warningCountdown;
  private boolean hasUnknownState;
  private final Set<String> variables = new HashSet<>(0);
  private boolean isReusable = true;

  PooledConnection(
      ServerPool pool,
      MysqlChannel channel,
      ShardDatabase database,
      ConnectionSettings settings,
      SessionSetup.Facts facts,
      boolean hasPassedSelfTest) {
    this.hasPassedSelfTest = hasPassedSelfTest;
    this.pool = pool;
    this.channel = channel;
    this.statements = new StatementCache(pool.statements, channel, database);
    this.settings = settings;
    this.facts = facts;
  }

  public MysqlChannel getChannel() {
    return channel;
  }

  public String getServerUuid() {
    return facts.serverUuid();
  }

  /** Returns this connection and the others of its pool to the same server. */
  public MysqlConnections listPoolConnections() {
    return pool.listConnections(getServerUuid());
  }

  ShardDatabase getDatabase() {
    return statements.database;
  }

  /** Returns a client's {@code statement} for this connection's database, or throws error 1235. */
  public StatementPayload translateNames(StatementPayload statement) {
    return getDatabase().isPlain()
        ? statement
        : statement.withSql(
            NameTranslator.translate(
                statement.sql(), settings.syntaxModes(), getDatabase(), pool.systemTables));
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

  /** See {@link ProgramInspector#findPrograms}. */
  public void findPrograms(
      List<String> objectNames,
      boolean isWrite,
      Consumer<StoredPrograms> onFound,
      Consumer<Exception> onFailure) {
    pool.programs.findPrograms(getDatabase(), objectNames, isWrite, onFound, onFailure);
  }

  /** Returns the user variables that statements have created, which no statement can remove. */
  public Set<String> getVariables() {
    return variables;
  }

  /** Records user variables that a statement creates, and retires a connection with too many. */
  public void addVariables(Collection<String> names) {
    variables.addAll(names);
    if (variables.size() > VariableSql.MAX_COUNT) {
      retire();
    }
  }

  /** Counts the connection as one that a session keeps until it closes it. */
  public void markReserved() {
    pool.addReservation(this);
  }

  /** Makes the pool close the connection when it is released. */
  public void retire() {
    isReusable = false;
  }

  public boolean hasUnknownState() {
    return hasUnknownState;
  }

  /** While it has such state, as a trigger can leave, no other client gets the connection. */
  public void setUnknownState(boolean isPresent) {
    hasUnknownState = isPresent;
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
    return statements.findPin(key);
  }

  /** Records the {@link Pin#version} of the pin of {@code key}, if that still exists. */
  public void setPinVersion(Pin.Key key, Fingerprint version) {
    Pin pin = findPin(key);
    if (pin != null) {
      statements.putPin(key, pin.withVersion(version));
    }
  }

  /** Removes the {@link Pin#unreadSet} of {@code pin}, which is that of {@code key}. */
  public void markPinRead(Pin.Key key, Pin pin) {
    statements.putPin(key, pin.withoutUnreadSet());
  }

  /** Returns whether a table or a placement rule on which {@code pin} depends has changed. */
  public boolean isOutdated(Pin pin) {
    return !pin.sideEffects().isCurrent(getDatabase().history)
        || (pin.ruleVersion() != Pin.NO_RULES
            && pin.ruleVersion() != pool.sideEffects.getRuleVersion());
  }

  public void discardPin(Pin.Key key) {
    statements.remove(key);
  }

  /**
   * Prepares a sentinel, and then reads the definition that it protects.
   *
   * @param keptPinCount how many of the most recently used pins the caller still needs
   */
  public void pinTable(
      Pin.Key key, int keptPinCount, @Nullable PinSuffix suffix, PinListener listener) {
    discardPin(key);
    pool.statements.makeRoom(statements, keptPinCount);
    new PinAttempt(this, key, keptPinCount, listener).start(suffix);
  }

  public @Nullable PreparedSql findStatement(byte[] sql) {
    return statements.findStatement(sql);
  }

  /**
   * Prepares {@code sql} afresh, so that the reply describes the tables as they are now. A
   * statement that this connection already has for it is kept.
   */
  public void prepareStatement(byte[] sql, int keptPinCount, Consumer<Reply> onReply) {
    pool.statements.makeRoom(statements, keptPinCount);
    channel.sendPrepare(
        sql,
        reply -> {
          if (tryMakeRoomAfter(
              reply, keptPinCount, () -> prepareStatement(sql, keptPinCount, onReply))) {
            return;
          }
          if (reply.findFailure() == null && findStatement(sql) == null) {
            statements.putStatement(sql, new PreparedSql(reply, false, 0));
          } else if (reply.findFailure() == null) {
            channel.sendCloseStatement(reply.getStatementId());
          }
          onReply.accept(reply);
        });
    channel.flush();
  }

  /**
   * Replaces {@code current} by the form of {@code sql} that is its own sentinel, or by the plain
   * one. After a failure, the statement is not prepared.
   */
  public void replaceStatement(
      byte[] sql, PreparedSql current, boolean isSentinel, Runnable onDone) {
    if (isSentinel) {
      channel.sendRequiredQuery(
          "SET sql_mode = CONCAT(" + Pin.SQL_MODE + ", '," + facts.sqlMode() + "')");
    }
    statements.removeStatement(sql);
    channel.sendPrepare(
        isSentinel ? PreparedSql.formatSentinel(sql) : sql,
        reply -> {
          if (reply.findFailure() == null) {
            statements.putStatement(
                sql, new PreparedSql(reply, isSentinel, current.replacementCount + 1));
          } else if (isSentinel) {
            replaceStatement(sql, current, false, onDone);
            return;
          }
          onDone.run();
        });
    if (isSentinel) {
      channel.sendRequiredQuery("SET sql_mode = '" + facts.sqlMode() + "'");
    }
    channel.flush();
  }

  boolean isReusable() {
    return isReusable && !hasUnknownState && channel.isOpen();
  }

  SessionSetup.Facts getFacts() {
    return facts;
  }

  /** Returns whether MySQL had no prepared statement left, and {@code retry} will be called. */
  boolean tryMakeRoomAfter(Reply preparation, int keptPinCount, Runnable retry) {
    return preparation.hasError(MysqlException.TOO_MANY_PREPARED_STATEMENTS)
        && !pool.isSpare(this)
        && pool.statements.tryShrink(statements, keptPinCount, retry);
  }

  private static String getName(String assignment) {
    return assignment.substring(0, assignment.indexOf('=')).strip();
  }
}
