package io.schemalog.protocol.transport;

import io.netty.channel.ConnectTimeoutException;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.Durations;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.TrunkMessage.Frame;
import io.schemalog.protocol.transport.TrunkMessage.Greeting;
import io.schemalog.protocol.transport.TrunkMessage.Listener;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's outgoing trunks: one for each process and service. Owned by that loop.
 *
 * <p>The cluster file only suggests which servers share a process, so that their first connections
 * wait for one socket. The process's greeting decides, so a server that runs elsewhere is reached
 * all the same.
 */
final class TrunkPool {
  /** Also how long a trunk may stay silent after it was asked for a connection or a greeting. */
  static final Duration OPEN_TIMEOUT = Duration.ofSeconds(5);

  /** Opens the socket of a trunk. */
  interface Dialer {
    void dial(Request request, ConnectionHandler<TrunkMessage> handler);
  }

  /**
   * A connection that needs a trunk.
   *
   * @param address where {@code target} is reached: its own address, or a relay's
   * @param process identifies the process that is expected to host {@code target}
   */
  record Request(
      LogicalConnection<?> connection,
      String clientName,
      NodeConfig target,
      Address address,
      NodeName process) {
    private boolean isRelayed() {
      return !address.equals(target.transportAddress());
    }

    private Destination getDestination() {
      return new Destination(connection.getService(), target.name(), address);
    }
  }

  private record Destination(Service service, NodeName node, Address address) {}

  private record ProcessKey(Service service, NodeName process, @Nullable Address relay) {}

  private record Route(OutgoingTrunk trunk, int nodeIndex) {}

  private final EventLoop loop;
  private final Duration batchWindow;
  private final Dialer dialer;
  private final RandomGenerator random;
  private final Map<Destination, Route> routes = new HashMap<>();
  private final Map<ProcessKey, OutgoingTrunk> openingTrunks = new HashMap<>();

  TrunkPool(EventLoop loop, Duration batchWindow, Dialer dialer, RandomGenerator random) {
    this.loop = loop;
    this.batchWindow = batchWindow;
    this.dialer = dialer;
    this.random = random;
  }

  void connect(Request request) {
    if (!request.connection().isConnecting()) {
      return;
    }
    Route route = routes.get(request.getDestination());
    if (route != null) {
      route.trunk().openConnection(request, route.nodeIndex());
      return;
    }
    ProcessKey key =
        new ProcessKey(
            request.connection().getService(),
            request.process(),
            request.isRelayed() ? request.address() : null);
    OutgoingTrunk trunk = openingTrunks.get(key);
    if (trunk == null) {
      trunk = new OutgoingTrunk(key, request);
      openingTrunks.put(key, trunk);
      loop.execute(trunk::dial);
    }
    trunk.waitingRequests.add(request);
  }

  private final class OutgoingTrunk extends Trunk {
    private final ProcessKey key;
    private final Multiplexer multiplexer = new Multiplexer(this::sendFrame);
    private final List<Request> waitingRequests = new ArrayList<>();
    private Request dialedRequest;
    private long lastConnectionId;

    OutgoingTrunk(ProcessKey key, Request firstRequest) {
      super(TrunkPool.this.loop, batchWindow, true);
      this.key = key;
      this.dialedRequest = firstRequest;
    }

    /** The dialed node's loop serves the socket, so a random one spreads a process's sockets. */
    void dial() {
      dialedRequest = waitingRequests.get(random.nextInt(waitingRequests.size()));
      dialer.dial(dialedRequest, this);
    }

    @Override
    public void onOpen(Connection<TrunkMessage> connection) {
      super.onOpen(connection);
      loop.schedule(
          OPEN_TIMEOUT,
          () -> {
            if (equals(openingTrunks.get(key))) {
              closeSocket();
            }
          });
    }

    @Override
    void receiveGreeting(Greeting greeting) {
      for (int index = 0; index < greeting.nodes().size(); index++) {
        Listener node = greeting.nodes().get(index);
        if (node.name().equals(dialedRequest.target().name())) {
          routes.put(dialedRequest.getDestination(), new Route(this, index));
        } else if (!dialedRequest.isRelayed()) {
          routes.putIfAbsent(
              new Destination(key.service(), node.name(), node.address()), new Route(this, index));
        }
      }
      takeWaitingRequests().forEach(TrunkPool.this::connect);
    }

    void openConnection(Request request, int nodeIndex) {
      LogicalConnection<?> connection = request.connection();
      connection.requestOpen(multiplexer, nodeIndex, ++lastConnectionId, request.clientName());
      long batchCount = getReceivedBatchCount();
      loop.schedule(
          OPEN_TIMEOUT,
          () -> {
            if (connection.isConnecting()) {
              connection.abort(
                  new IOException("not accepted within " + Durations.format(OPEN_TIMEOUT)));
            }
            if (getReceivedBatchCount() == batchCount) {
              // After a partition, a new socket works sooner than TCP's next retransmission.
              closeSocket();
            }
          });
    }

    @Override
    void receiveFrames(List<Frame> frames) {
      frames.forEach(multiplexer::deliverFrame);
    }

    @Override
    public void onClose(Connection<TrunkMessage> socket, @Nullable Throwable cause) {
      routes.values().removeIf(route -> route.trunk().equals(this));
      multiplexer.onClosed(cause);
      // A refusal is quick and concerns one port. A timeout would recur for each request in turn.
      boolean isRefusal =
          cause instanceof HandshakeException
              || (cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException));
      for (Request request : takeWaitingRequests()) {
        if (isRefusal && !request.getDestination().equals(dialedRequest.getDestination())) {
          connect(request);
        } else {
          request.connection().onClosed(cause);
        }
      }
    }

    private List<Request> takeWaitingRequests() {
      openingTrunks.remove(key, this);
      List<Request> requests = List.copyOf(waitingRequests);
      waitingRequests.clear();
      return requests;
    }
  }
}
