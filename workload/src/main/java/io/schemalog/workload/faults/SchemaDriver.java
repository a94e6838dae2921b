package io.schemalog.workload.faults;

import io.schemalog.client.BlockingSession;
import io.schemalog.client.StatementException;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.dataset.SchemaChangeKind;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.history.History;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Changes a run's tables, one change at a time, and records what is reported as saved. */
public final class SchemaDriver {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  /** A start whose response was lost has taken effect by then, or never will. */
  private static final Duration LOST_START_DELAY = Duration.ofSeconds(5);

  private final CheckedRun run;
  private final Set<String> knownRolloutIds = new HashSet<>();

  public SchemaDriver(CheckedRun run) {
    this.run = run;
  }

  /**
   * Rolls {@code script} out over {@code duration}, and returns the rollout's id once it is done.
   */
  public String rollOut(String script, Duration duration, Consumer<Rollout> progressListener) {
    return awaitRollout(startRollout(script, duration, false), progressListener);
  }

  /**
   * Starts a rename that keeps the old names, and returns once every shard accepts the new ones.
   */
  String startRename(String script, Duration duration) {
    String id = startRollout(script, duration, true);
    // A start that was repeated through another router may return before the aliases are saved.
    while (!hasSavedShard(id)) {
      Futures.sleep(POLL_INTERVAL);
    }
    return id;
  }

  private boolean hasSavedShard(String id) {
    try {
      Rollout rollout = run.getRollouts().getRollout(id);
      return rollout.countShards(ShardProgress.State.SAVED) > 0 || !rollout.status().needsDriver();
    } catch (RolloutException | UncheckedIOException _) {
      return false;
    }
  }

  /** Removes the old names that rollout {@code id} has kept. */
  void completeRename(String id) {
    awaitRollout(sendUntilStarted(() -> new RouterRequest.CompleteRollout(id, false)), _ -> {});
  }

  String awaitRollout(String id, Consumer<Rollout> progressListener) {
    Set<Integer> savedShards = new HashSet<>();
    Rollout finished =
        run.getRollouts()
            .waitForRollout(
                id,
                rollout -> {
                  for (ShardProgress shard : rollout.shards()) {
                    if (shard.state() == ShardProgress.State.SAVED
                        && shard.position() != null
                        && savedShards.add(shard.shard())) {
                      run.getHistory()
                          .addAcknowledgement(
                              new History.Acknowledgement(
                                  shard.shard(), shard.position(), id, System.nanoTime()));
                    }
                  }
                  progressListener.accept(rollout);
                });
    if (finished.status() != RolloutStatus.DONE) {
      throw new IllegalStateException("a valid rollout did not complete: " + finished);
    }
    return id;
  }

  /**
   * Sends {@code sql}, whose text must be unique, once to one shard through one router.
   *
   * @return whether it was acknowledged; otherwise it may or may not be saved
   */
  public boolean applyToShard(int routerIndex, int shard, String sql) {
    try (BlockingSession session = run.openSession(routerIndex, shard)) {
      session.execute(sql);
      run.getHistory()
          .addAcknowledgement(new History.Acknowledgement(shard, null, sql, System.nanoTime()));
      return true;
    } catch (StatementException exception) {
      if (!exception.isTransient()) {
        throw exception;
      }
      return false;
    }
  }

  /** Builds a new shadow of {@code table} whose rows carry {@code round}, and swaps it in. */
  void cutOver(Table table, int round, boolean changeShape, Duration duration) {
    Table shadow = table.toShadow();
    String script =
        "DROP TABLE IF EXISTS "
            + shadow.name()
            + ";\n"
            + shadow.buildCreate()
            + ";\n"
            + (changeShape
                ? SchemaChangeKind.EXPAND_REORDER.buildScript(List.of(shadow), round)
                : "");
    run.getHistory().addShadowRevision(rollOut(script, Duration.ZERO, _ -> {}), round);
    for (int shard = 0; shard < run.getDataset().getShardCount(); shard++) {
      try (BlockingSession session = run.openSession(round, shard)) {
        run.getLoader().insertRows(session, shadow, shard, round);
      }
    }
    swapWithShadow(table, duration);
  }

  void swapWithShadow(Table table, Duration duration) {
    rollOut(buildSwap(table), duration, _ -> {});
  }

  static String buildSwap(Table table) {
    return "RENAME TABLE %1$s TO hold, %2$s TO %1$s, hold TO %2$s"
        .formatted(table.name(), table.toShadow().name());
  }

  private String startRollout(String script, Duration duration, boolean keepOldNames) {
    return sendUntilStarted(() ->
        new RouterRequest.StartRollout(script, duration, 0, !keepOldNames, false, keepOldNames));
  }

  /** Each attempt is a new request, since the same one would get a rejected rollout again. */
  private String sendUntilStarted(Supplier<RouterRequest> requestFactory) {
    Deadline deadline = Deadline.after(START_TIMEOUT);
    boolean mayHaveStarted = false;
    while (true) {
      try {
        Optional<Rollout> started =
            mayHaveStarted
                ? run.getRollouts().listRollouts().stream()
                    .filter(rollout ->
                        !knownRolloutIds.contains(rollout.id())
                            && rollout.status() != RolloutStatus.REJECTED)
                    .findFirst()
                : Optional.empty();
        String id =
            started
                .orElseGet(
                    () -> run.getRollouts().sendCommand(requestFactory.get()).rollouts().getFirst())
                .id();
        knownRolloutIds.add(id);
        return id;
      } catch (RolloutException | UncheckedIOException exception) {
        if (deadline.hasPassed()) {
          throw exception;
        }
        mayHaveStarted = true;
        Futures.sleep(LOST_START_DELAY);
      }
    }
  }
}
