package io.schemalog.binlog.change;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.leader.AgentContext;
import io.schemalog.agent.leader.LeaderTerm;
import io.schemalog.agent.log.LogRecord.StatementAttempt;
import io.schemalog.binlog.copy.CopyTool;
import io.schemalog.binlog.copy.PtOnlineSchemaChange;
import io.schemalog.binlog.follow.AppliedSource;
import io.schemalog.binlog.topology.MysqlShard;
import io.schemalog.binlog.topology.TopologyMonitor;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteReader;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlRequest.ApplySchemaChanges;
import io.schemalog.protocol.control.ControlResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the requests of rollouts on MySQL during one term. Owned by the event loop. */
public final class ChangeExecutor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeExecutor.class);

  /** After this long, a request gets {@link ChangeOutcome.Waiting}, and is sent again. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(1500);

  /** How long a finished run's outcomes are kept for the repetition of its request. */
  private static final Duration OUTCOME_RETENTION = Duration.ofMinutes(1);

  private static final ApplySchemaChanges NO_CHANGES = ApplySchemaChanges.of(0, List.of());

  private record Run(
      long epoch,
      List<SchemaChange> changes,
      BatchRun batch,
      Thread thread,
      CompletableFuture<Map<String, ChangeOutcome>> outcomes) {
    /** An earlier run with the same ids may have expected other table versions. */
    boolean answers(long otherEpoch, List<SchemaChange> otherChanges) {
      return epoch == otherEpoch && changes.equals(otherChanges);
    }
  }

  private record Validation(
      List<SchemaChange> changes, boolean requiresExactValues, Map<String, String> variables) {}

  private final MysqlShard shard;
  private final TopologyMonitor monitor;
  private final AgentContext context;
  private final AttemptLog log;
  private final TextService texts;
  private final CopyTool copyTool = new PtOnlineSchemaChange();
  private final CopyCleaner copyCleaner;

  /** The latest run of each rollout. */
  private final Map<String, Run> runs = new HashMap<>();

  /** A validation can outlast its request, whose repetition then joins it. */
  private final Map<Validation, CompletableFuture<List<ChangeOutcome>>> validations =
      new HashMap<>();

  private final List<Thread> guardThreads = new ArrayList<>();
  private boolean hasStarted;

  public ChangeExecutor(
      MysqlShard shard,
      TopologyMonitor monitor,
      AgentContext context,
      LeaderTerm term,
      Supplier<AppliedSource> applied) {
    this.shard = shard;
    this.monitor = monitor;
    this.context = context;
    this.log = new AttemptLog(context, term, applied);
    this.texts = new TextService(shard, monitor, copyTool);
    this.copyCleaner = new CopyCleaner(shard, monitor, log);
  }

  /** Ends the attempts of earlier leaders. Called once all entries of earlier terms are applied. */
  public void start() {
    hasStarted = true;
    guardThreads.add(Thread.startVirtualThread(texts::dropAbandonedDatabases));
    guardThreads.add(Thread.startVirtualThread(copyCleaner));
    monitor.runForEachServer(
        Thread.ofVirtual(), server -> new FormerPrimaryGuard(shard, monitor, server).run());
    log.applied().get().attempts().open().stream()
        .map(StatementAttempt::rolloutId)
        .distinct()
        .forEach(rolloutId -> startRun(rolloutId, NO_CHANGES, List.of()));
  }

  /** A request without changes that only validates gets one outcome, for the shard as a whole. */
  public void executeChanges(
      ApplySchemaChanges request, Consumer<@Nullable List<ChangeOutcome>> onFinished) {
    List<SchemaChange> changes =
        request.encodedChanges().stream()
            .map(change -> SchemaChange.decode(new ByteReader(change)))
            .toList();
    if (!hasStarted) {
      onFinished.accept(null);
    } else if (request.validateOnly()) {
      SchemaHistory history = context.state().getHistory();
      RolloutArchive archive = context.state().getRolloutArchive();
      Validation validation =
          new Validation(changes, request.requiresExactValues(), request.sessionVariables());
      var _ =
          validations
              .computeIfAbsent(
                  validation,
                  _ ->
                      CompletableFuture.supplyAsync(
                          () ->
                              new ChangeValidator(
                                      shard, monitor, log.applied(), request.sessionVariables())
                                  .validateChanges(
                                      history, archive, changes, request.requiresExactValues()),
                          Thread::startVirtualThread))
              .whenCompleteAsync(
                  (outcomes, failure) -> {
                    validations.remove(validation);
                    onFinished.accept(
                        failure == null
                            ? outcomes
                            : ChangeValidator.rejectAll(
                                changes, "the check has failed: " + failure.getCause()));
                  },
                  context.loop());
    } else if (changes.isEmpty() || changes.getFirst().rolloutId() == null) {
      onFinished.accept(
          List.of(
              new ChangeOutcome.Rejected(
                  new SqlException(
                      SqlError.NOT_SUPPORTED,
                      "only a rollout can change a shard that follows MySQL"))));
    } else {
      joinRun(requireNonNull(changes.getFirst().rolloutId()), request, changes, onFinished);
    }
  }

  public void queryTexts(ControlRequest.TextRequest request, Consumer<ControlResponse> responder) {
    var _ = texts.handleRequest(request).thenAcceptAsync(responder, context.loop());
  }

  public void inspectTables(
      ControlRequest.InspectTables request, Consumer<ControlResponse> responder) {
    Thread.startVirtualThread(() -> {
      ControlResponse response = new PrimaryInspection(shard, monitor, log).inspectTables(request);
      context.loop().execute(() -> responder.accept(response));
    });
  }

  public void queryServer(ControlRequest.ServerQuery query, Consumer<ControlResponse> responder) {
    guardThreads.removeIf(thread -> !thread.isAlive());
    guardThreads.add(
        Thread.startVirtualThread(() -> {
          try {
            ControlResponse response =
                new ServerQueries(shard, monitor, copyCleaner).answerQuery(query);
            context.loop().execute(() -> responder.accept(response));
          } catch (InterruptedException _) {
            // The term has ended, and the request is sent again.
          }
        }));
  }

  /** Returns why MySQL may still save a statement of the rollout, or null if it cannot. */
  public @Nullable String findPendingReason(String rolloutId) {
    Run run = runs.get(rolloutId);
    if (log.applied().get().attempts().listOpen(rolloutId).isEmpty()) {
      return null;
    }
    return run == null ? "the shard has a new leader" : run.batch().getWaitReason();
  }

  /** Returns at once. A statement that MySQL is executing continues. */
  @Override
  public void close() {
    guardThreads.forEach(Thread::interrupt);
    runs.values().forEach(run -> run.thread().interrupt());
  }

  private void joinRun(
      String rolloutId,
      ApplySchemaChanges request,
      List<SchemaChange> changes,
      Consumer<@Nullable List<ChangeOutcome>> onFinished) {
    Run latest = runs.get(rolloutId);
    Run run =
        latest == null || (latest.outcomes().isDone() && !latest.answers(request.epoch(), changes))
            ? startRun(rolloutId, request, changes)
            : latest;
    var _ =
        run.outcomes()
            .copy()
            .orTimeout(RESPONSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .whenCompleteAsync(
                (outcomes, _) ->
                    onFinished.accept(
                        outcomes == null || !run.answers(request.epoch(), changes)
                            ? List.of(new ChangeOutcome.Waiting(run.batch().getWaitReason()))
                            : changes.stream()
                                .map(SchemaChange::changeId)
                                .map(id -> outcomes.getOrDefault(id, new ChangeOutcome.Absent()))
                                .toList()),
                context.loop());
  }

  private Run startRun(String rolloutId, ApplySchemaChanges request, List<SchemaChange> changes) {
    BatchRun batch =
        new BatchRun(
            shard,
            monitor,
            log,
            new CopySelector(shard, monitor, log, copyTool, copyCleaner, rolloutId, request),
            rolloutId,
            request,
            changes);
    CompletableFuture<Map<String, ChangeOutcome>> outcomes = new CompletableFuture<>();
    Thread thread =
        Thread.ofPlatform()
            .name("rollout-" + rolloutId)
            .daemon()
            .start(() -> executeBatch(batch, outcomes));
    Run run = new Run(request.epoch(), changes, batch, thread, outcomes);
    runs.put(rolloutId, run);
    var _ =
        outcomes.thenRunAsync(
            () -> context.loop().schedule(OUTCOME_RETENTION, () -> runs.remove(rolloutId, run)),
            context.loop());
    return run;
  }

  private static void executeBatch(
      BatchRun batch, CompletableFuture<Map<String, ChangeOutcome>> outcomes) {
    try {
      while (!outcomes.isDone()) {
        try {
          outcomes.complete(batch.executeChanges());
        } catch (RuntimeException e) {
          LOG.error("cannot execute the statements of a rollout", e);
          Thread.sleep(RESPONSE_TIMEOUT);
        }
      }
    } catch (InterruptedException _) {
      // The term has ended.
    }
  }
}
