package io.schemalog.binlog.change;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;

import io.schemalog.agent.log.LogRecord.StatementAttempt;
import io.schemalog.binlog.copy.NonBlockingDdl;
import io.schemalog.binlog.copy.TableLock;
import io.schemalog.binlog.schema.ShownTexts;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.ServerRequirements;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.StatementTexts;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.sql.ddl.AliasComment;
import io.schemalog.sql.ddl.MysqlSettings;
import io.schemalog.sql.ddl.ZonedDefaults;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.revert.ImplicitIndexes;
import io.schemalog.sql.revert.Revert;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Executes the statements of one request in order, up to the first that is refused. Only one run at
 * a time exists for a rollout. Confined to its own thread, except for {@link #getWaitReason}.
 *
 * <p>Each execution is an <em>attempt</em>, which the shard's log has before MySQL gets the
 * statement. An attempt ends once its connection is gone or its server is replaced, and the log
 * then has all transactions of the primary. So the log has the statement, or never will, and only
 * then is it executed again. See journal/rollouts-on-mysql.md.
 */
final class BatchRun {
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(200);
  private static final Duration RUNNING_POLL_INTERVAL = Duration.ofMillis(20);

  /** A lock wait of 1 s, after little work. */
  private static final Duration MAX_SHORT_ATTEMPT_DURATION = Duration.ofMillis(1500);

  private static final int MAX_BACKOFF_EXPONENT = 3;

  /**
   * One attempt in this many waits a whole second for a metadata lock, which a table needs if its
   * transactions always overlap.
   */
  private static final int FULL_LOCK_WAIT_PERIOD = 4;

  static final int LOCK_WAIT_TIMEOUT_ERROR = 1205;
  private static final int DEADLOCK_ERROR = 1213;

  /** A shutdown, a read-only server (two), a killed session and an idle one. */
  private static final Set<Integer> CONNECTION_ERRORS =
      Set.of(1053, 1203, 1226, 1290, 1836, 3169, 4031);

  static final Set<Integer> PRIVILEGE_ERRORS = Set.of(1044, 1142, 1227);

  /** Sends the statement of an attempt that the log has. */
  private interface Execution {
    void execute(StatementAttempt attempt) throws SQLException, InterruptedException;
  }

  private final MysqlShard shard;
  private final TopologyMonitor monitor;
  private final AttemptLog log;
  private final CopySelector copies;
  private final String rolloutId;
  private final ControlRequest.ApplySchemaChanges request;
  private final List<SchemaChange> changes;

  /** By change id. */
  private final Map<String, ChangeOutcome> outcomes = new HashMap<>();

  /** The UUID of the server that has executed each change since the last {@link #endAttempts}. */
  private final Map<String, String> executingServers = new HashMap<>();

  private int lockFailureCount;

  /**
   * The table of a long statement that has timed out at its last lock. It is repeated only once the
   * transactions that hold the table have ended.
   */
  private @Nullable String discardedTable;

  private volatile String waitReason = "MySQL has not answered yet";

  BatchRun(
      MysqlShard shard,
      TopologyMonitor monitor,
      AttemptLog log,
      CopySelector copies,
      String rolloutId,
      ControlRequest.ApplySchemaChanges request,
      List<SchemaChange> changes) {
    this.shard = shard;
    this.monitor = monitor;
    this.log = log;
    this.copies = copies;
    this.rolloutId = rolloutId;
    this.request = request;
    this.changes = changes;
  }

  String getWaitReason() {
    return waitReason;
  }

  /** Returns the outcomes by change id, once the rollout has no open attempt. */
  Map<String, ChangeOutcome> executeChanges() throws InterruptedException {
    Duration delay = Duration.ZERO;
    while (true) {
      String cause = waitReason;
      if (!log.applied().get().attempts().listOpen(rolloutId).isEmpty()) {
        recordOutcomes(endAttempts());
      }
      List<SchemaChange> remaining = listRemaining();
      copies.discardEndedCopy(outcomes);
      if (remaining.isEmpty()) {
        return outcomes;
      }
      waitReason = cause;
      Thread.sleep(delay);
      delay = executeUntilFailure(remaining);
    }
  }

  private List<SchemaChange> listRemaining() {
    List<SchemaChange> remaining = new ArrayList<>();
    for (SchemaChange change : changes) {
      switch (outcomes.get(change.changeId())) {
        case null -> remaining.add(change);
        case ChangeOutcome.Saved _, ChangeOutcome.NoEffect _ -> {}
        default -> {
          return remaining;
        }
      }
    }
    return remaining;
  }

  /** Returns the delay before the next attempt. */
  private Duration executeUntilFailure(List<SchemaChange> remaining) throws InterruptedException {
    String firstServer = null;
    for (SchemaChange change : remaining) {
      try (PrimarySession primary = new PrimarySession(shard, monitor)) {
        if (firstServer == null) {
          firstServer = primary.getUuid();
          waitUntilSaved(primary);
        } else if (!firstServer.equals(primary.getUuid())) {
          // The failover may have lost the statements before this one.
          break;
        }
        Optional<ChangeOutcome> outcome = executeStatement(primary, change);
        outcome.ifPresent(known -> outcomes.put(change.changeId(), known));
        if (outcome.isPresent() && !(outcome.get() instanceof ChangeOutcome.Saved)) {
          break;
        }
        lockFailureCount = 0;
      } catch (SQLException failure) {
        return handleFailure(change, failure);
      }
    }
    return Duration.ZERO;
  }

  private Optional<ChangeOutcome> executeStatement(PrimarySession primary, SchemaChange change)
      throws SQLException, InterruptedException {
    String sql =
        AliasComment.formatPrefix(change, log.getHistory().catalog()::find)
            + formatStatement(change);
    OnlineCopy copy = copies.findCopy(change, sql, progress -> waitReason = progress);
    if (copy != null) {
      return executeCopy(primary, change, copy);
    }
    if (discardedTable != null) {
      TableLock.runLocked(
          primary.getSession(),
          primary.getConnector(),
          List.of(quoteIdentifier(shard.getDatabase()) + "." + quoteIdentifier(discardedTable)),
          lockFailureCount,
          () -> {});
    }
    String restrictedSql = copies.restrictLock(primary.getSession(), change, sql);
    try {
      discardedTable = null;
      return executeAsAccount(primary, change, restrictedSql);
    } catch (SQLException failure) {
      if (restrictedSql.equals(sql) || !NonBlockingDdl.isRefusal(failure)) {
        throw failure;
      }
      // MySQL has checked the account's privileges first, so the cluster's account may copy.
      copies.markRefused(change, failure);
      throw new SQLTransientException("preparing an online copy", failure);
    }
  }

  /** A client's statement runs with the privileges of its account. */
  private Optional<ChangeOutcome> executeAsAccount(
      PrimarySession primary, SchemaChange change, String sql)
      throws SQLException, InterruptedException {
    String account = findAccount();
    try (PrimarySession client = account == null ? null : new PrimarySession(primary, account)) {
      PrimarySession session = client == null ? primary : client;
      return executeChange(
          session,
          change,
          Revert.isUndo(change.changeId()) || request.requiresExactValues(),
          attempt -> executeAttempt(session, attempt, change, sql));
    }
  }

  private Optional<ChangeOutcome> executeCopy(
      PrimarySession primary, SchemaChange change, OnlineCopy copy)
      throws SQLException, InterruptedException {
    try {
      copy.prepareCopy(primary, lockFailureCount);
    } catch (OnlineCopy.StoppedException stop) {
      return Optional.of(stop.getOutcome());
    } catch (SqlException | SQLException failure) {
      // The cleanup after a cancellation, and other DDL, fail the copy's statements.
      Optional<ChangeOutcome> outcome = log.findOutcome(change, request.epoch());
      if (outcome.isEmpty() && failure instanceof SQLException error) {
        throw error;
      }
      return outcome.or(() -> Optional.of(new ChangeOutcome.Rejected((SqlException) failure)));
    }
    try (PrimarySession cutOver = new PrimarySession(shard, monitor)) {
      if (!cutOver.getUuid().equals(primary.getUuid())) {
        throw new SQLTransientException(primary.getAddress() + " is no longer the primary");
      }
      return executeChange(
          cutOver,
          change,
          /* locksDefinitions= */ true,
          _ -> copy.cutOver(cutOver, lockFailureCount));
    }
  }

  private @Nullable String findAccount() {
    return request.sessionVariables().get(MysqlSettings.ACCOUNT);
  }

  /** Returns nothing if MySQL has executed {@code change}. */
  private Optional<ChangeOutcome> executeChange(
      PrimarySession primary, SchemaChange change, boolean locksDefinitions, Execution execution)
      throws SQLException, InterruptedException {
    primary.useDatabase();
    if (locksDefinitions) {
      // The text is derived from or checked against the definitions, so no other DDL may precede
      // it.
      waitReason = "waiting for other DDL on " + primary.getAddress() + ", and for its replicas";
      primary.lockDefinitions(log.applied());
    }
    StatementAttempt attempt = primary.createAttempt(rolloutId, change);
    Optional<ChangeOutcome> outcome = log.startAttempt(change, request.epoch(), attempt);
    if (outcome.isPresent()) {
      return outcome;
    }
    waitReason = "%s is executing %s".formatted(primary.getAddress(), abbreviate(change));
    TextRecorder recorder =
        new TextRecorder(new ShownTexts(primary.getSession(), shard.getDatabase()), change);
    StatementTexts texts = recorder.readBefore();
    if (texts != null && !texts.before().isEmpty()) {
      log.storeTexts(change, texts);
    }
    try (FailoverKill _ = primary.prepareFailoverKill(attempt)) {
      checkChange(primary, change);
      execution.execute(attempt);
    } catch (SqlException refusal) {
      return Optional.of(new ChangeOutcome.Rejected(refusal));
    }
    executingServers.put(change.changeId(), primary.getUuid());
    if (texts != null) {
      try {
        primary.extendTimeout(Duration.ZERO);
        log.storeTexts(change, recorder.readAfter(texts));
      } catch (SQLException _) {
        // The statement has run. A revert refuses what it cannot tell without this text.
      }
    }
    return Optional.empty();
  }

  private void checkChange(PrimarySession primary, SchemaChange change)
      throws SQLException, InterruptedException {
    ReleaseCheck.checkChange(primary.getSession().getVersion(), change);
    shard.checkDatabases(change.ddl());
    RenameCheck.checkChange(primary.getSession(), log.getHistory(), change);
    if (request.requiresExactValues() && Revert.isUndo(change.changeId())) {
      SchemaHistory history = log.getHistory();
      List<SchemaChange> remaining =
          changes.stream()
              .skip(changes.indexOf(change))
              .filter(undo -> ChangeValidator.isCurrentUndo(history, undo))
              .toList();
      new DependentObjects(primary.getSession(), shard.getDatabase())
          .createUndoCheck(history, remaining)
          .checkChange(change);
    }
  }

  private void executeAttempt(
      PrimarySession primary, StatementAttempt attempt, SchemaChange change, String sql)
      throws SQLException, InterruptedException {
    ValueCheck check =
        request.requiresExactValues() && Revert.isUndo(change.changeId())
            ? new ValueCheck(log.getHistory(), log.getRolloutArchive(), change)
            : null;
    boolean locksTable = check != null && check.needsLock();
    AttemptWatchdog watchdog =
        primary.watchAttempt(
            attempt,
            new AttemptWatchdog.Limits(
                (lockFailureCount + 1) % FULL_LOCK_WAIT_PERIOD != 0,
                locksTable ? ValueCheck.LOCK_TIMEOUT : null));
    Deadline shortAttempt = Deadline.after(MAX_SHORT_ATTEMPT_DURATION);
    try (watchdog) {
      if (check != null && locksTable) {
        check.lockAndCheck(primary.getSession());
      }

      if ("0".equals(request.sessionVariables().get(MysqlSettings.FOREIGN_KEY_CHECKS))
          || (Revert.isUndo(change.changeId())
              && ImplicitIndexes.skipsForeignKeyChecks(change.ddl()))) {
        primary.getSession().execute("SET foreign_key_checks = OFF");
      }
      new DdlSession(primary.getSession()).executeWithVariables(sql, request.sessionVariables());
    } catch (SQLException failure) {
      if (failure.getErrorCode() == LOCK_WAIT_TIMEOUT_ERROR
          && shortAttempt.hasPassed()
          && DdlParser.parseStatement(sql) instanceof DdlStatement.AlterTable alter) {
        discardedTable = alter.table().name();
      }
      switch (watchdog.getKillReason()) {
        case TIMEOUT -> throw ValueCheck.createTimeoutError();
        case METADATA_LOCK -> throw new SQLException("", "HY000", LOCK_WAIT_TIMEOUT_ERROR, failure);
        case null -> throw failure;
      }
    }
  }

  /** The text of a revert has its TIMESTAMP defaults in UTC. */
  private static String formatStatement(SchemaChange change) {
    String sql = change.ddl();
    for (TableChange table :
        Revert.isUndo(change.changeId()) ? change.tables() : List.<TableChange>of()) {
      sql =
          switch (table) {
            case TableChange.Create create -> ZonedDefaults.addOffsets(sql, create.definition());
            case TableChange.Alter alter -> ZonedDefaults.addOffsets(sql, alter.definition());
            case TableChange.Drop _ -> sql;
          };
    }
    return sql;
  }

  private Duration handleFailure(SchemaChange change, SQLException failure) {
    int number = failure.getErrorCode();
    String message = TopologyMonitor.describeFailure(failure);
    if (number == LOCK_WAIT_TIMEOUT_ERROR || number == DEADLOCK_ERROR) {
      waitReason =
          "an open transaction, other DDL or a backup holds a metadata lock that is needed for "
              + abbreviate(change);
      return Duration.ofSeconds(1L << Math.min(lockFailureCount++, MAX_BACKOFF_EXPONENT));
    } else if (isConnectionFailure(failure) || CONNECTION_ERRORS.contains(number)) {
      waitReason = message;
      return RECONNECT_DELAY;
    }
    String grants =
        PRIVILEGE_ERRORS.contains(number) && findAccount() == null ? describeMissingGrants() : "";
    outcomes.put(
        change.changeId(),
        new ChangeOutcome.Rejected(
            new SqlException(
                SqlError.ROLLOUT_STOPPED, "MySQL error " + number + ": " + message + grants)));
    return Duration.ZERO;
  }

  private String describeMissingGrants() {
    try (PrimarySession primary = new PrimarySession(shard, monitor)) {
      return ServerRequirements.findRolloutGrants(primary.getSession(), shard.getDatabase())
          .stream()
          .map(grant -> "; run " + grant)
          .reduce("", String::concat);
    } catch (SQLException _) {
      return "";
    }
  }

  /** Returns the UUID of the primary, all of whose transactions the log then has. */
  private String endAttempts() throws InterruptedException {
    while (true) {
      try (PrimarySession primary = new PrimarySession(shard, monitor)) {
        // A run sends its next statement only when the previous one has returned.
        StatementAttempt last = log.applied().get().attempts().listOpen(rolloutId).getLast();
        primary.killOnFormerPrimary(last);
        while (primary.isRunning(last)) {
          waitReason =
              "%s is executing a statement of the rollout, in connection %d"
                  .formatted(primary.getAddress(), last.connectionId());
          Thread.sleep(RUNNING_POLL_INTERVAL);
        }
        waitUntilSaved(primary);
        log.endAttempts(rolloutId);
        return primary.getUuid();
      } catch (SQLException failure) {
        waitReason = TopologyMonitor.describeFailure(failure);
        Thread.sleep(RECONNECT_DELAY);
      }
    }
  }

  /**
   * A statement that the log lacks had no effect, unless a failover or a resynchronization may have
   * lost it.
   */
  private void recordOutcomes(String primaryUuid) throws InterruptedException {
    for (SchemaChange change : changes) {
      Optional<ChangeOutcome> saved = log.findSaved(change);
      String server = executingServers.remove(change.changeId());
      SqlException unknownOutcome =
          log.applied().get().attempts().findUnknownOutcome(change.changeId());
      if (saved.isPresent()) {
        outcomes.put(change.changeId(), saved.get());
      } else if (unknownOutcome != null) {
        outcomes.put(change.changeId(), new ChangeOutcome.Rejected(unknownOutcome));
      } else if (primaryUuid.equals(server)) {
        outcomes.put(change.changeId(), new ChangeOutcome.NoEffect());
      } else if (server != null) {
        // A later statement may have failed only on the lost primary.
        outcomes.values().removeIf(ChangeOutcome.Rejected.class::isInstance);
      }
    }
  }

  private void waitUntilSaved(PrimarySession primary) throws SQLException, InterruptedException {
    waitReason = "no MySQL replica has executed the last transactions of " + primary.getAddress();
    primary.waitUntilSaved(log.applied());
  }

  /** Returns whether a statement that has had {@code failure} may succeed later. */
  static boolean isTransient(SQLException failure) {
    int number = failure.getErrorCode();
    return number == LOCK_WAIT_TIMEOUT_ERROR
        || number == DEADLOCK_ERROR
        || isConnectionFailure(failure)
        || CONNECTION_ERRORS.contains(number);
  }

  private static boolean isConnectionFailure(SQLException failure) {
    String state = failure.getSQLState();
    return state == null ? failure instanceof SQLTransientException : state.startsWith("08");
  }

  private static String abbreviate(SchemaChange change) {
    return change.ddl().replaceAll("\\s+", " ").replaceFirst("^(.{100}).+", "$1...");
  }
}
