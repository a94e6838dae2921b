package io.schemalog.rollout.script;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.identity.ColumnAlignment;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.admin.UsageSubject;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.CopyMode;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.sql.breaking.BreakingChanges;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.revert.Revert;
import io.schemalog.sql.revert.RevertNotes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What reverting a rollout would do on each shard, and what prevents it. Changes nothing. */
public final class RevertCheck {
  private static final int MAX_LISTED_LINES = 50;

  private final BitSet changedShards = new BitSet();
  private final Map<String, BitSet> shardsByStatement = new LinkedHashMap<>();
  private final Map<String, BitSet> shardsByConflict = new LinkedHashMap<>();
  private final Set<String> notes = new LinkedHashSet<>();
  private final ScriptAnalysis costs = new ScriptAnalysis();

  private final Set<UsageSubject> affected = new LinkedHashSet<>();

  private RevertCheck() {}

  /**
   * Checks the shards of {@code rollout} other than {@code revertedShards}.
   *
   * @param predatesArchive whether the rollout started when pruning still discarded its changes
   * @param allowBreaking whether stored values may be discarded or rounded
   */
  public static RevertCheck run(
      RolloutContext context,
      Rollout rollout,
      RolloutPlan plan,
      boolean predatesArchive,
      boolean allowBreaking,
      CopyMode copyMode,
      Set<Integer> revertedShards) {
    RevertCheck check = new RevertCheck();
    context
        .scheduler()
        .forEachConcurrently(
            rollout.shards().stream()
                .filter(progress -> rollout.started() && !revertedShards.contains(progress.shard()))
                .toList(),
            plan.getInspectionConcurrency(),
            progress -> {
              int shard = progress.shard();
              if (context.followsMysql()) {
                check.addUnknownOutcomes(
                    context, shard, plan.getScript(shard).listChangeIds(rollout.id()));
              }
              ControlResponse.RolloutChanges history =
                  ShardRevert.fetchChanges(context, shard, rollout.id());
              if (predatesArchive
                  && history.hasPruned()
                  && lacksStatement(context, rollout.id(), plan, progress, history.changes())) {
                String conflict =
                    "%s started before release 0.3.0, and the history that says what it changed has been pruned"
                        .formatted(rollout.id());
                check.addConflicts(shard, List.of(conflict));
              } else {
                Revert revert =
                    ShardRevert.planRevert(
                        context, shard, rollout.id(), history, ColumnAlignment.NONE);
                if (context.followsMysql()) {
                  check.addStorageNotes(rollout.id(), plan.getScript(shard), history.changes());
                  check.addConflicts(
                      shard, listMissingTexts(context, shard, rollout.id(), plan, history, revert));
                }
                check.addShard(shard, revert);
                check.addAffected(revert, history.current().tables());
                List<String> trialConflicts =
                    ShardRevert.listTrialConflicts(context, shard, revert);
                check.addConflicts(
                    shard,
                    trialConflicts.isEmpty()
                        ? ShardRevert.listValueConflicts(
                            context, shard, revert, history.current().tables(), allowBreaking)
                        : trialConflicts);
                if (context.followsMysql()) {
                  check.addCosts(
                      new MysqlTexts(context.control(), shard),
                      revert,
                      history.current().tables(),
                      trialConflicts.isEmpty() && copyMode != CopyMode.BLOCKING);
                }
              }
            });
    return check;
  }

  /** Returns the shards that have something to undo. */
  public List<Integer> listChangedShards() {
    return changedShards.stream().boxed().toList();
  }

  public List<String> listStatements() {
    return formatLines(shardsByStatement);
  }

  public List<String> listConflicts() {
    return formatLines(shardsByConflict);
  }

  /** Returns the data that the revert cannot bring back or discards, and its costly steps. */
  public List<String> listNotes() {
    return Stream.concat(notes.stream(), costs.listCostNotes(MAX_LISTED_LINES).stream()).toList();
  }

  private void addCosts(
      MysqlTexts mysql, Revert revert, Map<String, TableVersion> tables, boolean plansCopies) {
    List<OnlineCopyCheck.Statement> statements = OnlineCopyCheck.listStatements(revert);
    try {
      Map<String, String> causes =
          plansCopies ? OnlineCopyCheck.planCopies(mysql, statements, tables) : Map.of();
      synchronized (this) {
        costs.addCosts(statements, tables);
        costs.addCopies(causes);
      }
    } catch (SqlException refusal) {
      addConflicts(mysql.shard(), List.of(String.valueOf(refusal.getMessage())));
    }
  }

  /** A statement that a resynchronization has skipped is in no history, so it cannot be undone. */
  private void addUnknownOutcomes(RolloutContext context, int shard, List<String> changeIds) {
    ControlRequest request = new ControlRequest.GetChangeStatus(changeIds);
    for (ChangeOutcome outcome :
        context
            .control()
            .callLeader(shard, request, ControlResponse.ChangeOutcomes.class)
            .outcomes()) {
      if (outcome instanceof ChangeOutcome.Rejected(SqlException error)) {
        addConflicts(shard, List.of(String.valueOf(error.getMessage())));
      }
    }
  }

  /**
   * A statement that redefines a part may have changed only a clause that no recorded definition
   * has. Releases before 0.5.0 stored no text that would show this.
   */
  private static List<String> listMissingTexts(
      RolloutContext context,
      int shard,
      String id,
      RolloutPlan plan,
      ControlResponse.RolloutChanges history,
      Revert revert) {
    if (!revert.conflicts().isEmpty()) {
      return List.of();
    }
    Set<String> ids =
        history.changes().stream()
            .map(SavedChange::requestedId)
            .collect(Collectors.toCollection(HashSet::new));
    ids.removeAll(new MysqlTexts(context.control(), shard).readStoredTexts(id).keySet());
    return plan.getScript(shard).steps().stream()
        .filter(step -> ids.contains(step.getChangeId(id)))
        .filter(step ->
            step.listAlterClauses().stream()
                .anyMatch(clause ->
                    clause instanceof TableClause.ChangeColumn
                        || clause instanceof TableClause.DropIndex
                        || clause instanceof TableClause.DropConstraint))
        .map(step ->
            "MySQL's definition before [%s] is unknown, so undo that statement yourself"
                .formatted(step.statement().sql()))
        .toList();
  }

  private void addConflicts(int shard, List<String> conflicts) {
    addShard(shard, new Revert(List.of(), List.of(), conflicts));
  }

  /** The history has neither partitions nor storage options, so only the script shows these. */
  private synchronized void addStorageNotes(
      String id, ParsedScript script, List<SavedChange> changes) {
    Set<String> savedIds =
        changes.stream().map(SavedChange::requestedId).collect(Collectors.toSet());
    for (ParsedScript.Step step : script.steps()) {
      if (savedIds.contains(step.getChangeId(id))) {
        String table = step.resolver().listTableNames().getFirst();
        step.listAlterClauses()
            .forEach(clause -> RevertNotes.describeClause(table, clause).ifPresent(notes::add));
      }
    }
  }

  private static boolean lacksStatement(
      RolloutContext context,
      String id,
      RolloutPlan plan,
      ShardProgress progress,
      List<SavedChange> changes) {
    Set<String> retainedIds =
        changes.stream().map(SavedChange::changeId).collect(Collectors.toSet());
    List<String> changeIds = plan.getScript(progress.shard()).listChangeIds(id);
    List<ChangeOutcome> outcomes =
        ShardMigration.getSettledOutcomes(context, progress.shard(), changeIds);
    for (int index = 0; index < changeIds.size(); index++) {
      if (!retainedIds.contains(changeIds.get(index))
          && (index < progress.completedStatements()
              || outcomes.get(index) instanceof ChangeOutcome.Saved)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the tables and columns that the revert drops, renames or narrows. */
  public List<UsageSubject> listAffected() {
    return List.copyOf(affected);
  }

  private synchronized void addAffected(Revert revert, Map<String, TableVersion> tables) {
    InMemorySchema schema = new InMemorySchema(tables);
    for (Revert.Change change : revert.changes()) {
      BreakingChanges.forEachAffected(
          schema.getTables(),
          change.tables(),
          (table, column) -> affected.add(new UsageSubject(table, column)));
      schema.applyChanges(change.tables());
    }
  }

  private synchronized void addShard(int shard, Revert revert) {
    notes.addAll(revert.notes());
    for (String conflict : revert.conflicts()) {
      shardsByConflict.computeIfAbsent(conflict, _ -> new BitSet()).set(shard);
    }
    for (Revert.Change change : revert.changes()) {
      changedShards.set(shard);
      for (String statement : change.statements()) {
        shardsByStatement.computeIfAbsent(statement, _ -> new BitSet()).set(shard);
      }
    }
  }

  private static List<String> formatLines(Map<String, BitSet> shardsByText) {
    List<String> lines = new ArrayList<>();
    shardsByText.entrySet().stream()
        .sorted(Comparator.comparingInt(entry -> entry.getValue().nextSetBit(0)))
        .limit(MAX_LISTED_LINES)
        .forEach(entry -> lines.add(formatShards(entry.getValue()) + ": " + entry.getKey()));
    if (shardsByText.size() > MAX_LISTED_LINES) {
      lines.add("and " + (shardsByText.size() - MAX_LISTED_LINES) + " more");
    }
    return lines;
  }

  private static String formatShards(BitSet shards) {
    return (shards.cardinality() > 1 ? "shards " : "shard ")
        + ShardRanges.format(shards.stream().boxed().toList());
  }
}
