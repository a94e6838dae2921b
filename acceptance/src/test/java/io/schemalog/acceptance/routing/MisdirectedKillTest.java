package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.routing.SqlAssertions.execute;
import static io.schemalog.acceptance.routing.SqlAssertions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.routing.ExecutorFixture.Call;
import io.schemalog.acceptance.routing.ExecutorFixture.Request;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.MysqlSslMode;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.query.QueryRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The address of a primary leads to another server, while its open connections continue. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
class MisdirectedKillTest {
  private static final String SLEEPER_QUERY =
      "SELECT id FROM information_schema.processlist WHERE user = 'shop' AND state = 'User sleep'";

  /** Only the executor opens and ends a connection of this account meanwhile. */
  private static final String ENDED_CONNECTION_QUERY =
      "SELECT 1 FROM mysql.general_log WHERE user_host LIKE 'shop%' GROUP BY thread_id HAVING SUM(command_type = 'Query') AND SUM(command_type = 'Quit')";

  private volatile int targetPort;

  @Test
  void cancellationKillsNoSessionWithTheSameIdOnAnotherServer(@TempDir Path directory)
      throws Exception {
    try (ServerSocket listener =
            new ServerSocket(FreePorts.reservePorts(1), 100, InetAddress.getLoopbackAddress());
        LocalMysql other = LocalMysql.start(directory.resolve("other"), FreePorts.reservePorts(1));
        ExecutorFixture fixture =
            new ExecutorFixture(
                directory,
                MysqlSslMode.REQUIRED,
                Settings.DEFAULTS,
                primary -> {
                  targetPort = primary.port();
                  Thread.startVirtualThread(() -> forwardConnections(listener));
                  return new Address(primary.host(), listener.getLocalPort());
                });
        Connection primary = fixture.mysql.getPrimary().connect()) {
      other.execute(
          "CREATE DATABASE orders",
          "CREATE USER shop IDENTIFIED BY 'secret'",
          "GRANT ALL ON orders.* TO shop");
      Call call = fixture.send(new Request("SELECT SLEEP(100)"));
      waitUntil(() -> !queryRows(primary, SLEEPER_QUERY).isEmpty());
      long victimId = Long.parseLong(queryRows(primary, SLEEPER_QUERY).getFirst());

      try (Connection bystander = connectWithId(other, victimId);
          Connection observer = other.connect()) {
        execute(observer, "SET GLOBAL log_output = 'TABLE', GLOBAL general_log = ON");
        targetPort = other.getPort();
        fixture.sendMessage(new QueryRequest.Cancel(call.id()));
        var _ = call.await();
        waitUntil(() -> !queryRows(observer, ENDED_CONNECTION_QUERY).isEmpty());
        assertThat(queryRows(bystander, "SHOW GLOBAL STATUS LIKE 'Com_kill'"))
            .containsExactly("Com_kill|0");
      }
    }
  }

  private static Connection connectWithId(LocalMysql server, long expectedId) throws SQLException {
    while (true) {
      Connection connection =
          DriverManager.getConnection(
              "jdbc:mysql://127.0.0.1:%d/orders".formatted(server.getPort()), "shop", "secret");
      long id = Long.parseLong(queryRows(connection, "SELECT CONNECTION_ID()").getFirst());
      assertThat(id).isLessThanOrEqualTo(expectedId);
      if (id == expectedId) {
        return connection;
      }
      connection.close();
    }
  }

  private void forwardConnections(ServerSocket listener) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(listener.getInetAddress(), targetPort);
        Thread.startVirtualThread(() -> copyBytes(client, server));
        Thread.startVirtualThread(() -> copyBytes(server, client));
      }
    } catch (IOException _) {
      // The test has ended.
    }
  }

  private static void copyBytes(Socket source, Socket target) {
    try (source;
        target) {
      source.getInputStream().transferTo(target.getOutputStream());
    } catch (IOException _) {
      // Either side has closed the connection.
    }
  }
}
