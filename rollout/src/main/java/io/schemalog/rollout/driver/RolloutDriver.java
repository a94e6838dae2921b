package io.schemalog.rollout.driver;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.identity.ColumnAlignment;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutPace;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.admin.ShardUnreachableException;
import io.schemalog.protocol.control.CopyOptions;
import io.schemalog.rollout.audit.MysqlBaseline;
import io.schemalog.rollout.audit.ShardAudit;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.rollout.context.Scheduler;
import io.schemalog.rollout.context.SupersededException;
import io.schemalog.rollout.script.RolloutCheck;
import io.schemalog.rollout.script.RolloutPlan;
import io.schemalog.rollout.script.RolloutSpec;
import io.schemalog.rollout.script.ScriptPlacement;
import io.schemalog.rollout.script.ShardAgreement;
import io.schemalog.rollout.script.ShardMigration;
import io.schemalog.rollout.script.ShardRevert;
import io.schemalog.rollout.script.ShardTask;
import io.schemalog.rollout.store.RolloutQueue;
import io.schemalog.rollout.store.RolloutStore;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves one rollout forward, in one epoch, until it needs no driver or a later epoch begins. */
final class RolloutDriver {
  private static final Logger LOG = LoggerFactory.getLogger(RolloutDriver.class);
  private static final Duration QUEUE_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration SHARD_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_CATCH_UP = Duration.ofSeconds(1);
  static final long FIRST_EPOCH = 1;

  private final RolloutContext context;
  private final Scheduler scheduler;
  private final RolloutStore store;
  private final RolloutLease lease;
  private final RolloutPlan plan;
  private final Rollout initialState;
  private final String id;
  private final long epoch;
  private final BooleanSupplier isAbandoned;
  private final TrafficMonitor.Host trafficHost;
  private final CompletableFuture<List<String>> admission = new CompletableFuture<>();
  private final CompletableFuture<Rollout> exit = new CompletableFuture<>();

  /** By rollout id: this one's, and that of the rollout that it reverts. */
  private final Map<String, MysqlBaseline> baselines = new ConcurrentHashMap<>();

  /** Set by the driver's thread before it starts to migrate shards. */
  private ColumnAlignment alignment = ColumnAlignment.NONE;

  /** Set together with {@link #alignment}. */
  private CopyOptions copyOptions = CopyOptions.DEFAULT;

  private List<String> admissionNotes = List.of();

  /** {@code isAbandoned} says whether the client that waits for the rollout has disconnected. */
  RolloutDriver(
      RolloutContext context,
      RolloutStore store,
      RolloutStore.Stored stored,
      RolloutPlan plan,
      BooleanSupplier isAbandoned,
      TrafficMonitor.Host trafficHost) {
    this.trafficHost = trafficHost;
    this.context = context;
    this.scheduler = context.scheduler();
    this.isAbandoned = isAbandoned;
    this.store = store;
    this.lease = new RolloutLease(scheduler, store, stored);
    this.plan = plan;
    this.initialState = stored.rollout();
    this.id = stored.rollout().id();
    this.epoch = stored.rollout().epoch();
  }

  Rollout getInitialState() {
    return initialState;
  }

  /**
   * Completes with notes once the rollout has started and added its aliases, or must wait; fails if
   * it is rejected.
   */
  CompletableFuture<List<String>> getAdmission() {
    return admission;
  }

  /** Completes when this driver stops, with the state as it last stored it. */
  CompletableFuture<Rollout> getExit() {
    return exit;
  }

  void start() {
    scheduler.startThread(
        "rollout-" + id,
        () -> {
          scheduler.startThread("rollout-lease-" + id, this::renewLease);
          try {
            drive();
          } catch (SupersededException | CancellationException e) {
            LOG.info("stopped driving rollout {} in epoch {}", id, epoch);
          } catch (RuntimeException e) {
            LOG.warn("stopped driving rollout {}; a router will take it over", id, e);
          } finally {
            lease.release();
            admission.complete(admissionNotes);
            exit.complete(lease.getStoredRollout());
          }
        });
  }

  /** A failed renewal is repeated: only a later epoch ends the lease. */
  private void renewLease() {
    while (true) {
      try {
        lease.sleep(RolloutLease.RENEWAL_INTERVAL);
        lease.renew();
      } catch (SupersededException | CancellationException _) {
        lease.release();
        return;
      } catch (UncheckedIOException e) {
        LOG.warn("cannot renew the lease of rollout {}: {}", id, e.getMessage());
      } catch (RuntimeException e) {
        LOG.error("cannot renew the lease of rollout {}", id, e);
      }
    }
  }

  private void drive() {
    while (lease.getRollout().status().needsDriver()) {
      switch (lease.getRollout().status()) {
        case QUEUED -> admit();
        case RUNNING -> migrateShards();
        case PAUSING -> halt(RolloutStatus.PAUSED);
        case CANCELLING -> halt(RolloutStatus.CANCELLED);
        case PAUSED, FAILED, CANCELLED, REJECTED, DONE -> throw new AssertionError();
      }
    }
  }

  private void admit() {
    try {
      waitForTurn();
      RolloutCheck check = RolloutCheck.run(context, plan);
      retryWhileUnreachable(() -> baselines.put(id, MysqlBaseline.fetch(context, plan)));
      requireClient();
      retryWhileUnreachable(() -> TableAlignment.alignTables(context, id, plan));
      String revertedId = plan.spec().revertedId();
      if (revertedId != null) {
        store.cancelForRevert(revertedId, plan.spec().revertedEpoch());
      }
      alignment = check.alignment();
      lease.start(check, getBaseline(id));
      admissionNotes = check.notes();
    } catch (SqlException e) {
      lease.setStatus(RolloutStatus.REJECTED, e);
      admission.completeExceptionally(e);
    }
  }

  private void requireClient() {
    if (isAbandoned.getAsBoolean()) {
      throw new SqlException(
          SqlError.ROLLOUT_STOPPED, "the client disconnected while its statement was queued");
    }
  }

  private void waitForTurn() {
    RolloutQueue queue = new RolloutQueue(store, plan.spec().tables());
    while (plan.spec().origin() != RolloutSpec.Origin.REVERT) {
      Rollout blocker = queue.findBlocker(id).orElse(null);
      if (blocker == null) {
        break;
      }

      requireClient();
      if (plan.spec().origin() == RolloutSpec.Origin.SESSION
          && blocker.status() == RolloutStatus.FAILED) {
        throw new SqlException(
            SqlError.ROLLOUT_STOPPED,
            "rollout "
                + blocker.id()
                + " has failed on the same table; resume, cancel or revert it first");
      }
      admission.complete(
          List.of(
              "queued behind "
                  + blocker.id()
                  + ", which changes the same table; it is checked when its turn comes"));
      lease.sleep(QUEUE_POLL_INTERVAL);
    }
  }

  /** Migrates up to the end of the canary or of the rollout. */
  private void migrateShards() {
    if (plan.spec().isRevertByName()) {
      lease.setStatus(
          RolloutStatus.FAILED,
          new SqlException(
              SqlError.ROLLOUT_STOPPED,
              "a revert stored before release 0.3.0 cannot check for later changes; cancel "
                  + id
                  + " and repeat 'rollout revert' on the original rollout"));
      return;
    }
    if (epoch > FIRST_EPOCH) {
      alignment = store.getColumnAlignment(id);
    }
    if (!addAliases()) {
      return;
    }
    admission.complete(admissionNotes);
    RolloutPace pace = epoch > FIRST_EPOCH ? store.getPace(id, plan.spec()) : plan.spec().pace();
    copyOptions = pace.getCopyOptions();
    List<ShardProgress> shards = lease.getRollout().shards();
    boolean isPaced = !pace.duration().isZero();
    TrafficMonitor traffic =
        new TrafficMonitor(
            context,
            store,
            lease,
            trafficHost,
            plan.spec().tables(),
            /* isGuarded= */ pace.pausesOnHarm() && isPaced && shards.size() > 1);
    traffic.start();
    int canaryCount = Math.min(plan.spec().pauseAfter(), shards.size());
    int endIndex =
        listUnsaved(shards.subList(0, canaryCount)).isEmpty() ? shards.size() : canaryCount;
    List<ShardProgress> targets = new ArrayList<>(listUnsaved(shards.subList(0, endIndex)));
    for (ShardProgress target : List.copyOf(targets)) {
      if (ScriptPlacement.mustPrecedeOthers(context, plan, target.shard())) {
        Optional<SqlException> error = migrateShard(target, /* storesProgress= */ false, endIndex);
        if (error.isPresent()) {
          lease.setStatus(RolloutStatus.FAILED, error.get());
          return;
        }
        targets.remove(target);
      }
    }
    ReplicaLagGate gate = new ReplicaLagGate(context, lease, pace.maxReplicaLag());
    Duration interval = pace.duration().dividedBy(shards.size());
    AtomicReference<@Nullable SqlException> failure = new AtomicReference<>();
    AtomicLong start = new AtomicLong(scheduler.nanoTime());
    scheduler.forEachConcurrently(
        IntStream.range(0, targets.size()).boxed().toList(),
        isPaced ? 1 : RolloutPlan.MAX_CONCURRENT_SHARDS,
        index -> {
          if (failure.get() == null) {
            lease.sleep(
                interval.multipliedBy(index).minusNanos(scheduler.nanoTime() - start.get()));
            boolean hasWaited = traffic.waitForEvidence();
            if (gate.waitForReplica(targets.get(index), () -> failure.get() != null) || hasWaited) {
              // The later shards keep their intervals, instead of catching up in a burst.
              start.set(scheduler.nanoTime() - interval.multipliedBy(index).toNanos());
            }
          }
          if (failure.get() == null) {
            migrateShard(targets.get(index), isPaced, endIndex)
                .ifPresent(error -> failure.compareAndSet(null, error));
          }
          long lateNanos =
              scheduler.nanoTime() - start.get() - interval.multipliedBy(index + 1L).toNanos();
          if (lateNanos > MAX_CATCH_UP.toNanos()) {
            // After an outage or a slow step, the next shard starts a whole interval later.
            start.addAndGet(lateNanos + interval.toNanos());
          }
        });
    if (failure.get() != null) {
      lease.setStatus(RolloutStatus.FAILED, failure.get());
    } else {
      finish(RolloutStatus.PAUSED);
    }
  }

  /** Stores DONE if every shard has the change, and otherwise {@code stoppedStatus} or FAILED. */
  private void finish(RolloutStatus stoppedStatus) {
    List<ShardProgress> shards = lease.getRollout().shards();
    if (!listUnsaved(shards).isEmpty()) {
      // Only a rollout that pauses itself has an error here.
      lease.setStatus(stoppedStatus, lease.getRollout().error());
      return;
    }
    AtomicReference<@Nullable SqlException> failure = new AtomicReference<>();
    scheduler.forEachConcurrently(
        shards,
        plan.getInspectionConcurrency(),
        saved ->
            retryWhileUnreachable(() ->
                ShardAudit.findUndone(context, id, plan, getBaseline(id), saved.shard())
                    .ifPresent(error -> failure.set(recordFailure(saved, error)))));
    // A revert restores each shard's own tables, which may have differed.
    if (failure.get() == null && shards.size() > 1 && plan.spec().revertedId() == null) {
      retryWhileUnreachable(() -> findDisagreement(shards).ifPresent(failure::set));
    }
    if (failure.get() == null) {
      lease.setStatus(RolloutStatus.DONE, null);
    } else if (stoppedStatus == RolloutStatus.CANCELLED) {
      lease.setStatus(stoppedStatus, null);
    } else {
      lease.setStatus(RolloutStatus.FAILED, failure.get());
    }
  }

  /**
   * Marks the {@code shards} that differ from the others as failed, and returns the first error.
   */
  private Optional<SqlException> findDisagreement(List<ShardProgress> shards) {
    ShardAgreement agreement = store.findAgreement(id).orElse(null);
    if (agreement == null) {
      return Optional.empty();
    }
    Map<Integer, SqlException> errors = agreement.findDifferingShards(context, plan, shards);
    List<SqlException> failures = new ArrayList<>();
    for (ShardProgress progress : shards) {
      SqlException error = errors.get(progress.shard());
      if (error != null) {
        failures.add(recordFailure(progress, error));
      }
    }
    return failures.stream().findFirst();
  }

  private SqlException recordFailure(ShardProgress progress, SqlException error) {
    lease.setProgress(progress.withFailure(String.valueOf(error.getMessage())));
    return RolloutPlan.addShard(progress.shard(), error);
  }

  /** Gives every shard the new names before any is renamed. Returns false if the rollout failed. */
  private boolean addAliases() {
    Rollout rollout = lease.getRollout();
    if (!plan.spec().aliases().keepsOldNames()
        || rollout.countShards(ShardProgress.State.SAVED) > 0) {
      return true;
    }
    AtomicReference<@Nullable SqlException> failure = new AtomicReference<>();
    scheduler.forEachConcurrently(
        rollout.shards(),
        plan.getInspectionConcurrency(),
        known -> {
          int shard = known.shard();
          ShardTask task =
              new ShardMigration(
                  context,
                  shard,
                  plan.getScript(shard).getAliasScript().withRolloutId(id),
                  id,
                  epoch,
                  plan.spec().allowBreaking());
          runTask(task, known).ifPresent(error -> failure.compareAndSet(null, error));
        });
    if (failure.get() != null) {
      lease.setStatus(RolloutStatus.FAILED, failure.get());
    }
    return failure.get() == null;
  }

  private Optional<SqlException> migrateShard(
      ShardProgress known, boolean storesProgress, int endIndex) {
    ShardProgress pending = known.withState(ShardProgress.State.PENDING);
    ShardTask task = createTask(pending);
    lease.setProgress(pending);
    if (storesProgress) {
      lease.renew();
    }
    Optional<SqlException> failure = runTask(task, known);
    if (failure.isEmpty()) {
      lease.updateRollout(
          rollout -> pauseAfterCanary(rollout.withProgress(task.getProgress()), endIndex));
    }
    return failure;
  }

  private Optional<SqlException> runTask(ShardTask task, ShardProgress known) {
    try {
      retryWhileUnreachable(() -> {
        if (epoch > FIRST_EPOCH) {
          task.recover(known);
        }
        if (epoch > FIRST_EPOCH || !plan.spec().pace().duration().isZero()) {
          // The check at the admission can be days old.
          task.checkDependents();
        }
        task.apply(alignment);
      });
    } catch (SqlException e) {
      return Optional.of(recordFailure(task.getProgress(), e));
    }
    return Optional.empty();
  }

  /**
   * Pauses once the canary, the shards before {@code endIndex}, is saved. A stored state that is
   * RUNNING with a saved canary means "resumed", so the last shard and the status change together.
   */
  private static Rollout pauseAfterCanary(Rollout rollout, int endIndex) {
    return listUnsaved(rollout.shards().subList(0, endIndex)).isEmpty()
            && !listUnsaved(rollout.shards()).isEmpty()
        ? rollout.withStatus(RolloutStatus.PAUSED, null)
        : rollout;
  }

  /** Fences every unfinished shard, and only then reports the rollout as stopped. */
  private void halt(RolloutStatus status) {
    Rollout rollout = lease.getRollout();
    scheduler.forEachConcurrently(
        rollout.started() ? listUnsaved(rollout.shards()) : List.<ShardProgress>of(),
        RolloutPlan.MAX_CONCURRENT_SHARDS,
        known -> {
          ShardTask task = createTask(known);
          retryWhileUnreachable(() -> task.recover(known));
          if (status == RolloutStatus.CANCELLED) {
            retryWhileUnreachable(() -> context.discardCopy(known.shard(), id));
          }
          if (known.state() != ShardProgress.State.FAILED) {
            lease.setProgress(task.getProgress());
          }
        });
    finish(status);
  }

  private ShardTask createTask(ShardProgress known) {
    int shard = known.shard();
    RolloutContext waiting =
        context
            .withCopyOptions(copyOptions)
            .withWaiting(reason -> {
              lease.setProgress(known.withHold(reason));
              lease.sleep(Duration.ZERO);
            });
    String revertedId = plan.spec().revertedId();
    return revertedId != null
        ? new ShardRevert(
            waiting.withSessionVariables(plan.spec().settings().mapRevertVariables(shard)),
            shard,
            revertedId,
            id,
            epoch,
            plan.spec().allowBreaking())
        : new ShardMigration(
            waiting,
            shard,
            plan.getScript(shard).withRolloutId(id),
            id,
            epoch,
            plan.spec().allowBreaking());
  }

  private MysqlBaseline getBaseline(String rolloutId) {
    return context.followsMysql()
        ? baselines.computeIfAbsent(rolloutId, store::getMysqlBaseline)
        : MysqlBaseline.UNKNOWN;
  }

  /** The hold that this records makes a router that does reach the shard take the rollout over. */
  private void retryWhileUnreachable(Runnable action) {
    Set<Integer> heldShards = new HashSet<>();
    while (true) {
      try {
        action.run();
        heldShards.forEach(shard -> lease.updateProgress(shard, ShardProgress::withoutHold));
        return;
      } catch (UncheckedIOException e) {
        LOG.warn("rollout {} waits: {}", id, e.getMessage());
        if (e instanceof ShardUnreachableException unreachable) {
          String reason = initialState.driver() + ShardProgress.UNREACHABLE + e.getMessage();
          heldShards.add(unreachable.getShard());
          lease.updateProgress(
              unreachable.getShard(),
              progress ->
                  progress.state() == ShardProgress.State.FAILED
                      ? progress
                      : progress.withHold(reason));
        }
        lease.sleep(SHARD_RETRY_DELAY);
      }
    }
  }

  private static List<ShardProgress> listUnsaved(List<ShardProgress> shards) {
    return shards.stream()
        .filter(progress -> progress.state() != ShardProgress.State.SAVED)
        .toList();
  }
}
