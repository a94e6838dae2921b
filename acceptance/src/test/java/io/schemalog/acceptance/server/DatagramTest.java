package io.schemalog.acceptance.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.faults.DatagramFaults;
import io.schemalog.workload.faults.PartitionableNetwork;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads by key through real processes with TLS, while the network mistreats their datagrams. */
final class DatagramTest {
  private static final String NOTE = "confidential note";
  private static final int READ_COUNT = 200;

  private static PartitionableNetwork network;
  private static TestCluster cluster;
  private static Connection connection;
  private static int revision;

  @BeforeAll
  static void startCluster(@TempDir Path root) throws IOException, SQLException {
    ClusterDirectory directory =
        ClusterInitializer.create(
            root.resolve("cluster"),
            FreePorts.createLayout(1, 1, Settings.DEFAULTS.with("tls", "always")));
    network = new PartitionableNetwork(directory);
    cluster = TestCluster.start(directory, System.getProperty("java.class.path"));
    cluster.execute(
        "orders",
        "CREATE TABLE parcel (id INT PRIMARY KEY, revision INT, note TEXT)",
        "INSERT INTO parcel VALUES (1, 0, '%s'), (2, 0, '%s')".formatted(NOTE, "x".repeat(5000)));
    connection = cluster.connect("orders");
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    connection.close();
    cluster.close();
    network.close();
  }

  @BeforeEach
  void waitUntilReadsUseDatagrams() {
    AtomicInteger datagramCount = new AtomicInteger();
    observeDatagrams(countDatagrams(datagramCount));
    TestCluster.waitUntil(
        "a read takes three datagrams",
        () -> {
          datagramCount.set(0);
          assertReadsSeeWrites(1);
          return datagramCount.get() == 3;
        });
  }

  @Test
  void datagramsAreEncryptedAndLargeRowsUseTheConnection() throws SQLException {
    AtomicBoolean exposed = new AtomicBoolean();
    observeDatagrams(content -> {
      String text = new String(content, StandardCharsets.ISO_8859_1);
      if (text.contains(NOTE) || text.contains("parcel")) {
        exposed.set(true);
      }
      return content;
    });
    assertReadsSeeWrites(READ_COUNT);
    assertThat(TestCluster.queryRows(connection, "SELECT note FROM parcel WHERE id = 2"))
        .containsExactly("x".repeat(5000));
    assertThat(exposed).isFalse();
  }

  @Test
  void readsSurviveLostDuplicatedAndLateDatagrams() throws SQLException {
    setFaults(new DatagramFaults(0.05, 0.3, Duration.ofMillis(200)));
    assertReadsSeeWrites(READ_COUNT);
  }

  @Test
  void serversAnswerNoReplayedDatagram() throws SQLException {
    AtomicInteger requestCount = new AtomicInteger();
    AtomicInteger responseCount = new AtomicInteger();
    setFaults(
        new DatagramFaults(0, 1, Duration.ofMillis(20), countDatagrams(requestCount)),
        new DatagramFaults(0, 0, Duration.ZERO, countDatagrams(responseCount)));
    assertReadsSeeWrites(READ_COUNT);
    // A read causes a relay and a response, and an accepted copy would double both.
    assertThat(responseCount.get()).isPositive().isLessThan(3 * requestCount.get());
  }

  @Test
  void readsAndTransactionsSurviveDamagedDatagrams() throws SQLException {
    SplittableRandom random = new SplittableRandom(1);
    observeDatagrams(content -> {
      synchronized (random) {
        int index = random.nextInt(random.nextBoolean() ? 24 : content.length);
        content[index] ^= (byte) (random.nextInt(4) == 0 ? 1 + random.nextInt(255) : 0);
        return random.nextInt(20) == 0 ? Arrays.copyOf(content, index) : content;
      }
    });
    try (Connection other = cluster.connect("orders");
        Statement statement = other.createStatement()) {
      statement.execute("BEGIN");
      statement.execute("UPDATE parcel SET revision = 7 WHERE id = 2");
      for (int index = 0; index < 10; index++) {
        assertReadsSeeWrites(READ_COUNT / 4);
        // Outlasts the router's backoff, during which it sends no datagrams.
        Futures.sleep(Duration.ofMillis(500));
        assertThat(TestCluster.queryRows(other, "SELECT revision FROM parcel WHERE id = 2"))
            .containsExactly("7");
      }
      statement.execute("COMMIT");
    }
  }

  @Test
  void readsSurviveBlockedDatagrams() throws SQLException {
    setFaults(DatagramFaults.BLOCKED);
    assertReadsSeeWrites(READ_COUNT);
  }

  private static void assertReadsSeeWrites(int readCount) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (int index = 0; index < readCount; index++) {
        statement.execute("UPDATE parcel SET revision = " + ++revision + " WHERE id = 1");
        assertThat(TestCluster.queryRows(connection, "SELECT * FROM parcel WHERE id = 1"))
            .isEqualTo(List.of("1|" + revision + "|" + NOTE));
      }
    }
  }

  private static void observeDatagrams(UnaryOperator<byte[]> observer) {
    setFaults(new DatagramFaults(0, 0, Duration.ZERO, observer));
  }

  private static UnaryOperator<byte[]> countDatagrams(AtomicInteger datagramCount) {
    return content -> {
      datagramCount.incrementAndGet();
      return content;
    };
  }

  private static void setFaults(DatagramFaults faults) {
    setFaults(faults, faults);
  }

  private static void setFaults(DatagramFaults requestFaults, DatagramFaults responseFaults) {
    for (NodeName server : NodeName.serversOf(0)) {
      for (String source : network.listSources(server)) {
        network.setDatagramFaults(source, server.toString(), requestFaults);
        network.setDatagramFaults(server.toString(), source, responseFaults);
      }
    }
  }
}
