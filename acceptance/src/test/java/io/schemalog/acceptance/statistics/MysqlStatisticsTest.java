package io.schemalog.acceptance.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.acceptance.page.Browser;
import io.schemalog.acceptance.routing.RoutedFleet;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlStatisticsTest extends StatisticsScenarios {
  private static final int SHARD_COUNT = 10;

  private RoutedFleet fleet;

  @BeforeAll
  void startFleet(@TempDir Path directory) throws Exception {
    fleet =
        new RoutedFleet(directory, 2)
            .withDatabases("orders", "orders_1", "orders_2", "orders_3", "orders_4")
            .withOptions("--set=tls=always", "--servers-per-process=" + SHARD_COUNT);
    fleet.start("GRANT ALL ON *.* TO schemalog");
  }

  @AfterAll
  void stopFleet() {
    fleet.close();
  }

  @Override
  Scan getScan() {
    return new Scan(200, "SLEEP(0.001 * SIGN(id)) = 0 AND code IN (77, 78)");
  }

  @Override
  long[] listSellers() {
    return LongStream.range(0, SHARD_COUNT).toArray();
  }

  @Override
  Connection connect(int router, String... options) throws SQLException {
    return fleet.connectAs("owner", "orders", options);
  }

  @Override
  CommandResult runCommand(String... arguments) {
    return fleet.runCommand(arguments);
  }

  @Override
  void failOverFirstShard() throws Exception {
    var shard = fleet.shards.getFirst();
    shard.rejoin(shard.failOver());
    shard.waitForReplicas();
  }

  /** The router cannot place such a row while shards differ, so no shard gives the error. */
  @Test
  void addedColumnPausesWhileInsertsListNoColumns() throws Exception {
    createTable("visit");
    try (SkewedLoad _ =
        startLoad(
            "INSERT INTO visit VALUES (%d, 1, 0, '') ON DUPLICATE KEY UPDATE code = code + 1")) {
      String id = startRollout("ALTER TABLE visit ADD x INT").output().strip();
      assertThat(assertPausedAtFirstShard(id)).contains("INSERT INTO visit VALUES (...)");
    }
  }

  @Test
  void statementThatWaitsForALockIsRunningAndThenSlow() throws Exception {
    createTable("wallet");
    String shape = "UPDATE wallet SET note = ? WHERE seller_id = ?";
    FutureTask<Void> update =
        new FutureTask<>(() -> {
          execute("UPDATE wallet SET note = 'secret' WHERE seller_id = 1");
          return null;
        });
    try (Connection holder = connect(0);
        Statement statement = holder.createStatement()) {
      holder.setAutoCommit(false);
      statement.execute("SELECT id FROM wallet WHERE seller_id = 1 FOR UPDATE");
      Thread.ofPlatform().start(update);
      TestCluster.waitUntil(
          "the update has run for 100 ms",
          () -> readWalletReport().at("/running/0/duration_millis").asDouble() > 100);
      JsonNode running = readWalletReport().at("/running/0");
      assertThat(running.get("statement").asText()).isEqualTo(shape);
      assertThat(running.get("shard").asInt()).isEqualTo(1);
      assertThat(running.get("client").asText()).startsWith("owner@127.0.0.1");
      holder.commit();
    }
    update.get();

    JsonNode report = readWalletReport();
    assertThat(report.get("running")).isEmpty();
    assertThat(report.get("slow").findValuesAsText("statement")).contains(shape);
  }

  @Test
  @RequiresTool({ExternalTool.CHROMIUM, ExternalTool.CHROMEDRIVER})
  void pageShowsErrorsEvidenceAndPlot() throws Exception {
    createTable("basket");
    ClusterDirectory directory = fleet.getNodes().getDirectory();
    try (Browser browser = new Browser();
        SkewedLoad _ =
            startLoad("SELECT note FROM basket WHERE seller_id = %d AND note <> 'secret'")) {
      browser.openPage(
          Browser.createUrl(
              directory, 0, directory.getSecret(Credential.MONITOR), "#table=basket"));
      browser.waitForText("#statements", "SELECT note FROM basket WHERE seller_id = ?");
      browser.waitForText("#mysql-servers", "primary", "replica lag or delay");

      String id = startRollout("ALTER TABLE basket RENAME COLUMN note TO memo").output().strip();
      String problem = ".problem.critical[data-key='rollout-" + id + "']";
      browser.waitForText(
          problem, "paused at 1 of " + SHARD_COUNT, "got error 1054 (unknown column) on shard 0");
      browser.waitForText(
          ".problem.critical[data-key='errors-1054']", "on shard 0", "SELECT note FROM basket");
      assertThat(browser.getText("#verdict")).doesNotContain("nothing is broken");

      browser.click(problem + " a");
      browser.waitForText("#plot", "changed shards", "errors a second");
      assertThat(
              browser.listStrings(
                  "return [...document.querySelectorAll('#plot path')].filter((path) => path.getBBox().height > 0).map((path) => path.classList[0])"))
          .contains("total", "failed");
      assertThat(browser.getText("body")).doesNotContain("secret");
      assertThat(browser.listTextsBeyondPhone()).isEmpty();
      assertThat(browser.drainScriptErrors()).isEmpty();
    }
  }

  private JsonNode readWalletReport() throws Exception {
    return readJson("statements", "--table=wallet");
  }
}
