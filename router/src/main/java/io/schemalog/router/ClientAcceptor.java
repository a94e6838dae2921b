package io.schemalog.router;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.schemalog.mysql.server.ConnectionDrainer;
import io.schemalog.mysql.server.MysqlServer;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.router.session.SessionContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accepts MySQL connections and gives them to the query loops in turn. Owned by the first loop. */
final class ClientAcceptor extends ChannelInboundHandlerAdapter {
  record QueryLoop(IoThread thread, SessionContext sessions) {}

  private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(12);

  private final MysqlServer server;
  private final List<QueryLoop> loops;
  private final ChannelGroup clients = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  private @Nullable Channel listener;
  private int nextLoopIndex;

  private ClientAcceptor(MysqlServer server, List<QueryLoop> loops) {
    this.server = server;
    this.loops = List.copyOf(loops);
  }

  /** Blocks until {@code address} is bound. */
  static ClientAcceptor listen(
      InetSocketAddress address, MysqlServer server, List<QueryLoop> loops) {
    ClientAcceptor acceptor = new ClientAcceptor(server, loops);
    ChannelFuture bound =
        IoThread.createServerBootstrap()
            .group(loops.getFirst().thread().getNettyLoop())
            .handler(acceptor)
            // Required, but never reached: this handler registers every child itself.
            .childHandler(IoThread.createInitializer(Channel::close))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen on " + address + ": " + bound.cause(), new IOException(bound.cause()));
    }
    acceptor.listener = bound.channel();
    return acceptor;
  }

  /** Stops listening, and blocks until the connections have ended. Not for an event loop. */
  void drainConnections() {
    requireNonNull(listener).close().awaitUninterruptibly();
    clients.forEach(client -> ConnectionDrainer.drainConnection(client, TRANSACTION_TIMEOUT));
    clients.newCloseFuture().awaitUninterruptibly(DRAIN_TIMEOUT.toMillis());
  }

  int getPort() {
    return ((InetSocketAddress) requireNonNull(listener).localAddress()).getPort();
  }

  boolean isListening() {
    return requireNonNull(listener).isOpen();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel client = (Channel) message;
    QueryLoop loop = loops.get(nextLoopIndex);
    nextLoopIndex = (nextLoopIndex + 1) % loops.size();
    client.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    client.pipeline().addLast(server.createHandler(loop.sessions()::createSession));
    loop.thread().getNettyLoop().register(client);
    clients.add(client);
  }
}
