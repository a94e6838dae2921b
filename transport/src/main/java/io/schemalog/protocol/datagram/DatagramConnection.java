package io.schemalog.protocol.datagram;

import static java.util.Objects.requireNonNull;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Service;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.BufferOverflowException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A TCP connection with a share of a {@link DatagramPath}. The share is negotiated on the
 * connection and ends with it, so a datagram is never delivered after the connection has closed,
 * nor on a later one. Owned by the event loop.
 *
 * <p>Between packed servers and their peers, the small messages of {@link #send} use the path too.
 * Each is delivered once and in order: a message follows all unacknowledged ones on TCP, so the
 * receiver can count it, and a datagram's message waits until its number is the next.
 */
final class DatagramConnection<M> implements Connection<M>, ConnectionHandler<Frame<M>> {
  private static final Logger LOG = LoggerFactory.getLogger(DatagramConnection.class);

  private final DatagramEndpoint endpoint;
  private final Codec<M> codec;
  private final ConnectionHandler<M> handler;
  private final boolean isClient;
  private final OrderedSender sender = new OrderedSender(this::repeatMessage);
  private Service service = Service.QUERY;
  private @Nullable Connection<Frame<M>> reliable;
  private @Nullable DatagramPath path;
  private long id;

  /** The ordered messages that have been delivered or refused. */
  private long receivedCount;

  /** The ordered messages that have overtaken others, by number. Null if there are none. */
  private @Nullable Map<Long, byte[]> earlyMessages;

  private boolean isAcknowledgementDue;

  /** Whether the client is to offer datagrams once the connection is open. */
  private boolean requested;

  private boolean offered;
  private boolean pathUsable;

  /** Spares a look at the socket's queue, which only a message over TCP can fill. */
  private boolean isKnownWritable;

  private boolean reading = true;
  private boolean closed;

  DatagramConnection(
      DatagramEndpoint endpoint, Codec<M> codec, ConnectionHandler<M> handler, boolean isClient) {
    this.endpoint = endpoint;
    this.codec = codec;
    this.handler = handler;
    this.isClient = isClient;
  }

  /** Sets the service under which the bytes in datagrams are counted. */
  void setService(Service newService) {
    service = newService;
  }

  void attach(Connection<Frame<M>> connection) {
    reliable = connection;
  }

  @Override
  public void send(M message) {
    endpoint.loop.assertInLoop();
    DatagramPath current = path;
    if (current != null
        && pathUsable
        && current.multiplexer.carriesOrderedMessages
        && sender.mayUseDatagrams(current)
        && tryEncode(message, current.multiplexer.encoded)) {
      long number = sender.admitMessage(current, current.multiplexer.encoded);
      if (number > 0) {
        appendMessage(current, DatagramPath.ORDERED, number);
        return;
      }
    }
    sendOverTcp(message);
  }

  @Override
  public void sendDatagram(M message) {
    endpoint.loop.assertInLoop();
    DatagramPath current = path;
    if (current != null && pathUsable && tryEncode(message, current.multiplexer.encoded)) {
      appendMessage(current, DatagramPath.UNORDERED, 0);
    } else {
      sendOverTcp(message);
    }
  }

  @Override
  public boolean usesDatagrams() {
    return pathUsable;
  }

  @Override
  public void probeDatagrams() {
    DatagramMultiplexer multiplexer = endpoint.multiplexer;
    if (closed || !isClient || multiplexer == null) {
      return;
    }
    requested = true;
    if (path != null) {
      path.getProbe().start();
    } else if (!offered && getReliable().getPeerAddress() instanceof InetSocketAddress address) {
      offered = true;
      id = multiplexer.createId();
      sendFrame(new Frame.Offer<>(id, multiplexer.loopId, address.getPort()));
    }
  }

  @Override
  public boolean isWritable() {
    isKnownWritable = isKnownWritable || getReliable().isWritable();
    return isKnownWritable;
  }

  @Override
  public void setReading(boolean newReading) {
    reading = newReading;
    getReliable().setReading(newReading);
  }

  @Override
  public void close() {
    if (path != null) {
      sender.repeatMessages(path);
    }
    leavePath();
    getReliable().close();
  }

  @Override
  public boolean isTunneled() {
    return getReliable().isTunneled();
  }

  @Override
  public boolean hasOutdatedRoute() {
    return getReliable().hasOutdatedRoute();
  }

  @Override
  public void reportSilence() {
    getReliable().reportSilence();
  }

  @Override
  public String getPeerName() {
    return getReliable().getPeerName();
  }

  @Override
  public void onOpen(Connection<Frame<M>> opened) {
    attach(opened);
    if (requested
        || (endpoint.multiplexer != null && endpoint.multiplexer.carriesOrderedMessages)) {
      probeDatagrams();
    }
    handler.onOpen(this);
  }

  @Override
  public boolean admitLargeMessage(int length, ByteReader prefix) {
    prefix.skip(Frame.TAG_BYTES);
    boolean isAdmitted = handler.admitLargeMessage(length - Frame.TAG_BYTES, prefix);
    if (!isAdmitted) {
      receivedCount++;
      deliverEarlyMessages();
    }
    return isAdmitted;
  }

  @Override
  public void onMessage(Connection<Frame<M>> source, Frame<M> frame) {
    switch (frame) {
      case Frame.Message<M> message -> {
        deliverMessage(message.content());
        deliverEarlyMessages();
      }
      case Frame.Repetition<M> repetition -> onRepetition(repetition);
      case Frame.Offer<M> offer -> onOffer(offer);
      case Frame.Acceptance<M> acceptance -> onAcceptance(acceptance);
      case Frame.PathState<M> state ->
          setPathUsable(state.usable() && path != null && path.hasPeerAddress());
    }
  }

  @Override
  public void onWritable(Connection<Frame<M>> source) {
    handler.onWritable(this);
  }

  @Override
  public void onClose(Connection<Frame<M>> source, @Nullable Throwable cause) {
    leavePath();
    handler.onClose(this, cause);
  }

  long getId() {
    return id;
  }

  /** Returns the number of the last message in order. */
  long takeAcknowledgement() {
    isAcknowledgementDue = false;
    return receivedCount;
  }

  /** Throws nothing, since the datagram's other records may be those of other nodes. */
  void receiveRecord(int kind, long number, ByteReader content) {
    DatagramPath current = requireNonNull(path);
    if (kind == DatagramPath.ACKNOWLEDGEMENT) {
      sender.acknowledgeMessages(current, number);
      return;
    }
    endpoint.traffic.addReceived(service, content.remaining());
    // Dropping is the only backpressure that datagrams have.
    if (!reading) {
      return;
    }
    try {
      if (kind == DatagramPath.UNORDERED) {
        handler.onDatagram(this, decodeMessage(content));
      } else {
        receiveOrderedMessage(number, content);
      }
    } catch (MalformedDataException e) {
      LOG.warn("closing the connection to {} after an invalid datagram", getPeerName(), e);
      close();
    } catch (RuntimeException | Error e) {
      close();
      endpoint.reportFailure(e);
    }
  }

  /** Tells the server the client's finding of whether datagrams arrive in both directions. */
  void announcePathState(boolean usable) {
    setPathUsable(usable);
    sendFrame(new Frame.PathState<>(usable));
  }

  private void receiveOrderedMessage(long number, ByteReader content) {
    if (number == receivedCount + 1) {
      scheduleAcknowledgement();
      deliverMessage(decodeMessage(content));
      deliverEarlyMessages();
    } else if (number > receivedCount) {
      earlyMessages = earlyMessages == null ? new HashMap<>() : earlyMessages;
      if (earlyMessages.size() < OrderedSender.MAX_UNACKNOWLEDGED_COUNT) {
        earlyMessages.put(number, content.readRaw(content.remaining()));
      }
    }
  }

  private void onRepetition(Frame.Repetition<M> repetition) {
    if (repetition.number() > receivedCount + 1) {
      throw new MalformedDataException(
          "%s repeated message %d after message %d"
              .formatted(getPeerName(), repetition.number(), receivedCount));
    }
    if (repetition.number() > receivedCount) {
      deliverMessage(codec.fromBytes(repetition.content()));
      deliverEarlyMessages();
    }
  }

  private void deliverMessage(M message) {
    receivedCount++;
    if (earlyMessages != null) {
      earlyMessages.remove(receivedCount);
    }
    handler.onMessage(this, message);
  }

  private void deliverEarlyMessages() {
    while (earlyMessages != null) {
      byte[] next = earlyMessages.get(receivedCount + 1);
      if (next == null) {
        earlyMessages = earlyMessages.isEmpty() ? null : earlyMessages;
        return;
      }
      scheduleAcknowledgement();
      deliverMessage(codec.fromBytes(next));
    }
  }

  private void scheduleAcknowledgement() {
    if (!isAcknowledgementDue) {
      isAcknowledgementDue = true;
      requireNonNull(path).scheduleAcknowledgement(this);
    }
  }

  private M decodeMessage(ByteReader content) {
    M message = codec.decode(content);
    content.requireEnd();
    return message;
  }

  /** Returns false if {@code message} does not fit in a datagram. */
  private boolean tryEncode(M message, ByteWriter writer) {
    writer.clear();
    try {
      codec.encode(message, writer);
      return true;
    } catch (BufferOverflowException _) {
      return false;
    }
  }

  private void appendMessage(DatagramPath current, byte kind, long number) {
    ByteWriter encoded = current.multiplexer.encoded;
    if (current.appendMessage(id, kind, number, encoded)) {
      endpoint.traffic.countSentDatagram();
    }
    endpoint.traffic.addSent(service, encoded.size());
  }

  private void sendOverTcp(M message) {
    if (path != null) {
      sender.repeatMessages(path);
    }
    sendFrame(new Frame.Message<>(message));
    // Not sooner: a message that is too large throws, and has no number.
    sender.countTcpMessage();
  }

  private void repeatMessage(long number, byte[] content) {
    sendFrame(new Frame.Repetition<>(number, content));
  }

  private void sendFrame(Frame<M> frame) {
    isKnownWritable = false;
    getReliable().send(frame);
  }

  private void onOffer(Frame.Offer<M> offer) {
    if (endpoint.multiplexer == null || closed) {
      return;
    }
    if (isClient || offered) {
      throw new MalformedDataException(getPeerName() + " sent an invalid offer of datagrams");
    }
    offered = true;
    id = offer.connectionId();
    DatagramPath accepted = endpoint.multiplexer.acceptOffer(offer, endpoint.getSocket());
    if (accepted != null && tryJoinPath(accepted)) {
      sendFrame(new Frame.Acceptance<>(accepted.identity, accepted.getAnnouncedPort()));
    }
  }

  private void onAcceptance(Frame.Acceptance<M> acceptance) {
    if (closed) {
      return;
    }
    DatagramMultiplexer multiplexer = endpoint.multiplexer;
    if (!isClient
        || !offered
        || path != null
        || multiplexer == null
        || !multiplexer.isValidKey(acceptance.path().key())) {
      throw new MalformedDataException(getPeerName() + " sent an invalid acceptance of datagrams");
    }
    SocketAddress address = requireNonNull(getReliable().getPeerAddress());
    if (acceptance.port() != 0) {
      address =
          new InetSocketAddress(((InetSocketAddress) address).getAddress(), acceptance.port());
    }
    DatagramPath named = multiplexer.joinPath(acceptance.path(), endpoint.getSocket(), address);
    if (named != null && tryJoinPath(named) && named.getProbe().isUsable()) {
      announcePathState(true);
    }
  }

  private boolean tryJoinPath(DatagramPath joined) {
    if (!joined.addConnection(id, this)) {
      return false;
    }
    path = joined;
    endpoint.addConnection(this);
    return true;
  }

  private void setPathUsable(boolean usable) {
    if (pathUsable != usable) {
      pathUsable = usable;
      requireNonNull(path).onConnectionStateChanged(usable);
    }
  }

  private void leavePath() {
    closed = true;
    isKnownWritable = false;
    earlyMessages = null;
    if (path != null) {
      setPathUsable(false);
      sender.acknowledgeMessages(path, Long.MAX_VALUE);
      path.removeConnection(id);
      path = null;
      endpoint.removeConnection(this);
    }
  }

  private Connection<Frame<M>> getReliable() {
    return requireNonNull(reliable);
  }
}
