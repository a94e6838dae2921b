package io.schemalog.protocol.transport;

import io.netty.channel.Channel;
import io.schemalog.codec.ByteReader;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.RestoreIds;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** The connecting side of the exchange that {@link Hello} describes. */
final class ClientHandshake implements FrameReceiver {
  private final Channel channel;
  private final Hello hello;
  private final String secret;
  private final ClusterConfig config;
  private final ClusterDirectory directory;
  private final NodeName node;
  private final NettyConnection<?> connection;
  private final ConfigTransfer configTransfer;
  private int peerVersion;

  ClientHandshake(
      Channel channel,
      Hello hello,
      String secret,
      ClusterDirectory directory,
      NodeName node,
      NettyConnection<?> connection,
      ConfigTransfer configTransfer) {
    this.configTransfer = configTransfer;
    this.channel = channel;
    this.hello = hello;
    this.secret = secret;
    this.config = directory.config();
    this.directory = directory;
    this.node = node;
    this.connection = connection;
  }

  @Override
  public void onConnected() {
    Hello.sendFrame(channel, hello::encode);
  }

  @Override
  public FrameReceiver onFrame(ByteReader frame) {
    byte[] serverNonce = verifyChallenge(frame);
    Runnable open =
        () -> {
          sendProof(serverNonce);
          connection.open();
        };
    if (peerVersion <= directory.config().revision().version()
        || hello.service() == Service.CONFIGURATION
        || hello.service() == Service.PROCESS) {
      open.run();
    } else {
      // So nobody uses a node's answer without knowing of the shards that this node knows of.
      var _ =
          configTransfer
              .awaitVersion(node, peerVersion)
              .whenComplete((_, failure) -> {
                if (failure == null && channel.isActive()) {
                  open.run();
                } else {
                  channel.close();
                }
              });
    }
    return connection;
  }

  /** Verifies the server's answer to the hello, and sends this side's proof. */
  void answerChallenge(ByteReader frame) {
    sendProof(verifyChallenge(frame));
  }

  /** Returns the server's nonce. */
  private byte[] verifyChallenge(ByteReader frame) {
    if (!frame.readBoolean()) {
      throw hello.createRefusalError(frame.readString());
    }
    byte[] serverNonce = frame.readRaw(Hello.NONCE_BYTES);
    if (!MessageDigest.isEqual(
        frame.readBytes(), hello.computeProof(Hello.Side.SERVER, secret, serverNonce))) {
      throw new HandshakeException(
          hello.serverName() + " holds a different " + hello.credential() + " secret");
    }

    int peerShardCount = frame.readVarInt();
    peerVersion = frame.readVarInt();
    if (peerVersion == config.revision().version() && peerShardCount != config.shardCount()) {
      throw new HandshakeException(
          "the cluster.yaml of %s lists %d shards, but this one lists %d; copy the complete file"
              .formatted(hello.serverName(), peerShardCount, config.shardCount()));
    }
    checkRestoreId(frame.readString());
    int peerGeneration = frame.readVarInt();
    ShardAddresses.readReport(directory, node, frame);
    int generation = directory.locateNode(node).generation();
    // Peers and commands must still reach a former server, to fence or stop it.
    if (peerGeneration < generation && hello.service() == Service.TRACKER) {
      throw new HandshakeException(
          "%s is older than its generation %d in this cluster.yaml; it has been replaced"
              .formatted(hello.serverName(), generation));
    }
    return serverNonce;
  }

  private void sendProof(byte[] serverNonce) {
    Hello.sendFrame(
        channel,
        writer -> {
          writer.writeBytes(hello.computeProof(Hello.Side.CLIENT, secret, serverNonce));
          if (hello.service() == Service.REPLICATION) {
            ShardAddresses.writeReport(directory, node, writer);
          }
        });
  }

  /** A reader's file may precede the restore, since the servers check each of its positions. */
  private void checkRestoreId(String peerId) {
    RestoreIds ids = config.restoreIds();
    boolean isAccepted =
        peerId.equals(ids.current())
            || hello.service() == Service.PROCESS
            || (hello.credential() == Credential.STREAM && !ids.hasReplaced(peerId));
    if (!isAccepted) {
      throw new HandshakeException(
          "%s belongs to %s, but this cluster.yaml to %s; %s"
              .formatted(
                  hello.serverName(),
                  RestoreIds.describeId(peerId),
                  RestoreIds.describeId(ids.current()),
                  ids.hasReplaced(peerId)
                      ? "its machine was not restored, or needs the restored cluster.yaml"
                      : "restore all machines with one --id, and give the others their cluster.yaml"));
    }
  }

  @Override
  public void onClosed(@Nullable Throwable cause) {
    connection.onClosed(cause);
  }
}
