package io.schemalog.acceptance;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.Protocol;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An event loop whose handlers see the revision of release 0.4.0 for {@code isOutdated} nodes. */
record MixedReleaseLoop(EventLoop loop, Predicate<NodeName> isOutdated) implements EventLoop {
  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return loop.schedule(delay, task);
  }

  @Override
  public long nanoTime() {
    return loop.nanoTime();
  }

  @Override
  public <M> Connection<M> connect(
      NodeName node, Protocol<M> protocol, ConnectionHandler<M> handler) {
    return loop.connect(
        node,
        protocol,
        new ConnectionHandler<>() {
          @Override
          public void onOpen(Connection<M> connection) {
            handler.onOpen(isOutdated.test(node) ? lowerRevision(connection) : connection);
          }

          @Override
          public void onMessage(Connection<M> connection, M message) {
            handler.onMessage(connection, message);
          }

          @Override
          public void onClose(Connection<M> connection, @Nullable Throwable cause) {
            handler.onClose(connection, cause);
          }
        });
  }

  @SuppressWarnings("unchecked")
  private static <M> Connection<M> lowerRevision(Connection<M> connection) {
    return (Connection<M>)
        Proxy.newProxyInstance(
            Connection.class.getClassLoader(),
            new Class<?>[] {Connection.class},
            (_, method, arguments) ->
                method.getName().equals("getPeerRevision")
                    ? 1
                    : method.invoke(connection, arguments));
  }
}
