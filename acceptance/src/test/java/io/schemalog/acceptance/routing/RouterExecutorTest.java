package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.routing.SqlAssertions.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.protocol.cluster.NodeName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The same with the executor in the router, where a lost server costs no write. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class RouterExecutorTest extends RoutedMysqlTest {
  @Test
  @Override
  void writeWhoseExecutorDiesIsUnknownAndNotRepeated() throws Exception {
    fleet.executeOnShard(0, "INSERT INTO item (seller_id, id) VALUES (52, 1)");
    try (Connection holder = fleet.connectDirectly(0);
        Connection waiter = fleet.connect("orders")) {
      CompletableFuture<Integer> write = startBlockedWrite(holder, waiter, 52);
      try {
        NodeName.serversOf(0).forEach(fleet.getNodes()::kill);
        holder.rollback();
        assertThat(write.get()).isZero();
      } finally {
        fleet.getNodes().startAll();
      }
      assertThat(queryRows(waiter, "SELECT id FROM item WHERE seller_id = 52"))
          .containsExactly("2");
    }
  }

  @Test
  @Override
  void pausedExecutorAppliesNoWriteAfterItsUnknownOutcome() throws Exception {
    List<NodeName> servers = NodeName.serversOf(0);
    try (Connection connection = fleet.connect("orders")) {
      execute(connection, "INSERT INTO item (seller_id, id) VALUES (54, 1)");
      servers.forEach(fleet.getNodes()::pause);
      try {
        execute(connection, "UPDATE item SET id = 2 WHERE seller_id = 54");
        assertThat(queryRows(connection, "SELECT id FROM item WHERE seller_id = 54"))
            .containsExactly("2");
      } finally {
        servers.forEach(fleet.getNodes()::resume);
      }
    }
  }

  @Test
  void repeatedPrepareNeedsNoMysqlUnlessItsAccountDiffers() throws SQLException {
    fleet.migrate("CREATE TABLE local_secret (id INT)");
    fleet.executeOnShard(0, "REVOKE DELETE ON orders.* FROM shop");
    String sql = "DELETE FROM local_secret WHERE id = ?";
    String[] options = {"useServerPrepStmts=true", "emulateUnsupportedPstmts=false"};
    fleet.killConnections(0, "shop");
    try (Connection owner = fleet.connectAs("owner", "orders", options);
        Connection shop = fleet.connect("orders", options)) {
      owner.prepareStatement(sql).close();
      assertThatThrownBy(() -> shop.prepareStatement(sql)).extracting("errorCode").isEqualTo(1142);
      try (Connection holder = fleet.connectDirectly(0)) {
        execute(holder, "LOCK TABLES local_secret WRITE");
        owner.prepareStatement(sql).close();
      }
      fleet.migrate("ALTER TABLE local_secret RENAME COLUMN id TO code");
      assertThatThrownBy(() -> owner.prepareStatement(sql)).extracting("errorCode").isEqualTo(1054);
    } finally {
      fleet.executeOnShard(0, "GRANT DELETE ON orders.* TO shop");
      fleet.killConnections(0, "shop");
    }
  }
}
