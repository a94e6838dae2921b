package io.schemalog.binlog.change;

import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.copy.CopyPlan;
import io.schemalog.binlog.copy.CopyRecord;
import io.schemalog.binlog.copy.CopyTool;
import io.schemalog.binlog.copy.NonBlockingDdl;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.CopyMode;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.revert.Revert;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides for a {@link BatchRun} how each statement runs: as written, with {@code LOCK=NONE}, or
 * through an {@link OnlineCopy} once MySQL has refused that. Confined to the run's thread.
 */
final class CopySelector {
  private final MysqlShard shard;
  private final TopologyMonitor monitor;
  private final AttemptLog log;
  private final CopyTool tool;
  private final CopyCleaner cleaner;
  private final String rolloutId;
  private final ControlRequest.ApplySchemaChanges request;

  // By change id.
  private final Map<String, String> refusalCauses = new HashMap<>();
  private final Map<String, OnlineCopy> copies = new HashMap<>();

  CopySelector(
      MysqlShard shard,
      TopologyMonitor monitor,
      AttemptLog log,
      CopyTool tool,
      CopyCleaner cleaner,
      String rolloutId,
      ControlRequest.ApplySchemaChanges request) {
    this.shard = shard;
    this.monitor = monitor;
    this.log = log;
    this.tool = tool;
    this.cleaner = cleaner;
    this.rolloutId = rolloutId;
    this.request = request;
  }

  /**
   * Returns the statement {@code sql} of {@code change} with {@code LOCK=NONE} if it needs that.
   */
  String restrictLock(MysqlSession session, SchemaChange change, String sql) throws SQLException {
    String nonBlockingSql =
        request.copyOptions().mode() == CopyMode.BLOCKING
            ? null
            : NonBlockingDdl.addLockClause(sql);
    return nonBlockingSql != null
            && NonBlockingDdl.isLarge(session, shard.getDatabase(), getAlter(change).sourceName())
        ? nonBlockingSql
        : sql;
  }

  /** Records that MySQL has refused the result of {@link #restrictLock}. */
  void markRefused(SchemaChange change, SQLException refusal) {
    refusalCauses.put(change.changeId(), NonBlockingDdl.describeRefusal(refusal));
  }

  /** Returns null unless MySQL has refused {@code sql}, in this run or an earlier one. */
  @Nullable OnlineCopy findCopy(SchemaChange change, String sql, Consumer<String> reporter)
      throws InterruptedException {
    String id = change.changeId();
    CopyRecord record = log.mapCopies().get(rolloutId);
    String cause =
        record != null && record.changeId().equals(id) ? record.cause() : refusalCauses.get(id);
    if (cause == null || log.findOutcome(change, request.epoch()).isPresent()) {
      return null;
    } else if (request.copyOptions().mode() == CopyMode.BLOCKING) {
      cleaner.discardCopy(rolloutId);
      return null;
    } else if (!copies.containsKey(id)) {
      copies.put(
          id,
          new OnlineCopy(
              shard,
              monitor,
              log,
              tool,
              request,
              change,
              createPlan(change, sql),
              cause,
              reporter));
    }
    return copies.get(id);
  }

  /** Discards the rollout's copy unless a later run can continue it. */
  void discardEndedCopy(Map<String, ChangeOutcome> outcomes) throws InterruptedException {
    CopyRecord record = log.mapCopies().get(rolloutId);
    switch (record == null ? null : outcomes.get(record.changeId())) {
      case null -> {}
      case ChangeOutcome.Fenced _, ChangeOutcome.Postponed _ -> {}
      default -> cleaner.discardCopy(rolloutId);
    }
  }

  private CopyPlan createPlan(SchemaChange change, String sql) throws InterruptedException {
    SchemaHistory history = log.getHistory();
    TableChange.Alter alter = getAlter(change);
    TableDefinition source = requireNonNull(history.catalog().find(alter.sourceName()));
    List<String> lossConditions =
        request.requiresExactValues() && Revert.isUndo(change.changeId())
            ? new ValueCheck(history, log.getRolloutArchive(), change)
                .listConditions(alter.sourceName())
            : List.of();
    return new CopyPlan(
        sql, alter.sourceName(), alter.name(), source, alter.definition(), lossConditions);
  }

  /** A statement without an effect on the definition still has the version that it expects. */
  private static TableChange.Alter getAlter(SchemaChange change) {
    String table =
        ((DdlStatement.AlterTable) DdlParser.parseStatement(change.ddl())).table().name();
    return change.tables().stream()
        .filter(TableChange.Alter.class::isInstance)
        .map(TableChange.Alter.class::cast)
        .filter(alter -> alter.sourceName().equalsIgnoreCase(table))
        .findFirst()
        .orElseThrow();
  }
}
