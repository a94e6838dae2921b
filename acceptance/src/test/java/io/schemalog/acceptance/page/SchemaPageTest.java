package io.schemalog.acceptance.page;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.ShardKeys;
import io.schemalog.protocol.admin.ShardProgress;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** Following rollouts, finding tables and reading their history, with a mouse and without. */
@RequiresTool({ExternalTool.CHROMIUM, ExternalTool.CHROMEDRIVER})
final class SchemaPageTest extends PageFixture {
  private static final String MARKUP = "<img src=x>";

  @Test
  void failedRolloutNamesEveryShardAndStaysAheadOfLaterOnes() throws SQLException {
    String column = MARKUP + "x".repeat(50);
    cluster.execute(
        "orders", "CREATE TABLE coupon (id INT PRIMARY KEY, `" + column + "` VARCHAR(9))");
    cluster.execute(
        "orders",
        "INSERT INTO coupon VALUES (" + ShardKeys.findKeys(SHARD_COUNT, 0, 1)[0] + ", 'too long')",
        "INSERT INTO coupon VALUES (" + ShardKeys.findKeys(SHARD_COUNT, 2, 1)[0] + ", NULL)");
    String id =
        runRollout(
            "ALTER TABLE coupon MODIFY `" + column + "` VARCHAR(2) NOT NULL", "--allow-breaking");
    // The first failure can stop an unpaced rollout before it has reached the other shards.
    while (cluster.getRollouts().getRollout(id).countShards(ShardProgress.State.QUEUED) > 0) {
      cluster.runCommand("rollout", "resume", id, "--wait");
    }
    for (int index = 0; index < 10; index++) {
      cluster.execute("orders", "CREATE TABLE later_" + index + " (id INT PRIMARY KEY)");
    }
    openPage(0, "");
    String problem = selectProblem("rollout-" + id) + ".critical";
    browser.waitForText(
        problem,
        "failed on 2 shards",
        "since",
        "On shard 0: Data too long for column '" + column,
        "On shard 2: ");
    assertThat(browser.getText("#verdict")).contains("Rollout " + id + " failed");
    assertThat(browser.listTexts("#rollouts li").getFirst()).startsWith(id + " ✕failed");
    assertThat(browser.listTexts("img")).isEmpty();

    browser.click(problem + " a");
    browser.waitForText(
        "#rollout", "failed shard 0", "saved shard 1", "failed shard 2", "VARCHAR(2) NOT NULL");
    browser.waitForText("#versions h2", "coupon");
    assertFitsPhone();
    browser.click("#toggle-rollouts");
    browser.waitForCount("#rollouts li", cluster.getRollouts().listRollouts().size());

    for (int shard : List.of(0, 2)) {
      cluster.execute("orders:" + shard, "DELETE FROM coupon");
    }
    runSuggestedCommand("rollout-" + id, "rollout resume");
    browser.waitForText("#rollout", "done", "saved shards 0-2");
    assertThat(browser.listTexts(problem)).isEmpty();
  }

  @Test
  void versionKeepsItsLabelAndColorThroughRolloutAndRevert() {
    String createId = runRollout("CREATE TABLE item (id INT PRIMARY KEY)");
    openPage(0, "#table=item");
    browser.waitForText("#grid", "0 " + createId);
    String oldColor = listCellColors().getFirst();

    String alterId = runRollout("ALTER TABLE item ADD `" + MARKUP + "` TEXT", "--pause-after", "1");
    browser.waitForText("#grid", "0 " + alterId + " 1 " + createId + " 2 " + createId);
    String newColor = listCellColors().getFirst();
    assertThat(newColor).isNotEqualTo(oldColor);
    assertThat(listCellColors()).containsExactly(newColor, oldColor, oldColor);
    assertThat(browser.getText("#legend")).contains("+ column `" + MARKUP + "`");
    browser.waitForText(
        selectProblem("rollout-" + alterId),
        "is paused at 1 of 3 shards",
        "rollout resume " + alterId);
    assertThat(browser.listTexts(selectProblem("drift") + ", img")).isEmpty();

    runSuggestedCommand("rollout-" + alterId, "rollout resume");
    browser.waitForText("#grid", "0 " + alterId + " 1 " + alterId + " 2 " + alterId);
    assertThat(listCellColors()).containsOnly(newColor);
    openPage(1, "#table=item");
    browser.waitForText("#grid", "0 " + alterId);

    cluster
        .runCommand("rollout", "revert", alterId, "--duration", "0s", "--allow-breaking", "--wait")
        .requireSuccess();
    openPage(0, "#table=item");
    browser.waitForText("#grid", "0 " + createId + " 1 " + createId + " 2 " + createId);
    assertThat(listCellColors()).containsOnly(oldColor);
  }

  @Test
  void historyHasAllDdlAfterPruneAndDriftIsReported() throws SQLException {
    cluster.execute("orders", "CREATE TABLE audit (id INT PRIMARY KEY)");
    for (int index = 0; index < 10; index++) {
      cluster.execute(
          "orders:1", "ALTER TABLE audit ADD c" + index + " INT COMMENT '" + MARKUP + "'");
    }
    String lastId = runRollout("CREATE TABLE after_audit (id INT PRIMARY KEY)");
    String position =
        requireNonNull(cluster.getRollouts().getRollout(lastId).shards().get(1).position())
            .toString();
    cluster.runCommand("prune", "--through", position).requireSuccess();

    openPage(0, "#table=audit&shard=1");
    browser.waitForText(
        "#history",
        "ALTER TABLE audit ADD c9 INT COMMENT '" + MARKUP + "'",
        " UTC DDL on this shard");
    browser.waitForText("#shard", "Prune floor " + position);
    browser.click("#toggle-history");
    browser.waitForCount("#history li", 11);
    assertThat(browser.listTexts("#history li").getLast()).contains("CREATE TABLE audit");
    browser.waitForText("#grid", "1 s1.10");
    browser.waitForText(
        selectProblem("drift"),
        "1 table differs between shards outside any rollout",
        "audit",
        "schemalog schema diff");
    assertThat(browser.listTexts("img")).isEmpty();
    cluster.execute("orders", "DROP TABLE audit");
    browser.waitForText("#legend", "no such table on 3 shards");
  }

  @Test
  void keyboardSearchesSelectsAndSharesAcrossRefreshes() throws SQLException {
    String table = "Q&A #1 <b>Refund";
    cluster.execute("orders", "CREATE TABLE `" + table + "` (id INT PRIMARY KEY)");
    openPage(0, "");
    browser.tabTo("#search");
    browser.pressKeys("ref");
    browser.waitForRefreshes(2);
    browser.pressKeys("und");
    browser.waitForCount("#tables li", 1);
    assertThat(browser.runScript("return document.activeElement.value")).isEqualTo("refund");
    browser.pressKeys(Keys.ENTER);
    browser.waitForText("#versions h2", table);

    browser.pressKeys(Keys.TAB, Keys.ARROW_RIGHT, Keys.ARROW_RIGHT);
    browser.waitForText("#shard", "Shard 2", "CREATE TABLE `" + table);
    browser.runScript("getSelection().selectAllChildren(document.querySelector('#history pre'))");
    browser.waitForRefreshes(2);
    assertThat(browser.hasFocus(".cell:nth-child(3)[aria-checked=true]")).isTrue();
    assertThat(browser.runScript("return getSelection().toString()"))
        .isEqualTo(browser.getText("#history pre"));

    String address = browser.getAddress();
    browser.tabTo("#history a");
    browser.pressKeys(Keys.ENTER);
    browser.waitForText("#rollout", "Statements", table);
    assertThat(browser.hasFocus("#rollout h2")).isTrue();
    browser.goBack();
    browser.waitForText("#rollout", "No rollout is selected");

    openPage(1, address.substring(address.indexOf('#')));
    browser.waitForText("#shard", "Shard 2", "History of " + table);
    assertThat(browser.listTexts("#tables li")).containsExactly(table);
  }

  @Test
  void focusStaysOnRolloutWhoseRowMoves() {
    runRollout("CREATE TABLE moved (id INT PRIMARY KEY)");
    String id = runRollout("ALTER TABLE moved ADD a INT", "--pause-after", "1");
    String laterId = runRollout("CREATE TABLE unmoved (id INT PRIMARY KEY)");
    runRollout("ALTER TABLE unmoved ADD a INT");
    openPage(0, "");
    browser.waitForText("#rollouts", laterId);
    String link = "#rollouts a[href$='rollout=" + id + "']";
    browser.tabTo(link);
    cluster.runCommand("rollout", "resume", id, "--wait").requireSuccess();
    browser.waitForText("#rollouts li:nth-child(3)", id + " ✓done");
    assertThat(browser.hasFocus(link)).isTrue();
  }

  @Test
  void oldColumnNamesAreShownUntilCompleted() {
    runRollout("CREATE TABLE customer (id INT PRIMARY KEY, mail TEXT)");
    String id = runRollout("ALTER TABLE customer RENAME COLUMN mail TO email", "--keep-old-names");
    openPage(0, "");
    browser.waitForText(
        selectProblem("aliases-" + id),
        "keeps old column names",
        "schemalog rollout complete " + id);
    cluster.runCommand("rollout", "complete", id).requireSuccess();
    browser.waitForCount(selectProblem("aliases-" + id), 0);
  }

  @Test
  void openPageFollowsTheNextRolloutAndItsLinkKeepsItsTable() {
    runRollout("CREATE TABLE yard (id INT PRIMARY KEY); CREATE TABLE zone (id INT PRIMARY KEY)");
    String id = runRollout("ALTER TABLE yard ADD a INT", "--pause-after", "1");
    openPage(0, "");
    browser.waitForText("#versions h2", "yard");
    cluster.runCommand("rollout", "resume", id, "--wait").requireSuccess();

    runRollout("ALTER TABLE zone ADD a INT");
    browser.waitForText("#versions h2", "zone");

    String address = browser.getAddress();
    browser.openPage("about:blank");
    runRollout("ALTER TABLE yard ADD b INT");
    openPage(1, address.substring(address.indexOf('#')));
    browser.waitForRefreshes(1);
    assertThat(browser.getText("#versions h2")).contains("zone");
  }

  @Test
  void searchFindsRemovedNamesAndHistoriesLinkRenames() throws SQLException {
    cluster.execute(
        "orders",
        "CREATE TABLE former_name (id INT PRIMARY KEY)",
        "CREATE TABLE former_dropped (id INT PRIMARY KEY)",
        "RENAME TABLE former_name TO present_name",
        "DROP TABLE former_dropped");

    openPage(0, "#search=former_&table=present_name");
    browser.waitForText(
        "#tables", "former_dropped dropped or renamed", "former_name dropped or renamed");
    browser.waitForText("#history", "renamed from former_name");
    browser.click("#history a[href$='table=former_name']");
    browser.waitForText("#history", "CREATE TABLE former_name", "renamed to present_name");
  }

  @Test
  void statusPrintsTheAddressOfThePage() {
    assertThat(cluster.runCommand("status").requireSuccess())
        .contains("Status page: " + createUrl(0, "", "").replace("monitor:@", ""));
  }

  @Test
  void addressWithUnknownNamesSaysSo() {
    openPage(0, "#table=nothing&rollout=r99999");
    browser.waitForText(
        "main",
        "no such table on 3 shards",
        "has never had this table",
        "There is no such rollout");
    browser.runScript("location.hash = 'shard=3'");
    browser.waitForText(
        "header", "This address is not valid", "shard '3' does not exist: expected 0 to 2");
    browser.click("#stale-notice a");
    browser.waitForText("#age", "Live");
  }

  private List<String> listCellColors() {
    return browser.listStrings(
        "return [...document.querySelectorAll('.cell')].map((cell) => getComputedStyle(cell).backgroundColor)");
  }
}
