package io.schemalog.sql.revert;

import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.render.HistoryErrors;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The forward changes that undo what a rollout did to one shard, and keep what others have done.
 * Tables and columns are identified by id, never by name.
 *
 * @param changes to save in this order. Each expects the table versions that were checked, so the
 *     shard refuses it if any has changed since. Empty if there is a conflict or nothing to undo.
 * @param notes the data that the revert cannot bring back, or that it discards
 * @param conflicts what prevents the revert, each with the later change that is the reason
 */
public record Revert(List<Change> changes, List<String> notes, List<String> conflicts) {
  /**
   * One atomic change.
   *
   * @param changeId the same in every attempt; once it is saved, later plans omit the change
   * @param statements SQL with the same effect, for people and for stream readers
   */
  public record Change(String changeId, List<String> statements, List<TableChange> tables) {
    public SchemaChange toSchemaChange(@Nullable String revertRolloutId) {
      return new SchemaChange(changeId, String.join(";\n", statements), revertRolloutId, tables);
    }
  }

  /** Returns whether {@code changeId} is that of a {@link Change}. */
  public static boolean isUndo(String changeId) {
    return changeId.contains(TableTimeline.UNDO_MARKER);
  }

  /** Returns the constraints that the statement from {@code source} to {@code target} adds. */
  public static List<Constraint> listAddedConstraints(
      TableDefinition source, TableDefinition target) {
    return MysqlUndo.listMissing(target, source);
  }

  /** Returns a {@code retained} constraint of {@code target} as {@code source} has it. */
  public static Constraint findConstraint(
      TableDefinition source, TableDefinition target, Constraint retained) {
    return MysqlUndo.findConstraint(source, target, retained);
  }

  /**
   * Plans the revert of rollout {@code rolloutId}, which must have stopped.
   *
   * @param history all changes of the rollout and any later ones, oldest first. A missing later
   *     change can only turn a revert into a conflict, or leave a conflict's reason unnamed.
   * @param tables holds at least the existing tables among the names in {@code history}
   * @param now the value for existing rows of a restored column that defaults to the current time
   */
  public static Revert plan(
      String rolloutId,
      List<SavedChange> history,
      Map<String, TableVersion> tables,
      DdlRules rules,
      Instant now) {
    return plan(rolloutId, history, tables, rules, HistoryErrors.NONE, now);
  }

  /** Like the other overload, with a conflict for each of {@code errors} that it would restore. */
  public static Revert plan(
      String rolloutId,
      List<SavedChange> history,
      Map<String, TableVersion> tables,
      DdlRules rules,
      HistoryErrors errors,
      Instant now) {
    return new RevertPlanner(history, tables, rules, errors).planRevert(rolloutId, now);
  }
}
