package io.schemalog.rollout;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableVersion;
import io.schemalog.monitoring.OptimizerScheduler;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.RolloutPace;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.admin.UsageRequirement;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.CopyMode;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.rollout.driver.RolloutController;
import io.schemalog.rollout.script.RevertCheck;
import io.schemalog.rollout.script.RolloutAliases;
import io.schemalog.rollout.script.RolloutCheck;
import io.schemalog.rollout.script.RolloutPlan;
import io.schemalog.rollout.script.RolloutSpec;
import io.schemalog.rollout.script.ScriptPlacement;
import io.schemalog.rollout.store.Migration;
import io.schemalog.rollout.store.RolloutQueue;
import io.schemalog.rollout.store.RolloutStore;
import io.schemalog.sql.drift.TableDrift;
import io.schemalog.sql.script.MigrationScript;
import io.schemalog.sql.script.ScriptStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What operators and sessions can do to rollouts. Every method blocks. */
final class RolloutCommands {
  private final RolloutContext context;
  private final RolloutStore store;
  private final RolloutController controller;
  private final @Nullable UsageRequirement usageRequirement;

  RolloutCommands(RolloutContext context, RolloutStore store, RolloutController controller) {
    this(context, store, controller, null);
  }

  private RolloutCommands(
      RolloutContext context,
      RolloutStore store,
      RolloutController controller,
      @Nullable UsageRequirement usageRequirement) {
    this.usageRequirement = usageRequirement;
    this.context = context;
    this.store = store;
    this.controller = controller;
  }

  /** Returns the commands of a sender that has found {@code requirement} met. */
  RolloutCommands withUsageRequirement(UsageRequirement requirement) {
    return new RolloutCommands(context, store, controller, requirement);
  }

  RouterResponse.Rollouts start(RouterRequest.StartRollout request) {
    return controller
        .getScriptBudget()
        .runParsingCommand(request.script().length(), () -> startScript(request));
  }

  private RouterResponse.Rollouts startScript(RouterRequest.StartRollout request) {
    // An estimate of the statement count, since splitting the script is part of the work.
    OptimizerScheduler.recordSchemaChanges(
        (int) request.script().chars().filter(unit -> unit == ';').count());
    MigrationScript script = MigrationScript.parse(request.script());
    List<ScriptStatement> ddl = script.requireOnlyTableDdl();
    if (ddl.isEmpty()) {
      throw new RolloutException("the script has no table DDL");
    }
    List<RolloutSpec.Statement> statements =
        ddl.stream()
            .map(statement ->
                new RolloutSpec.Statement(
                    script.statements().size() > 1 ? statement.line() : 0, statement.sql()))
            .toList();
    checkShards(request);
    String name = request.name();
    Migration migration =
        name == null
            ? null
            : Migration.create(
                name, ddl.stream().map(ScriptStatement::sql).toList(), request.shards());
    String earlierId = migration == null ? null : store.findEarlierRollout(migration).orElse(null);
    if (earlierId != null) {
      List<Rollout> earlier =
          store.find(earlierId).map(RolloutStore.Stored::rollout).stream().toList();
      String state = earlier.isEmpty() ? "done" : earlier.getFirst().status().getLabel();
      return new RouterResponse.Rollouts(
          request.dryRun() ? List.of() : earlier,
          List.of(
              "%s is rollout %s, which is %s; nothing was started"
                  .formatted(name, earlierId, state)));
    }
    RolloutPlan plan =
        RolloutPlan.create(
            RolloutSpec.Origin.COMMAND,
            statements,
            ddl.stream().map(statement -> statement.settings().mapMysqlAssignments()).toList(),
            request.shards(),
            new RolloutPace(
                request.duration(),
                request.maxReplicaLag(),
                request.copyMode(),
                request.pausesOnHarm()),
            request.pauseAfter(),
            request.allowBreaking(),
            request.keepOldNames(),
            context);
    List<String> notes = new ArrayList<>();
    script.describeSkippedStatements().ifPresent(skipped -> notes.add("not run: " + skipped));
    if (request.dryRun()) {
      RolloutCheck check = RolloutCheck.runDry(context, plan);
      controller.checkQueue(plan, request.mayQueue());
      notes.addAll(check.notes());
      notes.add(
          ddl.size()
              + " statement(s) on "
              + plan.spec().tables().size()
              + " table(s) resolve on "
              + (request.shards().isEmpty() ? "all " : "the named ")
              + plan.scriptsByShard().size()
              + " shards; rows were not checked and nothing was changed");
      return new RouterResponse.Rollouts(List.of(), notes, check.affected());
    }
    RouterResponse.Rollouts submitted =
        controller.submit(
            plan.withUsageRequirement(usageRequirement),
            (ddl.size() > 1 ? ddl.size() + " statements: " : "") + ddl.getFirst().sql(),
            request.requestId(),
            migration,
            request.mayQueue());
    notes.addAll(submitted.notes());
    return new RouterResponse.Rollouts(submitted.rollouts(), notes);
  }

  private void checkShards(RouterRequest.StartRollout request) {
    context.requireNoTransition();
    int shardCount = context.shardCount();
    for (int shard : request.shards()) {
      if (shard < 0 || shard >= shardCount) {
        throw new RolloutException(
            "shard " + shard + " does not exist: the cluster has shards 0 to " + (shardCount - 1));
      }
    }
    if (request.keepOldNames()
        && !request.shards().isEmpty()
        && Set.copyOf(request.shards()).size() < shardCount) {
      throw new RolloutException(
          "--keep-old-names needs all shards, so that both names work everywhere; use --pause-after for a canary");
    }
  }

  /** Runs a session's statement on all shards; throws a {@link SqlException} unless all save it. */
  void runStatement(String sql, BooleanSupplier isDisconnected) {
    runStatement(sql, List.of(), Map.of(), isDisconnected);
  }

  /** See {@link SchemaChangeService#applyOnMysql}. */
  void runStatement(
      String sql,
      List<Integer> shards,
      Map<String, String> variables,
      BooleanSupplier isDisconnected) {
    RolloutPlan plan =
        RolloutPlan.create(
            RolloutSpec.Origin.SESSION,
            List.of(new RolloutSpec.Statement(0, sql)),
            List.of(variables),
            shards,
            new RolloutPace(Duration.ZERO, null),
            0,
            /* allowBreaking= */ true,
            /* keepOldNames= */ false,
            context);
    if (shards.isEmpty()) {
      context.requireNoTransition();
      ScriptPlacement.checkShardingColumn(context, plan);
    }
    Rollout rollout = controller.run(plan, sql, isDisconnected);
    String id = rollout.id();
    SqlException error =
        Objects.requireNonNullElse(
            rollout.error(),
            new SqlException(SqlError.ROLLOUT_STOPPED, "an operator cancelled the change"));
    if (rollout.status() == RolloutStatus.FAILED
        && rollout.countShards(ShardProgress.State.SAVED) == 0) {
      // Cancelling also finds the shards that an earlier driver saved without recording them.
      rollout = cancel(id);
    }
    if (rollout.status() == RolloutStatus.DONE) {
      return;
    }

    long savedCount = rollout.countShards(ShardProgress.State.SAVED);
    if (savedCount == 0) {

      throw error;
    }
    // Class 40 promises that the statement had no effect, which is no longer true.
    throw new SqlException(
        error.error().isRetryable() ? SqlError.ROLLOUT_STOPPED : error.error(),
        error.getMessage()
            + "; "
            + savedCount
            + " of "
            + rollout.shards().size()
            + " shards have the change: see 'schemalog rollout show "
            + id
            + "'",
        error);
  }

  Rollout pause(String id) {
    controller.changeStatus(
        id,
        rollout ->
            switch (rollout.status()) {
              case QUEUED, RUNNING -> RolloutStatus.PAUSING;
              case PAUSING, PAUSED, FAILED -> rollout.status();
              case CANCELLING, CANCELLED, REJECTED, DONE -> throw createRefusal("pause", rollout);
            },
        /* alwaysBeginsEpoch= */ true);
    return controller.waitUntil(id, status -> status != RolloutStatus.PAUSING);
  }

  Rollout resume(RouterRequest.ResumeRollout request) {
    String id = request.id();
    store.requireNotReverted(id);
    if (usageRequirement == null && store.findUsageRequirement(id).isPresent()) {
      throw new RolloutException(
          "rollout %s was started with --require-unused-for, which this request does not check again; use 'rollout resume'"
              .formatted(id));
    }
    Function<Rollout, RolloutStatus> transition =
        rollout -> getResumedStatus(rollout, request.observedEpoch());
    if (request.duration() == null
        && request.maxReplicaLag() == null
        && request.copyMode() == null
        && request.pausesOnHarm() == null) {
      return controller.changeStatus(id, transition);
    }
    return controller.changePace(
        id,
        transition,
        pace ->
            new RolloutPace(
                Objects.requireNonNullElse(request.duration(), pace.duration()),
                request.maxReplicaLag() != null ? request.maxReplicaLag() : pace.maxReplicaLag(),
                Objects.requireNonNullElse(request.copyMode(), pace.copyMode()),
                Objects.requireNonNullElse(request.pausesOnHarm(), pace.pausesOnHarm())));
  }

  /** Throws if {@code rollout} may have been paused after a command observed its epoch. */
  private static void requireNoLaterPause(Rollout rollout, long observedEpoch) {
    if (observedEpoch != 0
        && observedEpoch != rollout.epoch()
        && Set.of(RolloutStatus.PAUSING, RolloutStatus.PAUSED, RolloutStatus.FAILED)
            .contains(rollout.status())) {
      throw new RolloutException(
          "rollout %s was stopped after this command was given, and stays %s"
              .formatted(rollout.id(), rollout.status().getLabel()));
    }
  }

  private static RolloutStatus getResumedStatus(Rollout rollout, long observedEpoch) {
    requireNoLaterPause(rollout, observedEpoch);
    return switch (rollout.status()) {
      case PAUSING, PAUSED, FAILED ->
          rollout.started() ? RolloutStatus.RUNNING : RolloutStatus.QUEUED;
      case QUEUED, RUNNING -> rollout.status();
      case CANCELLING, CANCELLED, REJECTED, DONE -> throw createRefusal("resume", rollout);
    };
  }

  Rollout cancel(String id) {
    controller.changeStatus(
        id,
        rollout ->
            switch (rollout.status()) {
              case QUEUED, RUNNING, PAUSING, PAUSED, FAILED -> RolloutStatus.CANCELLING;
              case CANCELLING, CANCELLED -> rollout.status();
              case REJECTED, DONE -> throw createRefusal("cancel", rollout);
            });
    return controller.waitUntil(id, RolloutStatus::isFinal);
  }

  /** Removes the old names that rollout {@code id} has kept, in a new rollout. */
  RouterResponse.Rollouts complete(String id, boolean dryRun, boolean mayQueue) {
    RolloutAliases.Remaining remaining = RolloutAliases.findRemaining(context, id);
    RolloutAliases removal = remaining.removal();
    // Aliases can outlast the record of their rollout.
    if (removal.renames().isEmpty() || store.find(id).isPresent()) {
      requireCompletable(id, remaining.unrenamedShards());
    }
    if (removal.renames().isEmpty()) {
      return new RouterResponse.Rollouts(
          List.of(),
          List.of("no old name of rollout " + id + " remains, so there is nothing to complete"));
    }
    RolloutPlan completion = RolloutPlan.createCompletion(removal, context);
    if (!dryRun) {
      return controller.submit(
          completion.withUsageRequirement(usageRequirement),
          "completion of " + id,
          null,
          null,
          mayQueue);
    }
    RolloutCheck check = RolloutCheck.runDry(context, completion);
    controller.checkQueue(completion, mayQueue);
    List<String> notes = new ArrayList<>(check.notes());
    notes.add("nothing was changed");
    return new RouterResponse.Rollouts(List.of(), notes, check.affected());
  }

  /**
   * Pauses the rollout; the revert cancels it once it is queued, so that no other starts between.
   */
  RouterResponse.Rollouts revert(RouterRequest.RevertRollout request) {
    String id = request.id();
    RolloutPlan plan = loadRevertiblePlan(id);
    Rollout stopping =
        controller.changeStatus(
            id,
            rollout -> {
              requireNoLaterPause(rollout, request.observedEpoch());
              return rollout.status() == RolloutStatus.QUEUED
                      || rollout.status() == RolloutStatus.RUNNING
                  ? RolloutStatus.PAUSING
                  : rollout.status();
            });
    Rollout stopped = controller.waitUntil(id, status -> !status.needsDriver());
    if (stopped.epoch() != stopping.epoch()) {
      throw new RolloutException(
          "another command or router took over rollout %s while its revert waited; nothing was reverted, and it stays %s"
              .formatted(id, stopped.status().getLabel()));
    }
    fenceShards(stopped);
    RevertCheck check = checkRevert(stopped, plan, request.allowBreaking(), request.copyMode());
    requireNoConflicts(stopped, check, List.of());
    List<Rollout> started = List.of();
    if (!check.listChangedShards().isEmpty()) {
      started =
          controller
              .submit(
                  plan.createRevert(
                          stopped,
                          check.listChangedShards(),
                          new RolloutPace(
                              request.duration(),
                              null,
                              request.copyMode(),
                              /* pausesOnHarm= */ false),
                          request.allowBreaking(),
                          context)
                      .withUsageRequirement(usageRequirement),
                  "revert of " + id + ": " + stopped.summary(),
                  null,
                  null,
                  /* mayQueue= */ true)
              .rollouts();
    } else {
      store.cancelForRevert(id, stopped.epoch());
    }
    return new RouterResponse.Rollouts(started, listRevertNotes(id, check));
  }

  /** A rollout that failed or reached its canary has not fenced the requests of earlier drivers. */
  private void fenceShards(Rollout stopped) {
    if (stopped.started() && !stopped.status().isFinal()) {
      ControlRequest fence = new ControlRequest.FenceRollout(stopped.id(), stopped.epoch() + 1);
      context
          .scheduler()
          .forEachConcurrently(
              stopped.shards(),
              RolloutPlan.MAX_CONCURRENT_SHARDS,
              progress -> {
                context.withWaiting(_ -> {}).control().callLeader(progress.shard(), fence);
                context.discardCopy(progress.shard(), stopped.id());
              });
    }
  }

  /** A cancelled rollout can be completed once other DDL has renamed its remaining shards. */
  private void requireCompletable(String id, List<Integer> unrenamedShards) {
    if (!store.getSpec(id).aliases().keepsOldNames()) {
      throw new RolloutException(
          "cannot complete rollout " + id + ": it renames no column with --keep-old-names");
    }
    requireInEffect(id);
    Rollout rollout = store.get(id).rollout();
    if (rollout.status() != RolloutStatus.DONE && rollout.status() != RolloutStatus.CANCELLED) {
      throw createRefusal("complete", rollout);
    } else if (!unrenamedShards.isEmpty()) {
      throw new RolloutException(
          "cannot complete rollout %s: it is %s, and shards %s are not renamed; run 'rollout revert %1$s', or its DDL on those shards"
              .formatted(id, rollout.status().getLabel(), ShardRanges.format(unrenamedShards)));
    }
  }

  /** Throws a {@link RolloutException} if {@code id} has a revert that was not itself reverted. */
  private void requireInEffect(String id) {
    store
        .findRevert(id)
        .flatMap(revert -> store.findRevert(revert.id()))
        .filter(redo -> redo.status() == RolloutStatus.DONE)
        .ifPresentOrElse(redo -> requireInEffect(redo.id()), () -> store.requireNotReverted(id));
  }

  /** Describes what {@link #revert} would do now, or throws its refusal. Stops nothing. */
  RouterResponse.Rollouts previewRevert(RouterRequest.PreviewRevert request) {
    String id = request.id();
    RolloutPlan plan = loadRevertiblePlan(id);
    Rollout rollout = store.get(id).rollout();
    RevertCheck check = checkRevert(rollout, plan, request.allowBreaking(), request.copyMode());
    List<String> lines = new ArrayList<>(check.listStatements());
    lines.addAll(check.listConflicts().isEmpty() ? listRevertNotes(id, check) : check.listNotes());
    requireNoConflicts(rollout, check, lines);
    lines.add("nothing was changed");
    return new RouterResponse.Rollouts(List.of(), lines, check.listAffected());
  }

  private RolloutPlan loadRevertiblePlan(String id) {
    store.requireNotReverted(id);
    context.requireNoTransition();
    RolloutPlan plan = controller.loadPlan(id);
    requireSameShards(store.get(id).rollout(), plan);
    new RolloutQueue(store, plan.spec().tables())
        .findStarted(id)
        .ifPresent(other -> {
          throw new RolloutException(
              "rollout " + other.id() + " is changing the same table; cancel or revert it first");
        });
    return plan;
  }

  /** A shard that has got the table later has no record of the rollout to revert. */
  private void requireSameShards(Rollout rollout, RolloutPlan plan) {
    List<Integer> shards = rollout.shards().stream().map(ShardProgress::shard).toList();
    // The shard after those of a rollout on all shards.
    int nextShard = shards.size();
    boolean missesAddedShard =
        context.layout().get().revision().shards().addedVersions().containsKey(nextShard)
            && nextShard < context.shardCount()
            && !shards.contains(nextShard)
            && hasSameTables(0, nextShard, plan.spec().tables());
    if (missesAddedShard || shards.stream().anyMatch(shard -> shard >= context.shardCount())) {
      throw new RolloutException(
          "cannot revert rollout %s: it ran on the shards %s, and its tables' shards have changed since; start a rollout with the opposite change"
              .formatted(rollout.id(), ShardRanges.format(shards)));
    }
  }

  private boolean hasSameTables(int firstShard, int secondShard, List<String> names) {
    List<String> spread =
        names.stream().filter(table -> context.placement().findHomeShard(table) < 0).toList();
    List<Map<String, TableVersion>> tables =
        List.of(
            context.describeTables(firstShard, spread).tables(),
            context.describeTables(secondShard, spread).tables());
    return TableDrift.countVariants(
            spread,
            tables,
            (versions, name) ->
                Optional.ofNullable(versions.get(name)).map(TableVersion::definition).orElse(null))
        .containsValue(1);
  }

  private RevertCheck checkRevert(
      Rollout rollout, RolloutPlan plan, boolean allowBreaking, CopyMode copyMode) {
    Set<Integer> revertedShards = new HashSet<>();
    store
        .findRevert(rollout.id())
        .ifPresent(cancelled -> {
          store.requireNotReverted(cancelled.id());
          cancelled.shards().stream()
              .filter(progress -> progress.state() == ShardProgress.State.SAVED)
              .forEach(progress -> revertedShards.add(progress.shard()));
        });
    return RevertCheck.run(
        context,
        rollout,
        plan,
        store.predatesArchive(rollout.id()),
        allowBreaking,
        copyMode,
        revertedShards);
  }

  private static void requireNoConflicts(Rollout rollout, RevertCheck check, List<String> preview) {
    if (!check.listConflicts().isEmpty()) {
      throw new RolloutException(
          "cannot revert rollout %s, which stays %s:\n  %s%s"
              .formatted(
                  rollout.id(),
                  rollout.status().getLabel(),
                  String.join("\n  ", check.listConflicts()),
                  preview.isEmpty() ? "" : "\notherwise:\n  " + String.join("\n  ", preview)));
    }
  }

  private static List<String> listRevertNotes(String id, RevertCheck check) {
    List<String> notes = new ArrayList<>(check.listNotes());
    if (check.listChangedShards().isEmpty()) {
      notes.add(
          "rollout %s has left %s, so there is nothing to revert"
              .formatted(
                  id, notes.isEmpty() ? "no change on any shard" : "no change that can be undone"));
    }
    return notes;
  }

  private static RolloutException createRefusal(String command, Rollout rollout) {
    return new RolloutException(
        "cannot "
            + command
            + " rollout "
            + rollout.id()
            + ": it is "
            + rollout.status().getLabel());
  }
}
