package io.schemalog.protocol.transport;

import io.netty.channel.Channel;
import io.schemalog.codec.ByteReader;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeName;
import java.io.IOException;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The accepting side of the exchange that {@link Hello} describes. */
final class ServerHandshake implements FrameReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(ServerHandshake.class);

  /** The handshakes in progress on all ports of this process. */
  private static final ConnectionLimiter HANDSHAKES = new ConnectionLimiter(256 << 10);

  private record Challenge(NettyConnection<?> connection, byte[] expectedProof) {}

  private final NettyEventLoop loop;
  private final Channel channel;
  private final NodeName node;
  private final HostedNode dialedNode;
  private final ServiceRegistry processServices;
  private @Nullable Challenge challenge;

  ServerHandshake(
      NettyEventLoop loop,
      Channel channel,
      HostedNode dialedNode,
      ServiceRegistry processServices) {
    this.loop = loop;
    this.channel = channel;
    this.node = dialedNode.config.name();
    this.dialedNode = dialedNode;
    this.processServices = processServices;
    HANDSHAKES.addChannel(channel);
  }

  @Override
  public FrameReceiver onFrame(ByteReader frame) {
    if (challenge != null) {
      if (!MessageDigest.isEqual(frame.readBytes(), challenge.expectedProof())) {
        throw new HandshakeException(
            challenge.connection().getPeerName() + " holds a different secret");
      }
      HANDSHAKES.removeChannel(channel);
      if (challenge.connection().getService() == Service.REPLICATION) {
        ShardAddresses.readReport(loop.getDirectory(), node, frame);
        dialedNode.announceMovedPeers(loop.getDirectory());
      }
      challenge.connection().attach(channel);
      challenge.connection().open();
      return challenge.connection();
    }
    try {
      challenge = sendChallenge(Hello.decode(frame));
      return this;
    } catch (HandshakeException e) {
      Hello.sendFrame(
          channel,
          writer -> {
            writer.writeBoolean(false);
            writer.writeString(String.valueOf(e.getMessage()));
          });
      throw e;
    }
  }

  private @Nullable Challenge sendChallenge(Hello hello) {
    if (!hello.clusterId().equals(loop.getDirectory().config().clusterId())) {
      throw new HandshakeException("the node at this address belongs to another cluster");
    }
    if (!hello.serverName().equals(node.toString())) {
      throw new HandshakeException("the node at this address is " + node);
    }
    HostedNode.Instance instance =
        hello.service() == Service.PROCESS
            ? new HostedNode.Instance(
                loop.getScope(), processServices, loop.getDirectory().config())
            : dialedNode.findInstance();
    if (instance == null) {
      // Not a refusal, which would tell the client that retrying cannot help.
      channel.close();
      return null;
    }
    NettyConnection<?> connection = createConnection(instance, hello);
    String secret = loop.getDirectory().getSecret(hello.credential());
    byte[] nonce = Hello.createNonce();
    Hello.sendFrame(
        channel,
        writer -> {
          writer.writeBoolean(true);
          writer.writeRaw(nonce);
          writer.writeBytes(hello.computeProof(Hello.Side.SERVER, secret, nonce));

          ClusterConfig current = loop.getDirectory().config();
          writer.writeVarInt(current.shardCount());
          writer.writeVarInt(current.revision().version());
          writer.writeString(instance.cluster().restoreIds().current());
          writer.writeVarInt(instance.cluster().getNode(node).generation());
          ShardAddresses.writeReport(loop.getDirectory(), node, writer);
        });
    return new Challenge(connection, hello.computeProof(Hello.Side.CLIENT, secret, nonce));
  }

  private NettyConnection<?> createConnection(HostedNode.Instance instance, Hello hello) {
    ServiceRegistry.Binding<?> binding =
        switch (hello.service()) {
          case TUNNEL ->
              new ServiceRegistry.Binding<>(Tunnel.PROTOCOL, () -> new Tunnel(loop, node, channel));
          case CONFIGURATION -> ConfigTransfer.createBinding(loop.getDirectory());
          default -> instance.services().find(hello.service());
        };
    if (binding == null || !hello.service().accepts(hello.credential())) {
      throw new HandshakeException(
          "service "
              + hello.service()
              + " is not offered to the "
              + hello.credential()
              + " credential");
    }
    return createConnection(instance.scope(), binding, hello.clientName());
  }

  private static <M> NettyConnection<M> createConnection(
      ConnectionScope scope, ServiceRegistry.Binding<M> binding, String clientName) {
    return new NettyConnection<>(scope, binding.protocol(), binding.handlers().get(), clientName);
  }

  @Override
  public void onClosed(@Nullable Throwable cause) {
    if (cause != null && !(cause instanceof IOException)) {
      LOG.warn("{} refused a connection: {}", node, cause.getMessage());
    }
  }
}
