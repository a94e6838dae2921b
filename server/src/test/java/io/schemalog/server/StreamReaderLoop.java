package io.schemalog.server;

import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.SimulatedEndpoint;
import io.schemalog.protocol.transport.SteppedLoop;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StreamRefusedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The event loop of stream readers, on which every server name leads to one fixture. */
final class StreamReaderLoop extends SteppedLoop {
  private static final ClusterConfig CONFIG =
      new ClusterConfig(
          "fixture",
          Settings.DEFAULTS,
          Stream.concat(Stream.of(NodeName.router(0)), NodeName.serversOf(0).stream())
              .map(name -> new NodeConfig(name, new Address("127.0.0.1", 1), 0))
              .toList());

  private final ServerFixture server;
  private final List<Endpoint> clients = new ArrayList<>();

  StreamReaderLoop(ServerFixture server) {
    this.server = server;
    server.disconnectActions.add(this::resetConnections);
  }

  ChangeStreamReader openReader(ReaderOptions options) throws StreamRefusedException {
    return ChangeStreamReader.open(this, CONFIG, options);
  }

  /** Advances both loops by {@code duration}, in turns of one round trip. */
  void runWithServer(Duration duration) {
    Duration turn = Duration.ofMillis(duration.toSeconds() > 0 ? 100 : 1);
    for (long count = duration.dividedBy(turn); count > 0; count--) {
      runFor(turn);
      server.loop.runFor(turn);
      server.runUntilIdle();
    }
  }

  /** Closes all connections and loses the messages in flight. */
  void resetConnections() {
    clients.forEach(Endpoint::resetConnection);
    clients.clear();
  }

  @Override
  @SuppressWarnings("unchecked") // Readers use only the stream protocol.
  public <M> Connection<M> connect(
      NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
    Endpoint client = new Endpoint(this, (ConnectionHandler<StreamMessage>) handler);
    client.connectTo(new Endpoint(server.loop, server.machine.getStreams().newHandler()));
    clients.add(client);
    return (Connection<M>) client;
  }

  private static final class Endpoint extends SimulatedEndpoint<StreamMessage> {
    private final SteppedLoop loop;

    Endpoint(SteppedLoop loop, ConnectionHandler<StreamMessage> handler) {
      super(StreamMessage.CODEC, handler, "peer");
      this.loop = loop;
    }

    @Override
    protected List<StreamMessage> interceptMessage(StreamMessage message) {
      return List.of(message);
    }

    @Override
    protected void scheduleArrival(Runnable event) {
      loop.execute(event);
    }

    @Override
    protected void onClose(Runnable closeCallback) {
      loop.execute(closeCallback);
    }
  }
}
