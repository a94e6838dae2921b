package io.schemalog.binlog.change;

import io.schemalog.binlog.follow.AppliedSource;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.ServerRequirements;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.sql.ddl.MysqlSettings;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.revert.Revert;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Checks, without locks, that a shard can take changes, that a revert neither fails nor discards a
 * value, and that no row fails a client's statement.
 *
 * @param variables the session variables of the changes
 */
record ChangeValidator(
    MysqlShard shard,
    TopologyMonitor monitor,
    Supplier<AppliedSource> applied,
    Map<String, String> variables) {
  /** Outlasts a usual failover, and ends before the request times out. */
  static final Duration TIMEOUT = Duration.ofSeconds(8);

  static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** Blocks. Returns at least one outcome if the shard as a whole is refused. */
  List<ChangeOutcome> validateChanges(
      SchemaHistory history,
      RolloutArchive archive,
      List<SchemaChange> changes,
      boolean requiresExactValues) {
    Deadline deadline = Deadline.after(TIMEOUT);
    String problem = applied.get().stopReason();
    problem = problem == null ? null : "the shard is stopped: " + problem;
    while (problem == null) {
      try (PrimarySession primary = new PrimarySession(shard, monitor)) {
        List<String> grants =
            variables.containsKey(MysqlSettings.ACCOUNT)
                ? List.of()
                : ServerRequirements.findRolloutGrants(primary.getSession(), shard.getDatabase());
        if (grants.isEmpty()) {
          return checkRows(primary, history, archive, changes, requiresExactValues);
        }
        problem = "rollouts need more privileges: " + String.join("; ", grants);
      } catch (SQLException failure) {
        problem = deadline.hasPassed() ? TopologyMonitor.describeFailure(failure) : null;
        Futures.sleep(RETRY_DELAY);
      }
    }
    return rejectAll(changes, problem);
  }

  static List<ChangeOutcome> rejectAll(List<SchemaChange> changes, String problem) {
    return Collections.nCopies(
        Math.max(1, changes.size()),
        new ChangeOutcome.Rejected(new SqlException(SqlError.ROLLOUT_STOPPED, problem)));
  }

  /** The history has a name as MySQL stores it, so no other spelling can be checked. */
  private static void requireStoredNames(PrimarySession primary, SchemaChange change)
      throws SQLException {
    for (TableChange table : change.tables()) {
      if (!table.name().equals(TableName.foldCase(table.name()))
          && !primary.getSession().queryValue("SELECT @@lower_case_table_names").equals("0")) {
        throw new SqlException(
            SqlError.WRONG_TABLE_NAME,
            "with lower_case_table_names, table " + table.name() + " is tracked in lower case");
      }
    }
  }

  /** Other names that {@code change} expects to be free may be freed by an earlier change. */
  static boolean isCurrentUndo(SchemaHistory history, SchemaChange change) {
    return Revert.isUndo(change.changeId()) && isCurrent(history, change);
  }

  private static boolean isCurrent(SchemaHistory history, SchemaChange change) {
    return change.tables().stream()
        .allMatch(table -> {
          TableVersion current = history.findCurrent(table.name());
          return table.expectedIndex() == TableChange.ABSENT
              || (current != null && current.index() == table.expectedIndex());
        });
  }

  /** A change that is skipped here is still checked when it runs, as all are. */
  private List<ChangeOutcome> checkRows(
      PrimarySession primary,
      SchemaHistory history,
      RolloutArchive archive,
      List<SchemaChange> changes,
      boolean requiresExactValues)
      throws SQLException {
    primary.useDatabase();
    List<SchemaChange> undos =
        changes.stream().filter(change -> isCurrentUndo(history, change)).toList();
    FailureCheck failures = null;
    if (!undos.isEmpty()) {
      primary.extendTimeout(FailureCheck.SCAN_TIMEOUT);
      failures =
          new FailureCheck(
              primary.getSession(),
              primary.createInspector(),
              history,
              undos,
              !requiresExactValues);
    }
    DependentObjects.UndoCheck dependents =
        requiresExactValues && !undos.isEmpty()
            ? new DependentObjects(primary.getSession(), shard.getDatabase())
                .createUndoCheck(history, undos)
            : null;
    List<ChangeOutcome> outcomes = new ArrayList<>();
    for (SchemaChange change : changes) {
      try {
        requireStoredNames(primary, change);
        if (failures != null && isCurrentUndo(history, change)) {
          if (requiresExactValues) {
            new ValueCheck(history, archive, change).checkRows(primary.getSession());
          }
          failures.checkChange(change);
          if (dependents != null) {
            dependents.checkChange(change);
          }
        }
        if (!change.ddl().isEmpty()) {
          ReleaseCheck.checkChange(primary.getSession().getVersion(), change);
          shard.checkDatabases(change.ddl());
          checkRenames(primary, history, change);
          checkClientRows(primary, history, change);
        }
        outcomes.add(new ChangeOutcome.NoEffect());
      } catch (SqlException refusal) {
        outcomes.add(new ChangeOutcome.Rejected(refusal));
      }
    }
    return outcomes;
  }

  /** A client expects a statement that fails on one shard to change no other. */
  private void checkClientRows(PrimarySession primary, SchemaHistory history, SchemaChange change)
      throws SQLException {
    if (!variables.containsKey(MysqlSettings.ACCOUNT)
        || "0".equals(variables.get(MysqlSettings.FOREIGN_KEY_CHECKS))
        || shard.getSources().shards().size() == 1
        || !isCurrent(history, change)) {
      return;
    }
    primary.extendTimeout(FailureCheck.SCAN_TIMEOUT);
    try {
      new FailureCheck(
              primary.getSession(),
              primary.createInspector(),
              history,
              List.of(change),
              /* allowsBreaking= */ true)
          .checkChange(change);
    } catch (SqlException refusal) {
      throw new SqlException(refusal.error(), refusal.getMessage().replace(" restored ", " new "));
    } catch (SQLException failure) {
      // MySQL names the fault of a statement, such as an unknown parent table, when it runs.
      if (BatchRun.isTransient(failure)
          && failure.getErrorCode() != BatchRun.LOCK_WAIT_TIMEOUT_ERROR) {
        throw failure;
      }
    }
  }

  private static void checkRenames(
      PrimarySession primary, SchemaHistory history, SchemaChange change) throws SQLException {
    try {
      // FailureCheck knows which tracked foreign keys a revert drops first.
      RenameCheck.checkChange(
          primary.getSession(),
          history,
          change,
          /* includesTrackedChildren= */ !Revert.isUndo(change.changeId()));
    } catch (SQLException failure) {
      // The statement waits for that lock, and is checked once it is free.
      if (failure.getErrorCode() != BatchRun.LOCK_WAIT_TIMEOUT_ERROR) {
        throw failure;
      }
    }
  }
}
