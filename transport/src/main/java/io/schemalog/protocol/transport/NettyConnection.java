package io.schemalog.protocol.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.cluster.NodeName;
import java.io.IOException;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Connection} over a socket. Messages of one loop iteration leave in one write. */
final class NettyConnection<M> implements Connection<M>, FrameReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(NettyConnection.class);
  private static final int WRITABLE_BYTES = 64 << 10;

  /** A sender that ignores {@link #isWritable} loses the connection rather than the process. */
  static final long MAX_QUEUED_BYTES = 2L * Protocol.MAX_MESSAGE_BYTES;

  private enum State {
    CONNECTING,
    OPEN,
    CLOSING,
    CLOSED
  }

  private final ConnectionScope scope;
  private final EventLoop loop;
  private final Protocol<M> protocol;
  private final ConnectionHandler<M> handler;
  private final String peerName;
  private final Runnable flushTask = this::flush;
  private final ChunkedFrames chunkedFrames = new ChunkedFrames(this::onWritabilityChanged);
  private State state = State.CONNECTING;
  private @Nullable Channel channel;
  private @Nullable ByteBuf pending;

  /** The other end of an outgoing connection. */
  private @Nullable NodeName target;

  private @Nullable NodeName gateway;
  private BooleanSupplier hasTargetMoved = () -> false;
  private boolean reading = true;
  private boolean awaitsWritable;

  NettyConnection(
      ConnectionScope scope, Protocol<M> protocol, ConnectionHandler<M> handler, String peerName) {
    this.scope = scope;
    this.loop = scope.loop;
    this.protocol = protocol;
    this.handler = handler;
    this.peerName = peerName;
  }

  Service getService() {
    return protocol.service();
  }

  void setRoute(NodeName newTarget, @Nullable NodeName newGateway) {
    target = newTarget;
    gateway = newGateway;
  }

  void setMoveCheck(BooleanSupplier check) {
    hasTargetMoved = check;
  }

  void attach(Channel socket) {
    channel = socket;
    IoThread.detectDeadPeer(socket, protocol.service() == Service.STREAM);
  }

  /** Called when the handshake has succeeded. */
  void open() {
    if (state != State.CONNECTING || !scope.addConnection(this)) {
      requireNonNull(channel).close();
      return;
    }
    state = State.OPEN;
    scope.connectionErrors.remove(peerName);
    setReading(reading);
    loop.executeAfterIteration(flushTask);
    try {
      handler.onOpen(this);
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  @Override
  public void send(M message) {
    loop.assertInLoop();
    if (state == State.CLOSING || state == State.CLOSED) {
      return;
    }
    if (pending == null) {
      pending = ByteBufAllocator.DEFAULT.directBuffer(512);
      loop.executeAfterIteration(flushTask);
    }
    ByteWriter encoded = scope.buffers.encodeMessage(protocol.codec(), message);
    int size = encoded.size() + encoded.getDeferred().size();
    long queuedBytes =
        (long) pending.readableBytes()
            + size
            + chunkedFrames.getQueuedBytes()
            + (channel == null ? 0 : channel.bytesBeforeWritable());
    if (size < ChunkedFrames.MIN_FRAME_BYTES || state != State.OPEN) {
      pending.ensureWritable(Integer.BYTES + size);
      pending.writeInt(size).writeBytes(encoded.array(), 0, encoded.size());
      if (size > encoded.size()) {
        encoded.getDeferred().arrays().forEach(pending::writeBytes);
      }
    } else {
      pending.writeInt(size);
      writePending();
      scope.traffic.addSent(protocol.service(), size);
      chunkedFrames.writeContent(requireNonNull(channel), encoded);
    }
    if (queuedBytes > MAX_QUEUED_BYTES) {
      LOG.warn(
          "closing the {} connection to {}: over {} bytes are queued",
          protocol.service(),
          peerName,
          MAX_QUEUED_BYTES);
      close();
    }
  }

  @Override
  public boolean isWritable() {
    loop.assertInLoop();
    boolean writable =
        state == State.OPEN
            && requireNonNull(channel).isWritable()
            && chunkedFrames.getQueuedBytes() == 0
            && (pending == null || pending.readableBytes() < WRITABLE_BYTES);
    awaitsWritable |= !writable;
    return writable;
  }

  @Override
  public void setReading(boolean newReading) {
    loop.assertInLoop();
    reading = newReading;
    if (state == State.OPEN) {
      requireNonNull(channel).config().setAutoRead(reading);
    }
  }

  @Override
  public void close() {
    loop.assertInLoop();
    if (state == State.OPEN) {
      writePending();
    }
    if (channel == null) {
      onClosed(null);
    } else if (state != State.CLOSED) {
      state = State.CLOSING;
      channel.close();
    }
  }

  @Override
  public @Nullable SocketAddress getPeerAddress() {
    return channel == null || isTunneled() ? null : channel.remoteAddress();
  }

  @Override
  public boolean isTunneled() {
    return gateway != null;
  }

  @Override
  public boolean hasOutdatedRoute() {
    return hasTargetMoved.getAsBoolean()
        || (target != null && !Objects.equals(gateway, scope.findGateway(target)));
  }

  @Override
  public void reportSilence() {
    TunnelSelector tunnels = scope.tunnels;
    if (tunnels != null && target != null) {
      tunnels.reportSilence(target);
    }
  }

  @Override
  public String getPeerName() {
    return peerName;
  }

  @Override
  public boolean admitLargeFrame(int length, ByteReader prefix) {
    try {
      return state == State.OPEN && handler.admitLargeMessage(length, prefix);
    } catch (MalformedDataException e) {
      throw e;
    } catch (RuntimeException | Error e) {
      fail(e);
      return false;
    }
  }

  @Override
  public FrameReceiver onFrame(ByteReader frame) {
    if (state == State.OPEN) {
      scope.traffic.addReceived(protocol.service(), Integer.BYTES + frame.remaining());
      M message = protocol.codec().decode(frame);
      frame.requireEnd();
      try {
        handler.onMessage(this, message);
      } catch (MalformedDataException e) {
        throw e;
      } catch (RuntimeException | Error e) {
        fail(e);
      }
    }
    return this;
  }

  @Override
  public void onWritabilityChanged() {
    if (awaitsWritable && isWritable()) {
      awaitsWritable = false;
      // A task, so that a bulk sender yields to the other connections between its batches.
      loop.schedule(
          Duration.ZERO,
          () -> {
            if (state == State.OPEN) {
              handler.onWritable(this);
            }
          });
    }
  }

  @Override
  public void onClosed(@Nullable Throwable cause) {
    if (state == State.CLOSED) {
      return;
    }
    if (state == State.CONNECTING
        && (cause instanceof SSLException || cause instanceof UnknownHostException)) {
      String error = String.valueOf(cause.getMessage());
      if (!error.equals(scope.connectionErrors.put(peerName, error))
          && scope.logsConnectionErrors) {
        LOG.warn("cannot connect to {}: {}", peerName, error);
      }
    }
    state = State.CLOSED;
    scope.removeConnection(this);
    if (pending != null) {
      pending.release();
      pending = null;
    }
    if (cause != null
        && !(cause instanceof IOException)
        && !(cause instanceof HandshakeException)
        && !(cause instanceof RejectedExecutionException)) {
      LOG.warn("closed the {} connection to {}", protocol.service(), peerName, cause);
    }
    loop.execute(() -> handler.onClose(this, cause));
  }

  private void flush() {
    if (state == State.OPEN) {
      writePending();
      onWritabilityChanged();
    }
  }

  private void writePending() {
    ByteBuf bytes = pending;
    if (bytes != null) {
      pending = null;
      scope.traffic.addSent(protocol.service(), bytes.readableBytes());
      chunkedFrames.recordWrite(bytes.readableBytes());
      Channel socket = requireNonNull(channel);
      socket.writeAndFlush(bytes, socket.voidPromise());
      boolean isOutgoing = socket.parent() == null;
      if (isOutgoing && protocol.service() == Service.QUERY) {
        IoThread.delayAcknowledgement(socket);
      }
    }
  }

  private void fail(Throwable failure) {
    close();
    scope.reportFailure(failure);
  }
}
