package io.schemalog.router;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.schemalog.mysql.server.MysqlServer;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.router.session.SessionContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Accepts MySQL connections and gives them to the query loops in turn. Owned by the first loop. */
final class ClientAcceptor extends ChannelInboundHandlerAdapter {
  record QueryLoop(IoThread thread, SessionContext sessions) {}

  private final MysqlServer server;
  private final List<QueryLoop> loops;
  private int nextLoopIndex;

  private ClientAcceptor(MysqlServer server, List<QueryLoop> loops) {
    this.server = server;
    this.loops = List.copyOf(loops);
  }

  /** Blocks until {@code address} is bound. */
  static void listen(Address address, MysqlServer server, List<QueryLoop> loops) {
    ChannelFuture bound =
        IoThread.createServerBootstrap()
            .group(loops.getFirst().thread().getNettyLoop())
            .handler(new ClientAcceptor(server, loops))
            // Required, but never reached: this handler registers every child itself.
            .childHandler(IoThread.createInitializer(Channel::close))
            .bind(address.resolve())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen on " + address + ": " + bound.cause(), new IOException(bound.cause()));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel client = (Channel) message;
    QueryLoop loop = loops.get(nextLoopIndex);
    nextLoopIndex = (nextLoopIndex + 1) % loops.size();
    client.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    client.pipeline().addLast(server.createHandler(loop.sessions()::createSession));
    loop.thread().getNettyLoop().register(client);
  }
}
