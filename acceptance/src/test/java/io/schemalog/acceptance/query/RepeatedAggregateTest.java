package io.schemalog.acceptance.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import java.sql.Connection;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RepeatedAggregateTest {
  @Test
  void aggregatesOfOverlappingRowsDoNotExhaustATransactionsMemory() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1);
        Connection connection = cluster.connect("orders")) {
      cluster.execute(
          "orders",
          "CREATE TABLE ledger (id INT PRIMARY KEY, amount INT)",
          IntStream.rangeClosed(1, 1000)
              .mapToObj("(%d, 1)"::formatted)
              .collect(Collectors.joining(",", "INSERT INTO ledger VALUES ", "")));
      connection.setAutoCommit(false);
      for (int id = 1; id <= 1000; id++) {
        assertThat(
                TestCluster.queryRows(
                    connection, "SELECT SUM(amount) FROM ledger WHERE id <= " + id))
            .containsExactly(Integer.toString(id));
      }
    }
  }
}
