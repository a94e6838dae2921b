package io.schemalog.rollout.script;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.catalog.identity.ColumnAlignment;
import io.schemalog.catalog.identity.RenameAlignment;
import io.schemalog.catalog.row.RowConverter;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.rollout.context.KeyReservingCaller;
import io.schemalog.rollout.context.LeaderCaller;
import io.schemalog.rollout.context.ResolutionLock;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.rollout.context.SupersededException;
import io.schemalog.rollout.script.ParsedScript.Step;
import io.schemalog.sql.breaking.BreakingChange;
import io.schemalog.sql.breaking.BreakingChanges;
import io.schemalog.sql.ddl.DdlResolver;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies a script to one shard, in order and each statement exactly once. A statement is checked
 * against the table versions that it expects, so the shard refuses it if the check is outdated.
 */
public final class ShardMigration implements ShardTask {
  private static final Duration PENDING_POLL_INTERVAL = Duration.ofMillis(50);

  /** A step in the form in which it is sent, which is much smaller than its resolved change. */
  private record ResolvedStep(Step step, byte[] encodedChange) {}

  private final RolloutContext context;
  private final LeaderCaller control;
  private final int shard;
  private final ParsedScript script;
  private final String changeIdPrefix;
  private final @Nullable String rolloutId;
  private final long epoch;
  private final boolean allowBreaking;
  private final BitSet completed = new BitSet();
  private final Map<String, Integer> firstStepIndexes = new HashMap<>();
  private @Nullable LogPosition lastPosition;
  private boolean hasSentChange;
  private boolean isPostponed;

  /** Creates the migration of a rollout, or of a direct change if {@code rolloutId} is null. */
  public ShardMigration(
      RolloutContext context,
      int shard,
      ParsedScript script,
      @Nullable String rolloutId,
      long epoch,
      boolean allowBreaking) {
    this.context = context;
    this.control = context.control();
    this.shard = shard;
    this.script = script;
    this.changeIdPrefix = rolloutId != null ? rolloutId : UUID.randomUUID().toString();
    this.rolloutId = rolloutId;
    this.epoch = epoch;
    this.allowBreaking = allowBreaking;
  }

  @Override
  public void recover(ShardProgress known) {
    control.callLeader(shard, new ControlRequest.FenceRollout(changeIdPrefix, epoch));
    completed.set(0, known.completedStatements());
    refreshProgress();
    if (lastPosition == null && known.completedStatements() >= script.steps().size()) {
      // No statement had an effect, so the shard has no record with a position.
      lastPosition = context.describeTables(shard, List.of()).position();
    }
  }

  @Override
  public void checkDependents() {
    List<Step> remaining = listRemaining(script.steps());
    if (context.followsMysql() && !allowBreaking && !remaining.isEmpty()) {
      DependentsCheck.checkSteps(context, shard, changeIdPrefix, remaining);
    }
  }

  @Override
  public void apply(ColumnAlignment alignment) {
    applyAligned(_ -> alignment);
  }

  private void applyAligned(Function<Map<String, TableVersion>, ColumnAlignment> alignment) {
    for (List<Step> batch : script.batches()) {
      while (!isPostponed && !listRemaining(batch).isEmpty()) {
        try {
          applyBatch(listRemaining(batch), alignment);
        } catch (SqlException e) {
          // The error may be the effect of an earlier attempt whose response was lost.
          int completedBefore = completed.cardinality();
          refreshProgress();
          if (completed.cardinality() == completedBefore) {
            throw e;
          }
        } catch (UncheckedIOException e) {
          // A long validation outlasts the request; a shard that is down fails this call too.
          if (rolloutId != null) {
            refreshProgress();
          } else {
            // Only a repetition extends the change's deadline, which passes before this call fails.
            control.callLeader(shard, new ControlRequest.DescribeTables(List.of()));
          }
        }
      }
    }
  }

  /**
   * Applies the script's only statement to this shard alone. {@code definitionSource} returns the
   * definitions that the shards have for a table name.
   */
  public void applyAlone(Function<String, List<TableDefinition>> definitionSource) {
    Step step = script.steps().getFirst();
    applyAligned(tables ->
        RenameAlignment.computeAlignment(
            tables, step.resolve(tables, context.scheduler().now()), definitionSource));
  }

  /** Checks the shard's rows against the script's only statement, and changes nothing. */
  void validate(Map<String, TableVersion> tables) {
    Step step = script.steps().getFirst();
    List<TableChange> changes = step.resolve(tables, context.scheduler().now());
    if (changes.stream().anyMatch(change -> canRowsViolate(change, tables))
        && awaitValidation(
                    context, shard, createRequest(List.of(encodeStep(step, tables, changes)), true))
                .getFirst()
            instanceof ChangeOutcome.Rejected rejected) {
      throw rejected.error();
    }
  }

  static List<ChangeOutcome> awaitValidation(
      RolloutContext context, int shard, ControlRequest.ApplySchemaChanges request) {
    LeaderCaller control = context.control();
    while (true) {
      try {
        return control.callLeader(shard, request, ControlResponse.ChangeOutcomes.class).outcomes();
      } catch (UncheckedIOException e) {
        // A long validation outlasts the request; a shard that is down fails this call too.
        control.callLeader(shard, new ControlRequest.DescribeTables(List.of()));
      }
    }
  }

  /** Returns whether the shard may have saved a statement that this migration has sent. */
  public boolean hasSentChange() {
    return hasSentChange;
  }

  @Override
  public ShardProgress getProgress() {
    int count = completed.nextClearBit(0);
    if (count >= script.steps().size() && lastPosition != null) {
      return new ShardProgress(shard, ShardProgress.State.SAVED, count, lastPosition, null);
    }
    return new ShardProgress(
        shard,
        completed.length() <= script.aliasStepCount() && !isPostponed
            ? ShardProgress.State.QUEUED
            : ShardProgress.State.PENDING,
        count,
        null,
        null);
  }

  private List<Step> listRemaining(List<Step> batch) {
    return batch.stream().filter(step -> !completed.get(step.index())).toList();
  }

  /** Returns whether each change is saved or absent, once none of them is pending. */
  public static List<ChangeOutcome> getSettledOutcomes(
      RolloutContext context, int shard, List<String> changeIds) {
    while (true) {
      List<ChangeOutcome> outcomes =
          context
              .control()
              .callLeader(
                  shard,
                  new ControlRequest.GetChangeStatus(changeIds),
                  ControlResponse.ChangeOutcomes.class)
              .outcomes();
      if (!outcomes.contains(new ChangeOutcome.Pending())) {
        return outcomes;
      }
      context.scheduler().sleep(PENDING_POLL_INTERVAL);
    }
  }

  private void refreshProgress() {
    List<String> changeIds = script.listChangeIds(changeIdPrefix);
    List<ChangeOutcome> outcomes = getSettledOutcomes(context, shard, changeIds);
    for (List<Step> batch : script.batches()) {
      for (Step step : batch) {
        if (outcomes.get(step.index()) instanceof ChangeOutcome.Saved saved) {
          // A no-op leaves no record, but a batch starts only when all earlier ones are complete.
          completed.set(0, batch.getFirst().index());
          markCompleted(step, saved.position());
        }
      }
    }
  }

  /** Applies the statements of {@code batch} that precede the first one that would fail. */
  private void applyBatch(
      List<Step> batch, Function<Map<String, TableVersion>, ColumnAlignment> alignment) {
    ControlResponse.Tables tables =
        context.describeTables(shard, ParsedScript.listTableNames(batch));
    LogPosition describedPosition = tables.position();
    Map<String, TableVersion> aligned =
        ResolutionLock.callExclusively(
            () -> alignment.apply(tables.tables()).alignTables(tables.tables()));
    List<ResolvedStep> resolved =
        ResolutionLock.callExclusively(() -> resolvePrefix(batch, aligned));
    if (resolved.isEmpty()) {
      resolved = List.of(resolveUnlessBreaking(batch.getFirst(), aligned));
    }
    hasSentChange = true;
    List<ChangeOutcome> outcomes = context.applyChanges(shard, createRequest(resolved, false));
    for (int index = 0; index < resolved.size(); index++) {
      Step step = resolved.get(index).step();
      switch (outcomes.get(index)) {
        case ChangeOutcome.Saved saved -> markCompleted(step, saved.position());
        case ChangeOutcome.NoEffect _ -> markCompleted(step, describedPosition);
        case ChangeOutcome.Rejected rejected -> throw step.addLineTo(rejected.error());
        case ChangeOutcome.Postponed _ -> isPostponed = true;
        case ChangeOutcome.Fenced _ -> throw new SupersededException(changeIdPrefix);
        case ChangeOutcome.Stale _,
            ChangeOutcome.Pending _,
            ChangeOutcome.Absent _,
            ChangeOutcome.Waiting _ -> {
          // Stays remaining, and is resolved again.
        }
      }
    }
  }

  /** Also ends before a step that is breaking when taken alone, or that needs another request. */
  private List<ResolvedStep> resolvePrefix(List<Step> batch, Map<String, TableVersion> tables) {
    List<ResolvedStep> resolved = new ArrayList<>();
    try {
      for (Step step : batch) {
        List<TableChange> changes = step.resolve(tables, context.scheduler().now());
        if (locksDefinitions(step) != locksDefinitions(batch.getFirst())
            || !step.getSettings().equals(batch.getFirst().getSettings())
            || !(allowBreaking
                || ScriptAnalysis.listBreakingChanges(step, tables, tables, changes).isEmpty())) {
          break;
        }
        resolved.add(encodeStep(step, tables, changes));
      }
    } catch (SqlException e) {
      if (resolved.isEmpty()) {
        throw batch.getFirst().addLineTo(e);
      }
    }
    return resolved;
  }

  /** Throws unless what {@code step} breaks has been added by the script's earlier statements. */
  private ResolvedStep resolveUnlessBreaking(Step step, Map<String, TableVersion> tables) {
    Map<String, TableVersion> initialTables = new HashMap<>(tables);
    List<TableTransition> ownTransitions =
        ShardRevert.fetchChanges(context, shard, changeIdPrefix).changes().stream()
            .filter(saved -> changeIdPrefix.equals(saved.rolloutId()))
            .flatMap(saved -> saved.tables().stream())
            .toList();
    ownTransitions
        .reversed()
        .forEach(table -> initialTables.compute(table.name(), (_, _) -> table.before()));
    List<TableChange> changes = step.resolve(tables, context.scheduler().now());
    List<String> breaking =
        ScriptAnalysis.listBreakingChanges(step, initialTables, tables, changes);
    if (breaking.isEmpty()) {
      // A difference from initialTables can also come from other DDL between two statements.
      breaking =
          BreakingChanges.find(tables, changes).stream()
              .filter(found ->
                  ownTransitions.stream()
                      .noneMatch(own ->
                          breaksVersion(found, changes, own.name(), own.after())
                              && !breaksVersion(found, changes, own.name(), own.before())))
              .map(BreakingChange::description)
              .toList();
    }
    if (!breaking.isEmpty()) {
      throw step.addLineTo(
          new SqlException(
              SqlError.ROLLOUT_STOPPED,
              "with the shard's current tables, the statement %s; restore them and resume, or cancel %s and start what remains with --allow-breaking"
                  .formatted(breaking.getFirst(), changeIdPrefix)));
    }
    return encodeStep(step, tables, changes);
  }

  /** Returns whether {@code found} also holds between {@code version} and {@code changes}. */
  private static boolean breaksVersion(
      BreakingChange found,
      List<TableChange> changes,
      String table,
      @Nullable TableVersion version) {
    return version != null
        && BreakingChanges.find(
                Map.of(table, version),
                changes.stream().filter(change -> change.name().equals(table)).toList())
            .contains(found);
  }

  private ResolvedStep encodeStep(
      Step step, Map<String, TableVersion> tables, List<TableChange> changes) {
    return new ResolvedStep(
        step,
        ControlRequest.ApplySchemaChanges.encodeChange(
            new SchemaChange(
                step.getChangeId(changeIdPrefix),
                step.statement().sql(),
                rolloutId,
                context.followsMysql()
                    ? MysqlPreconditions.addExpectedVersions(
                        changes, step.resolver().listTableNames(), tables)
                    : changes.stream().map(change -> restartKeys(step, change)).toList())));
  }

  /** A table that the script replaces states its option, so it inherits none from other shards. */
  private TableChange restartKeys(Step step, TableChange change) {
    if (!(change instanceof TableChange.Create create)
        || create.autoIncrementStart() != 0
        || !(step.resolver() instanceof DdlResolver)
        || KeyReservingCaller.findSharedColumn(create).isEmpty()) {
      return change;
    }
    if (firstStepIndexes.isEmpty()) {
      script
          .steps()
          .forEach(each ->
              each.resolver()
                  .listTableNames()
                  .forEach(name -> firstStepIndexes.putIfAbsent(name, each.index())));
    }
    return firstStepIndexes.getOrDefault(create.name(), step.index()) < step.index()
        ? new TableChange.Create(create.name(), create.expectedIndex(), create.definition(), 1)
        : change;
  }

  private boolean locksDefinitions(Step step) {
    return context.followsMysql() && !allowBreaking && MysqlPreconditions.needsDefinitionLock(step);
  }

  private static boolean canRowsViolate(TableChange change, Map<String, TableVersion> tables) {
    if (!(change instanceof TableChange.Alter alter)) {
      return false;
    }
    TableDefinition source = requireNonNull(tables.get(alter.sourceName())).definition();
    return !source.indexes().equals(alter.definition().indexes())
        || alter.autoIncrementStart() != 0
        || RowConverter.between(source, alter.definition(), alter.fillValues()).canFail();
  }

  private ControlRequest.ApplySchemaChanges createRequest(
      List<ResolvedStep> steps, boolean validateOnly) {
    return new ControlRequest.ApplySchemaChanges(
            epoch,
            validateOnly,
            locksDefinitions(steps.getFirst().step()),
            steps.stream().map(ResolvedStep::encodedChange).toList())
        .withSessionVariables(steps.getFirst().step().getSettings().mapSessionVariables());
  }

  private void markCompleted(Step step, LogPosition position) {
    completed.set(step.index());
    if (lastPosition == null || position.index() > lastPosition.index()) {
      lastPosition = position;
    }
  }
}
