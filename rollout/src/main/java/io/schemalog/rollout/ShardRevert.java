package io.schemalog.rollout;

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
import io.schemalog.sql.ddl.render.HistoryErrors;
import io.schemalog.sql.revert.Revert;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Undoes a rollout on one shard. Each change expects the table versions that it was planned
 * against, so the shard refuses it after any other change, and it is then planned again.
 */
final class ShardRevert implements ShardTask {
  private static final int MAX_BATCH_CHANGES = 256;

  private final RolloutContext context;
  private final int shard;
  private final String revertedId;
  private final MysqlBaseline baseline;
  private final String rolloutId;
  private final long epoch;
  private final boolean allowBreaking;
  private Map<String, TableVersion> plannedTables = Map.of();
  private int savedCount;
  private @Nullable LogPosition finalPosition;

  ShardRevert(
      RolloutContext context,
      int shard,
      String revertedId,
      MysqlBaseline baseline,
      String rolloutId,
      long epoch,
      boolean allowBreaking) {
    this.context = context;
    this.shard = shard;
    this.revertedId = revertedId;
    this.baseline = baseline;
    this.rolloutId = rolloutId;
    this.epoch = epoch;
    this.allowBreaking = allowBreaking;
  }

  static ControlResponse.RolloutChanges fetchChanges(
      RolloutContext context, int shard, String rolloutId) {
    return context
        .control()
        .callPrimary(
            shard,
            new ControlRequest.GetRolloutChanges(rolloutId),
            ControlResponse.RolloutChanges.class);
  }

  static Revert planRevert(
      RolloutContext context,
      String revertedId,
      ControlResponse.RolloutChanges history,
      HistoryErrors historyErrors,
      ColumnAlignment alignment) {
    return ResolutionLock.callExclusively(() ->
        Revert.plan(
            revertedId,
            history.changes(),
            alignment.alignTables(history.current().tables()),
            context.createRules(Collation.SERVER_DEFAULT),
            historyErrors,
            context.scheduler().now()));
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
          // A MySQL shard's leader of release 0.4.0 always requires exact values.
          if (outcomes.get(index) instanceof ChangeOutcome.Rejected rejected
              && !(allowBreaking && asksForFlag(rejected))) {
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
    context.control().callPrimary(shard, new ControlRequest.FenceRollout(rolloutId, epoch));
    planRemaining(ColumnAlignment.NONE);
  }

  @Override
  public void apply(ColumnAlignment alignment) {
    while (true) {
      Revert revert = planRemaining(alignment);
      if (!revert.conflicts().isEmpty()) {
        throw new SqlException(SqlError.ROLLOUT_STOPPED, revert.conflicts().getFirst());
      }
      if (revert.changes().isEmpty()) {
        return;
      }
      try {
        sendChanges(revert.changes());
      } catch (UncheckedIOException e) {
        // A long validation outlasts the request; a shard that is down fails this call too.
        context.control().callPrimary(shard, new ControlRequest.DescribeTables(List.of()));
      }
    }
  }

  @Override
  public ShardProgress getProgress() {
    ShardProgress.State state =
        finalPosition != null
            ? ShardProgress.State.SAVED
            : savedCount > 0 ? ShardProgress.State.PENDING : ShardProgress.State.QUEUED;
    return new ShardProgress(shard, state, savedCount, finalPosition, null);
  }

  private Revert planRemaining(ColumnAlignment alignment) {
    ControlResponse.RolloutChanges history = fetchChanges(context, shard, revertedId);
    if (history.changes().isEmpty()) {
      return new Revert(
          List.of(),
          List.of(),
          List.of("the changes of " + revertedId + " are no longer retained"));
    }
    Revert revert =
        planRevert(
            context,
            revertedId,
            history,
            baseline.fetchHistoryErrors(context, shard, revertedId),
            alignment);
    List<SavedChange> saved =
        history.changes().stream().filter(change -> rolloutId.equals(change.rolloutId())).toList();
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
      if (!outcomes.stream().allMatch(ChangeOutcome.Saved.class::isInstance)) {
        return;
      }
    }
  }
}
