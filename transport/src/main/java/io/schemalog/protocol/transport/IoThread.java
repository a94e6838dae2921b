package io.schemalog.protocol.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.schemalog.protocol.cluster.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One Netty event loop on a daemon thread, with the socket options that all connections share. */
public final class IoThread implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
  private static final int KEEPALIVE_IDLE_SECONDS = 30;
  private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 8_000;

  private final PollPacer pacer = new PollPacer();
  private final MultiThreadIoEventLoopGroup group;
  private final SingleThreadEventLoop loop;

  public IoThread(String threadName) {
    group =
        new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory(threadName, true),
            Epoll.isAvailable()
                ? EpollIoHandler.newFactory(0, () -> pacer)
                : NioIoHandler.newFactory());
    loop = (SingleThreadEventLoop) group.next();
  }

  public SingleThreadEventLoop getNettyLoop() {
    return loop;
  }

  /**
   * Makes this thread poll its sockets at most once in {@code intervalNanos}, or as soon as one is
   * ready if that is 0. Call it on the thread. It has no effect without epoll.
   */
  void setPollIntervalNanos(long intervalNanos) {
    pacer.setIntervalNanos(intervalNanos);
  }

  /** Like {@link #setPollIntervalNanos}, whose interval applies if it is longer. Thread-safe. */
  public void setLoadIntervalNanos(long intervalNanos) {
    pacer.setLoadIntervalNanos(intervalNanos);
  }

  /** Returns a bootstrap for outgoing connections on this thread; the caller adds the handler. */
  public Bootstrap createBootstrap() {
    return new Bootstrap()
        .group(loop)
        .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
  }

  /**
   * Returns a bootstrap with no group set, for a listener that spreads connections over threads.
   */
  public static ServerBootstrap createServerBootstrap() {
    return new ServerBootstrap()
        .channel(
            Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true);
  }

  /** Binds {@code address} and sets up each accepted channel on this thread. Blocks until bound. */
  public Channel listen(Address address, Consumer<Channel> initializer) {
    ChannelFuture bound =
        createServerBootstrap()
            .group(loop)
            .childHandler(createInitializer(initializer))
            .bind(address.resolve())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          "cannot listen on " + address + ": " + bound.cause(), new IOException(bound.cause()));
    }
    return bound.channel();
  }

  public static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        initializer.accept(channel);
      }
    };
  }

  /**
   * Makes the kernel close a connection whose peer has vanished. Without it, TCP backs off for
   * minutes during a partition, and stays silent long after the partition has healed.
   *
   * @param peerMayStall whether the peer may leave its receive window closed, as a reader may
   */
  static void detectDeadPeer(Channel channel, boolean peerMayStall) {
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    if (channel instanceof EpollSocketChannel) {
      channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
      channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, 2);
      if (!peerMayStall) {
        channel
            .config()
            .setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
      }
    }
  }

  /**
   * Makes the kernel hold the TCP acknowledgement of the next response for up to 40 ms, so that the
   * next request can carry it. Linux otherwise acknowledges at once on a connection that was idle.
   * It resets the option, which must therefore be set for each request.
   */
  static void delayAcknowledgement(Channel channel) {
    if (channel instanceof EpollSocketChannel socket && socket.isOpen()) {
      socket.config().setTcpQuickAck(false);
    }
  }

  /** Closes every channel and stops the thread; waits for that unless called on the thread. */
  @Override
  public void close() {
    var terminated = group.shutdownGracefully(0, 2, TimeUnit.SECONDS);
    if (!loop.inEventLoop()) {
      terminated.awaitUninterruptibly();
    }
  }
}
