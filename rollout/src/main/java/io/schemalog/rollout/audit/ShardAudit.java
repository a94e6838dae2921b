package io.schemalog.rollout.audit;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.catalog.identity.TableEquivalence;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.rollout.script.MysqlInspection;
import io.schemalog.rollout.script.ParsedScript;
import io.schemalog.rollout.script.RolloutPlan;
import io.schemalog.rollout.script.ShardMigration;
import io.schemalog.rollout.script.ShardRevert;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds what other DDL has undone of the changes that a rollout saved on a shard. Changes to other
 * columns, indexes and options of its tables are left to {@code ShardAgreement}.
 */
public final class ShardAudit {
  private ShardAudit() {}

  /** Returns an error if the saved {@code shard} no longer has a part of the rollout's effect. */
  public static Optional<SqlException> findUndone(
      RolloutContext context,
      String rolloutId,
      RolloutPlan plan,
      MysqlBaseline baseline,
      int shard) {
    MysqlInspection inspection = new MysqlInspection(context.control(), shard);
    boolean isHistoryCurrent = !context.followsMysql() || inspection.waitForHistory();
    ParsedScript script = plan.getScript(shard);
    Supplier<Map<String, TableVersion>> tableSource =
        () -> context.describeTables(shard, plan.spec().tables()).tables();
    Map<String, TableVersion> tables = tableSource.get();
    List<ChangeOutcome> outcomes =
        ShardMigration.getSettledOutcomes(context, shard, script.listChangeIds(rolloutId));
    Optional<SqlException> error =
        auditHistory(context, rolloutId, script, shard, tables, outcomes);
    if (error.isPresent() || !context.followsMysql()) {
      return error;
    }
    Supplier<List<SavedChange>> changeSource =
        () -> ShardRevert.fetchChanges(context, shard, rolloutId).changes();
    MysqlAudit audit = new MysqlAudit(inspection, script, tables);
    return audit
        .findUndoneStorage(outcomes, baseline, changeSource)
        .map(ShardAudit::createError)
        .or(() ->
            isHistoryCurrent
                ? Optional.empty()
                : audit.findUnsavedChange(rolloutId).map(ShardAudit::createUnsavedError))
        // DDL that was saved meanwhile no longer differs from the history.
        .or(() ->
            isHistoryCurrent
                ? Optional.empty()
                : auditHistory(context, rolloutId, script, shard, tableSource.get(), outcomes));
  }

  private static SqlException createUnsavedError(String part) {
    return new SqlException(
        SqlError.ROLLOUT_STOPPED,
        "other DDL has changed %s, and no replica has executed that yet; resume once one has"
            .formatted(part));
  }

  private static SqlException createError(String part) {
    return new SqlException(
        SqlError.ROLLOUT_STOPPED,
        "other DDL has changed %s since the rollout did; repeat the change on this shard, then resume"
            .formatted(part));
  }

  private static Optional<SqlException> auditHistory(
      RolloutContext context,
      String rolloutId,
      ParsedScript script,
      int shard,
      Map<String, TableVersion> tables,
      List<ChangeOutcome> outcomes) {
    if (hasOnlyOwnVersions(script, Set.copyOf(outcomes), tables)) {
      return Optional.empty();
    }
    ControlResponse.RolloutChanges history = ShardRevert.fetchChanges(context, shard, rolloutId);
    Map<String, TableEffect> effects = TableEffect.mapEffects(rolloutId, history.changes());
    Set<String> neutralIds =
        history.changes().stream()
            .filter(change -> change.tables().stream().allMatch(ShardAudit::keepsDefinition))
            .map(SavedChange::requestedId)
            .collect(Collectors.toSet());
    for (ParsedScript.Step step : listFinalSteps(script)) {
      String name = step.resolver().listTableNames().getFirst();
      // The history has no views, so it cannot tell these two causes apart.
      if (context.followsMysql()
          && createsTable(step)
          && !tables.containsKey(name)
          && !effects.containsKey(name)) {
        return Optional.of(
            new SqlException(
                SqlError.ROLLOUT_STOPPED,
                "table %s does not exist: either a view has its name, so CREATE TABLE IF NOT EXISTS did nothing, or it has been dropped; create it on this shard and resume, or cancel %s to keep the view"
                    .formatted(name, rolloutId)));
      }
    }
    return Stream.concat(
            effects.entrySet().stream()
                .flatMap(effect ->
                    effect
                        .getValue()
                        .listUndone(
                            effect.getKey(), history.current().tables().get(effect.getKey()))),
            listFinalSteps(script).stream()
                .filter(step ->
                    !(outcomes.get(step.index()) instanceof ChangeOutcome.Saved)
                        || neutralIds.contains(step.getChangeId(rolloutId)))
                .filter(step -> !isSatisfied(step, tables))
                .map(step -> "table " + step.resolver().listTableNames().getFirst()))
        .findFirst()
        .map(ShardAudit::createError);
  }

  /** Returns whether one statement names each table, and has made its current version. */
  private static boolean hasOnlyOwnVersions(
      ParsedScript script, Set<ChangeOutcome> outcomes, Map<String, TableVersion> tables) {
    int nameCount =
        script.steps().stream().mapToInt(step -> step.resolver().listTableNames().size()).sum();
    return nameCount > 0
        && nameCount == tables.size()
        && tables.values().stream()
            .allMatch(version -> outcomes.contains(new ChangeOutcome.Saved(version.position())));
  }

  private static boolean createsTable(ParsedScript.Step step) {
    return step.resolver() instanceof DdlResolver ddl
        && (ddl.getStatement() instanceof DdlStatement.CreateTable
            || ddl.getStatement() instanceof DdlStatement.CreateTableLike);
  }

  private static boolean keepsDefinition(TableTransition table) {
    return !table.isReplacement()
        && requireNonNull(table.before())
            .definition()
            .equals(requireNonNull(table.after()).definition());
  }

  /** Returns the DDL statements none of whose tables a later statement names. */
  private static List<ParsedScript.Step> listFinalSteps(ParsedScript script) {
    Set<String> laterNames = new HashSet<>();
    List<ParsedScript.Step> steps = new ArrayList<>();
    for (ParsedScript.Step step : script.steps().reversed()) {
      List<String> names = step.resolver().listTableNames();
      if (step.resolver() instanceof DdlResolver && Collections.disjoint(laterNames, names)) {
        steps.add(step);
      }
      laterNames.addAll(names);
    }
    return steps;
  }

  /**
   * Returns whether {@code step}, which changed no definition when it ran, would change none now.
   */
  private static boolean isSatisfied(ParsedScript.Step step, Map<String, TableVersion> tables) {
    try {
      return step.resolve(tables, Instant.EPOCH).stream()
          .allMatch(change ->
              switch (change) {
                case TableChange.Alter alter ->
                    TableEquivalence.areEquivalent(
                        requireNonNull(tables.get(alter.sourceName())).definition(),
                        alter.definition());
                case TableChange.Create create -> tables.containsKey(create.name());
                case TableChange.Drop _ -> false;
              });
    } catch (SqlException _) {
      return false;
    }
  }
}
