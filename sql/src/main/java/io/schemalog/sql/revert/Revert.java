package io.schemalog.sql.revert;

import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.text.TargetText;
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
   * @param texts by table name, what MySQL must show once all changes of the revert have run
   */
  public record Change(
      String changeId,
      List<String> statements,
      List<TableChange> tables,
      Map<String, TargetText> texts) {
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
    return plan(rolloutId, history, tables, rules, null, now);
  }

  /** Like the other overload. On MySQL, the statements have only lines of {@code texts}. */
  public static Revert plan(
      String rolloutId,
      List<SavedChange> history,
      Map<String, TableVersion> tables,
      DdlRules rules,
      @Nullable ShardTexts texts,
      Instant now) {
    return new RevertPlanner(history, tables, rules, texts).planRevert(rolloutId, now);
  }
}
