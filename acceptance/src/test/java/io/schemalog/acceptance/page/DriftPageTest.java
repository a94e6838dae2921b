package io.schemalog.acceptance.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.ShardKeys;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.protocol.cluster.NodeName;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;

/** Drift, the states of rollouts and the stability of the view, on enough shards for a majority. */
@RequiresTool({ExternalTool.CHROMIUM, ExternalTool.CHROMEDRIVER})
final class DriftPageTest extends PageFixture {
  private static final int MANY_SHARDS = 7;
  private static final String DRIFT = selectProblem("drift");

  @Override
  TestCluster startCluster() {
    return TestCluster.start(MANY_SHARDS, 2, "tls=always", "servers_per_process=" + MANY_SHARDS);
  }

  @Test
  void driftIsShownOnItsShardDuringPausedRolloutAndOutage() throws SQLException {
    cluster.execute("orders", "CREATE TABLE audit (id INT PRIMARY KEY)");
    cluster.execute("orders:6", "ALTER TABLE audit ADD stray INT");
    openPage(0, "#table=audit");
    browser.waitForText(DRIFT, "audit on shard 6, compared with 6 other shards: + column `stray`");
    browser.waitForCount("#legend li", 2);
    assertThat(browser.listTexts("#legend li").getFirst()).doesNotContain("column");
    assertThat(browser.listTexts("#legend li").getLast())
        .contains("on 1 shard: 6", "+ column `stray`");
    assertThat(cluster.runCommand("schema", "diff").output())
        .contains(browser.getText("#legend pre"));

    String id = runRollout("ALTER TABLE audit ADD note TEXT", "--pause-after", "1");
    browser.waitForText(selectProblem("rollout-" + id), "is paused");
    browser.waitForText(DRIFT, "audit on shard 6, compared with 5 other shards: + column `stray`");
    cluster.runCommand("rollout", "resume", id, "--wait").requireSuccess();
    browser.waitForText(DRIFT, "compared with 6 other shards");
    String since = browser.getText(DRIFT + " .since").replaceAll(" \\(.*", "");

    List<NodeName> servers = NodeName.serversOf(0);
    servers.forEach(cluster.getNodes()::pause);
    try {
      browser.waitForText("#rollouts", "Outdated");
      browser.waitForRefreshes(2);
      assertThat(browser.getText(DRIFT)).contains("audit on shard 6", since);
    } finally {
      servers.forEach(cluster.getNodes()::resume);
    }
    cluster.waitUntilServing();
    cluster.execute("orders", "DROP TABLE audit");
    browser.waitForCount(DRIFT, 0);
  }

  @Test
  void eachStateOfRolloutHasItsReasonAndNextStep() {
    runRollout("CREATE TABLE stated (id INT PRIMARY KEY)");
    String paused = runRollout("ALTER TABLE stated ADD a INT", "--pause-after", "1");
    String queued =
        cluster
            .runCommand(
                "rollout", "start", "--sql", "ALTER TABLE stated DROP a", "--allow-breaking")
            .requireSuccess()
            .strip();
    openPage(0, "#rollout=" + queued);
    browser.waitForText(
        "#rollout",
        "queued",
        "waits for " + paused + ", which is paused",
        "rollout show " + paused);

    cluster.runCommand("rollout", "cancel", queued).requireSuccess();
    cluster.runCommand("rollout", "cancel", paused).requireSuccess();
    openPage(0, "#rollout=" + paused);
    browser.waitForText(
        "#rollout", "cancelled", "saved shard 0", "skipped shards 1-6", "rollout revert " + paused);

    String revert =
        cluster
            .runCommand("rollout", "revert", paused, "--duration", "0s", "--wait")
            .requireSuccess()
            .strip();
    browser.waitForText("#rollout", paused + " ●reverted", "reverted by " + revert);
    assertThat(browser.getText("#rollout")).doesNotContain("queued", "done");
  }

  @Test
  void gridStaysOnItsTableWhenRolloutEnds() {
    runRollout("CREATE TABLE aaa (id INT PRIMARY KEY); CREATE TABLE zzz (id INT PRIMARY KEY)");
    String id = runRollout("ALTER TABLE zzz ADD a INT", "--pause-after", "1");
    openPage(0, "");
    browser.waitForText("#versions h2", "zzz");

    cluster.runCommand("rollout", "resume", id, "--wait").requireSuccess();
    browser.waitForText("#summary-tables", "0 of");

    assertThat(browser.getText("#versions h2")).contains("zzz");
  }

  @Test
  void enterBeforeSlowSearchHasAnsweredOpensItsMatch() {
    runRollout(
        "CREATE TABLE a_refund (id INT PRIMARY KEY); CREATE TABLE refund (id INT PRIMARY KEY)");
    openPage(0, "");
    browser.waitForText("#tables", "a_refund");
    browser.runScript(
        """
        const fetchNow = fetch;
        window.fetch = (...all) => new Promise((resume) => setTimeout(resume, 1500)).then(() => fetchNow(...all));
        """);
    browser.tabTo("#search");

    browser.pressKeys("refund", Keys.ENTER);

    TestCluster.waitUntil("a table is selected", () -> browser.getAddress().contains("table="));
    assertThat(browser.getAddress()).endsWith("table=refund");
    browser.waitForText("#versions h2", "of refund");
  }

  @Test
  void manyFailedShardsAreFolded() throws SQLException {
    // Each shard fails on another column, since the page merges errors that differ only in a value.
    runRollout(
        "CREATE TABLE dense (id INT PRIMARY KEY, " + repeatForShards("code%d VARCHAR(9)") + ")");
    for (int shard = 0; shard < MANY_SHARDS; shard++) {
      cluster.execute(
          "orders",
          "INSERT INTO dense (id, code%2$d) VALUES (%1$d, 'x%2$d')"
              .formatted(ShardKeys.findKeys(MANY_SHARDS, shard, 1)[0], shard));
    }
    String id =
        runRollout(
            "ALTER TABLE dense " + repeatForShards("MODIFY code%d VARCHAR(1)"), "--allow-breaking");
    while (cluster.getRollouts().getRollout(id).countShards(ShardProgress.State.FAILED)
        < MANY_SHARDS) {
      cluster.runCommand("rollout", "resume", id, "--wait");
    }
    openPage(0, "#rollout=" + id);
    String problem = selectProblem("rollout-" + id);
    browser.waitForText(problem, "failed on 7 shards", "On shard 0", "4 more");
    assertThat(browser.getText(problem + ", #rollout")).doesNotContain("x6");

    browser.click(problem + " summary");
    browser.waitForRefreshes(1);

    assertThat(browser.getText(problem)).contains("On shard 6");
    runSuggestedCommand("rollout-" + id, "rollout cancel");
  }

  @Test
  void routersAgreeOnLabelsAndNoneIsClipped() throws SQLException {
    runRollout("CREATE TABLE labelled (id INT PRIMARY KEY)");
    cluster.execute("orders:2", "ALTER TABLE labelled ADD a INT");
    openPage(0, "#table=labelled");
    browser.waitForText("#grid", "2 s2");
    cluster.execute("orders:5", "ALTER TABLE labelled ADD a INT");
    browser.waitForText("#legend", "on 2 shards: 2,5");
    assertRoutersAgree("5 s");

    String id =
        runRollout(
            IntStream.range(0, 12)
                .mapToObj("ALTER TABLE labelled ADD c%d INT;"::formatted)
                .collect(Collectors.joining()));
    openPage(0, "#table=labelled");
    assertRoutersAgree(id + ".12/2");
    for (int width : List.of(Browser.PHONE_WIDTH, Browser.DESKTOP_WIDTH)) {
      browser.setWidth(width);
      assertThat(
              browser.listStrings(
                  "return [...document.querySelectorAll('.cell')].filter((cell) => cell.scrollWidth > cell.clientWidth).map((cell) => cell.title)"))
          .isEmpty();
    }
    cluster.execute("orders", "DROP TABLE labelled");
  }

  /** Compares the open page of router 0 with router 1's, once both show {@code text}. */
  private void assertRoutersAgree(String text) {
    String script =
        "return [...document.querySelectorAll('.cell')].map((cell) => cell.className + cell.title)";
    browser.waitForText("#grid", text);
    browser.waitForCount(".cell[class*=color]", MANY_SHARDS);
    List<String> cells = browser.listStrings(script);
    openPage(1, "#table=labelled");
    browser.waitForText("#grid", text);
    browser.waitForCount(".cell[class*=color]", MANY_SHARDS);
    assertThat(browser.listStrings(script)).isEqualTo(cells);
  }

  @Test
  void driftOnTheOnlyShardThatAPausedRolloutHasReachedIsShown() throws SQLException {
    cluster.execute("orders", "CREATE TABLE canary (id INT PRIMARY KEY)");
    String id = runRollout("ALTER TABLE canary ADD note TEXT", "--pause-after", "1");
    cluster.execute("orders:0", "ALTER TABLE canary ADD can INT");
    try {
      openPage(0, "#table=canary");
      browser.waitForText(DRIFT, "canary on shard 0");
      cluster.execute("orders:0", "ALTER TABLE canary DROP can");
      browser.waitForCount(DRIFT, 0);
    } finally {
      cluster.runCommand("rollout", "resume", id, "--wait").requireSuccess();
      cluster.execute("orders", "DROP TABLE canary");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "CREATE TABLE waivers (id INT PRIMARY KEY); "})
  void typeThatDriftedOnTheOnlyReachedShardIsShown(String firstStatement) throws SQLException {
    cluster.execute("orders", "CREATE TABLE fees (id INT PRIMARY KEY, fee INT, label TEXT)");
    String id =
        runRollout(
            firstStatement + "ALTER TABLE fees ADD note TEXT DEFAULT ('none'), ADD KEY (fee)",
            "--pause-after",
            "1");
    cluster.execute("orders:0", "ALTER TABLE fees MODIFY fee BIGINT");
    try {
      openPage(0, "#table=fees");
      browser.waitForText(DRIFT, "fees on shard 0");
      cluster.execute("orders:0", "ALTER TABLE fees MODIFY fee INT");
      browser.waitForCount(DRIFT, 0);
    } finally {
      cluster.runCommand("rollout", "resume", id, "--wait").requireSuccess();
      cluster.execute("orders", "DROP TABLE IF EXISTS fees, waivers");
    }
  }

  @Test
  void driftOfTablesThatAPausedRolloutHasCreatedIsShown() throws SQLException {
    String id =
        runRollout(
            "CREATE TABLE item (id INT PRIMARY KEY, fee INT); CREATE TABLE coupon (id INT PRIMARY KEY)",
            "--pause-after",
            "1");
    cluster.execute("orders:0", "ALTER TABLE item MODIFY fee BIGINT");
    cluster.execute("orders:0", "DROP TABLE coupon");
    try {
      openPage(0, "");
      browser.waitForText(
          DRIFT,
          "item on shard 0, compared with the result of " + id + ": ~ column `fee`",
          "coupon on shard 0, compared with the result of " + id + ": - table");
    } finally {
      cluster.runCommand("rollout", "cancel", id).requireSuccess();
      cluster.execute("orders:0", "DROP TABLE item");
    }
  }

  @Test
  void driftOnTheOnlyShardThatAPausedRevertHasReachedIsShown() throws SQLException {
    cluster.execute("orders", "CREATE TABLE invoice (id INT PRIMARY KEY, fee INT)");
    String reverted = runRollout("ALTER TABLE invoice ADD note INT");
    String id =
        cluster
            .runCommand("rollout", "revert", reverted, "--duration", "1h")
            .requireSuccess()
            .strip();
    TestCluster.waitUntil(
        "shard 0 is reverted",
        () -> cluster.getRollouts().getRollout(id).countShards(ShardProgress.State.SAVED) > 0);
    cluster.runCommand("rollout", "pause", id).requireSuccess();
    cluster.execute("orders:0", "ALTER TABLE invoice MODIFY fee BIGINT");
    try {
      openPage(0, "");
      browser.waitForText(
          DRIFT, "invoice on shard 0, compared with the result of " + id + ": ~ column `fee`");
    } finally {
      cluster.runCommand("rollout", "cancel", id).requireSuccess();
      cluster.execute("orders", "DROP TABLE invoice");
    }
  }

  private static String repeatForShards(String format) {
    return IntStream.range(0, MANY_SHARDS)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(", "));
  }
}
