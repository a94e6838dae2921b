package io.schemalog.protocol.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link DatagramSocket} of a real process without epoll. */
final class NioDatagramSocket extends ChannelInboundHandlerAdapter implements DatagramSocket {
  private static final Logger LOG = LoggerFactory.getLogger(NioDatagramSocket.class);

  private final NettyEventLoop loop;
  private final Channel channel;
  private final ByteBuffer input = ByteBuffer.allocate(MAX_BYTES);
  private volatile Receiver receiver = (_, _) -> {};

  /** Binds {@code address}. Blocks; not for the loop. */
  NioDatagramSocket(NettyEventLoop loop, InetSocketAddress address) {
    this.loop = loop;
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop.getThread().getNettyLoop())
            .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            .channel(NioDatagramChannel.class)
            .handler(this);
    ChannelFuture bound = bootstrap.bind(address).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          "cannot receive datagrams on " + address + ": " + bound.cause(),
          new IOException(bound.cause()));
    }
    channel = bound.channel();
  }

  @Override
  public void setReceiver(Receiver newReceiver) {
    receiver = newReceiver;
  }

  @Override
  public void send(SocketAddress recipient, ByteBuffer content) {
    if (channel.isWritable()) {

      ByteBuf bytes = channel.alloc().directBuffer(content.remaining()).writeBytes(content);
      channel.writeAndFlush(
          new DatagramPacket(bytes, (InetSocketAddress) recipient), channel.voidPromise());
    }
  }

  @Override
  public void close() {
    channel.close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    DatagramPacket packet = (DatagramPacket) message;
    try {
      int length = Math.min(packet.content().readableBytes(), input.capacity());

      packet.content().readBytes(input.array(), 0, length);
      receiver.onDatagram(packet.sender(), input.clear().limit(length));
    } catch (RuntimeException | Error e) {
      loop.reportFailure(e);
    } finally {
      packet.release();
    }
  }

  /** A packet filter or a missing route fails a send, which is a lost datagram like any other. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("a datagram was lost", cause);
  }
}
