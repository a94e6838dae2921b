package io.schemalog.server.warmup;

import io.schemalog.agent.ShardStateMachine;
import io.schemalog.agent.leader.AgentContext;
import io.schemalog.agent.leader.AgentOptions;
import io.schemalog.agent.replica.ReplicaHost;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.SteppedLoop;
import io.schemalog.replication.Role;
import io.schemalog.replication.storage.Disk;
import io.schemalog.replication.storage.MemberFile;
import io.schemalog.replication.storage.SharedLogs;
import io.schemalog.server.backend.StandInBackend;
import io.schemalog.server.primary.ServerContext;
import io.schemalog.server.primary.ServerOptions;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * A shard's three servers on the calling thread, with a simulated clock. They share no file, socket
 * or state with the process's own server.
 */
final class ScratchShard extends SteppedLoop {
  private static final Duration STEP = Duration.ofMillis(1);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** One member of the shard. */
  record Server(
      NodeName name, ReplicaHost replica, StandInBackend backend, ShardStateMachine machine) {}

  private final ClusterConfig config =
      new ClusterConfig(
          "warm-up",
          Settings.DEFAULTS,
          Stream.concat(Stream.of(NodeName.router(0)), NodeName.serversOf(0).stream())
              .map(name -> new NodeConfig(name, new Address("localhost", 1), 0))
              .toList());

  final List<Server> servers = NodeName.serversOf(0).stream().map(this::startServer).toList();

  /** Runs the servers until one is the primary, and returns it. */
  Server awaitPrimary() {
    runUntil(() -> streamPrimaries().findAny().isPresent());
    return streamPrimaries().findAny().orElseThrow();
  }

  void runUntil(BooleanSupplier condition) {
    long deadlineNanos = nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (nanoTime() > deadlineNanos) {
        throw new IllegalStateException("no progress within a simulated " + TIMEOUT);
      }
      runFor(STEP);
    }
  }

  @Override
  @SuppressWarnings("unchecked") // The protocol determines the type of the messages.
  public <M> Connection<M> connect(
      NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
    Server server = servers.get(node.member());
    ConnectionHandler<?> serverHandler =
        switch (protocol.service()) {
          case REPLICATION -> server.replica.newConnectionHandler();
          case STREAM -> server.machine.getStreams().newHandler();
          default -> server.backend.getQueryService().newConnectionHandler();
        };
    return MemoryConnection.open(this, protocol, handler, (ConnectionHandler<M>) serverHandler);
  }

  private Stream<Server> streamPrimaries() {
    return servers.stream().filter(server -> server.replica.log().role() == Role.PRIMARY);
  }

  private Server startServer(NodeName name) {
    Disk disk = new MemoryDisk();
    disk.createFile(MemberFile.CREATION_FLAG_NAME).close();
    ReplicaHost replica = new ReplicaHost(this, config, name, disk, SharedLogs.NONE, this, this);
    AgentContext agent =
        AgentContext.create(0, this, this, replica.log(), AgentOptions.of(config.settings()));
    StandInBackend backend =
        new StandInBackend(
            ServerContext.create(agent, this, ServerOptions.of(config), () -> 0), name, this);
    ShardStateMachine machine =
        new ShardStateMachine(
            agent,
            name.member(),
            backend,
            failure -> {
              throw new IllegalStateException(name + " failed", failure);
            });
    execute(() -> replica.start(machine));
    return new Server(name, replica, backend, machine);
  }
}
