package io.schemalog.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Settings;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateTrustTest {
  @Test
  void refusesAnotherClustersCertificateBeforeAndAfterAcceptingItsOwn(@TempDir Path directory)
      throws IOException {
    ClusterLayout layout =
        new ClusterLayout(
            1, 1, ClusterLayout.LOOPBACK, 13300, Settings.DEFAULTS.with("tls", "always"));
    ClusterDirectory own = ClusterInitializer.create(directory.resolve("own"), layout);
    ClusterDirectory other = ClusterInitializer.create(directory.resolve("other"), layout);
    for (int round = 0; round < 3; round++) {
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> runHandshake(own, other))
            .hasCauseInstanceOf(SSLHandshakeException.class);
      }
      assertThat(runHandshake(own, own)).isTrue();
    }
  }

  /** Runs a TLS handshake in memory, and returns whether the client has completed it. */
  private static boolean runHandshake(
      ClusterDirectory clientCluster, ClusterDirectory serverCluster) {
    SslHandler handler = clientCluster.getClientSslContext().newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel client = new EmbeddedChannel(handler);
    EmbeddedChannel server =
        new EmbeddedChannel(
            serverCluster.getServerSslContext().newHandler(ByteBufAllocator.DEFAULT));
    while (!client.outboundMessages().isEmpty()) {
      transferMessages(client, server);
      transferMessages(server, client);
    }
    return handler.handshakeFuture().isSuccess();
  }

  private static void transferMessages(EmbeddedChannel sender, EmbeddedChannel receiver) {
    while (!sender.outboundMessages().isEmpty()) {
      receiver.writeInbound(sender.outboundMessages().remove());
    }
  }
}
