package io.schemalog.protocol.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import org.jspecify.annotations.Nullable;

/**
 * A server's end of a connection that continues to another server of its shard. The client sends
 * that server's member number, which is echoed once its socket is connected. From then on bytes are
 * copied both ways, beginning with the client's handshake with that server.
 */
final class Tunnel implements ConnectionHandler<Integer> {
  static final Protocol<Integer> PROTOCOL =
      new Protocol<>(
          Service.TUNNEL,
          new Codec<>() {
            @Override
            public void encode(Integer member, ByteWriter writer) {
              writer.writeVarInt(member);
            }

            @Override
            public Integer decode(ByteReader reader) {
              return reader.readVarInt();
            }
          });

  private final NettyEventLoop loop;
  private final NodeName server;
  private final Channel inbound;
  private boolean isRequested;

  Tunnel(NettyEventLoop loop, NodeName server, Channel inbound) {
    this.loop = loop;
    this.server = server;
    this.inbound = inbound;
  }

  @Override
  public void onMessage(Connection<Integer> connection, Integer member) {
    if (isRequested || !server.isServer() || member < 0 || member >= NodeName.MEMBER_COUNT) {
      throw new MalformedDataException(
          "%s requested an invalid tunnel to member %d"
              .formatted(connection.getPeerName(), member));
    }
    isRequested = true;
    ClusterDirectory directory = loop.getDirectory();
    NodeName target = NodeName.server(server.shard(), member);
    var _ =
        AddressResolver.resolve(
                directory.getRoutes().getAddress(server.toString(), directory.locateNode(target)))
            .whenCompleteAsync(
                (address, failure) -> {
                  if (failure != null) {
                    connection.close();
                    return;
                  }
                  var outbound = loop.dial(address, this::linkChannels);
                  inbound.closeFuture().addListener(_ -> outbound.channel().close());
                  outbound.addListener(connected -> {
                    if (connected.isSuccess()) {
                      connection.send(member);
                    } else {
                      connection.close();
                    }
                  });
                },
                loop);
  }

  @Override
  public void onClose(Connection<Integer> connection, @Nullable Throwable cause) {}

  private void linkChannels(Channel outbound) {
    IoThread.detectDeadPeer(outbound, /* peerMayStall= */ false);
    outbound.pipeline().addLast(new Forwarder(inbound));
    if (inbound.isActive()) {
      String decoder = requireNonNull(inbound.pipeline().context(FrameDecoder.class)).name();
      inbound.pipeline().addBefore(decoder, null, new Forwarder(outbound));
    }
  }

  /** Copies its channel's input to {@code peer}, and reads no faster than that sends. */
  private static final class Forwarder extends ChannelInboundHandlerAdapter {
    private final Channel peer;

    Forwarder(Channel peer) {
      this.peer = peer;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      peer.writeAndFlush(bytes, peer.voidPromise());
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      peer.config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      peer.close();
      context.fireChannelInactive();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
