package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.admin.RouterRequest;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A command is refused if its check would be outdated. */
final class OutdatedCheckTest extends RolloutFixture {
  @Test
  void rolloutThatDependsOnUsesOrReadersDoesNotQueue() throws Exception {
    cluster.execute("orders", "CREATE TABLE invoice (id INT PRIMARY KEY, memo TEXT, customer INT)");
    String rename = "ALTER TABLE invoice RENAME COLUMN customer TO buyer";
    String renameId =
        cluster
            .runCommand(
                "rollout", "start", "--sql", rename, "--keep-old-names", "--duration=0s", "--wait")
            .requireSuccess()
            .strip();
    String blockerId = startCanary("ALTER TABLE invoice ADD note TEXT");

    String drop = "--sql=ALTER TABLE invoice DROP memo";
    for (CommandResult result :
        List.of(
            cluster.runCommand(
                "rollout", "start", drop, "--allow-breaking", "--require-unused-for=0s"),
            cluster.runCommand("rollout", "complete", renameId))) {
      assertThat(result.errors()).contains(blockerId + " is paused on the same table");
      assertThat(result.exitStatus()).isOne();
    }

    assertThat(rollouts.listRollouts().getLast().id()).isEqualTo(blockerId);
    cluster.runCommand("rollout", "resume", blockerId, "--wait").requireSuccess();
    cluster.runCommand("rollout", "complete", renameId).requireSuccess();
    assertThat(listColumns("invoice")).containsOnly("id,memo,buyer,note");
  }

  @Test
  void routerThatReturnsDuringTheSearchIsUsed() {
    ClusterConfig config = cluster.getDirectory().config();
    try (NettyEventLoop loop = startLoop()) {
      // A search connects to the preferred router, and then to all.
      AtomicInteger refusalCount = new AtomicInteger(1 + config.routerCount());
      EventLoop refusing =
          (EventLoop)
              Proxy.newProxyInstance(
                  EventLoop.class.getClassLoader(),
                  new Class<?>[] {EventLoop.class},
                  (_, method, arguments) -> {
                    Object result = method.invoke(loop, arguments);
                    if (result instanceof Connection<?> connection
                        && refusalCount.getAndDecrement() > 0) {
                      loop.execute(connection::close);
                    }
                    return result;
                  });
      assertThatThrownBy(() ->
              new RolloutClient(refusing, config)
                  .sendCommand(new RouterRequest.RevertRollout("r999", Duration.ZERO, false)))
          .hasMessageContaining("r999");
    }
  }

  private static NettyEventLoop startLoop() {
    return NettyEventLoop.start(cluster.getDirectory(), Credential.ADMIN, "test");
  }
}
