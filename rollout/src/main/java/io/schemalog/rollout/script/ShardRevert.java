package io.schemalog.rollout.script;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.DataLoss;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.identity.ColumnAlignment;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.rollout.context.ResolutionLock;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.rollout.context.SupersededException;
import io.schemalog.sql.revert.Revert;
import io.schemalog.sql.revert.RevertTrial;
import io.schemalog.sql.revert.ShardTexts;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Undoes a rollout on one shard. Each change expects the table versions that it was planned
 * against, so the shard refuses it after any other change, and it is then planned again.
 */
public final class ShardRevert implements ShardTask {
  private static final int MAX_BATCH_CHANGES = 256;
  private static final Duration PENDING_POLL_INTERVAL = Duration.ofMillis(500);

  private final RolloutContext context;
  private final int shard;
  private final String revertedId;

  private final String rolloutId;
  private final long epoch;
  private final boolean allowBreaking;
  private final Set<List<String>> triedStatements = new HashSet<>();
  private Map<String, TableVersion> plannedTables = Map.of();
  private int savedCount;
  private boolean isPostponed;
  private @Nullable LogPosition finalPosition;

  public ShardRevert(
      RolloutContext context,
      int shard,
      String revertedId,
      String rolloutId,
      long epoch,
      boolean allowBreaking) {
    this.context = context;
    this.shard = shard;
    this.revertedId = revertedId;

    this.rolloutId = rolloutId;
    this.epoch = epoch;
    this.allowBreaking = allowBreaking;
  }

  public static ControlResponse.RolloutChanges fetchChanges(
      RolloutContext context, int shard, String rolloutId) {
    return context
        .control()
        .callLeader(
            shard,
            new ControlRequest.GetRolloutChanges(rolloutId),
            ControlResponse.RolloutChanges.class);
  }

  /** On MySQL, the statements have the lines that it showed before the rollout. */
  static Revert planRevert(
      RolloutContext context,
      int shard,
      String revertedId,
      ControlResponse.RolloutChanges history,
      ColumnAlignment alignment) {
    MysqlTexts mysql = new MysqlTexts(context.control(), shard);
    ShardTexts texts =
        context.followsMysql() && !history.changes().isEmpty()
            ? mysql.readForRevert(revertedId, history)
            : null;
    return ResolutionLock.callExclusively(() ->
        Revert.plan(
            revertedId,
            history.changes(),
            alignment.alignTables(history.current().tables()),
            context.createRules(Collation.SERVER_DEFAULT),
            texts,
            context.scheduler().now()));
  }

  /** Returns what goes wrong when {@code revert} runs on empty copies of MySQL's tables. */
  static List<String> listTrialConflicts(RolloutContext context, int shard, Revert revert) {
    return !context.followsMysql()
        ? List.of()
        : RevertTrial.listConflicts(
            revert,
            (statements, tables) ->
                new MysqlTexts(context.control(), shard)
                    .tryStatements(
                        new ControlRequest.TryStatements(
                            statements,
                            tables,
                            /* copiesTables= */ true,
                            /* allowsZeroDates= */ false,
                            null)));
  }

  /** Returns why the shard would refuse {@code revert} because of its rows. */
  static List<String> listValueConflicts(
      RolloutContext context,
      int shard,
      Revert revert,
      Map<String, TableVersion> tables,
      boolean allowBreaking) {
    List<Revert.Change> checked =
        revert.changes().stream()
            .filter(
                change -> needsValueCheck(context, tables, change) || addsUniqueKey(tables, change))
            .toList();
    boolean requiresExactValues =
        !allowBreaking
            && checked.stream().anyMatch(change -> needsValueCheck(context, tables, change));
    List<String> conflicts = new ArrayList<>();
    try {
      // On MySQL, foreign keys make a change depend on the others.
      for (List<Revert.Change> batch :
          context.followsMysql() && !checked.isEmpty()
              ? List.of(checked)
              : splitIntoBatches(checked)) {
        List<ChangeOutcome> outcomes =
            ShardMigration.awaitValidation(
                context,
                shard,
                new ControlRequest.ApplySchemaChanges(
                    0, /* validateOnly= */ true, requiresExactValues, encodeChanges(batch, null)));
        for (int index = 0; index < batch.size(); index++) {

          if (outcomes.get(index) instanceof ChangeOutcome.Rejected rejected) {
            String table = batch.get(index).tables().getFirst().name();
            conflicts.add("table " + table + ": " + rejected.error().getMessage());
          }
        }
      }
    } catch (SqlException e) {
      if (!allowBreaking) {
        conflicts.add("the rows cannot be checked without --allow-breaking: " + e.getMessage());
      }
    }
    return conflicts;
  }

  private static boolean asksForFlag(ChangeOutcome.Rejected rejected) {
    return String.valueOf(rejected.error().getMessage()).endsWith("--allow-breaking");
  }

  private static boolean addsUniqueKey(Map<String, TableVersion> tables, Revert.Change change) {
    return change.tables().stream()
        .anyMatch(table ->
            table instanceof TableChange.Alter alter
                && !requireNonNull(tables.get(alter.sourceName()))
                    .definition()
                    .indexes()
                    .containsAll(
                        alter.definition().indexes().stream()
                            .filter(IndexDefinition::isUnique)
                            .toList()));
  }

  /** A MySQL shard decides this itself, by MySQL's conversions. */
  private static boolean needsValueCheck(
      RolloutContext context, Map<String, TableVersion> tables, Revert.Change change) {
    return context.followsMysql() || DataLoss.isPossible(tables, change.tables());
  }

  private static List<List<Revert.Change>> splitIntoBatches(List<Revert.Change> changes) {
    return changes.stream().gather(Gatherers.windowFixed(MAX_BATCH_CHANGES)).toList();
  }

  private static List<byte[]> encodeChanges(
      List<Revert.Change> changes, @Nullable String rolloutId) {
    return changes.stream()
        .map(change -> change.toSchemaChange(rolloutId))
        .map(ControlRequest.ApplySchemaChanges::encodeChange)
        .toList();
  }

  @Override
  public void recover(ShardProgress known) {
    context.control().callLeader(shard, new ControlRequest.FenceRollout(rolloutId, epoch));
    planRemaining(ColumnAlignment.NONE);
  }

  @Override
  public void apply(ColumnAlignment alignment) {
    while (!isPostponed) {
      Revert revert = planRemaining(alignment);
      List<String> conflicts = new ArrayList<>(revert.conflicts());
      List<List<String>> statements =
          revert.changes().stream().map(Revert.Change::statements).toList();
      if (!triedStatements.containsAll(statements)) {
        conflicts.addAll(listTrialConflicts(context, shard, revert));
      }
      if (!conflicts.isEmpty()) {
        if (context.followsMysql() && waitForOwnStatement()) {
          continue;
        }
        throw new SqlException(SqlError.ROLLOUT_STOPPED, conflicts.getFirst());
      }
      triedStatements.addAll(statements);
      if (revert.changes().isEmpty()) {
        return;
      }
      try {
        sendChanges(revert.changes());
      } catch (UncheckedIOException e) {
        // A long validation outlasts the request; a shard that is down fails this call too.
        context.control().callLeader(shard, new ControlRequest.DescribeTables(List.of()));
      }
    }
  }

  @Override
  public ShardProgress getProgress() {
    ShardProgress.State state =
        finalPosition != null
            ? ShardProgress.State.SAVED
            : savedCount > 0 || isPostponed
                ? ShardProgress.State.PENDING
                : ShardProgress.State.QUEUED;
    return new ShardProgress(shard, state, savedCount, finalPosition, null);
  }

  /**
   * Returns whether MySQL may have executed a statement of this revert that the last plan lacked.
   * That plan has then compared texts and definitions of different moments.
   */
  private boolean waitForOwnStatement() {
    boolean hasWaited = false;
    while (context.control().callLeader(shard, new ControlRequest.FenceRollout(rolloutId, epoch))
        instanceof ControlResponse.ChangeOutcomes) {
      context.scheduler().sleep(PENDING_POLL_INTERVAL);
      hasWaited = true;
    }
    return hasWaited || listSaved(fetchChanges(context, shard, revertedId)).size() != savedCount;
  }

  private List<SavedChange> listSaved(ControlResponse.RolloutChanges history) {
    return history.changes().stream()
        .filter(change -> rolloutId.equals(change.rolloutId()))
        .toList();
  }

  private Revert planRemaining(ColumnAlignment alignment) {
    ControlResponse.RolloutChanges history = fetchChanges(context, shard, revertedId);
    if (history.changes().isEmpty()) {
      return new Revert(
          List.of(),
          List.of(),
          List.of("the changes of " + revertedId + " are no longer retained"));
    }
    Revert revert = planRevert(context, shard, revertedId, history, alignment);
    List<SavedChange> saved = listSaved(history);
    savedCount = saved.size();
    plannedTables = history.current().tables();
    if (revert.changes().isEmpty() && revert.conflicts().isEmpty()) {
      finalPosition = saved.isEmpty() ? history.current().position() : saved.getLast().position();
    }
    return revert;
  }

  /** Returns early if a change is not saved. One that overtakes a change that it needs is stale. */
  private void sendChanges(List<Revert.Change> changes) {
    for (List<Revert.Change> batch : splitIntoBatches(changes)) {
      ControlRequest.ApplySchemaChanges request =
          new ControlRequest.ApplySchemaChanges(
              epoch,
              /* validateOnly= */ false,
              /* requiresExactValues= */ !allowBreaking
                  && batch.stream()
                      .anyMatch(change -> needsValueCheck(context, plannedTables, change)),
              encodeChanges(batch, rolloutId));
      List<ChangeOutcome> outcomes = context.applyChanges(shard, request);
      for (ChangeOutcome outcome : outcomes) {
        if (outcome instanceof ChangeOutcome.Rejected rejected) {
          throw allowBreaking || !asksForFlag(rejected)
              ? rejected.error()
              : new SqlException(
                  SqlError.ROLLOUT_STOPPED,
                  "%s: cancel %s, then revert %s with that option"
                      .formatted(rejected.error().getMessage(), rolloutId, revertedId));
        }
        if (outcome instanceof ChangeOutcome.Fenced) {
          throw new SupersededException(rolloutId);
        }
      }
      isPostponed = outcomes.contains(new ChangeOutcome.Postponed());
      if (!outcomes.stream().allMatch(ChangeOutcome.Saved.class::isInstance)) {
        return;
      }
    }
  }
}
