package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.TestCluster.waitUntil;
import static io.schemalog.acceptance.router.RouterFixtures.formatRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Reads on {@code @replica} while replicas are delayed. A write made during the delay shows who
 * answered: only a delayed replica still has the row's old value.
 */
class ReplicaReadTest {
  private static final Duration DELAY = Duration.ofSeconds(90);

  private static TestCluster cluster;
  private static List<NodeName> replicas;
  private Connection reader;

  @BeforeAll
  static void startCluster() {
    // The long election timeout keeps the roles fixed on a busy machine.
    cluster = TestCluster.start(1, 1, "election_timeout=10s");
    replicas = cluster.findReplicas(0);
  }

  @BeforeEach
  void connectToReplicas() throws SQLException {
    reader = cluster.connect("orders@replica");
  }

  @AfterEach
  void clearDelays() throws SQLException {
    reader.close();
    setDelay(replicas, Duration.ZERO);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void delayedReplicasServeOnlyTheColumnsThatTheyHaveUnchanged() throws SQLException {
    createTable("parcel");
    setDelay(replicas, DELAY);
    cluster.execute(
        "orders",
        "UPDATE parcel SET state = 'new'",
        "ALTER TABLE parcel ADD note INT DEFAULT 9 FIRST, MODIFY b BIGINT");
    assertThat(queryRows(reader, "SELECT state, a FROM parcel")).containsExactly("old|2");
    assertThat(queryRows(reader, "SELECT state, b FROM parcel")).containsExactly("new|3");
    assertThat(queryRows(reader, "SELECT * FROM parcel")).containsExactly("9|1|new|2|3");
  }

  @Test
  void aDelayedReplicaAnswersWithTheCurrentOrderAndNames() throws SQLException {
    createTable("swapped");
    setDelay(replicas, DELAY);
    cluster.execute(
        "orders",
        "UPDATE swapped SET state = 'new'",
        "ALTER TABLE swapped RENAME COLUMN a TO b, RENAME COLUMN b TO a",
        "ALTER TABLE swapped MODIFY a INT FIRST");
    assertThat(formatRows(reader.createStatement().executeQuery("SELECT * FROM swapped")))
        .containsExactly("a=3 id=1 state=old b=2");
  }

  @Test
  void aColumnDroppedAndAddedAgainIsNotReadFromItsPredecessor() throws SQLException {
    createTable("renewed");
    setDelay(replicas, DELAY);
    cluster.execute("orders", "ALTER TABLE renewed DROP b", "ALTER TABLE renewed ADD b INT");
    assertThat(queryRows(reader, "SELECT b FROM renewed")).containsExactly("null");
  }

  @Test
  void aColumnConvertedAndConvertedBackIsNotReadFromBeforeTheConversion() throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE rounded (id INT PRIMARY KEY, price DECIMAL(6,2))",
        "INSERT INTO rounded VALUES (1, 2.55)");
    waitUntilReplicasAreCurrent();
    setDelay(replicas, DELAY);
    cluster.execute(
        "orders",
        "ALTER TABLE rounded MODIFY price DECIMAL(6,1)",
        "ALTER TABLE rounded MODIFY price DECIMAL(6,2)");
    assertThat(queryRows(reader, "SELECT price FROM rounded")).containsExactly("2.60");

    cluster.execute("orders", "ALTER TABLE rounded ADD note INT");
    assertThat(queryRows(reader, "SELECT price FROM rounded")).containsExactly("2.60");
  }

  /** The shapes are equal, so that no fingerprint tells the two tables apart. */
  @Test
  void aSwappedTableIsNeverMissingAndNeverGoesBack() throws Exception {
    createTable("basket");
    setDelay(replicas, DELAY);
    cluster.execute(
        "orders",
        "CREATE TABLE basket_new LIKE basket",
        "INSERT INTO basket_new VALUES (1, 'new', 2, 3)");
    try (ExecutorService thread = Executors.newSingleThreadExecutor();
        Connection primary = cluster.connect("orders")) {
      Future<?> rename =
          thread.submit(() -> {
            cluster.execute("orders", "RENAME TABLE basket TO basket_old, basket_new TO basket");
            return null;
          });
      StringBuilder states = new StringBuilder();
      for (int remaining = 20; remaining > 0; remaining -= rename.isDone() ? 1 : 0) {
        for (Connection connection : List.of(primary, reader)) {
          states.append(queryRows(connection, "SELECT state FROM basket").getFirst().charAt(0));
        }
      }
      rename.get();
      assertThat(states).matches("o*n+");
    }
  }

  @Test
  void aCurrentReplicaIsPreferredToADelayedOne() throws SQLException {
    createTable("preferred");
    setDelay(replicas.subList(0, 1), DELAY);
    cluster.execute("orders", "UPDATE preferred SET state = 'new'");
    AtomicInteger currentReadCount = new AtomicInteger();
    waitUntil(
        "100 consecutive reads are current",
        () -> {
          boolean current = queryRows(reader, "SELECT state FROM preferred").contains("new");
          return currentReadCount.updateAndGet(count -> current ? count + 1 : 0) == 100;
        });
  }

  /** Creates a table with one row, and waits until both replicas have it. */
  private static void createTable(String table) throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE " + table + " (id INT PRIMARY KEY, state CHAR(3), a INT, b INT)",
        "INSERT INTO " + table + " VALUES (1, 'old', 2, 3)");
    waitUntilReplicasAreCurrent();
  }

  private static void waitUntilReplicasAreCurrent() {
    waitUntil(
        "all servers have applied the same entries",
        () ->
            cluster.getControl().getStatuses(NodeName.serversOf(0)).values().stream()
                    .map(ControlResponse.Status::appliedPosition)
                    .distinct()
                    .count()
                == 1);
  }

  private static void setDelay(List<NodeName> servers, Duration delay) {
    servers.forEach(server ->
        cluster.getControl().call(server, new ControlRequest.SetApplyDelay(delay.toMillis())));
  }
}
