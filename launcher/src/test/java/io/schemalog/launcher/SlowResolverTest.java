package io.schemalog.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.Service;
import io.schemalog.protocol.transport.ServiceRegistry;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SlowResolverTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** A lookup of one of these hosts blocks until its future completes, and then fails. */
  private static final Map<String, CompletableFuture<Void>> OUTAGES = new ConcurrentHashMap<>();

  private static final Codec<Long> CODEC =
      new Codec<>() {
        @Override
        public void encode(Long value, ByteWriter writer) {
          writer.writeLong(value);
        }

        @Override
        public Long decode(ByteReader reader) {
          return reader.readLong();
        }
      };
  private static final RpcProtocol<Long, Long> ECHO =
      new RpcProtocol<>(Service.CONTROL, CODEC, CODEC);

  /** Resolves every name to the loopback address, without a cache. */
  public static final class Provider extends InetAddressResolverProvider
      implements InetAddressResolver {
    @Override
    public InetAddressResolver get(Configuration configuration) {
      Security.setProperty("networkaddress.cache.ttl", "0");
      return this;
    }

    @Override
    public String name() {
      return "test";
    }

    @Override
    public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
        throws UnknownHostException {
      if (OUTAGES.containsKey(host)) {
        OUTAGES.get(host).join();
        throw new UnknownHostException(host + " is unknown");
      }
      return Stream.of(InetAddress.getLoopbackAddress());
    }

    @Override
    public String lookupByAddress(byte[] address) {
      return "localhost";
    }
  }

  @Test
  void blockedLookupsDelayNoKnownHost(@TempDir Path path) {
    List<String> hosts = List.of("a.test", "b.test", "c.test");
    ClusterDirectory directory =
        ClusterInitializer.create(
            path, new ClusterLayout(1, 1, hosts, FreePorts.reservePorts(10), Settings.DEFAULTS));
    NodeName healthy = NodeName.server(0, 0);
    NodeName unknown = NodeName.server(0, 1);
    CompletableFuture<Void> outage = new CompletableFuture<>();
    try (NettyEventLoop loop = NettyEventLoop.start(directory, Credential.NODE, "test")) {
      ServiceRegistry services = new ServiceRegistry();
      ECHO.register(services, (request, responder) -> responder.accept(request));
      loop.listen(healthy, services);
      RpcClient<Long, Long> client = new RpcClient<>(loop, ECHO);

      OUTAGES.put(directory.config().getNode(unknown).address().host(), outage);
      CompletableFuture<Long> blocked = client.call(unknown, 1L, TIMEOUT);
      assertThat(client.call(healthy, 2L, TIMEOUT)).succeedsWithin(TIMEOUT).isEqualTo(2L);

      OUTAGES.put(directory.config().getNode(healthy).address().host(), outage);
      assertThat(new RpcClient<>(loop, ECHO).connect(healthy, TIMEOUT)).succeedsWithin(TIMEOUT);

      assertThat(blocked).isNotDone();
      outage.complete(null);
      assertThatThrownBy(() -> Futures.await(blocked)).hasMessageContaining(".test is unknown");
    } finally {
      outage.complete(null);
    }
  }

  @Test
  void assertionsCatchTheWrongThread(@TempDir Path path) {
    ClusterDirectory directory =
        ClusterInitializer.create(path, FreePorts.createLayout(1, 1, Settings.DEFAULTS));
    try (NettyEventLoop loop = NettyEventLoop.start(directory, Credential.NODE, "test")) {
      assertThatThrownBy(() -> CompletableFuture.runAsync(directory::reloadConfig, loop).join())
          .hasMessageContaining("a blocking call on the event loop");
      assertThatThrownBy(() -> loop.executeAfterIteration(() -> {}))
          .hasMessageContaining("was used by thread");
    }
  }
}
