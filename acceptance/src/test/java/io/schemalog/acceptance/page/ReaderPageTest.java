package io.schemalog.acceptance.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.ShardKeys;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The page while a stream reader's process is paused, and after it exits. */
@RequiresTool({ExternalTool.CHROMIUM, ExternalTool.CHROMEDRIVER})
final class ReaderPageTest extends PageFixture {
  private static final String NAME = "-<i>led'ger $(false)";

  @Test
  void pausedReaderIsStalledAndExitedReaderStaysListed() throws Exception {
    cluster.execute("orders", "CREATE TABLE entry (id INT PRIMARY KEY)");
    Process reader = startReader(NAME);
    try {
      openPage(0, "");
      browser.waitForText("#readers", NAME, "reading", "Reads shards 0-2");

      sendSignal(reader, "STOP");
      cluster.execute("orders", "INSERT INTO entry VALUES (1)");
      browser.waitForText(selectProblem("reader-"), "Reader " + NAME + " is stalled", "since");
      assertThat(browser.getText("#readers")).contains("stalled").doesNotContain("lag 0.0 s");
      assertThat(browser.getText("#summary-readers")).contains("0 of 1");
      assertFitsPhone();

      sendSignal(reader, "CONT");
      browser.waitForText("#readers", "reading");
    } finally {
      reader.destroyForcibly().waitFor();
    }
    String id = runRollout("ALTER TABLE entry ADD amount INT");
    browser.waitForText(
        "#readers", NAME, "exited", "since", "Has not passed " + id + " on shards 0-2");
    assertThat(browser.getText("#verdict")).contains("Reader " + NAME + " has exited");
    assertThat(browser.listTexts("i")).isEmpty();

    runSuggestedCommand("reader-", "reader forget");
    browser.waitForText("#readers", "None is connected or remembered");
  }

  @Test
  void frozenReaderAtOneWritePerSecondStaysStalledSinceItFroze() throws Exception {
    cluster.execute("orders", "CREATE TABLE tick (id INT PRIMARY KEY)");
    Process reader = startReader("frozen");
    try {
      openPage(0, "");
      browser.waitForText("#readers", "frozen", "Reads shards 0-2");
      sendSignal(reader, "STOP");
      Instant frozen = Instant.now().truncatedTo(ChronoUnit.SECONDS);
      String problem = selectProblem("reader-frozen");
      List<String> times = new ArrayList<>();
      // Every 8 s, the writes reach a shard that has been quiet.
      for (int second = 0; second < 32; second++) {
        int shard = Math.min(second / 8, SHARD_COUNT - 1);
        cluster.execute(
            "orders",
            "INSERT INTO tick VALUES (" + ShardKeys.findKeys(SHARD_COUNT, shard, 32)[second] + ")");
        Thread.sleep(1_000);
        String time = browser.getText(problem + " .since").replaceAll(" UTC.*", "");
        if (!time.isEmpty() || !times.isEmpty()) {
          times.add(time);
        }
      }
      assertThat(browser.getText(problem)).contains("is stalled");
      assertThat(times).hasSizeGreaterThan(10).containsOnly(times.getFirst());
      assertThat(IntStream.range(-1, 4).mapToObj(frozen::plusSeconds).map(Instant::toString))
          .anyMatch(time -> times.getFirst().endsWith(time.substring(11, 19)));
    } finally {
      reader.destroyForcibly().waitFor();
    }

    String id = runRollout("ALTER TABLE tick ADD amount INT");
    cluster
        .runCommand(
            "prune",
            "--through",
            String.valueOf(cluster.getRollouts().getRollout(id).shards().getFirst().position()))
        .requireSuccess();
    browser.waitForText(
        selectProblem("reader-frozen"), "has exited", "cannot resume", "--from snapshot");
    assertThat(browser.getText(selectProblem("reader-frozen"))).doesNotContain("it resumes");
    runSuggestedCommand("reader-frozen", "reader forget");
    browser.waitForText("#readers", "None is connected or remembered");
  }

  private Process startReader(String name) throws IOException {
    return new ProcessBuilder(cluster.createCommand("stream", "--name=" + name))
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private static void sendSignal(Process process, String signal) {
    CommandResult.run(List.of("bash", "-c", "kill -" + signal + " " + process.pid()))
        .requireSuccess();
  }
}
