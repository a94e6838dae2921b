package io.schemalog.protocol.transport;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A client checks the terms of a packed process's servers, over one trunk, while the process, its
 * servers and its socket fail. One seed is one run.
 */
final class TrunkSimulation {
  static final int SERVER_COUNT = 4;

  /** A check's padding has bytes that depend on its sequence number; a response echoes it. */
  record TermCheck(long sequence, int shard, long term, int connectionNumber, byte[] padding) {}

  static final Codec<TermCheck> CODEC =
      new Codec<>() {
        @Override
        public void encode(TermCheck check, ByteWriter writer) {
          writer.writeLong(check.sequence());
          writer.writeInt(check.shard());
          writer.writeLong(check.term());
          writer.writeInt(check.connectionNumber());
          writer.writeBytes(check.padding());
        }

        @Override
        public TermCheck decode(ByteReader reader) {
          return new TermCheck(
              reader.readLong(),
              reader.readInt(),
              reader.readLong(),
              reader.readInt(),
              reader.readBytes());
        }
      };

  /** Servers refuse messages over this length. */
  private static final int MAX_ADMITTED_BYTES = 500_000;

  final TrunkNetwork network;
  final List<Server> servers = IntStream.range(0, SERVER_COUNT).mapToObj(Server::new).toList();
  final List<Client> clients = new ArrayList<>();

  private final Service service;
  private final SplittableRandom random;
  private final TrunkNetwork.Loop clientLoop;
  private final ConnectionScope clientScope;
  private final TrunkPool pool;
  private List<TrunkNetwork.Loop> serverLoops = List.of();
  private List<HostedNode> nodes = List.of();
  private long lastSequence;

  TrunkSimulation(long seed, int maxDelayMicros, Duration batchWindow, Service service) {
    this.service = service;
    random = new SplittableRandom(seed);
    network = new TrunkNetwork(random, maxDelayMicros);
    clientLoop = network.new Loop();
    clientScope = createScope(clientLoop);
    pool =
        new TrunkPool(
            clientLoop,
            batchWindow,
            (request, handler) -> dial(request, handler, batchWindow),
            random);
    startProcess();
    servers.forEach(server -> clients.add(new Client(server)));
  }

  /** Injects random faults under load, then requires that everything drains. */
  void runWithFaults() {
    for (int step = 0; step < 600; step++) {
      Client client = clients.get(random.nextInt(SERVER_COUNT));
      injectFault(client, client.server);
      client.sendCheck(random.nextInt(12) == 0 ? random.nextInt(600_000) : random.nextInt(100));
      network.clock.runFor(
          Duration.ofNanos(random.nextLong(random.nextBoolean() ? 10 : 3_000_000)));
    }
    if (nodes.isEmpty()) {
      startProcess();
    }
    servers.forEach(Server::start);
    servers.forEach(server -> server.setReading(server.shard != 0));
    network.clock.runFor(Duration.ofMinutes(1));
    for (int round = 0; round < 4; round++) {
      clients.forEach(client -> client.sendCheck(200_000));
    }
    network.clock.runFor(Duration.ofSeconds(2));
    assertThat(clients.getFirst().awaited)
        .as("checks of the server that does not read")
        .isNotEmpty();
    assertThat(clients.subList(1, SERVER_COUNT))
        .as("clients of the servers beside it")
        .allMatch(client -> client.awaited.isEmpty() && client.connection != null);
    servers.getFirst().setReading(true);
    network.clock.runFor(Duration.ofSeconds(2));
    assertThat(clients.getFirst().awaited).as("checks after reading has resumed").isEmpty();
    assertThat(network.sockets).filteredOn(TrunkNetwork.Socket::isOpen).hasSize(2);
    assertThat(servers)
        .as("servers with one open connection")
        .allMatch(server -> server.connections.size() == 1);
  }

  private void injectFault(Client client, Server server) {
    Duration pause = Duration.ofMillis(random.nextInt(random.nextInt(20) == 0 ? 8000 : 50));
    switch (random.nextInt(150)) {
      case 0 -> {
        serverLoops.forEach(TrunkNetwork.Loop::kill);
        nodes = List.of();
      }
      case 1 -> serverLoops.get(random.nextInt(2)).pause(pause);
      case 2, 3 -> {
        if (!network.sockets.isEmpty()) {
          TrunkNetwork.Socket socket = network.sockets.reversed().get(random.nextInt(2));
          // What it has yet to deliver may arrive after the next trunk has opened.
          socket.pause(pause);
          if (random.nextBoolean()) {
            socket.close();
          }
        }
      }
      case 4, 5 -> server.stop();
      case 6, 7, 8 -> client.closeConnection();
      case 9, 10, 11, 12 -> server.setReading(random.nextBoolean());
      case 13, 14, 15, 16, 17, 18, 19, 20, 21, 22 -> server.term++;
      default -> {
        if (nodes.isEmpty() && random.nextInt(10) == 0) {
          startProcess();
        } else if (!nodes.isEmpty() && random.nextInt(5) == 0) {
          server.start();
        }
      }
    }
  }

  private void startProcess() {
    serverLoops = List.of(network.new Loop(), network.new Loop());
    nodes =
        servers.stream()
            .map(server -> new HostedNode(server.config, serverLoops.get(server.shard % 2)))
            .toList();
    for (Server server : servers) {
      server.scope = null;
      server.start();
    }
  }

  private void dial(
      TrunkPool.Request request, ConnectionHandler<TrunkMessage> handler, Duration batchWindow) {
    if (nodes.isEmpty()) {
      TrunkNetwork.Socket socket = network.new Socket(clientLoop, handler);
      clientLoop.execute(() -> handler.onClose(socket, new ConnectException("refused")));
    } else {
      TrunkNetwork.Loop loop = serverLoops.get(request.target().name().shard() % 2);
      network.openSocket(
          clientLoop, handler, loop, new IncomingTrunk(loop, batchWindow, service, nodes));
    }
  }

  private static ConnectionScope createScope(EventLoop loop) {
    return new ConnectionScope(
        loop,
        new FrameBuffers(),
        failure -> {
          throw new AssertionError(failure);
        });
  }

  private static byte[] createPadding(long sequence, int length) {
    byte[] padding = new byte[length];
    for (int index = 0; index < length; index += 97) {
      padding[index] = (byte) (sequence + index / 97);
    }
    return padding;
  }

  /** Answers checks with its own term. */
  final class Server {
    private final int shard;
    private final NodeConfig config;
    private @Nullable ConnectionScope scope;
    private Set<Connection<TermCheck>> connections = new HashSet<>();
    private long term;
    private int handlerCount;
    private boolean reading = true;

    Server(int shard) {
      this.shard = shard;
      config = new NodeConfig(NodeName.server(shard, 0), new Address("host", 1 + 2 * shard), 0);
    }

    void start() {
      if (scope == null) {
        HostedNode node = nodes.get(shard);
        scope = createScope(node.loop);
        connections = new HashSet<>();
        node.setInstance(
            new HostedNode.Instance(
                scope,
                new ServiceRegistry().add(new Protocol<>(service, CODEC), ServerHandler::new)));
      }
    }

    void stop() {
      if (scope != null) {
        scope.close();
        scope = null;
      }
    }

    void setReading(boolean newReading) {
      reading = newReading;
      if (scope != null) {
        scope.loop.execute(
            () -> List.copyOf(connections).forEach(connection -> connection.setReading(reading)));
      }
    }

    private final class ServerHandler implements ConnectionHandler<TermCheck> {
      private final int number = ++handlerCount;
      private final ConnectionScope owner = requireNonNull(scope);
      private final Set<Connection<TermCheck>> openConnections = connections;

      @Override
      public void onOpen(Connection<TermCheck> connection) {
        openConnections.add(connection);
        connection.setReading(reading);
      }

      @Override
      public boolean admitLargeMessage(int length, ByteReader prefix) {
        return length <= MAX_ADMITTED_BYTES;
      }

      @Override
      public void onMessage(Connection<TermCheck> connection, TermCheck check) {
        assertThat(owner.isClosed()).as("a stopped server got a message").isFalse();
        assertThat(openConnections).contains(connection);
        connection.send(new TermCheck(check.sequence(), shard, term, number, check.padding()));
      }

      @Override
      public void onClose(Connection<TermCheck> connection, @Nullable Throwable cause) {
        assertThat(openConnections.remove(connection)).as("closed once, after opening").isTrue();
      }
    }
  }

  /** Reconnects for each check if it must, and verifies every response. */
  final class Client {
    /** The checks without a response, with their server's term when they were sent. */
    ArrayDeque<TermCheck> awaited = new ArrayDeque<>();

    private final Server server;
    private @Nullable LogicalConnection<TermCheck> connection;
    private int lastConnectionNumber;

    Client(Server server) {
      this.server = server;
    }

    void sendCheck(int length) {
      long sequence = ++lastSequence;
      TermCheck check =
          new TermCheck(sequence, server.shard, server.term, 0, createPadding(sequence, length));
      if (connection == null) {
        connection =
            new LogicalConnection<>(
                clientScope, new Protocol<>(service, CODEC), new ClientHandler(), "server");
        NodeConfig target = server.config;
        pool.connect(
            new TrunkPool.Request(
                connection, "client", target, target.address(), NodeName.server(0, 0)));
      }
      connection.send(check);
      if (CODEC.toBytes(check).length <= MAX_ADMITTED_BYTES) {
        awaited.add(check);
      }
    }

    void closeConnection() {
      if (connection != null) {
        connection.close();
        connection = null;
        awaited = new ArrayDeque<>();
      }
    }

    private final class ClientHandler implements ConnectionHandler<TermCheck> {
      private boolean answered;
      private boolean closed;

      @Override
      public void onMessage(Connection<TermCheck> source, TermCheck response) {
        assertThat(source).as("a closed connection got a message").isSameAs(connection);
        TermCheck check = awaited.remove();
        assertThat(response.shard()).as("the server that answered").isEqualTo(check.shard());
        assertThat(response.sequence()).as("the order of responses").isEqualTo(check.sequence());
        assertThat(response.term()).as("the witnessed term").isGreaterThanOrEqualTo(check.term());
        assertThat(Arrays.equals(response.padding(), check.padding())).as("intact bytes").isTrue();
        if (!answered) {
          answered = true;
          assertThat(response.connectionNumber())
              .as("a later connection has a later handler")
              .isGreaterThan(lastConnectionNumber);
          lastConnectionNumber = response.connectionNumber();
        }
      }

      @Override
      public void onClose(Connection<TermCheck> source, @Nullable Throwable cause) {
        assertThat(closed).as("closed twice").isFalse();
        closed = true;
        if (source.equals(connection)) {
          closeConnection();
        }
      }
    }
  }
}
