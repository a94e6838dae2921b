package io.schemalog.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.transport.TrunkMessage.Frame;
import io.schemalog.protocol.transport.TrunkMessage.FrameType;
import io.schemalog.protocol.transport.TrunkMessage.Greeting;
import io.schemalog.protocol.transport.TrunkMessage.Listener;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The accepting end of a trunk. It passes each frame to the loop of the node that it addresses,
 * with one task for each loop and batch. It answers nothing on a node's behalf but that it is
 * stopped.
 */
final class IncomingTrunk extends Trunk {
  /**
   * Each server sends its events on a timer of its own, so a reader's batches are too far apart to
   * meet within one batch window.
   */
  private static final int STREAM_WINDOW_FACTOR = 15;

  private final Service service;
  private final List<HostedNode> nodes;
  private final List<Branch> branchesByNode = new ArrayList<>();
  private final Collection<Branch> branches;

  /** The client has authenticated for {@code service}. */
  IncomingTrunk(EventLoop loop, Duration batchWindow, Service service, List<HostedNode> nodes) {
    super(
        loop,
        service == Service.STREAM ? batchWindow.multipliedBy(STREAM_WINDOW_FACTOR) : batchWindow,
        service != Service.STREAM);
    this.service = service;
    this.nodes = nodes;
    Map<EventLoop, Branch> branchesByLoop = new LinkedHashMap<>();
    nodes.forEach(
        node -> branchesByNode.add(branchesByLoop.computeIfAbsent(node.loop, Branch::new)));
    branches = List.copyOf(branchesByLoop.values());
  }

  @Override
  public void onOpen(Connection<TrunkMessage> connection) {
    super.onOpen(connection);
    connection.send(
        new Greeting(
            nodes.stream()
                .map(node -> new Listener(node.config.name(), node.config.transportAddress()))
                .toList()));
  }

  @Override
  void receiveFrames(List<Frame> frames) {
    for (Frame frame : frames) {
      if (frame.nodeIndex() < 0 || frame.nodeIndex() >= nodes.size()) {
        throw new MalformedDataException(
            "node index " + frame.nodeIndex() + " is outside 0.." + (nodes.size() - 1));
      }
      branchesByNode.get(frame.nodeIndex()).receivedFrames.add(frame);
    }
    // The other loops first, so that they work while this one does.
    for (Branch branch : branches) {
      if (!branch.isLocal) {
        branch.dispatchReceivedFrames();
      }
    }
    branches.forEach(Branch::dispatchReceivedFrames);
  }

  @Override
  public void onClose(Connection<TrunkMessage> connection, @Nullable Throwable cause) {
    branches.forEach(branch -> branch.nodeLoop.execute(() -> branch.multiplexer.onClosed(cause)));
  }

  /** The trunk's connections on one loop. */
  private final class Branch {
    private final EventLoop nodeLoop;
    private final boolean isLocal;
    private final Multiplexer multiplexer;

    /** Owned by the trunk's loop. */
    private List<Frame> receivedFrames = new ArrayList<>();

    /** Owned by {@link #nodeLoop}. */
    private List<Frame> sentFrames = new ArrayList<>();

    Branch(EventLoop nodeLoop) {
      this.nodeLoop = nodeLoop;
      this.isLocal = nodeLoop.equals(loop);
      this.multiplexer = new Multiplexer(isLocal ? IncomingTrunk.this::sendFrame : this::addFrame);
    }

    void dispatchReceivedFrames() {
      List<Frame> frames = receivedFrames;
      if (!frames.isEmpty()) {
        receivedFrames = new ArrayList<>();
        if (isLocal) {
          deliverFrames(frames);
        } else {
          nodeLoop.execute(() -> deliverFrames(frames));
        }
      }
    }

    private void deliverFrames(List<Frame> frames) {
      for (Frame frame : frames) {
        if (!multiplexer.deliverFrame(frame) && frame.type() == FrameType.OPEN) {
          acceptConnection(frame);
        }
      }
    }

    private void acceptConnection(Frame request) {
      HostedNode.Instance node = nodes.get(request.nodeIndex()).findInstance();
      ServiceRegistry.Binding<?> binding = node == null ? null : node.services().find(service);
      if (node == null || binding == null) {
        multiplexer.sendFrame(
            new Frame(
                request.nodeIndex(), request.connectionId(), FrameType.CLOSE, 0, Frame.NO_PAYLOAD));
      } else {
        createConnection(node.scope(), binding, new String(request.payload(), UTF_8))
            .accept(multiplexer, request);
      }
    }

    private void addFrame(Frame frame) {
      if (sentFrames.isEmpty()) {
        nodeLoop.executeAfterIteration(() -> {
          List<Frame> frames = sentFrames;
          sentFrames = new ArrayList<>();
          loop.execute(() -> frames.forEach(IncomingTrunk.this::sendFrame));
        });
      }
      sentFrames.add(frame);
    }
  }

  private static <M> LogicalConnection<M> createConnection(
      ConnectionScope scope, ServiceRegistry.Binding<M> binding, String clientName) {
    return new LogicalConnection<>(scope, binding.protocol(), binding.handlers().get(), clientName);
  }
}
