package io.schemalog.acceptance;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.cluster.NodeConfig;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What HTTP clients without a password can make a node hold. */
final class HttpLimitsTest {
  private static final int READ_TIMEOUT_MILLIS = 30_000;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(1, 1, "server_heap=128MB", "router_heap=128MB");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void answersOneRequestOfAConnection() throws IOException {
    for (NodeConfig node : cluster.getDirectory().config().nodes()) {
      assertThat(sendRequest(node, "GET /health HTTP/1.1\r\nExpect: x\r\n\r\n".repeat(10)))
          .containsOnlyOnce("HTTP/1.1");
    }
  }

  @Test
  void closesTheOldestIdleConnectionsAndStillAnswers() throws IOException {
    for (NodeConfig node : cluster.getDirectory().config().nodes()) {
      List<Socket> sockets = new ArrayList<>();
      try {
        while (sockets.size() < 200) {
          sockets.add(openSocket(node));
        }
        assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
        assertThat(sendRequest(node, "GET /metrics HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 200");
      } finally {
        for (Socket socket : sockets) {
          socket.close();
        }
      }
    }
  }

  /** Returns all that {@code node} sends until it closes the connection. */
  private static String sendRequest(NodeConfig node, String request) throws IOException {
    try (Socket socket = openSocket(node)) {
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }

  private static Socket openSocket(NodeConfig node) throws IOException {
    Socket socket = new Socket();
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    socket.connect(node.httpAddress().resolve());
    return socket;
  }
}
