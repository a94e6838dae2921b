package io.schemalog.acceptance.recovery;

import static io.schemalog.acceptance.TestCluster.waitUntil;
import static io.schemalog.acceptance.recovery.TestMachines.HOSTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Times that the shard's clock has skipped or repeated are refused, and all others are found. */
@RequiresTool(ExternalTool.FAKETIME)
final class CorrectedClockTest {
  private static final String SHOW_COMMAND = "schema show --table item --shard 0 --at ";
  private static final String STREAM_COMMAND = "stream --until now --from ";

  private TestMachines machines;

  @BeforeEach
  void createTable(@TempDir Path root) throws Exception {
    machines = new TestMachines(root);
    setClockOffsets(HOSTS, Duration.ZERO);
    machines.startAndWait();
    machines.execute("CREATE TABLE item (id INT PRIMARY KEY, old_name INT)");
  }

  @AfterEach
  void killNodes() {
    machines.close();
  }

  @Test
  void timesOfTwoWrongClocksAreRefusedAlsoAfterARestart() throws Exception {
    Instant beforeError = Instant.now();
    machines.execute("INSERT INTO item VALUES (1, 0)");
    // A step makes all times since the shard last read its clock ambiguous, and a lookup reads it.
    runCommand(SHOW_COMMAND + beforeError).requireSuccess();
    setClockOffsets(HOSTS.subList(1, 3), Duration.ofHours(2));
    waitUntilPresentIsRefused(Duration.ZERO);
    Instant duringError = Instant.now();
    machines.execute("INSERT INTO item VALUES (2, 0)");
    setClockOffsets(HOSTS, Duration.ZERO);
    machines.execute("ALTER TABLE item RENAME COLUMN old_name TO new_name");
    Instant afterCorrection = Instant.now();
    machines.execute("INSERT INTO item VALUES (3, 0)");
    machines.killAll();
    machines.startAndWait();

    assertRefused(afterCorrection);
    List<String> positions = assertRefused(duringError);
    assertThat(readRowIds(positions.getFirst())).endsWith(2, 3);
    assertThat(readRowIds(positions.getLast())).isEmpty();
    assertThat(readRowIds("now")).isEmpty();
    assertThat(readRowIds(beforeError)).containsExactly(1, 2, 3);
    assertThat(runCommand(SHOW_COMMAND + beforeError).requireSuccess()).contains("old_name");
  }

  @Test
  void timesOfAStartWithLaterClocksAreRefusedAfterTheirCorrection() throws Exception {
    Instant beforeError = Instant.now();
    machines.execute("INSERT INTO item VALUES (1, 0)");
    machines.killAll();
    setClockOffsets(HOSTS, Duration.ofHours(1));
    machines.startAndWait();
    machines.execute("INSERT INTO item VALUES (2, 0)");
    Instant duringError = Instant.now();
    setClockOffsets(HOSTS, Duration.ZERO);
    waitUntilPresentIsRefused(Duration.ZERO);
    machines.execute("INSERT INTO item VALUES (3, 0)");

    assertRefused(duringError);
    assertRefused(Instant.now());
    assertThat(readRowIds("now")).isEmpty();
    assertThat(readRowIds(beforeError)).containsExactly(1, 2, 3);
  }

  @Test
  void timeBeforeTheShardsCreationIsRefusedOnceTheClocksAreSetBackToIt() throws Exception {
    machines.execute("INSERT INTO item VALUES (1, 0)");
    Duration step = Duration.ofMinutes(-10);
    setClockOffsets(HOSTS, step);
    waitUntilPresentIsRefused(step);
    machines.execute("INSERT INTO item VALUES (2, 0)");

    assertRefused(Instant.now().plus(step));
    assertThat(readRowIds("now")).isEmpty();
  }

  private void waitUntilPresentIsRefused(Duration clockOffset) {
    waitUntil(
        "the shard has noticed the step",
        () ->
            runCommand(SHOW_COMMAND + Instant.now().plus(clockOffset))
                .errors()
                .contains("ambiguous"));
  }

  /** Returns the two positions that the refusal names. */
  private List<String> assertRefused(Instant time) {
    CommandResult shown = runCommand(SHOW_COMMAND + time);
    CommandResult streamed = runCommand(STREAM_COMMAND + time);
    for (CommandResult result : List.of(shown, streamed)) {
      assertThat(result.errors()).contains("is ambiguous: the clock of shard 0 has stepped");
      assertThat(result.exitStatus()).isEqualTo(3);
      assertThat(result.output()).isEmpty();
    }
    List<String> positions = findGroups(" (0:\\d+:\\d+)", streamed.errors());
    assertThat(positions).hasSize(2);
    return positions;
  }

  private List<Integer> readRowIds(Object start) {
    String events = runCommand(STREAM_COMMAND + start).requireSuccess();
    return findGroups("\"after\":\\{\"id\":(\\d+)", events).stream().map(Integer::valueOf).toList();
  }

  private static List<String> findGroups(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(match -> match.group(1)).toList();
  }

  private void setClockOffsets(List<String> hosts, Duration offset) throws IOException {
    for (String host : hosts) {
      machines.setClockOffset(host, offset);
    }
  }

  private CommandResult runCommand(String command) {
    return machines.runCommand(HOSTS.getFirst(), command);
  }
}
