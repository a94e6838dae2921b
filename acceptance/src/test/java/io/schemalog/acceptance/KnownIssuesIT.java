package io.schemalog.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.FreePorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Runs the scripts of the README's known issues, each of which is expected to fail. */
final class KnownIssuesIT {
  private static final Path HOME = Path.of(System.getProperty("schemalog.home"));
  private static final Path SCRIPTS = HOME.resolve("acceptance/known-issues");
  private static final String FILTER = System.getProperty("knownIssues", "");
  private static final int BUG_STATUS = 1;
  private static final int PORTS_PER_SCRIPT = 250;
  private static final ThreadLocal<Integer> BASE_PORT =
      ThreadLocal.withInitial(() -> FreePorts.reservePorts(PORTS_PER_SCRIPT));

  /** The build's output in the layout of the release archive, which the scripts expect. */
  @TempDir private static Path installation;

  @BeforeAll
  static void createInstallation() {
    assumeFalse(
        FILTER.isEmpty() && System.getProperty("test") != null, "-Dtest selects other tests");
    FileTrees.copy(HOME.resolve("bin"), installation.resolve("bin"));
    FileTrees.copy(HOME.resolve("cli/target/lib"), installation.resolve("lib"));
    FileTrees.copy(HOME.resolve("kafka/target/plugins"), installation.resolve("plugins"));
  }

  @Test
  void readmeListsExactlyTheIssuesOfTheScripts() throws IOException {
    assertThat(
            Files.readAllLines(HOME.resolve("README.md")).stream()
                .dropWhile(line -> !line.equals("## Known issues"))
                .filter(line -> line.startsWith("- "))
                .map(line -> line.substring(2)))
        .containsExactlyInAnyOrderElementsOf(
            KnownIssue.readAll(SCRIPTS).stream().map(KnownIssue::issue).distinct().toList());
  }

  @TestFactory
  @Execution(ExecutionMode.CONCURRENT)
  Stream<DynamicTest> scriptFailsForTheStatedReason() throws IOException {

    return KnownIssue.readAll(SCRIPTS).stream()
        .filter(issue -> issue.toString().contains(FILTER))
        .map(issue -> DynamicTest.dynamicTest(issue.toString(), () -> assertFails(issue)));
  }

  private static void assertFails(KnownIssue issue) throws IOException, InterruptedException {
    issue.requireTools();
    Path log = HOME.resolve("acceptance/target/known-issues/" + issue + ".log");
    Files.createDirectories(log.getParent());
    int status = runScript(issue.script(), log);
    String output = new String(Files.readAllBytes(log), UTF_8);
    System.out.println(issue + " exited with " + status);
    // Python also exits with 1 after an uncaught exception.
    boolean showsBug =
        status == BUG_STATUS && !output.contains("Traceback (most recent call last)");
    assumeFalse(issue.isRacy() && !showsBug, () -> issue + " missed its race; see " + log);
    assertThat(status)
        .as("status of %s, where 0 means that it is fixed:%n%s", issue, output)
        .isEqualTo(BUG_STATUS);
    assertThat(output).as("output of %s", issue).containsPattern(issue.failure());
  }

  private static int runScript(Path script, Path log) throws IOException, InterruptedException {
    // SIGINT lets the script stop its cluster.
    ProcessBuilder builder =
        new ProcessBuilder(
            "timeout",
            "--signal=INT",
            "--kill-after=1m",
            "8m",
            "python3",
            "-B",
            script.toString(),
            installation.resolve("bin/schemalog").toString(),
            BASE_PORT.get().toString());
    Map<String, String> environment = builder.environment();
    environment.put("KAFKA_LIB", HOME.resolve("kafka/test-runtime/target/lib").toString());
    environment.put("PATH", System.getProperty("java.home") + "/bin:" + environment.get("PATH"));
    return builder
        .redirectInput(new File("/dev/null"))
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start()
        .waitFor();
  }
}
