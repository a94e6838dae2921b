package io.schemalog.router.rollout;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.sql.script.MigrationScript;
import io.schemalog.sql.script.ScriptStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What operators and sessions can do to rollouts. Every method blocks. */
final class RolloutCommands {
  private final ControlClient control;
  private final RolloutStore store;
  private final RolloutController controller;
  private final int shardCount;

  RolloutCommands(
      ControlClient control, RolloutStore store, RolloutController controller, int shardCount) {
    this.control = control;
    this.store = store;
    this.controller = controller;
    this.shardCount = shardCount;
  }

  RouterResponse.Rollouts start(RouterRequest.StartRollout request, @Nullable Long requestId) {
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
    RolloutPlan plan =
        createPlan(
            RolloutSpec.Origin.COMMAND,
            statements,
            request.duration(),
            request.pauseAfter(),
            request.allowBreaking());
    List<String> notes = new ArrayList<>();
    script.describeSkippedStatements().ifPresent(skipped -> notes.add("not run: " + skipped));
    if (request.dryRun()) {
      notes.addAll(RolloutCheck.run(control, plan).notes());
      notes.add(
          ddl.size()
              + " statement(s) on "
              + plan.spec().tables().size()
              + " table(s) resolve on all "
              + shardCount
              + " shards; rows were not checked and nothing was changed");
      return new RouterResponse.Rollouts(List.of(), notes);
    }
    RouterResponse.Rollouts submitted =
        controller.submit(
            plan,
            (ddl.size() > 1 ? ddl.size() + " statements: " : "") + ddl.getFirst().sql(),
            null,
            requestId);
    notes.addAll(submitted.notes());
    return new RouterResponse.Rollouts(submitted.rollouts(), notes);
  }

  /** Runs a session's statement on all shards; throws a {@link SqlException} unless all save it. */
  void runStatement(String sql) {
    RolloutPlan plan =
        createPlan(
            RolloutSpec.Origin.SESSION,
            List.of(new RolloutSpec.Statement(0, sql)),
            Duration.ZERO,
            0,
            true);
    Rollout rollout = controller.run(plan, sql);
    String id = rollout.id();
    if (rollout.status() == RolloutStatus.DONE) {
      return;
    }
    SqlException error =
        Objects.requireNonNullElse(
            rollout.error(),
            new SqlException(SqlError.ROLLOUT_STOPPED, "an operator cancelled the change"));
    long savedCount = rollout.countShards(ShardProgress.State.SAVED);
    if (savedCount == 0) {
      if (rollout.status() == RolloutStatus.FAILED) {
        cancel(id);
      }
      throw error;
    }
    // Class 40 promises that the statement had no effect, which is no longer true.
    throw new SqlException(
        error.error().isRetryable() ? SqlError.ROLLOUT_STOPPED : error.error(),
        error.getMessage()
            + "; "
            + savedCount
            + " of "
            + shardCount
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
            });
    return controller.waitUntil(id, status -> status != RolloutStatus.PAUSING);
  }

  Rollout resume(String id) {
    return controller.changeStatus(
        id,
        rollout ->
            switch (rollout.status()) {
              case PAUSING, PAUSED, FAILED ->
                  rollout.started() ? RolloutStatus.RUNNING : RolloutStatus.QUEUED;
              case QUEUED, RUNNING -> rollout.status();
              case CANCELLING, CANCELLED, REJECTED, DONE -> throw createRefusal("resume", rollout);
            });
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

  /** Pauses first and cancels last, so that no queued rollout starts in between. */
  RouterResponse.Rollouts revert(String id, Duration duration) {
    store.requireNotReverted(id);
    new RolloutQueue(store, store.getSpec(id).tables())
        .findStarted(id)
        .ifPresent(other -> {
          throw new RolloutException(
              "rollout " + other.id() + " is changing the same table; cancel or revert it first");
        });
    controller.changeStatus(
        id,
        rollout ->
            rollout.status() == RolloutStatus.QUEUED || rollout.status() == RolloutStatus.RUNNING
                ? RolloutStatus.PAUSING
                : rollout.status());
    Rollout stopped = controller.waitUntil(id, status -> !status.needsDriver());
    RevertScripts revert =
        RevertScripts.create(
            control, stopped, stopped.started() ? store.getUndoScripts(id) : List.of());
    List<Rollout> started = List.of();
    List<String> notes = new ArrayList<>(revert.notes());
    if (revert.scripts().isEmpty()) {
      notes.add("rollout " + id + " has changed no shard, so there is nothing to revert");
    } else {
      started =
          controller
              .submit(
                  RolloutPlan.create(
                      RolloutSpec.Origin.REVERT, revert.scripts(), duration, 0, true, shardCount),
                  "revert of " + id + ": " + stopped.summary(),
                  id,
                  null)
              .rollouts();
    }
    if (!stopped.status().isFinal()) {
      cancel(id);
    }
    return new RouterResponse.Rollouts(started, notes);
  }

  private RolloutPlan createPlan(
      RolloutSpec.Origin origin,
      List<RolloutSpec.Statement> statements,
      Duration duration,
      int pauseAfter,
      boolean allowBreaking) {
    List<Integer> allShards = IntStream.range(0, shardCount).boxed().toList();
    return RolloutPlan.create(
        origin,
        List.of(new RolloutSpec.Script(allShards, statements)),
        duration,
        pauseAfter,
        allowBreaking,
        shardCount);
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
