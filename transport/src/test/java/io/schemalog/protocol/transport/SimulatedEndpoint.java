package io.schemalog.protocol.transport;

import io.schemalog.codec.Codec;
import java.util.List;

/**
 * One end of a connection in memory, which encodes and decodes every message. Subclasses supply the
 * timing and the faults.
 */
public abstract class SimulatedEndpoint<M> implements Connection<M> {
  private final Codec<M> codec;
  private final ConnectionHandler<M> handler;
  private final String peerName;
  private SimulatedEndpoint<M> peer;
  private boolean closed;

  protected SimulatedEndpoint(Codec<M> codec, ConnectionHandler<M> handler, String peerName) {
    this.codec = codec;
    this.handler = handler;
    this.peerName = peerName;
  }

  /** Returns the messages that the peer receives instead of {@code message}. */
  protected abstract List<M> interceptMessage(M message);

  /** Runs {@code event} when it arrives at this end, after all earlier ones, unless it is lost. */
  protected abstract void scheduleArrival(Runnable event);

  /** Called once when this end closes; must schedule {@code closeCallback} on its event loop. */
  protected abstract void onClose(Runnable closeCallback);

  public final void connectTo(SimulatedEndpoint<M> server) {
    peer = server;
    server.peer = this;
    server.deliverEvent(() -> server.handler.onOpen(server));
    deliverEvent(() -> handler.onOpen(this));
  }

  /** Closes both ends at once, which loses the messages in flight. */
  public final void resetConnection() {
    close();
    peer.close();
  }

  @Override
  public final void send(M message) {
    if (closed) {
      return;
    }
    for (M arriving : interceptMessage(message)) {
      byte[] bytes = codec.toBytes(arriving);
      peer.deliverEvent(() -> peer.handler.onMessage(peer, codec.fromBytes(bytes)));
    }
  }

  @Override
  public final boolean isWritable() {
    return !closed;
  }

  @Override
  public final void setReading(boolean reading) {}

  @Override
  public final void close() {
    if (!closed) {
      closed = true;
      onClose(() -> handler.onClose(this, null));
      if (peer != null) {
        peer.deliverEvent(peer::close);
      }
    }
  }

  @Override
  public final String getPeerName() {
    return peerName;
  }

  private void deliverEvent(Runnable event) {
    scheduleArrival(() -> {
      if (!closed) {
        event.run();
      }
    });
  }
}
