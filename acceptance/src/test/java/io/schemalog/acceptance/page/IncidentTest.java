package io.schemalog.acceptance.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.ShardKeys;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The page while routers and servers fail. */
@RequiresTool({ExternalTool.CHROMIUM, ExternalTool.CHROMEDRIVER})
final class IncidentTest extends PageFixture {
  private static final String HEALTHY = "nothing is broken";
  private static final NodeName ROUTER = NodeName.router(0);

  @BeforeAll
  void createTable() throws SQLException {
    cluster.execute("orders", "CREATE TABLE invoice (id INT PRIMARY KEY)");
  }

  @AfterEach
  void startStoppedNodes() {
    cluster.getNodes().startAll();
    cluster.waitUntilServing();
  }

  @Test
  void pausedRouterMakesViewStaleUntilItResumes() {
    openPage(0, "#table=invoice&shard=1");
    browser.waitForText("#verdict", HEALTHY);
    cluster.getNodes().pause(ROUTER);
    try {
      browser.waitForText(
          "header",
          "Stale",
          "Last updated",
          "did not answer within 5 s",
          "Open this view on router1");
      assertThat(browser.getText("header")).doesNotContain("Live", HEALTHY);
      assertThat(String.valueOf(browser.runScript("return document.title"))).startsWith("Stale");
      assertThat(
              browser.runScript("return getComputedStyle(document.querySelector('main')).filter"))
          .isEqualTo("grayscale(1)");
      assertThat(browser.listStrings("return [document.querySelector('#stale-notice a').hash]"))
          .containsExactly("#table=invoice&shard=1");
      assertFitsPhone();
    } finally {
      cluster.getNodes().resume(ROUTER);
    }
    browser.waitForText("header", "Live", HEALTHY);
  }

  @Test
  void stoppedRouterIsStaleOnItsOwnPageAndDownOnAnother() {
    openPage(0, "");
    cluster.getNodes().kill(ROUTER);
    browser.waitForText("header", "Stale", "the router cannot be reached");
    openPage(1, "");
    browser.waitForText(
        selectProblem("routers-down"),
        "1 router is down: router0",
        "since",
        "schemalog cluster start router0");
    browser.waitForText("#summary-routers", "1 of 2");
  }

  @Test
  void silentShardZeroLeavesPageLiveAndRolloutsOutdated() {
    openPage(0, "#table=invoice");
    browser.waitForText("#verdict", HEALTHY);
    List<NodeName> servers = NodeName.serversOf(0);
    servers.forEach(cluster.getNodes()::pause);
    try {
      browser.waitForText("#verdict", "1 of 3 shards cannot serve");
      browser.waitForText(
          selectProblem("unavailable-shards"),
          "since",
          "Down: shard0-a, shard0-b, shard0-c",
          "schemalog cluster up");
      browser.waitForText("#readers", "Unknown on shard 0");
      browser.waitForText("#summary-tables", "unknown", "1 shard not compared");
      // The page abandons a request after 5 s, so these answers did not wait for shard 0.
      browser.waitForRefreshes(3);
      assertThat(browser.getText("#rollouts"))
          .contains("Outdated, from", "shard 0, which stores them, has no primary");
      assertThat(browser.getText("#summary-rollouts")).contains("unknown");
      assertThat(browser.getText("#history")).startsWith("Unknown");
      assertThat(browser.listTexts(".cell")).containsExactly("0 ✕", "1 r1", "2 r1");
      browser.click(".cell:nth-child(2)");
      browser.waitForText("#shard", "Shard 1", "CREATE TABLE invoice");
    } finally {
      servers.forEach(cluster.getNodes()::resume);
    }
    browser.waitForText("#verdict", HEALTHY);
  }

  @Test
  void everythingIsUnknownWithoutServersAndAllAreListed() {
    openPage(0, "");
    browser.waitForText("#verdict", HEALTHY);
    cluster.getDirectory().config().servers().stream()
        .map(NodeConfig::name)
        .forEach(cluster.getNodes()::kill);
    browser.waitForText(
        "#summary",
        "Shards serving ✕0 of 3",
        "Servers up ▲0 of 9",
        "Tables that differ unknown 3 shards",
        "Unfinished rollouts unknown",
        "Readers keeping up unknown");
    assertThat(browser.getText("#verdict")).contains("3 of 3 shards cannot serve");
    assertThat(browser.getText("#problems")).contains("router0 reaches no server");
    assertThat(browser.getText("#tables")).contains("Unknown").doesNotContain("There is no table");
    browser.click("#toggle-servers");
    browser.waitForCount("#servers li", 9);
    assertFitsPhone();

    runSuggestedCommand("unavailable-shards", "cluster up");
    browser.waitForText("#verdict", HEALTHY);
  }

  @Test
  void pageOpenedLaterKnowsSinceWhenServerIsDown() {
    NodeName replica = cluster.findReplicas(1).getFirst();
    browser.openPage("about:blank");
    cluster.getNodes().kill(replica);
    long killedMillis = System.currentTimeMillis();
    TestCluster.waitUntil(
        "3 s have passed", () -> System.currentTimeMillis() - killedMillis > 3_000);
    openPage(0, "");
    browser.waitForText(selectProblem("servers-down"), "1 server is down: " + replica);
    assertThat(browser.getText(selectProblem("servers-down") + " .since"))
        .matches("since .* UTC \\(\\d+ s\\)");
    assertThat(browser.getText("#summary-versions")).contains("3 of 3");

    runSuggestedCommand("servers-down", "cluster start " + replica);
    browser.waitForText("#verdict", HEALTHY);
  }

  @Test
  void laggingReplicasAndTheRolloutThatTheyHoldAreNamed() throws SQLException {
    List<NodeName> replicas = cluster.findReplicas(2);
    replicas.forEach(
        replica -> cluster.getControl().call(replica, new ControlRequest.SetApplyDelay(90_000)));
    try {
      // A delayed replica lags only once there is something to apply.
      cluster.execute(
          "orders",
          "INSERT INTO invoice VALUES (" + ShardKeys.findKeys(SHARD_COUNT, 2, 1)[0] + ")");
      String id =
          cluster
              .runCommand(
                  "rollout",
                  "start",
                  "--duration",
                  "0s",
                  "--max-replica-lag",
                  "30s",
                  "--sql",
                  "CREATE TABLE held (id INT PRIMARY KEY)")
              .requireSuccess()
              .strip();
      openPage(0, "");
      browser.waitForText(
          selectProblem("rollout-" + id),
          "is held by replica lag",
          "On shard 2: no replica is within");
      browser.waitForText(
          selectProblem("servers-lagging"), "2 replicas lag: " + replicas.getFirst(), "since");
      assertThat(browser.listTexts("#servers li"))
          .hasSize(2)
          .allMatch(row -> row.contains("replica lag") && row.contains("since"));
      assertFitsPhone();
      runSuggestedCommand("rollout-" + id, "rollout resume");
      browser.waitForCount(selectProblem("rollout-" + id), 0);
    } finally {
      replicas.forEach(
          replica -> cluster.getControl().call(replica, new ControlRequest.SetApplyDelay(0)));
    }
  }

  @Test
  void delayedReplicasOfAnIdleShardShowTheLagThatHoldsARollout() {
    List<NodeName> replicas = cluster.findReplicas(1);
    replicas.forEach(
        replica -> cluster.getControl().call(replica, new ControlRequest.SetApplyDelay(90_000)));
    try {
      String sql = "--sql=CREATE TABLE delayed_table (id INT PRIMARY KEY)";
      cluster.runCommand("rollout", "start", "--duration=0s", "--max-replica-lag=30s", sql);
      openPage(0, "#shard=1");
      browser.waitForText("#problems", "lags by 90.0s", "apply delay");
      browser.waitForText("#shard", "lag 90 s (apply delay 90 s)");
      browser.waitForCount("#servers li", 2);
      assertThat(browser.getText("#shard, #servers")).doesNotContain("lag 0.0 s");
      assertThat(browser.getText("#problems")).doesNotContain("catches up");
    } finally {
      replicas.forEach(
          replica -> cluster.getControl().call(replica, new ControlRequest.SetApplyDelay(0)));
    }
    browser.waitForText("#verdict", HEALTHY);
  }

  @Test
  void errorsOfClientsAreAProblem() throws SQLException {
    openPage(0, "");
    browser.waitForText("#verdict", HEALTHY);
    try (Connection connection = cluster.connect(1, "orders")) {
      TestCluster.waitUntil(
          "the page names the errors",
          () -> {
            assertThatThrownBy(() -> TestCluster.queryRows(connection, "SELECT memo FROM invoice"))
                .hasMessageContaining("memo");
            return browser
                .getText("#verdict")
                .contains("got error 1054 (unknown column) on invoice");
          });
    }
    assertFitsPhone();
    browser.waitForText("#verdict", HEALTHY);
  }

  @Test
  void wrongPasswordLoadsNoPage() {
    try (Browser withoutPassword = new Browser()) {
      withoutPassword.openPage(createUrl(0, "wrong", ""));
      assertThat(withoutPassword.listTexts("#page")).isEmpty();
    }
  }
}
