package io.schemalog.acceptance.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The page while a stream reader's process is paused, and after it exits. */
@RequiresTool({ExternalTool.CHROMIUM, ExternalTool.CHROMEDRIVER})
final class ReaderPageTest extends PageFixture {
  private static final String NAME = "<i>led'ger $(false)";

  @Test
  void pausedReaderIsStalledAndExitedReaderStaysListed() throws Exception {
    cluster.execute("orders", "CREATE TABLE entry (id INT PRIMARY KEY)");
    Process reader =
        new ProcessBuilder(cluster.createCommand("stream", "--name", NAME))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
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

  private static void sendSignal(Process process, String signal) {
    CommandResult.run(List.of("bash", "-c", "kill -" + signal + " " + process.pid()))
        .requireSuccess();
  }
}
