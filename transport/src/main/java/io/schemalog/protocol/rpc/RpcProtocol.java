package io.schemalog.protocol.rpc;

import static java.util.Objects.requireNonNull;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.Codec;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.Service;
import io.schemalog.protocol.transport.ServiceRegistry;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A service whose requests of type {@code Q} each get one response of type {@code R}. */
public record RpcProtocol<Q, R>(Service service, Codec<Q> requestCodec, Codec<R> responseCodec) {
  /** Handles requests on the event loop. */
  public interface Handler<Q, R> {
    /** Calls {@code responder} once, now or later, on the event loop. */
    void handleRequest(Q request, Consumer<R> responder);

    /** Returns the response to a request of {@code length} bytes that must not be buffered. */
    default @Nullable R findSizeRefusal(int length) {
      return null;
    }
  }

  public void register(ServiceRegistry services, Handler<Q, R> handler) {
    Supplier<ConnectionHandler<RpcFrame>> connectionHandlers =
        () ->
            new ConnectionHandler<>() {
              private @Nullable Connection<RpcFrame> opened;

              @Override
              public void onOpen(Connection<RpcFrame> connection) {
                opened = connection;
              }

              @Override
              public boolean admitLargeMessage(int length, ByteReader prefix) {
                R refusal = handler.findSizeRefusal(length);
                if (refusal != null) {
                  requireNonNull(opened)
                      .send(new RpcFrame(prefix.readVarLong(), responseCodec.toBytes(refusal)));
                }
                return refusal == null;
              }

              @Override
              public void onMessage(Connection<RpcFrame> connection, RpcFrame frame) {
                long callId = frame.callId();
                Q request = requestCodec.fromBytes(frame.body());
                Consumer<R> responder =
                    response ->
                        connection.send(new RpcFrame(callId, responseCodec.toBytes(response)));
                handler.handleRequest(request, responder);
              }

              @Override
              public void onClose(Connection<RpcFrame> connection, @Nullable Throwable cause) {
                // A request runs to its end whether or not the caller is still there.
              }
            };
    services.add(getFrameProtocol(), connectionHandlers);
  }

  Protocol<RpcFrame> getFrameProtocol() {
    return new Protocol<>(service, RpcFrame.CODEC);
  }
}
