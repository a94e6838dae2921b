package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.agent.ShardStateMachine;
import io.schemalog.agent.leader.AgentContext;
import io.schemalog.agent.leader.AgentOptions;
import io.schemalog.agent.memory.MemoryLimits;
import io.schemalog.agent.state.ShardState;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.plan.HeapLimits;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.transport.SteppedLoop;
import io.schemalog.server.backend.StandInBackend;
import io.schemalog.server.primary.ServerContext;
import io.schemalog.server.primary.ServerOptions;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** One server on a stepped loop and log, with the calls of a schema change's driver. */
class ServerFixture {
  static final int MAX_TABLES = 100;
  static final long MAX_STORED_BYTES = 16 << 20;

  final SteppedLoop loop = new SteppedLoop();
  final SteppedLog log = new SteppedLog();

  /** While not null, receives the worker thread's tasks, which otherwise run on the loop. */
  Queue<Runnable> heldWorkerTasks;

  private final AgentContext agent =
      AgentContext.create(
          0,
          loop,
          loop,
          log,
          new AgentOptions(
              new MemoryLimits(
                  MAX_STORED_BYTES, 16 << 20, 512 << 20, HeapLimits.MAX_STATEMENT_BYTES),
              Duration.ofHours(24),
              Long.MAX_VALUE,
              Duration.ZERO,
              /* isPacked= */ false));
  final ServerContext context =
      ServerContext.create(
          agent,
          this::runOnWorker,
          new ServerOptions(
              getShardCount(), MAX_TABLES, Duration.ofSeconds(10), Duration.ofMinutes(5), 1),
          () -> 0);
  final StandInBackend backend = new StandInBackend(context, NodeName.server(0, 0), loop);
  final ShardState state = context.state();
  final ShardStateMachine machine =
      new ShardStateMachine(
          agent,
          0,
          backend,
          failure -> {
            throw new AssertionError(failure);
          });

  /** Closes the clients' connections, for the {@link BudgetCheck}. */
  final List<Runnable> disconnectActions = new ArrayList<>();

  private int changeCount;

  ServerFixture() {
    log.attach(machine, loop::runIteration);
    BudgetCheck.register(this);
  }

  /** Returns the size of the cluster whose shard 0 this server has. Called during construction. */
  int getShardCount() {
    return 1;
  }

  /** Runs the tasks of {@link #heldWorkerTasks}, and holds no more. */
  void releaseWorker() {
    Queue<Runnable> tasks = heldWorkerTasks;
    heldWorkerTasks = null;
    if (tasks != null) {
      tasks.forEach(Runnable::run);
    }
  }

  private void runOnWorker(Runnable task) {
    if (heldWorkerTasks == null) {
      loop.execute(task);
    } else {
      heldWorkerTasks.add(task);
    }
  }

  static ServerFixture startPrimary(String... ddlStatements) {
    ServerFixture server = new ServerFixture();
    server.log.becomePrimary();
    for (String ddl : ddlStatements) {
      assertThat(server.applyDdl(ddl)).isInstanceOf(ChangeOutcome.Saved.class);
    }
    return server;
  }

  static ServerFixture startReplica() {
    ServerFixture server = new ServerFixture();
    server.log.becomeReplica();
    return server;
  }

  /** Applies the committed entries of {@code primary} that this replica lacks. */
  void replicateFrom(ServerFixture primary) {
    for (long index = state.getAppliedIndex() + 1;
        index <= primary.state.getAppliedIndex();
        index++) {
      while (!machine.apply(primary.log.entries.get((int) index - 1))) {
        assertThat(loop.runIteration()).as("a build that the entry waits for").isTrue();
      }
    }
  }

  byte[] writeCheckpoint() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    machine.takeSnapshot().writeTo(output);
    return output.toByteArray();
  }

  static ServerFixture restoreReplica(byte[] checkpoint, LogPosition position) throws IOException {
    ServerFixture server = startReplica();
    server
        .machine
        .readCheckpoint(position.index(), position.term(), new ByteArrayInputStream(checkpoint))
        .run();
    return server;
  }

  /** Runs tasks, commits and confirmations until nothing is left to do. */
  void runUntilIdle() {
    boolean busy = true;
    while (busy) {
      busy = loop.runIteration();
      busy |= log.commitAndConfirm();
    }
  }

  /** Runs tasks until nothing is left to do without the followers. */
  void runWithoutCommitting() {
    boolean busy = true;
    while (busy) {
      busy = loop.runIteration();
    }
  }

  CompletableFuture<ControlResponse> send(ControlRequest request) {
    CompletableFuture<ControlResponse> response = new CompletableFuture<>();
    machine
        .getControl()
        .handleRequest(
            ControlRequest.CODEC.fromBytes(ControlRequest.CODEC.toBytes(request)),
            reply ->
                assertThat(
                        response.complete(
                            ControlResponse.CODEC.fromBytes(ControlResponse.CODEC.toBytes(reply))))
                    .isTrue());
    return response;
  }

  <T> T await(CompletableFuture<T> response) {
    runUntilIdle();
    assertThat(response).isDone();
    return response.join();
  }

  ControlResponse call(ControlRequest request) {
    return await(send(request));
  }

  SchemaChange resolveDdl(String ddl) {
    return resolveDdl(ddl, null);
  }

  SchemaChange resolveDdl(String ddl, String rolloutId) {
    Map<String, TableVersion> tables = state.getHistory().getVersionsAt(state.getAppliedIndex());
    return new SchemaChange(
        "change" + ++changeCount,
        ddl,
        rolloutId,
        DdlResolver.parse(ddl, DdlRules.forCluster(1)).resolve(tables, Instant.EPOCH));
  }

  CompletableFuture<ChangeOutcome> submitChange(SchemaChange change, long epoch) {
    return send(ControlRequest.ApplySchemaChanges.of(epoch, List.of(change)))
        .thenApply(response -> ((ControlResponse.ChangeOutcomes) response).outcomes().getFirst());
  }

  CompletableFuture<ChangeOutcome> submitDdl(String ddl) {
    return submitChange(resolveDdl(ddl), 0);
  }

  ChangeOutcome applyDdl(String ddl) {
    return await(submitDdl(ddl));
  }

  ChangeOutcome getChangeStatus(SchemaChange change) {
    CompletableFuture<ControlResponse> response =
        send(new ControlRequest.GetChangeStatus(List.of(change.changeId())));
    log.completeConfirmations();
    return ((ControlResponse.ChangeOutcomes) response.getNow(null)).outcomes().getFirst();
  }
}
