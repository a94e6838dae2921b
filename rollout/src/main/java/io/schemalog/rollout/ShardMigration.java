package io.schemalog.rollout;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.identity.ColumnAlignment;
import io.schemalog.catalog.identity.RenameAlignment;
import io.schemalog.catalog.row.RowConverter;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.rollout.ParsedScript.Step;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Applies a script to one shard, each statement exactly once. */
final class ShardMigration implements ShardTask {
  private static final Duration PENDING_POLL_INTERVAL = Duration.ofMillis(50);

  /** A step in the form in which it is sent, which is much smaller than its resolved change. */
  private record ResolvedStep(Step step, byte[] encodedChange, boolean needsValidation) {}

  private final RolloutContext context;
  private final PrimaryCaller control;
  private final int shard;
  private final ParsedScript script;
  private final String changeIdPrefix;
  private final @Nullable String rolloutId;
  private final long epoch;
  private final BitSet completed = new BitSet();
  private @Nullable LogPosition lastPosition;
  private boolean hasSentChange;

  /** Creates the migration of a rollout, or of a direct change if {@code rolloutId} is null. */
  ShardMigration(
      RolloutContext context,
      int shard,
      ParsedScript script,
      @Nullable String rolloutId,
      long epoch) {
    this.context = context;
    this.control = context.control();
    this.shard = shard;
    this.script = script;
    this.changeIdPrefix = rolloutId != null ? rolloutId : UUID.randomUUID().toString();
    this.rolloutId = rolloutId;
    this.epoch = epoch;
  }

  @Override
  public void recover(ShardProgress known) {
    control.callPrimary(shard, new ControlRequest.FenceRollout(changeIdPrefix, epoch));
    completed.set(0, known.completedStatements());
    refreshProgress();
  }

  @Override
  public void apply(ColumnAlignment alignment) {
    applyAligned(_ -> alignment);
  }

  private void applyAligned(Function<Map<String, TableVersion>, ColumnAlignment> alignment) {
    for (List<Step> batch : script.batches()) {
      while (!listRemaining(batch).isEmpty()) {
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
          refreshProgress();
        }
      }
    }
  }

  /**
   * Applies the script's only statement to this shard alone. {@code definitionSource} returns the
   * definitions that the shards have for a table name.
   */
  void applyAlone(Function<String, List<TableDefinition>> definitionSource) {
    Step step = script.steps().getFirst();
    applyAligned(tables ->
        RenameAlignment.computeAlignment(
            tables, step.resolve(tables, context.scheduler().now()), definitionSource));
  }

  /** Checks the shard's rows against the script's only statement, and changes nothing. */
  void validate(Map<String, TableVersion> tables) {
    Step step = script.steps().getFirst();
    List<ResolvedStep> resolved = List.of(resolve(step, tables));
    if (needsValidation(resolved)
        && awaitValidation(context, shard, createRequest(resolved, true)).getFirst()
            instanceof ChangeOutcome.Rejected rejected) {
      throw rejected.error();
    }
  }

  static List<ChangeOutcome> awaitValidation(
      RolloutContext context, int shard, ControlRequest.ApplySchemaChanges request) {
    PrimaryCaller control = context.control();
    while (true) {
      try {
        return control.callPrimary(shard, request, ControlResponse.ChangeOutcomes.class).outcomes();
      } catch (UncheckedIOException e) {
        // A long validation outlasts the request; a shard that is down fails this call too.
        control.callPrimary(shard, new ControlRequest.DescribeTables(List.of()));
      }
    }
  }

  /** Returns whether the shard may have saved a statement that this migration has sent. */
  boolean hasSentChange() {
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
        completed.length() <= script.aliasStepCount()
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
  static List<ChangeOutcome> getSettledOutcomes(
      RolloutContext context, int shard, List<String> changeIds) {
    while (true) {
      List<ChangeOutcome> outcomes =
          context
              .control()
              .callPrimary(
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
    List<ResolvedStep> resolved =
        ResolutionLock.callExclusively(() ->
            resolvePrefix(batch, alignment.apply(tables.tables()).alignTables(tables.tables())));
    if (resolved.size() > 1 && needsValidation(resolved)) {
      long passingCount =
          send(resolved, true).stream()
              .takeWhile(outcome -> !(outcome instanceof ChangeOutcome.Rejected))
              .count();
      resolved = resolved.subList(0, Math.max(1, (int) passingCount));
    }
    List<ChangeOutcome> outcomes = send(resolved, false);
    for (int index = 0; index < resolved.size(); index++) {
      Step step = resolved.get(index).step();
      switch (outcomes.get(index)) {
        case ChangeOutcome.Saved saved -> markCompleted(step, saved.position());
        case ChangeOutcome.NoEffect _ -> markCompleted(step, describedPosition);
        case ChangeOutcome.Rejected rejected -> throw step.addLineTo(rejected.error());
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

  private List<ResolvedStep> resolvePrefix(List<Step> batch, Map<String, TableVersion> tables) {
    List<ResolvedStep> resolved = new ArrayList<>();
    try {
      for (Step step : batch) {
        resolved.add(resolve(step, tables));
      }
    } catch (SqlException e) {
      if (resolved.isEmpty()) {
        throw batch.getFirst().addLineTo(e);
      }
    }
    return resolved;
  }

  private ResolvedStep resolve(Step step, Map<String, TableVersion> tables) {
    List<TableChange> changes = step.resolve(tables, context.scheduler().now());
    return new ResolvedStep(
        step,
        ControlRequest.ApplySchemaChanges.encodeChange(
            new SchemaChange(
                step.getChangeId(changeIdPrefix), step.statement().sql(), rolloutId, changes)),
        !context.followsMysql()
            && changes.stream().anyMatch(change -> canRowsViolate(change, tables)));
  }

  private static boolean canRowsViolate(TableChange change, Map<String, TableVersion> tables) {
    if (!(change instanceof TableChange.Alter alter)) {
      return false;
    }
    TableDefinition source = requireNonNull(tables.get(alter.sourceName())).definition();
    return !source.indexes().equals(alter.definition().indexes())
        || RowConverter.between(source, alter.definition(), alter.fillValues()).canFail();
  }

  private static boolean needsValidation(List<ResolvedStep> steps) {
    return steps.stream().anyMatch(ResolvedStep::needsValidation);
  }

  private List<ChangeOutcome> send(List<ResolvedStep> steps, boolean validateOnly) {
    hasSentChange |= !validateOnly;
    return control
        .callPrimary(
            shard, createRequest(steps, validateOnly), ControlResponse.ChangeOutcomes.class)
        .outcomes();
  }

  private ControlRequest.ApplySchemaChanges createRequest(
      List<ResolvedStep> steps, boolean validateOnly) {
    return new ControlRequest.ApplySchemaChanges(
        epoch, validateOnly, steps.stream().map(ResolvedStep::encodedChange).toList());
  }

  private void markCompleted(Step step, LogPosition position) {
    completed.set(step.index());
    if (lastPosition == null || position.index() > lastPosition.index()) {
      lastPosition = position;
    }
  }
}
