package io.schemalog.rollout.driver;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.admin.RolloutPace;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.statistics.ShardTraffic;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.rollout.context.Scheduler;
import io.schemalog.rollout.harm.Harm;
import io.schemalog.rollout.harm.TrafficPlot;
import io.schemalog.rollout.script.RolloutPlan;
import io.schemalog.rollout.script.RolloutSpec;
import io.schemalog.rollout.store.Migration;
import io.schemalog.rollout.store.RolloutCleanup;
import io.schemalog.rollout.store.RolloutQueue;
import io.schemalog.rollout.store.RolloutStore;
import io.schemalog.rollout.store.ScriptBudget;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts this router's drivers: for new rollouts, for commands, and for expired leases. */
public final class RolloutController implements TrafficMonitor.Host {
  private static final Logger LOG = LoggerFactory.getLogger(RolloutController.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int CLEANUP_PERIOD = 32;
  private static final int SUMMARY_LENGTH = 120;

  private final RolloutContext context;
  private final Scheduler scheduler;
  private final RolloutStore store;
  private final ScriptBudget scriptBudget;
  private final String routerName;
  private final Duration queryTimeout;
  private final BiFunction<RouterRequest.GetShardTraffic, Duration, List<ShardTraffic>>
      trafficSource;
  private final DuplicateStatementGate duplicateGate;
  private final Map<String, RolloutDriver> drivers = new ConcurrentHashMap<>();

  /** For the statements of this router's sessions, whether the client has disconnected. */
  private final Map<String, BooleanSupplier> disconnections = new ConcurrentHashMap<>();

  private final RolloutMetrics metrics = new RolloutMetrics();
  private final AtomicLong createdCount = new AtomicLong();

  public RolloutController(
      RolloutContext context,
      RolloutStore store,
      NodeName router,
      long heapBytes,
      Duration queryTimeout,
      BiFunction<RouterRequest.GetShardTraffic, Duration, List<ShardTraffic>> trafficSource) {
    this.trafficSource = trafficSource;
    this.queryTimeout = queryTimeout;
    this.duplicateGate = new DuplicateStatementGate(context.scheduler());
    this.scriptBudget = new ScriptBudget(store, context.scheduler(), heapBytes);
    this.context = context;
    this.scheduler = context.scheduler();
    this.store = store;
    this.routerName = router.toString();
  }

  public ScriptBudget getScriptBudget() {
    return scriptBudget;
  }

  public RolloutMetrics getMetrics() {
    return metrics;
  }

  /** Starts to take over the rollouts that lose their driver. */
  public void startWatchingLeases() {
    scheduler.startThread(
        "rollout-leases",
        new LeaseWatcher(
            scheduler, store, metrics, this::isDriverCutOff, this::handleExpiredLease));
  }

  /**
   * Queues a rollout, and returns once it has passed its check or has to wait for its turn.
   *
   * @param requestId if it has already created a rollout, that one is returned
   * @param mayQueue if false, it is refused instead of waiting for its turn
   * @throws SqlException if it is rejected, which leaves nothing behind
   */
  public RouterResponse.Rollouts submit(
      RolloutPlan plan,
      String description,
      @Nullable Long requestId,
      @Nullable Migration migration,
      boolean mayQueue) {
    RolloutStore.Creation creation =
        createRollout(plan, description, requestId, migration, mayQueue);
    if (!creation.isRepeated()) {
      return admit(startDriver(creation.stored(), plan));
    }
    Rollout existing = creation.stored().rollout();
    if (existing.status() == RolloutStatus.REJECTED) {
      throw requireNonNull(existing.error());
    }
    return new RouterResponse.Rollouts(
        List.of(existing),
        List.of(
            "an earlier attempt created rollout %s, which is %s"
                .formatted(existing.id(), existing.status().getLabel())));
  }

  /**
   * Like {@link #submit}, but returns the state in which the rollout ends or fails. If it has to
   * wait and its client disconnects, it never starts.
   */
  public Rollout run(RolloutPlan plan, String description, BooleanSupplier isDisconnected) {
    return duplicateGate.callInTurn(
        description,
        isDisconnected,
        () -> runStored(storeStatement(plan, description), plan, isDisconnected));
  }

  /** Throws error 9002 after {@code queryTimeout}. A takeover rejects a rollout stored later. */
  private RolloutStore.Stored storeStatement(RolloutPlan plan, String description) {
    CompletableFuture<RolloutStore.Stored> creation =
        CompletableFuture.supplyAsync(
            () -> createRollout(plan, description, null, null, /* mayQueue= */ true).stored(),
            task -> scheduler.startThread("rollout-creation", task));
    if (!scheduler.awaitCompletion(creation, queryTimeout)) {
      throw new SqlException(
          SqlError.NO_PRIMARY,
          "Shard 0 did not store the schema change within query_timeout, so it will not run");
    }
    try {
      return scheduler.await(creation);
    } catch (UncheckedIOException e) {
      throw new SqlException(SqlError.NO_PRIMARY, String.valueOf(e.getMessage()), e);
    }
  }

  private Rollout runStored(
      RolloutStore.Stored created, RolloutPlan plan, BooleanSupplier isDisconnected) {
    String id = created.rollout().id();
    disconnections.put(id, isDisconnected);
    try {
      RolloutDriver driver = startDriver(created, plan);
      admit(driver);
      Rollout rollout = scheduler.await(driver.getExit());
      // After a command or a takeover, the rollout has another driver or none.
      while (!rollout.status().isFinal() && rollout.status() != RolloutStatus.FAILED) {
        scheduler.sleep(POLL_INTERVAL);
        try {
          RolloutStore.Stored stored = store.get(id);
          rollout = stored.rollout();
          if (!rollout.started() && !rollout.status().isFinal() && isDisconnected.getAsBoolean()) {
            reject(stored, "the client disconnected while its statement was queued");
          }
        } catch (UncheckedIOException e) {
          // Another router may be continuing the change, so error 9005 would be premature.
          if (isDisconnected.getAsBoolean()) {
            throw e;
          }
        }
      }
      return rollout;
    } finally {
      disconnections.remove(id);
    }
  }

  /** Throws a {@link RolloutException} if {@code plan} would have to wait, and may not. */
  public void checkQueue(RolloutPlan plan, boolean mayQueue) {
    if (!mayQueue) {
      new RolloutQueue(store, plan.spec().tables()).requireNoBlocker();
    }
  }

  private RolloutStore.Creation createRollout(
      RolloutPlan plan,
      String description,
      @Nullable Long requestId,
      @Nullable Migration migration,
      boolean mayQueue) {
    List<ShardProgress> shards =
        plan.scriptsByShard().keySet().stream()
            .map(shard -> new ShardProgress(shard, ShardProgress.State.QUEUED, 0, null, null))
            .toList();
    RolloutStore.Creation creation =
        store.create(
            id ->
                new Rollout(
                    id,
                    summarize(description),
                    RolloutStatus.QUEUED,
                    false,
                    routerName,
                    1,
                    shards,
                    null),
            plan,
            requestId,
            migration,
            () -> {
              checkQueue(plan, mayQueue);
              scriptBudget.requireCapacity(plan.spec());
            });
    if (createdCount.getAndIncrement() % CLEANUP_PERIOD == 0) {
      scheduler.startThread("rollout-cleanup", new RolloutCleanup(context, store));
    }
    return creation;
  }

  private RouterResponse.Rollouts admit(RolloutDriver driver) {
    Rollout created = driver.getInitialState();
    try {
      return new RouterResponse.Rollouts(List.of(created), scheduler.await(driver.getAdmission()));
    } catch (SqlException e) {
      store.delete(created.id());
      throw e;
    }
  }

  /**
   * Begins a new epoch of rollout {@code id} on this router, which supersedes its current driver.
   *
   * @param transition gives the next status from the current state; the same one changes nothing
   */
  public Rollout changeStatus(String id, Function<Rollout, RolloutStatus> transition) {
    return changeStatus(id, transition, /* alwaysBeginsEpoch= */ false);
  }

  /** With {@code alwaysBeginsEpoch}, the same status also supersedes earlier commands. */
  public Rollout changeStatus(
      String id, Function<Rollout, RolloutStatus> transition, boolean alwaysBeginsEpoch) {
    RolloutPlan plan = loadPlan(id);
    while (true) {
      RolloutStore.Stored stored = store.get(id);
      Rollout rollout = stored.rollout();
      RolloutStatus status = transition.apply(rollout);
      if (status == rollout.status() && !alwaysBeginsEpoch) {
        return rollout;
      }
      Rollout next = status == rollout.status() ? rollout : rollout.withStatus(status, null);
      Optional<Rollout> updated = takeOver(stored, next, plan);
      if (updated.isPresent()) {
        return updated.get();
      }
    }
  }

  /** Like {@link #changeStatus}, but also changes the pace, and so always begins a new epoch. */
  public Rollout changePace(
      String id, Function<Rollout, RolloutStatus> transition, UnaryOperator<RolloutPace> change) {
    RolloutPlan plan = loadPlan(id);
    while (true) {
      RolloutStore.Stored stored = store.get(id);
      Rollout next =
          stored
              .rollout()
              .withStatus(transition.apply(stored.rollout()), null)
              .withDriver(routerName);
      Optional<RolloutStore.Stored> updated =
          store.updatePace(stored, next, change.apply(store.getPace(id, plan.spec())));
      if (updated.isPresent()) {
        startDriver(updated.get(), plan);
        return next;
      }
    }
  }

  @Override
  public List<ShardTraffic> fetchTraffic(RouterRequest.GetShardTraffic request, Duration timeout) {
    return trafficSource.apply(request, timeout);
  }

  @Override
  public void pauseForHarm(Rollout running, List<Harm> harms, TrafficPlot plot) {
    RolloutPlan plan = loadPlan(running.id());
    SqlException evidence = new SqlException(SqlError.ROLLOUT_STOPPED, Harm.describeHarms(harms));
    List<Integer> symptoms = harms.stream().map(Harm::symptom).toList();
    while (true) {
      RolloutStore.Stored stored = store.get(running.id());
      Rollout rollout = stored.rollout();
      if (rollout.epoch() != running.epoch()
          || rollout.status() != RolloutStatus.RUNNING
          || rollout.countShards(ShardProgress.State.SAVED) == rollout.shards().size()) {
        return;
      }
      // As a command's pause does, the new epoch also stops a step that is in progress.
      Rollout pausing = rollout.withStatus(RolloutStatus.PAUSING, evidence).withDriver(routerName);
      store
          .updateSymptoms(stored, pausing, plot, symptoms)
          .ifPresent(updated -> {
            LOG.warn("rollout {}: {}", running.id(), evidence.getMessage());
            startDriver(updated, plan);
          });
    }
  }

  /** Waits until the stored state of rollout {@code id} satisfies {@code condition}. */
  public Rollout waitUntil(String id, Predicate<RolloutStatus> condition) {
    while (true) {
      RolloutDriver driver = drivers.get(id);
      Rollout rollout = store.get(id).rollout();
      if (condition.test(rollout.status())) {
        return rollout;
      }
      if (driver == null) {
        scheduler.sleep(POLL_INTERVAL);
      } else {
        scheduler.awaitCompletion(driver.getExit(), POLL_INTERVAL);
      }
    }
  }

  /** Returns whether this router reaches a leader that another router, the driver, does not. */
  private boolean isDriverCutOff(Rollout rollout) {
    return rollout.started()
        && !rollout.driver().equals(routerName)
        && rollout.shards().stream()
            .filter(ShardProgress::isUnreachable)
            .limit(1)
            .flatMap(progress -> context.serverStatuses().apply(progress.shard()).values().stream())
            .anyMatch(status -> status.role() == ServerRole.PRIMARY);
  }

  private void handleExpiredLease(RolloutStore.Stored stored) {
    Rollout rollout = stored.rollout();
    RolloutPlan plan = loadPlan(rollout.id());
    if (plan.spec().origin() == RolloutSpec.Origin.SESSION
        && !rollout.started()
        && !disconnections.containsKey(rollout.id())) {
      reject(stored, rollout.driver() + " stopped responding before the statement started");
    } else {
      // Setting the status clears the former driver's holds.
      takeOver(stored, rollout.withStatus(rollout.status(), rollout.error()), plan)
          .ifPresent(_ -> LOG.info("took over rollout {} from {}", rollout.id(), rollout.driver()));
    }
  }

  /** Ends a rollout that has not started, unless its state has changed since it was read. */
  private void reject(RolloutStore.Stored stored, String reason) {
    SqlException error = new SqlException(SqlError.ROLLOUT_STOPPED, reason);
    store.update(
        stored, stored.rollout().withStatus(RolloutStatus.REJECTED, error).withDriver(routerName));
  }

  /** Precedes a takeover, since parsing a long script could outlast the new lease. */
  public RolloutPlan loadPlan(String id) {
    return RolloutPlan.parse(store.getSpec(id), context);
  }

  private Optional<Rollout> takeOver(RolloutStore.Stored expected, Rollout next, RolloutPlan plan) {
    return store
        .update(expected, next.withDriver(routerName))
        .map(stored -> {
          startDriver(stored, plan);
          return stored.rollout();
        });
  }

  private RolloutDriver startDriver(RolloutStore.Stored stored, RolloutPlan plan) {
    String id = stored.rollout().id();
    RolloutDriver driver =
        new RolloutDriver(
            context, store, stored, plan, disconnections.getOrDefault(id, () -> false), this);
    drivers.put(id, driver);
    driver.getExit().thenRun(() -> drivers.remove(id, driver));
    driver.start();
    return driver;
  }

  private static String summarize(String description) {
    String line = description.strip().replaceAll("\\s+", " ");
    return line.length() <= SUMMARY_LENGTH ? line : line.substring(0, SUMMARY_LENGTH) + "...";
  }
}
