package io.schemalog.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.codec.ByteChunks;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.rpc.RpcProtocol;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.HandshakeException;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.Service;
import io.schemalog.protocol.transport.ServiceRegistry;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The transport between two real loops, on cluster directories as the launcher writes them. */
final class TransportTest {
  private static final NodeName SERVER = NodeName.server(0, 0);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Writes a value of odd length in chunks. */
  static final Codec<byte[]> BYTES =
      new Codec<>() {
        @Override
        public void encode(byte[] value, ByteWriter writer) {
          if (value.length % 2 == 0) {
            writer.writeBytes(value);
            return;
          }
          int middle = value.length / 2;
          List<byte[]> halves =
              List.of(
                  Arrays.copyOf(value, middle), Arrays.copyOfRange(value, middle, value.length));
          writer.writeTrailer(new ByteChunks(halves, value.length));
        }

        @Override
        public byte[] decode(ByteReader reader) {
          return reader.readBytes();
        }
      };

  private static final RpcProtocol<byte[], byte[]> ECHO =
      new RpcProtocol<>(Service.CONTROL, BYTES, BYTES);

  @TempDir private Path temporary;
  private ClusterDirectory directory;
  private NettyEventLoop server;

  @BeforeEach
  void startServer() {
    directory =
        ClusterInitializer.create(
            temporary.resolve("cluster"), FreePorts.createLayout(1, 1, Settings.DEFAULTS));
    server = NettyEventLoop.start(directory, Credential.NODE, SERVER.toString());
    ServiceRegistry services = new ServiceRegistry();
    ECHO.register(services, (request, responder) -> responder.accept(request));
    server.listen(SERVER, services);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void deliversSmallAndLargeMessages() {
    for (int size : new int[] {0, 1, 70_000, 70_001, 20 << 20, (20 << 20) + 1}) {
      byte[] message = new byte[size];
      new Random(size).nextBytes(message);
      assertThat(Arrays.equals(echo(directory, message), message)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"auto", "always"})
  void keepsSmallMessagesInOrderBetweenLargeOnes(String tls) {
    Settings settings = Settings.DEFAULTS.with(Settings.TLS.key(), tls);
    ClusterDirectory cluster =
        ClusterInitializer.create(temporary.resolve(tls), FreePorts.createLayout(1, 1, settings));
    List<Integer> sizes = List.of(1, 9 << 20, 2, (5 << 20) + 1, 6 << 20, 70_000, 3);
    List<Integer> receivedSizes = new CopyOnWriteArrayList<>();
    ServiceRegistry services = new ServiceRegistry();
    ECHO.register(
        services,
        (request, responder) -> {
          receivedSizes.add(request.length);
          responder.accept(request);
        });
    try (NettyEventLoop listener = NettyEventLoop.start(cluster, Credential.NODE, "listener");
        NettyEventLoop client = NettyEventLoop.start(cluster, Credential.ADMIN, "test")) {
      listener.listen(SERVER, services);
      RpcClient<byte[], byte[]> rpc = new RpcClient<>(client, ECHO);
      Futures.await(rpc.call(SERVER, new byte[0], TIMEOUT));
      receivedSizes.clear();
      List<CompletableFuture<Boolean>> echoes = new ArrayList<>();
      for (int size : sizes) {
        byte[] message = new byte[size];
        new Random(size).nextBytes(message);
        echoes.add(
            rpc.call(SERVER, message, TIMEOUT).thenApply(echo -> Arrays.equals(echo, message)));
      }
      assertThat(echoes).allMatch(Futures::await);
    }
    assertThat(receivedSizes).isEqualTo(sizes);
  }

  @Test
  void refusesAMessageOverTheLimit() {
    assertThatThrownBy(() -> echo(directory, new byte[Protocol.MAX_MESSAGE_BYTES]))
        .hasMessageContaining("exceeds the limit");
  }

  @Test
  void refusesAnotherSecretAndAnotherCluster() throws IOException {
    ClusterLayout sameAddresses =
        new ClusterLayout(
            1,
            1,
            ClusterLayout.LOOPBACK,
            directory.config().routers().getFirst().address().port(),
            Settings.DEFAULTS);
    ClusterDirectory other = ClusterInitializer.create(temporary.resolve("other"), sameAddresses);
    assertThatThrownBy(() -> echo(other, new byte[1]))
        .isInstanceOf(HandshakeException.class)
        .hasMessageContaining("another cluster");

    Files.copy(
        ClusterDirectory.getClusterFile(directory.path()),
        ClusterDirectory.getClusterFile(other.path()),
        StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(() -> echo(ClusterDirectory.open(other.path()), new byte[1]))
        .isInstanceOf(HandshakeException.class)
        .hasMessageContaining("different ADMIN secret");
  }

  @Test
  void createsAHandlerBeforeTheHandshakeEndsButOpensItOnlyForAValidProof(@TempDir Path clientPath)
      throws IOException {
    NodeName peer = NodeName.server(0, 1);
    List<String> events = new CopyOnWriteArrayList<>();
    server.listen(
        peer,
        new ServiceRegistry()
            .add(
                new Protocol<>(Service.CONTROL, BYTES),
                () -> {
                  events.add("created");
                  return new ConnectionHandler<>() {
                    @Override
                    public void onOpen(Connection<byte[]> connection) {
                      events.add("opened");
                    }

                    @Override
                    public void onMessage(Connection<byte[]> connection, byte[] message) {
                      events.add("message");
                    }

                    @Override
                    public void onClose(Connection<byte[]> connection, Throwable cause) {
                      events.add("closed");
                    }
                  };
                }));
    Files.copy(
        ClusterDirectory.getClusterFile(directory.path()),
        ClusterDirectory.getClusterFile(clientPath));
    PrivateFiles.write(ClusterDirectory.getSecretFile(clientPath, Credential.ADMIN), "other");

    try (NettyEventLoop client =
        NettyEventLoop.start(ClusterDirectory.open(clientPath), Credential.ADMIN, "test")) {
      assertThatThrownBy(
              () -> Futures.await(new RpcClient<>(client, ECHO).call(peer, new byte[1], TIMEOUT)))
          .isInstanceOf(HandshakeException.class);
    }
    assertThat(events).containsExactly("created");
  }

  @Test
  void closesConnectionsThatSendGarbageAndKeepsServing() throws IOException {
    Random random = new Random(1);
    for (int attempt = 0; attempt < 200; attempt++) {
      byte[] garbage = new byte[random.nextInt(64)];
      random.nextBytes(garbage);
      ByteWriter frame = new ByteWriter();
      frame.writeInt(attempt % 4 == 0 ? Integer.MAX_VALUE : garbage.length + 5);
      frame.writeRaw((attempt % 4 == 1 ? "GET /" : "SLOG\1").getBytes(UTF_8));
      frame.writeRaw(garbage);
      try (Socket socket = new Socket()) {
        socket.connect(directory.config().getNode(SERVER).address().resolve());
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        socket.getOutputStream().write(frame.toByteArray());
        assertThat(socket.getInputStream().readAllBytes().length).isLessThan(200);
      }
    }
    assertThat(echo(directory, new byte[] {7})).containsExactly(7);
  }

  private static byte[] echo(ClusterDirectory clientDirectory, byte[] message) {
    try (NettyEventLoop client = NettyEventLoop.start(clientDirectory, Credential.ADMIN, "test")) {
      return Futures.await(new RpcClient<>(client, ECHO).call(SERVER, message, TIMEOUT));
    }
  }
}
