package io.schemalog.protocol.transport;

import static io.schemalog.protocol.transport.ConnectionHandler.LARGE_MESSAGE_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.transport.TrunkMessage.Frame;
import io.schemalog.protocol.transport.TrunkMessage.FrameType;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Connection} that shares a {@link Trunk} with others. It has a flow control window of its
 * own, so the trunk is always read and a receiver that pauses delays no other connection.
 */
final class LogicalConnection<M> implements Connection<M> {
  /** The cost of the frames that may be on their way, or unprocessed, in one direction. */
  static final int WINDOW_BYTES = 256 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(LogicalConnection.class);

  private enum State {
    /** Outgoing, until the server accepts. */
    CONNECTING,
    /** Incoming, until the client confirms. The handler knows nothing of the connection yet. */
    ACCEPTING,
    OPEN,
    CLOSED
  }

  private final ConnectionScope scope;
  private final Protocol<M> protocol;
  private final ConnectionHandler<M> handler;
  private final String peerName;
  private final ArrayDeque<byte[]> queuedMessages = new ArrayDeque<>();
  private State state = State.CONNECTING;
  private @Nullable Multiplexer multiplexer;
  private int nodeIndex;
  private long id;

  private long queuedBytes;

  /** How much of the first queued message has been sent. */
  private int sentLength;

  private int credit = WINDOW_BYTES;
  private boolean awaitsWritable;
  private boolean reading = true;

  /** The cost of the frames received since the last credit was sent. */
  private int consumedBytes;

  /** The large message that is arriving; null if there is none, or if it was refused. */
  private byte @Nullable [] arrivingMessage;

  private int arrivedLength;

  LogicalConnection(
      ConnectionScope scope, Protocol<M> protocol, ConnectionHandler<M> handler, String peerName) {
    this.scope = scope;
    this.protocol = protocol;
    this.handler = handler;
    this.peerName = peerName;
    if (!scope.addConnection(this)) {
      state = State.CLOSED;
    }
  }

  Service getService() {
    return protocol.service();
  }

  boolean isConnecting() {
    return state == State.CONNECTING;
  }

  /** Asks the server for this outgoing connection. */
  void requestOpen(Multiplexer owner, int serverIndex, long connectionId, String clientName) {
    attach(owner, serverIndex, connectionId);
    sendFrame(FrameType.OPEN, 0, clientName.getBytes(UTF_8));
  }

  /** Accepts this incoming connection. */
  void accept(Multiplexer owner, Frame request) {
    attach(owner, request.nodeIndex(), request.connectionId());
    state = State.ACCEPTING;
    sendFrame(FrameType.ACCEPT, 0, Frame.NO_PAYLOAD);
  }

  @Override
  public void send(M message) {
    if (state == State.CLOSED) {
      return;
    }
    byte[] bytes = scope.buffers.encodeMessage(protocol.codec(), message).toByteArray();
    scope.traffic.addSent(protocol.service(), Integer.BYTES + bytes.length);
    queuedMessages.add(bytes);
    queuedBytes += Frame.computeCost(bytes.length);
    sendQueuedMessages();
    if (queuedBytes > NettyConnection.MAX_QUEUED_BYTES) {
      LOG.warn(
          "closing the {} connection to {}: over {} bytes are queued",
          protocol.service(),
          peerName,
          NettyConnection.MAX_QUEUED_BYTES);
      close();
    }
  }

  @Override
  public boolean isWritable() {
    boolean writable = state == State.OPEN && credit > 0;
    awaitsWritable |= !writable;
    return writable;
  }

  /** While it is off, the peer gets no more credit. */
  @Override
  public void setReading(boolean newReading) {
    reading = newReading;
    returnCredit();
  }

  @Override
  public void close() {
    abort(null);
  }

  @Override
  public String getPeerName() {
    return peerName;
  }

  /** Closes this end, and tells the peer. */
  void abort(@Nullable Throwable cause) {
    if (state != State.CLOSED && multiplexer != null) {
      sendFrame(FrameType.CLOSE, 0, Frame.NO_PAYLOAD);
    }
    onClosed(cause);
  }

  /** Closes this end, because the other end or the trunk has closed. */
  void onClosed(@Nullable Throwable cause) {
    State previous = state;
    if (previous == State.CLOSED) {
      return;
    }
    state = State.CLOSED;
    queuedMessages.clear();
    arrivingMessage = null;
    scope.removeConnection(this);
    if (multiplexer != null) {
      multiplexer.removeConnection(id);
    }
    if (previous != State.ACCEPTING) {
      scope.loop.execute(() -> handler.onClose(this, cause));
    }
  }

  /** Never throws: a malformed frame or a failed handler closes this connection alone. */
  void receiveFrame(Frame frame) {
    try {
      switch (frame.type()) {
        case ACCEPT -> {
          requireState(State.CONNECTING, frame);
          sendFrame(FrameType.CONFIRM, 0, Frame.NO_PAYLOAD);
          open();
        }
        case CONFIRM -> {
          requireState(State.ACCEPTING, frame);
          open();
        }
        case MESSAGE, FRAGMENT -> receiveData(frame);
        case CREDIT -> {
          credit += frame.argument();
          sendQueuedMessages();
          signalIfWritable();
        }
        case CLOSE ->
            onClosed(isConnecting() ? new ConnectException(peerName + " is stopped") : null);
        case OPEN -> throw new MalformedDataException("connection " + id + " is opened twice");
      }
    } catch (MalformedDataException e) {
      LOG.warn("closed the {} connection to {}", protocol.service(), peerName, e);
      abort(e);
    } catch (RuntimeException | Error e) {
      close();
      scope.reportFailure(e);
    }
  }

  private void attach(Multiplexer owner, int serverIndex, long connectionId) {
    multiplexer = owner;
    nodeIndex = serverIndex;
    id = connectionId;
    owner.addConnection(id, this);
  }

  private void open() {
    state = State.OPEN;
    sendQueuedMessages();
    handler.onOpen(this);
    signalIfWritable();
  }

  private void sendQueuedMessages() {
    while (state == State.OPEN && credit > 0 && !queuedMessages.isEmpty()) {
      byte[] message = queuedMessages.element();
      int length = Math.min(message.length - sentLength, LARGE_MESSAGE_BYTES);
      if (length == message.length) {
        sendFrame(FrameType.MESSAGE, 0, message);
      } else {
        sendFrame(
            FrameType.FRAGMENT,
            message.length,
            Arrays.copyOfRange(message, sentLength, sentLength + length));
      }
      credit -= Frame.computeCost(length);
      sentLength += length;
      if (sentLength == message.length) {
        sentLength = 0;
        queuedBytes -= Frame.computeCost(queuedMessages.remove().length);
      }
    }
  }

  private void signalIfWritable() {
    if (awaitsWritable && isWritable()) {
      awaitsWritable = false;
      // A task, so that a bulk sender yields to the other connections between its batches.
      scope.loop.schedule(
          Duration.ZERO,
          () -> {
            if (state == State.OPEN) {
              handler.onWritable(this);
            }
          });
    }
  }

  private void receiveData(Frame frame) {
    requireState(State.OPEN, frame);
    if (consumedBytes >= WINDOW_BYTES) {
      throw new MalformedDataException("the peer exceeds the window of " + WINDOW_BYTES + " bytes");
    }
    consumedBytes += Frame.computeCost(frame.payload().length);
    byte[] bytes = frame.type() == FrameType.MESSAGE ? frame.payload() : addFragment(frame);
    if (bytes != null && state == State.OPEN) {
      scope.traffic.addReceived(protocol.service(), Integer.BYTES + bytes.length);
      handler.onMessage(this, protocol.codec().fromBytes(bytes));
    }
    returnCredit();
  }

  /** Returns the message if {@code frame} completes it and the handler has admitted it. */
  private byte @Nullable [] addFragment(Frame frame) {
    int length = frame.argument();
    byte[] fragment = frame.payload();
    byte[] message = arrivingMessage;
    if (length > Protocol.MAX_MESSAGE_BYTES
        || fragment.length > length - arrivedLength
        || (message != null && message.length != length)) {
      throw new MalformedDataException(
          "a fragment of " + fragment.length + " bytes does not fit a message of " + length);
    }
    byte[] start = arrivedLength == 0 ? fragment : message;
    if (start != null
        && handler.admitLargeMessage(
            length, new ByteReader(Arrays.copyOf(start, FrameDecoder.PREFIX_BYTES)))) {
      message = message == null ? new byte[length] : message;
      System.arraycopy(fragment, 0, message, arrivedLength, fragment.length);
    } else {
      message = null;
    }
    arrivedLength += fragment.length;
    if (arrivedLength < length) {
      arrivingMessage = message;
      return null;
    }
    arrivedLength = 0;
    arrivingMessage = null;
    return message;
  }

  private void returnCredit() {
    if (state == State.OPEN && reading && consumedBytes >= WINDOW_BYTES / 4) {
      sendFrame(FrameType.CREDIT, consumedBytes, Frame.NO_PAYLOAD);
      consumedBytes = 0;
    }
  }

  private void requireState(State expected, Frame frame) {
    if (state != expected) {
      throw new MalformedDataException("unexpected " + frame.type() + " frame in state " + state);
    }
  }

  private void sendFrame(FrameType type, int argument, byte[] payload) {
    requireNonNull(multiplexer).sendFrame(new Frame(nodeIndex, id, type, argument, payload));
  }
}
