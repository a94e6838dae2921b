package io.schemalog.binlog.change;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.copy.CopyControl;
import io.schemalog.binlog.copy.CopyObstacles;
import io.schemalog.binlog.copy.CopyPlan;
import io.schemalog.binlog.copy.CopyRecord;
import io.schemalog.binlog.copy.CopyTool;
import io.schemalog.binlog.copy.CopyVerifier;
import io.schemalog.binlog.copy.ShadowTable;
import io.schemalog.binlog.copy.ShadowTable.Phase;
import io.schemalog.binlog.copy.ShadowTable.Progress;
import io.schemalog.binlog.copy.TableLock;
import io.schemalog.binlog.event.CutOver;
import io.schemalog.binlog.schema.ShownTexts;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.CopyMode;
import io.schemalog.protocol.control.CopyOptions;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.sql.ddl.MysqlSettings;
import io.schemalog.sql.ddl.render.SqlText;
import io.schemalog.sql.ddl.text.TableText;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one statement of a rollout through a {@link ShadowTable}. Only the cut-over is an attempt in
 * the sense of {@link BatchRun}; every earlier step can be repeated, or be continued by another
 * leader or on another primary. Confined to one thread. See journal/online-table-copies.md.
 */
final class OnlineCopy {
  static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration SAVING_POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(10);

  /** MySQL refreshes {@code innodb_trx} only after 100 ms without a reader. */
  private static final Duration TRANSACTION_POLL_INTERVAL = Duration.ofMillis(200);

  /** With one of these, MySQL converts the times that it would otherwise copy as bytes. */
  private static final Set<String> DATE_MODES =
      Set.of("ALLOW_INVALID_DATES", "NO_ZERO_DATE", "NO_ZERO_IN_DATE", "TRADITIONAL", "");

  /** The change has an outcome, so that its copy must not continue. */
  static final class StoppedException extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private final transient ChangeOutcome outcome;

    private StoppedException(ChangeOutcome outcome) {
      super(outcome.toString());
      this.outcome = outcome;
    }

    ChangeOutcome getOutcome() {
      return outcome;
    }
  }

  private final MysqlShard shard;
  private final TopologyMonitor monitor;
  private final AttemptLog log;
  private final CopyTool tool;
  private final ControlRequest.ApplySchemaChanges request;
  private final SchemaChange change;
  private final CopyPlan plan;
  private final String cause;
  private final Consumer<String> reporter;

  /** By server, the open transactions whose read views may precede the complete copy. */
  private @Nullable Map<Integer, List<List<String>>> olderTransactions;

  /** {@code cause} is why MySQL would block writes, and {@code reporter} gets the progress. */
  OnlineCopy(
      MysqlShard shard,
      TopologyMonitor monitor,
      AttemptLog log,
      CopyTool tool,
      ControlRequest.ApplySchemaChanges request,
      SchemaChange change,
      CopyPlan plan,
      String cause,
      Consumer<String> reporter) {
    this.shard = shard;
    this.monitor = monitor;
    this.log = log;
    this.tool = tool;
    this.request = request;
    this.change = change;
    this.plan = plan;
    this.cause = cause;
    this.reporter = reporter;
  }

  /**
   * Returns once the copy is verified. {@code primary} is of no other use afterwards.
   *
   * @param lockFailureCount as in {@link TableLock#runLocked}
   * @throws io.schemalog.catalog.SqlException if the copy is impossible, or differs
   */
  void prepareCopy(PrimarySession primary, int lockFailureCount)
      throws SQLException, InterruptedException {
    MysqlSession session = primary.getSession();
    primary.extendTimeout(STATEMENT_TIMEOUT);
    reportProgress("preparing");
    requireNoObstacle(session);
    String inputHash = hashInputs(session);
    session.execute(
        "SET sql_mode = '%s', time_zone = %s"
            .formatted(formatSqlMode(), SqlText.quoteString(getTimeZone())));
    ShadowTable.lockDatabases(session, shard.getDatabase());
    ShadowTable shadow = findShadow(session, inputHash);
    if (shadow == null) {
      shadow = createShadow(primary, inputHash, lockFailureCount);
    }
    if (requireNonNull(shadow.findProgress()).phase() == Phase.CREATED) {
      startCapture(primary, shadow, lockFailureCount);
    }
    shadow.unlockDatabases();

    Control control = new Control(primary, shadow);
    Progress progress = requireNonNull(shadow.findProgress());
    Progress verified = new Progress(Phase.VERIFIED, 0, primary.getUuid());
    if (!progress.equals(verified)) {
      olderTransactions = null;
      CopyVerifier verifier = new CopyVerifier(shadow, primary.getConnector(), control);
      long rowCount = verifier.countRows();
      if (progress.phase() == Phase.COPYING) {
        copyRows(primary, shadow, progress, rowCount, control);
        shadow.saveProgress(new Progress(Phase.VERIFYING, 0, ""));
      }
      verifier.verifyRows(rowCount);
      shadow.saveProgress(verified);
    }
    shadow.requireNoViolation();
    if (request.copyOptions().mode() == CopyMode.POSTPONED) {
      throw new StoppedException(new ChangeOutcome.Postponed());
    }
    var _ = session.queryRows("ANALYZE TABLE " + shadow.formatName());
    waitForOlderTransactions(session, control);
    reportProgress("cutting over");
  }

  /** Replaces the table with its copy. {@code primary} has excluded other DDL. */
  void cutOver(PrimarySession primary, int lockFailureCount)
      throws SQLException, InterruptedException {
    MysqlSession session = primary.getSession();
    requireNoObstacle(session);
    ShadowTable shadow = findShadow(session, hashInputs(session));
    if (shadow == null || requireNonNull(shadow.findProgress()).phase() != Phase.VERIFIED) {
      throw new SQLTransientException("table " + plan.table() + " has changed during its copy");
    }
    Map<String, String> variables = request.sessionVariables();
    String sql =
        CutOver.formatStatement(
            shadow.formatRenames(),
            plan.sql(),
            new MysqlSettings(variables, new TreeMap<>()).hasExplicitTimestampDefaults(),
            getTimeZone());
    session.execute("SET sql_mode = '%s'".formatted(formatSqlMode()));
    TableLock.runLocked(
        session,
        primary.getConnector(),
        shadow.listLockedTables(),
        lockFailureCount,
        () -> {
          shadow.requireNoViolation();
          shadow.copyAutoIncrement();
          tool.finishCapture(shadow);
          new DdlSession(session).executeWithVariables(sql, variables);
        });
  }

  private void requireNoObstacle(MysqlSession session) throws SQLException {
    new CopyObstacles(session, shard.getDatabase(), tool)
        .requireNone(plan, cause, plan.table(), shard.getDatabase());
  }

  /** A version also covers {@code TRUNCATE}, and the text what no history has. */
  private String hashInputs(MysqlSession session) throws SQLException {
    return TableText.computeHash(
        List.of(
                change.changeId(),
                change.tables().stream().map(table -> table.expectedIndex()).toList(),
                plan.sql(),
                plan.lossConditions(),
                new TreeMap<>(request.sessionVariables()),
                new ShownTexts(session, shard.getDatabase()).readTexts(List.of(plan.table())))
            .toString());
  }

  /** Returns the rollout's copy, unless it has other inputs or may have missed a write. */
  private @Nullable ShadowTable findShadow(MysqlSession session, String inputHash)
      throws SQLException, InterruptedException {
    CopyRecord record = log.mapCopies().get(change.rolloutId());
    if (record == null || !record.inputHash().equals(inputHash)) {
      return null;
    }
    ShadowTable shadow = new ShadowTable(session, shard.getDatabase(), plan, record.token());
    Progress progress = shadow.findProgress();
    return progress != null
            && (progress.phase() == Phase.CREATED
                ? !shadow.hasTriggers()
                : tool.isCapturing(shadow))
        ? shadow
        : null;
  }

  private ShadowTable createShadow(PrimarySession primary, String inputHash, int lockFailureCount)
      throws SQLException, InterruptedException {
    MysqlSession session = primary.getSession();
    String token = UUID.randomUUID().toString().substring(0, 8);
    stopOnOutcome(
        log.startCopy(
            change,
            request.epoch(),
            new CopyRecord(
                change.changeId(),
                token,
                inputHash,
                cause,
                List.of(plan.table(), plan.newName()))));
    ShadowTable shadow = new ShadowTable(session, shard.getDatabase(), plan, token);
    if (shadow.hasTriggers()) {
      TableLock.runLocked(
          session,
          primary.getConnector(),
          List.of(shadow.formatSource()),
          lockFailureCount,
          shadow::dropTriggers);
    }
    shadow.createEmptyCopy(cause);
    new DdlSession(session)
        .executeWithVariables(
            new ScratchStatements(shard.getDatabase()).rewriteStatement(plan.sql()),
            request.sessionVariables());
    shadow.createProgress();
    return shadow;
  }

  private void startCapture(PrimarySession primary, ShadowTable shadow, int lockFailureCount)
      throws SQLException {
    TableLock.runLocked(
        primary.getSession(),
        primary.getConnector(),
        shadow.listLockedTables(),
        lockFailureCount,
        () -> tool.startCapture(shadow));
    shadow.saveProgress(new Progress(Phase.COPYING, 0, ""));
  }

  private void copyRows(
      PrimarySession primary,
      ShadowTable shadow,
      Progress start,
      long estimatedCount,
      Control control)
      throws SQLException, InterruptedException {
    tool.copyRows(
        shadow,
        new CopyTool.Server(primary.getAddress(), primary.getUuid(), shard.readLogin()),
        start.position(),
        control,
        new CopyTool.ChunkListener() {
          private long copiedCount = start.rowCount();
          private Deadline nextSave = Deadline.after(CHECK_INTERVAL);

          @Override
          public void acceptChunk(long rowCount, String position)
              throws SQLException, InterruptedException {
            copiedCount += rowCount;
            if (nextSave.hasPassed()) {
              nextSave = Deadline.after(CHECK_INTERVAL);
              shadow.saveProgress(new Progress(Phase.COPYING, copiedCount, position));
            }
            control.waitToContinue(
                "copying, %d%% (%d of about %d rows)"
                    .formatted(
                        Math.min(99, 100 * copiedCount / estimatedCount),
                        copiedCount,
                        Math.max(copiedCount, estimatedCount)));
            control.waitUntilSaved();
          }
        });
  }

  /**
   * After the cut-over, such a transaction would read the copy as it was then, without an error.
   */
  private void waitForOlderTransactions(MysqlSession session, Control control)
      throws SQLException, InterruptedException {
    Map<Integer, List<List<String>>> older = olderTransactions;
    if (older == null) {
      older = new HashMap<>();
      for (int server : control.gate.waitForReplicas(session.queryExecutedSet(), control)) {
        older.put(server, listTransactions(server));
      }
      olderTransactions = older;
    }
    for (Map.Entry<Integer, List<List<String>>> server : older.entrySet()) {
      while (!server.getValue().isEmpty()) {
        reporter.accept(
            "the cut-over of table %s waits for the transaction of connection %s on %s, which began before the copy was complete"
                .formatted(
                    plan.table(),
                    server.getValue().getFirst().getFirst(),
                    shard.getAddress(server.getKey())));
        control.checkRunning();
        Thread.sleep(TRANSACTION_POLL_INTERVAL);
        server.setValue(
            listTransactions(server.getKey()).stream()
                .filter(server.getValue()::contains)
                .toList());
      }
    }
  }

  /** A replica that does not answer has none. */
  private List<List<String>> listTransactions(int server) throws SQLException {
    if (server != monitor.getSource() && monitor.getTopology().findState(server) == null) {
      return List.of();
    }
    try (MysqlSession session =
        new MysqlSession(shard.getConnector(server, PrimarySession.SERVER_TIMEOUT))) {
      return session.queryRows(
          "SELECT trx_mysql_thread_id, trx_started FROM information_schema.innodb_trx WHERE trx_mysql_thread_id <> 0 AND trx_isolation_level IN ('REPEATABLE READ', 'SERIALIZABLE')");
    }
  }

  private String formatSqlMode() {
    return Stream.of(request.sessionVariables().getOrDefault("sql_mode", "").split(",", -1))
        .filter(mode -> !DATE_MODES.contains(mode))
        .reduce("STRICT_ALL_TABLES,NO_AUTO_VALUE_ON_ZERO", (list, mode) -> list + "," + mode);
  }

  private String getTimeZone() {
    return request.sessionVariables().getOrDefault(MysqlSettings.TIME_ZONE, "+00:00");
  }

  private void reportProgress(String progress) {
    reporter.accept(CopyOptions.PROGRESS_PREFIX + plan.table() + ": " + progress);
  }

  private static void stopOnOutcome(Optional<ChangeOutcome> outcome) {
    if (outcome.isPresent()) {
      throw new StoppedException(outcome.get());
    }
  }

  /** Stops the copy after a fence, other DDL, a failover or a failed write. */
  private final class Control implements CopyControl {
    private final PrimarySession primary;
    private final ShadowTable shadow;
    private final ReplicaGate gate =
        new ReplicaGate(shard, monitor, request.copyOptions().maxReplicaLag());
    private String progress = "";
    private Deadline nextCheck = Deadline.after(Duration.ZERO);

    private Control(PrimarySession primary, ShadowTable shadow) {
      this.primary = primary;
      this.shadow = shadow;
    }

    @Override
    public void checkRunning() throws SQLException, InterruptedException {
      stopOnOutcome(log.findOutcome(change, request.epoch()));
      primary.requireCurrent();
      if (nextCheck.hasPassed()) {
        nextCheck = Deadline.after(CHECK_INTERVAL);
        // This also keeps the connection within its wait_timeout.
        shadow.requireNoViolation();
      }
    }

    /**
     * A router's write waits for a replica, which must therefore not be behind by several chunks.
     */
    private void waitUntilSaved() throws SQLException, InterruptedException {
      GtidSet executed = primary.getSession().queryExecutedSet();
      Deadline reportTime = Deadline.after(CHECK_INTERVAL);
      while (log.applied().get().state() == null
          || !log.applied().get().getSavedSet().containsAll(executed)) {
        if (reportTime.hasPassed()) {
          reportProgress(progress + "; throttled, since the last chunk is not saved yet");
        }
        checkRunning();
        Thread.sleep(SAVING_POLL_INTERVAL);
      }
    }

    @Override
    public void waitToContinue(String newProgress) throws SQLException, InterruptedException {
      progress = newProgress;
      while (true) {
        checkRunning();
        String lag = gate.findLag();
        reportProgress(lag == null ? progress : progress + "; throttled, since " + lag);
        if (lag == null) {
          return;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }
}
