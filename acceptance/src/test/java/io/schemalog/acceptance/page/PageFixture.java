package io.schemalog.acceptance.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.JavaCommand;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;

/** A cluster with TLS and a browser that has its password, shared by the tests of one class. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class PageFixture {
  static final int SHARD_COUNT = 3;

  TestCluster cluster;
  Browser browser;

  @BeforeAll
  void startClusterAndBrowser() {
    cluster = startCluster();
    browser = new Browser();
  }

  TestCluster startCluster() {
    return TestCluster.start(SHARD_COUNT, 2, "tls=always");
  }

  @AfterAll
  void stopClusterAndBrowser() throws IOException {
    try (TestCluster _ = cluster) {
      browser.close();
    }
  }

  /** Whatever state a test ends in must also fit a phone. */
  @AfterEach
  void checkConsoleAndPhoneWidth() {
    assertFitsPhone();
    assertThat(browser.drainScriptErrors()).isEmpty();
  }

  void assertFitsPhone() {
    assertThat(browser.listTextsBeyondPhone()).isEmpty();
  }

  String createUrl(int router, String password, String selection) {
    return Browser.createUrl(cluster.getDirectory(), router, password, selection);
  }

  void openPage(int router, String selection) {
    browser.openPage(
        createUrl(router, cluster.getDirectory().getSecret(Credential.MONITOR), selection));
    browser.waitForText("#age", "Live", NodeName.router(router).toString());
  }

  /** Runs an unpaced rollout until it stops, and returns its id. */
  String runRollout(String sql, String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("rollout", "start", "--duration", "0s", "--wait", "--sql", sql));
    arguments.addAll(List.of(options));
    String id = cluster.runCommand(arguments.toArray(String[]::new)).output().strip();
    assertThat(id).matches("r\\d+");
    return id;
  }

  /** Runs the command of problem {@code key} that has {@code part}, as a user would paste it. */
  void runSuggestedCommand(String key, String part) {
    String command =
        browser.listTexts(selectProblem(key) + " dd code").stream()
            .filter(text -> text.contains(part))
            .findFirst()
            .orElseThrow();
    String script =
        """
        directory=$1
        program=("${@:2}")
        schemalog() { "${program[@]}" "$@" --cluster "$directory"; }
        """;
    List<String> shell =
        new ArrayList<>(
            List.of(
                "bash", "-c", script + command, "bash", cluster.getDirectory().path().toString()));
    shell.addAll(JavaCommand.createSchemalogCommand());
    CommandResult.run(shell).requireSuccess();
  }

  static String selectProblem(String key) {
    return ".problem[data-key^='" + key + "']";
  }
}
