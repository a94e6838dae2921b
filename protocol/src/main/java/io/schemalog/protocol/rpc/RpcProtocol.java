package io.schemalog.protocol.rpc;

import io.schemalog.codec.Codec;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.Service;
import io.schemalog.protocol.transport.ServiceRegistry;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A service whose requests of type {@code Q} each get one response of type {@code R}. */
public record RpcProtocol<Q, R>(Service service, Codec<Q> requestCodec, Codec<R> responseCodec) {
  /** Handles requests on the event loop. */
  public interface Handler<Q, R> {
    /** Calls {@code responder} once, now or later, on the event loop. */
    void handleRequest(Q request, Consumer<R> responder);
  }

  public void register(ServiceRegistry services, Handler<Q, R> handler) {
    ConnectionHandler<RpcFrame> connectionHandler =
        new ConnectionHandler<>() {
          @Override
          public void onMessage(Connection<RpcFrame> connection, RpcFrame frame) {
            long callId = frame.callId();
            handler.handleRequest(
                requestCodec.fromBytes(frame.body()),
                response -> connection.send(new RpcFrame(callId, responseCodec.toBytes(response))));
          }

          @Override
          public void onClose(Connection<RpcFrame> connection, @Nullable Throwable cause) {
            // A request runs to its end whether or not the caller is still there.
          }
        };
    services.add(getFrameProtocol(), () -> connectionHandler);
  }

  Protocol<RpcFrame> getFrameProtocol() {
    return new Protocol<>(service, RpcFrame.CODEC);
  }
}
