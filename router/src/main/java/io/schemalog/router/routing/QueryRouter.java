package io.schemalog.router.routing;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.router.executor.LocalExecutors;
import io.schemalog.router.forwarding.RoutingRules;
import io.schemalog.router.forwarding.RuleLease;
import io.schemalog.router.routing.shard.AdaptiveTimeout;
import io.schemalog.router.routing.shard.Admission;
import io.schemalog.router.routing.shard.CallOutcome;
import io.schemalog.router.routing.shard.FoundVersions;
import io.schemalog.router.routing.shard.HedgeScheduler;
import io.schemalog.router.routing.shard.HistoryCall;
import io.schemalog.router.routing.shard.Outcome;
import io.schemalog.router.routing.shard.PollInterval;
import io.schemalog.router.routing.shard.ReceiverTable;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.router.routing.shard.ServerLink;
import io.schemalog.router.routing.shard.ShardCall;
import io.schemalog.router.routing.shard.ShardClient;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.QueryPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Routes the queries of one event loop over that loop's own server connections, so a query never
 * changes threads. Owned by the loop; listeners run on it, possibly before the call returns.
 */
public final class QueryRouter {
  /** Creates the call that commits one branch on its backend. */
  public interface CommitCallFactory {
    ShardCall createCall(
        Transaction.Branch branch, long deadlineNanos, Consumer<CallOutcome> listener);
  }

  private final RoutingContext context;
  private final HedgeScheduler hedges;
  private final Admission admission;
  private final ReplyPacer replyPacer;
  private final ViewRefreshQueue refreshQueue;
  private final LegacyRenames legacyRenames = new LegacyRenames();
  private final TableStates tableStates = new TableStates(this);
  private final PollInterval pollInterval;
  private final IntFunction<ShardClient> shardFactory;
  private final List<ShardClient> shards;
  private final AtomicBoolean isStarted = new AtomicBoolean();
  private @Nullable LocalExecutors localExecutors;

  /** How many shards, from 0, certainly have the reference tables. */
  private int anyShardCount;

  private long lastTransactionId;
  private int definitionShard;
  private int lastAnyShard;
  private boolean ticking;

  /**
   * Creates a router.
   *
   * @param sessionId a random number, which makes request ids unique across loops and restarts
   */
  public QueryRouter(RoutingContext context, long sessionId) {
    this.context = context;
    this.pollInterval =
        new PollInterval(context.settings().maxPollInterval(), context.loop().nanoTime());
    this.admission = new Admission(context.loop());
    this.replyPacer = new ReplyPacer(context.loop());
    this.refreshQueue = new ViewRefreshQueue(context);
    this.hedges = new HedgeScheduler(context.loop(), admission, pollInterval);
    ReceiverTable receivers = new ReceiverTable();
    AdaptiveTimeout pingDelay = ServerLink.createPingDelay();
    FoundVersions foundVersions = new FoundVersions();
    this.shardFactory =
        shard ->
            new ShardClient(context, shard, sessionId, hedges, receivers, pingDelay, foundVersions);
    this.shards =
        new ArrayList<>(
            IntStream.range(0, context.settings().shardCount()).mapToObj(shardFactory).toList());
    this.anyShardCount = shards.size();
    this.lastAnyShard = Math.floorMod(sessionId, shards.size());
  }

  /** Starts to follow the tracker, unless it does already. Callable from any thread. */
  public void start() {
    if (isStarted.compareAndSet(false, true)) {
      context.view().addListener(shard -> context.loop().execute(() -> onTrackerUpdate(shard)));
      context.loop().execute(() -> shards.forEach(ShardClient::onTrackerUpdate));
    }
  }

  private void onTrackerUpdate(int shard) {
    if (shard < shards.size()) {
      shards.get(shard).onTrackerUpdate();
    }
  }

  /**
   * Runs statements for MySQL in this loop, not on the shards' servers. Called before the start.
   */
  public void useLocalExecutors(LocalExecutors executors) {
    localExecutors = executors;
    shards.forEach(shard -> addLocalExecutor(executors, shard));
  }

  private void addLocalExecutor(LocalExecutors executors, ShardClient shard) {
    int number = shard.getNumber();
    shard.setLocalExecutor(
        executors.createExecutor(
            number,
            new HistoryCall.Resolver(() -> getShardForCall(number)),
            table -> context.findTable(number, table)),
        () -> executors.isCutOff(number));
  }

  /**
   * Follows a change of the cluster's shards or rules. The tracker has all joined shards already.
   *
   * @param keptCount how many shards, from 0, are the same as before
   * @param previous the lease of the rules that {@code rules} replace
   */
  public void applyRules(RoutingRules rules, RuleLease previous, int keptCount, int joinedCount) {
    while (shards.size() > keptCount) {
      shards.removeLast().close();
    }
    while (shards.size() < joinedCount) {
      shards.add(shardFactory.apply(shards.size()));
      if (localExecutors != null) {
        addLocalExecutor(localExecutors, shards.getLast());
      }
      if (isStarted.get()) {
        shards.getLast().onTrackerUpdate();
      }
    }
    anyShardCount = rules.getMinShardCount();
    context.settings().shardCounts().set(rules.getMaxShardCount(), joinedCount);
    if (!previous.equals(rules.lease())) {
      shards.forEach(shard -> shard.onLeaseSuperseded(previous));
    }
  }

  public RoutingContext getContext() {
    return context;
  }

  /** Begins a transaction on MySQL, whose isolation level is part of its statements' settings. */
  public Transaction beginForwardedTransaction() {
    return new Transaction(() -> ++lastTransactionId, ReadMode.READ_INDEX, /* isForwarded= */ true);
  }

  /** Begins a transaction, which is REPEATABLE READ unless {@code isReadCommitted}. */
  public Transaction beginTransaction(boolean isReadCommitted) {
    return new Transaction(
        () -> ++lastTransactionId,
        isReadCommitted ? ReadMode.READ_COMMITTED : ReadMode.READ_INDEX,
        /* isForwarded= */ false);
  }

  public void commitBranches(
      Transaction transaction, CommitCallFactory calls, Consumer<Outcome> listener) {
    List<Transaction.Branch> branches = transaction.end();
    List<Transaction.Branch> written =
        branches.stream().filter(branch -> branch.needsCommit).toList();
    Optional<Transaction.Branch> lost =
        branches.stream()
            .filter(branch ->
                (branch.needsCommit || (branch.locksEntries && !written.isEmpty()))
                    && branch.isLost())
            .findFirst();
    branches.stream()
        .filter(branch -> lost.isPresent() || !(branch.needsCommit || branch.locksEntries))
        .forEach(Transaction.Branch::rollBack);
    Consumer<CallOutcome> releasingListener =
        outcome -> {
          branches.stream()
              .filter(branch -> lost.isEmpty() && branch.locksEntries && !branch.needsCommit)
              .forEach(Transaction.Branch::rollBack);
          listener.accept((Outcome) outcome);
        };
    if (lost.isPresent()) {
      releasingListener.accept(
          new Outcome.Failed(RoutingErrors.createTransactionLost(lost.get().shard.getNumber())));
    } else if (written.isEmpty()) {
      releasingListener.accept(Outcome.Written.NOTHING);
    } else {
      scheduleTick();
      long deadlineNanos = context.loop().nanoTime() + context.settings().queryTimeout().toNanos();
      WriteGatherer gatherer =
          new WriteGatherer(written.size(), WriteGatherer.Scope.COMMIT, releasingListener);
      for (int index = 0; index < written.size(); index++) {
        calls
            .createCall(written.get(index), deadlineNanos, gatherer.createPartListener(index))
            .start();
      }
    }
  }

  /**
   * Makes the views of the target's reachable shards include every change saved before this call.
   *
   * @param listener receives an error if no shard could be reached, otherwise null
   */
  public void refreshViews(Target target, Consumer<@Nullable SqlException> listener) {
    refreshQueue.refreshViews(listShards(target), listener);
  }

  /**
   * Completes on the loop; fails unless each of the target's shards has a leader within
   * query_timeout.
   */
  public CompletableFuture<Void> awaitLeaders(Target target) {
    long deadlineNanos = context.loop().nanoTime() + context.settings().queryTimeout().toNanos();
    return TableStateCall.fetchStates(
            this, listShards(target).stream().boxed().toList(), "", deadlineNanos)
        .thenAccept(responses -> {
          SqlException failure = TableStateCall.findFailure(responses);
          if (failure != null) {
            throw failure;
          }
        });
  }

  /**
   * Returns the highest key that a shard of {@code table} has reserved. Blocks; not for the loop.
   */
  public long fetchReservedKey(String table) {
    return Futures.await(
        CompletableFuture.completedFuture(table)
            .thenComposeAsync(tableStates::fetchReservedKey, context.loop()));
  }

  private BitSet listShards(Target target) {
    BitSet targetShards = new BitSet();
    if (target.isOneShard()) {
      targetShards.set(target.shard());
    } else {
      targetShards.set(0, shards.size());
    }
    return targetShards;
  }

  /**
   * Returns {@code error}, which denies that a table or column exists, or error 9002 if a shard
   * that may have it did not answer the preceding {@link #refreshViews}.
   */
  public SqlException qualifyAbsenceError(SqlException error) {
    int missingCount = refreshQueue.countUnconfirmedShards();
    return missingCount == 0
        ? error
        : new SqlException(
            SqlError.NO_PRIMARY,
            "%s on the shards that answered; %d have no reachable primary"
                .formatted(error.getMessage(), missingCount));
  }

  /** Returns the definition of {@code table} on some shard whose view has it. */
  public @Nullable TableDefinition findDefinition(String table) {
    for (int distance = 0; distance < shards.size(); distance++) {
      int shard = (definitionShard + distance) % shards.size();
      TableDefinition definition = context.findTable(shard, table);
      if (definition != null) {
        definitionShard = shard;
        return definition;
      }
    }
    return null;
  }

  /**
   * Returns a plan for each distinct definition in the target's views that allows {@code query}.
   */
  public List<QueryPlan> listPlans(Query query, Target target) {
    List<QueryPlan> plans = new ArrayList<>();
    for (TableDefinition definition : listDefinitions(query.getTableName(), target)) {
      try {
        plans.add(context.plans().getPlan(query, definition));
      } catch (SqlException _) {
        // An execution on that shard confirms the error and reports it.
      }
    }
    return plans;
  }

  /** Returns the distinct definitions of {@code table} in the target's views. */
  public List<TableDefinition> listDefinitions(String table, Target target) {
    if (!target.isOneShard()) {
      return context.view().listDefinitions(table);
    }
    TableDefinition definition = context.findTable(target.shard(), table);
    return definition == null ? List.of() : List.of(definition);
  }

  /** Returns the shards in turn, skipping those without a working leader. */
  public int chooseAnyShard() {
    int fallback = -1;
    for (int tried = 0; tried < anyShardCount; tried++) {
      lastAnyShard = (lastAnyShard + 1) % anyShardCount;
      ShardClient shard = shards.get(lastAnyShard);
      if (!shard.isAvoided()) {
        if (shard.findPrimary() != null && shard.isPrimaryAnnounced()) {
          return lastAnyShard;
        }
        // MySQL serves without a leader.
        fallback = lastAnyShard;
      }
    }
    lastAnyShard = fallback >= 0 ? fallback : (lastAnyShard + 1) % shards.size();
    return lastAnyShard;
  }

  public ReplyPacer getReplyPacer() {
    return replyPacer;
  }

  public ViewRefreshQueue getRefreshQueue() {
    return refreshQueue;
  }

  public TableStates getTableStates() {
    return tableStates;
  }

  public LegacyRenames getLegacyRenames() {
    return legacyRenames;
  }

  /** Returns a shard on which a call is about to start, and schedules the tick. */
  public ShardClient getShardForCall(int shard) {
    if (shard >= shards.size()) {
      throw RoutingErrors.createRetired(shard);
    }
    admission.recordCall();
    scheduleTick();
    return shards.get(shard);
  }

  /** A transaction that has reached a shard never waits, since finishing it releases its locks. */
  public void admit(AdmittedStatement statement, @Nullable Transaction transaction) {
    if (transaction == null || transaction.getShards().isEmpty()) {
      admission.admit(statement);
    } else {
      statement.start();
    }
  }

  public void scheduleTick() {
    if (!ticking) {
      ticking = true;
      context.loop().schedule(ShardClient.TICK, this::onTick);
    }
  }

  private void onTick() {
    ticking = false;
    hedges.hedgeLateLookups();
    long now = context.loop().nanoTime();
    for (ShardClient shard : shards) {
      if (shard.getCalls().size() > 0) {
        scheduleTick();
        shard.onTick(now);
      }
    }
    context.loop().setPollIntervalNanos(pollInterval.update(now));
  }
}
