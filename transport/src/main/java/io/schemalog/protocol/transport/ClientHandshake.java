package io.schemalog.protocol.transport;

import io.netty.channel.Channel;
import io.schemalog.codec.ByteReader;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** The connecting side of the exchange that {@link Hello} describes. */
final class ClientHandshake implements FrameReceiver {
  private final Channel channel;
  private final Hello hello;
  private final String secret;
  private final int shardCount;
  private final int generation;
  private final NettyConnection<?> connection;

  ClientHandshake(
      Channel channel,
      Hello hello,
      String secret,
      int shardCount,
      int generation,
      NettyConnection<?> connection) {
    this.channel = channel;
    this.hello = hello;
    this.secret = secret;
    this.shardCount = shardCount;
    this.generation = generation;
    this.connection = connection;
  }

  @Override
  public void onConnected() {
    Hello.sendFrame(channel, hello::encode);
  }

  @Override
  public FrameReceiver onFrame(ByteReader frame) {
    if (!frame.readBoolean()) {
      throw new HandshakeException(
          hello.serverName() + " refused the connection: " + frame.readString());
    }
    byte[] serverNonce = frame.readRaw(Hello.NONCE_BYTES);
    if (!MessageDigest.isEqual(
        frame.readBytes(), hello.computeProof(Hello.Side.SERVER, secret, serverNonce))) {
      throw new HandshakeException(
          hello.serverName() + " holds a different " + hello.credential() + " secret");
    }
    int revision = Hello.readRevision(frame);
    int peerShardCount = frame.remaining() > 0 ? frame.readVarInt() : shardCount;
    if (peerShardCount != shardCount) {
      throw new HandshakeException(
          "the cluster.yaml of %s lists %d shards, but this one lists %d; copy the complete file"
              .formatted(hello.serverName(), peerShardCount, shardCount));
    }
    if (frame.remaining() > 0 && frame.readVarInt() < getMinimumGeneration()) {
      throw new HandshakeException(
          "%s is older than its generation %d in this cluster.yaml; it has been replaced, or its machine was not restored"
              .formatted(hello.serverName(), generation));
    }
    Hello.sendFrame(
        channel,
        writer -> {
          writer.writeBytes(hello.computeProof(Hello.Side.CLIENT, secret, serverNonce));
          writer.writeVarInt(Protocol.REVISION);
        });
    connection.open(revision);
    return connection;
  }

  private int getMinimumGeneration() {
    return switch (hello.service()) {
      case TRACKER -> generation;
      // A consumer may keep the file of a directory that had higher generations than a restored
      // one.
      case STREAM -> Math.min(generation, 1);
      // Peers and commands must still reach a former server, to fence or stop it.
      default -> 0;
    };
  }

  @Override
  public void onClosed(@Nullable Throwable cause) {
    connection.onClosed(cause);
  }
}
