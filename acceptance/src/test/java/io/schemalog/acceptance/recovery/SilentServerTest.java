package io.schemalog.acceptance.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.rpc.RpcProtocol;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.protocol.transport.ServiceRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands while the first server of a shard accepts requests and never answers. */
final class SilentServerTest {
  private static final NodeName SILENT = NodeName.server(0, 0);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final CompletableFuture<Void> silentRequest = new CompletableFuture<>();
  private ClusterDirectory directory;
  private NettyEventLoop servers;
  private NettyEventLoop command;

  @BeforeEach
  void startLoops(@TempDir Path root) {
    directory = ClusterInitializer.create(root, FreePorts.createLayout(1, 1, Settings.DEFAULTS));
    servers = NettyEventLoop.start(directory, Credential.NODE, "servers");
    command = NettyEventLoop.start(ClusterDirectory.open(root), Credential.ADMIN, "command");
    listen(servers, SILENT, (_, _) -> silentRequest.complete(null));
  }

  @AfterEach
  void closeLoops() {
    command.close();
    servers.close();
  }

  @Test
  void callAsksThePeersForThePrimaryInsteadOfWaitingForItsTimeout() {
    NodeName primary = NodeName.server(0, 2);
    AtomicBoolean wasAsked = new AtomicBoolean();
    listen(
        servers,
        primary,
        (request, responder) -> {
          wasAsked.compareAndSet(false, request instanceof ControlRequest.GetStatus);
          // Without the search, the call would come here only after a timeout.
          responder.accept(wasAsked.get() ? createStatus() : new ControlResponse.NotLeader(1, 0));
        });

    assertThat(new ControlClient(command).findLeader(0)).isEqualTo(primary);
  }

  @Test
  void callGoesToTheReplacementWhileAnotherWaitsForTheFormerAddress() {
    var rpc = new RpcClient<>(command, ControlRequest.PROTOCOL);
    var _ = rpc.call(SILENT, new ControlRequest.GetStatus(), TIMEOUT);
    silentRequest.join();
    NodeConfig former = directory.config().getNode(SILENT);
    NodeConfig replacement =
        new NodeConfig(SILENT, new Address("127.0.0.1", FreePorts.reservePorts(2)), 1);
    ClusterDirectory updated =
        ClusterInitializer.update(directory, directory.config().withNode(replacement));
    try (NettyEventLoop loop = NettyEventLoop.start(updated, Credential.NODE, "replacement")) {
      listen(loop, SILENT, (_, responder) -> responder.accept(createStatus()));
      command.getDirectory().getLearnedAddresses().addReport(former, replacement);

      assertThat(rpc.call(SILENT, new ControlRequest.GetStatus(), TIMEOUT).join())
          .isEqualTo(createStatus());
    }
  }

  private static void listen(
      NettyEventLoop loop,
      NodeName server,
      RpcProtocol.Handler<ControlRequest, ControlResponse> handler) {
    ServiceRegistry services = new ServiceRegistry();
    ControlRequest.PROTOCOL.register(services, handler);
    loop.listen(server, services);
  }

  private static ControlResponse createStatus() {
    LogPosition position = new LogPosition(0, 1, 1);
    return new ControlResponse.Status(
        ServerRole.PRIMARY,
        1,
        2,
        1,
        position,
        position,
        new Fingerprint(0, 0),
        position,
        0,
        0,
        0,
        0,
        List.of());
  }
}
