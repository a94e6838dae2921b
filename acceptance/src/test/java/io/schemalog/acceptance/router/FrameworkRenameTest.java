package io.schemalog.acceptance.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** ORM applications, which retry nothing, through a whole migration. */
class FrameworkRenameTest {
  private static final Duration ROLLOUT_DURATION = Duration.ofSeconds(1);

  private final List<InvoiceApplication> running = new ArrayList<>();

  @Test
  @RequiresTool(ExternalTool.SQLALCHEMY)
  void applicationsOnBothNamesSeeNoError() throws Exception {
    ExternalTool.SEQUELIZE.require();
    try (TestCluster cluster = TestCluster.start(2, 2)) {
      cluster.execute(
          "orders",
          "CREATE TABLE invoice (id INT AUTO_INCREMENT PRIMARY KEY, fax TEXT, customer VARCHAR(40) NOT NULL)");
      for (NodeName server :
          Stream.of(0, 1).flatMap(shard -> cluster.findReplicas(shard).stream()).toList()) {
        cluster.getControl().call(server, new ControlRequest.SetApplyDelay(90_000));
      }
      List<InvoiceApplication> oldVersions = startApplications(cluster, "customer");
      try {
        migrate(cluster, oldVersions);
      } finally {
        running.forEach(InvoiceApplication::close);
      }
    }
  }

  private void migrate(TestCluster cluster, List<InvoiceApplication> oldVersions)
      throws SQLException {
    rollOut(
        cluster,
        "ALTER TABLE invoice ADD note VARCHAR(9) DEFAULT 'none' AFTER id, ADD INDEX (customer)",
        false);
    rollOut(
        cluster,
        "ALTER TABLE invoice MODIFY id BIGINT AUTO_INCREMENT, MODIFY customer VARCHAR(80) NOT NULL",
        false);
    String id =
        cluster
            .runCommand(
                "rollout",
                "start",
                "--keep-old-names",
                "--pause-after",
                "1",
                "--wait",
                "--sql",
                "ALTER TABLE invoice RENAME COLUMN customer TO buyer")
            .requireSuccess()
            .strip();
    List<InvoiceApplication> newVersions = startApplications(cluster, "buyer");
    cluster.getNodes().stop(cluster.findPrimary(1));
    running.forEach(InvoiceApplication::awaitProgress);
    cluster.runCommand("rollout", "resume", id, "--wait").requireSuccess();
    running.forEach(InvoiceApplication::awaitProgress);
    oldVersions.forEach(InvoiceApplication::close);
    running.removeAll(oldVersions);
    cluster.runCommand("rollout", "complete", id).requireSuccess();
    rollOut(cluster, "ALTER TABLE invoice DROP fax", true);
    newVersions.forEach(InvoiceApplication::close);

    int invoiceCount =
        Stream.concat(oldVersions.stream(), newVersions.stream())
            .mapToInt(InvoiceApplication::getInvoiceCount)
            .sum();
    assertThat(cluster.queryRows("orders", "SELECT buyer FROM invoice WHERE note = 'none'"))
        .hasSize(invoiceCount)
        .doesNotHaveDuplicates()
        .doesNotContain("draft");
  }

  private List<InvoiceApplication> startApplications(TestCluster cluster, String column) {
    List<InvoiceApplication> applications =
        List.of(
            InvoiceApplication.startHibernate(cluster, column),
            InvoiceApplication.startScript(cluster, "python3", "invoices_sqlalchemy.py", column),
            InvoiceApplication.startScript(cluster, "node", "invoices_sequelize.js", column));
    running.addAll(applications);
    running.forEach(InvoiceApplication::awaitProgress);
    return applications;
  }

  private void rollOut(TestCluster cluster, String sql, boolean allowBreaking) {
    String id = cluster.startRollout(sql, ROLLOUT_DURATION, allowBreaking).id();
    assertThat(cluster.getRollouts().waitForRollout(id, _ -> {}).status())
        .isEqualTo(RolloutStatus.DONE);
    running.forEach(InvoiceApplication::awaitProgress);
  }
}
