package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.protocol.transport.TlsHandler;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An echo server on {@link TlsHandler}, with the JDK's sockets as its clients. */
@Timeout(120)
final class TlsHandlerTest {
  private final IoThread thread = new IoThread("echo");
  private final Address address = new Address("127.0.0.1", FreePorts.reservePorts(1));
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final CompletableFuture<Void> unwritable = new CompletableFuture<>();
  @TempDir private Path path;

  @AfterEach
  void stopServer() {
    thread.close();
  }

  /**
   * Clients write far more than their sockets hold before they read, so the server's writes queue.
   */
  @ParameterizedTest
  @CsvSource({"OPENSSL, TLSv1.3", "OPENSSL, TLSv1.2", "JDK, TLSv1.3", "JDK, TLSv1.2"})
  void concurrentStreamsArriveWholeAndInOrder(SslProvider provider, String protocol)
      throws IOException {
    startServer(provider);
    IntStream.range(0, 4)
        .mapToObj(seed ->
            CompletableFuture.runAsync(() -> checkEcho(protocol, seed), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(unwritable).isDone();
  }

  @ParameterizedTest
  @EnumSource(names = {"OPENSSL", "JDK"})
  void plaintextClosesTheConnection(SslProvider provider) throws Exception {
    startServer(provider);
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write(new byte[] {'G', 'E', 'T', ' ', '/', '\r', '\n'});
      assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(8);
    }
    assertThat(failure.get(1, TimeUnit.MINUTES)).isInstanceOf(SSLException.class);
  }

  @Test
  void partialRecordHoldsNoDirectBuffer() throws IOException {
    UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    EmbeddedChannel channel =
        new EmbeddedChannel(new TlsHandler(createServerContext(SslProvider.OPENSSL)));
    channel.config().setAllocator(allocator);
    byte[] headerOf16000Bytes = {22, 3, 3, 62, -128};

    channel.writeInbound(allocator.directBuffer().writeBytes(headerOf16000Bytes).writeZero(9000));

    assertThat(channel.isOpen()).isTrue();
    assertThat(allocator.metric().usedDirectMemory()).isZero();
    channel.finishAndReleaseAll();
  }

  private void checkEcho(String protocol, int seed) {
    Random random = new Random(seed);
    byte[] content = new byte[12 << 20];
    random.nextBytes(content);
    try (SSLSocket socket = connect()) {
      socket.setEnabledProtocols(new String[] {protocol});
      OutputStream output = socket.getOutputStream();
      for (int offset = 0, length; offset < content.length; offset += length) {
        length = Math.min(content.length - offset, 1 + random.nextInt(1 << random.nextInt(17)));
        output.write(content, offset, length);
        if (protocol.equals("TLSv1.3") && random.nextInt(500) == 0) {
          // Updates the keys.
          socket.startHandshake();
        }
      }
      assertThat(socket.getInputStream().readNBytes(content.length)).isEqualTo(content);
      socket.shutdownOutput();
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    } catch (IOException e) {
      throw new AssertionError("client " + seed + " failed", e);
    }
  }

  private SSLSocket connect() throws IOException {
    JdkSslContext client =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(ClusterDirectory.getAuthorityCertificateFile(path).toFile())
                .build();
    return (SSLSocket)
        client.context().getSocketFactory().createSocket(address.host(), address.port());
  }

  private SslContext createServerContext(SslProvider provider) throws IOException {
    ClusterInitializer.create(
        path, FreePorts.createLayout(1, 1, Settings.DEFAULTS.with("tls", "always")));
    return SslContextBuilder.forServer(
            ClusterDirectory.getNodeCertificateFile(path).toFile(),
            ClusterDirectory.getNodeKeyFile(path).toFile())
        .sslProvider(provider)
        .build();
  }

  private void startServer(SslProvider provider) throws IOException {
    SslContext server = createServerContext(provider);
    thread.listen(
        address, channel -> channel.pipeline().addLast(new TlsHandler(server), new Echo()));
  }

  /** Returns its input in pieces of random size, some of them with a promise. */
  private final class Echo extends ChannelInboundHandlerAdapter {
    private final Random random = new Random(1);

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Channel channel = context.channel();
      ByteBuf input = (ByteBuf) message;
      while (input.isReadable()) {
        int length = Math.min(input.readableBytes(), 1 + random.nextInt(1 << random.nextInt(17)));
        channel.writeAndFlush(
            input.readRetainedSlice(length),
            random.nextInt(10) == 0 ? channel.newPromise() : channel.voidPromise());
      }
      input.release();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      unwritable.complete(null);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      failure.complete(cause);
    }
  }
}
