package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.router.RouterFixtures.assertFails;
import static io.schemalog.acceptance.router.RouterFixtures.execute;
import static io.schemalog.acceptance.router.RouterFixtures.findKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.cluster.NodeName;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

/** A schema change commits the open transaction, which a client would repeat after 40001. */
class ImplicitCommitTest {
  @Test
  void failureAfterTheCommitIsNotRetryable() throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1);
        Connection connection = cluster.connect("orders")) {
      long key = findKey(cluster, 0, 0);
      execute(connection, "CREATE TABLE entry (id BIGINT PRIMARY KEY)");
      NodeName.serversOf(1).forEach(cluster.getNodes()::kill);
      execute(connection, "BEGIN", "INSERT INTO entry VALUES (" + key + ")", "USE `orders:1`");

      assertFails(
          SqlError.PARTIAL_FAILURE, () -> execute(connection, "ALTER TABLE entry ADD note INT"));
      assertThat(cluster.queryRows("orders:0", "SELECT id FROM entry"))
          .containsExactly(Long.toString(key));
    }
  }
}
