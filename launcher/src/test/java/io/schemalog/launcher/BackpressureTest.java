package io.schemalog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.Service;
import io.schemalog.protocol.transport.ServiceRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link Connection#setReading} on real sockets: the bound on every service's queued replies. */
final class BackpressureTest {
  private static final NodeName SERVER = NodeName.server(0, 0);
  private static final int MESSAGE_COUNT = 1_000;
  private static final int MESSAGE_BYTES = 4 << 10;
  private static final Protocol<byte[]> PROTOCOL =
      new Protocol<>(Service.CONTROL, TransportTest.BYTES);

  private final Semaphore receivedMessages = new Semaphore(0);
  private final CompletableFuture<Connection<byte[]>> suspended = new CompletableFuture<>();

  @ParameterizedTest
  @ValueSource(strings = {"auto", "always"})
  void deliversNothingMoreUntilReadingResumes(String tls, @TempDir Path path) throws Exception {
    ClusterDirectory directory =
        ClusterInitializer.create(
            path, FreePorts.createLayout(1, 1, Settings.DEFAULTS.with("tls", tls)));
    // One thread for both ends, so that each of its iterations polls both sockets.
    try (IoThread thread = new IoThread("test")) {
      NettyEventLoop loop = new NettyEventLoop(thread, directory, Credential.ADMIN, "test");
      loop.listen(SERVER, new ServiceRegistry().add(PROTOCOL, Receiver::new));
      loop.execute(() -> {
        Connection<byte[]> sender = loop.connect(SERVER, PROTOCOL, new Receiver());
        for (int index = 0; index < MESSAGE_COUNT; index++) {
          sender.send(new byte[MESSAGE_BYTES]);
        }
      });
      Connection<byte[]> receiver = suspended.get(1, TimeUnit.MINUTES);
      for (int iteration = 0; iteration < 200; iteration++) {
        CompletableFuture<Boolean> polled = new CompletableFuture<>();
        loop.schedule(Duration.ofMillis(1), () -> polled.complete(true));
        Futures.await(polled);
      }
      // The messages of a read that has already happened are still delivered.
      assertThat(receivedMessages.availablePermits()).isLessThan(MESSAGE_COUNT / 10);

      loop.execute(() -> receiver.setReading(true));
      assertThat(receivedMessages.tryAcquire(MESSAGE_COUNT, 1, TimeUnit.MINUTES)).isTrue();
    }
  }

  private final class Receiver implements ConnectionHandler<byte[]> {
    @Override
    public void onMessage(Connection<byte[]> connection, byte[] message) {
      if (suspended.complete(connection)) {
        connection.setReading(false);
      }
      receivedMessages.release();
    }

    @Override
    public void onClose(Connection<byte[]> connection, @Nullable Throwable cause) {}
  }
}
