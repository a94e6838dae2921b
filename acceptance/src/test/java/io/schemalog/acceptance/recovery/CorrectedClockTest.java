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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches by time in a log whose timestamps are ahead of the corrected clocks. */
@RequiresTool(ExternalTool.FAKETIME)
final class CorrectedClockTest {
  private static final String SHOW_COMMAND = "schema show --table item --shard 0 --at ";

  @Test
  void timesAfterTheCorrectionAreFound(@TempDir Path root) throws Exception {
    try (TestMachines machines = new TestMachines(root)) {
      for (String host : HOSTS.subList(1, 3)) {
        machines.setClockOffset(host, Duration.ofHours(2));
      }
      machines.startAndWait();
      machines.execute("CREATE TABLE item (id INT PRIMARY KEY, old_name INT)");
      for (String host : HOSTS.subList(1, 3)) {
        machines.setClockOffset(host, Duration.ZERO);
      }
      waitUntil(
          "the table is found at the present time",
          () ->
              machines.runCommand(HOSTS.getFirst(), SHOW_COMMAND + Instant.now()).exitStatus()
                  == 0);

      machines.execute("INSERT INTO item VALUES (1, 0)");
      Instant beforeRename = Instant.now();
      assertThat(showTable(machines, beforeRename)).contains("old_name");
      machines.execute("ALTER TABLE item RENAME COLUMN old_name TO new_name");
      assertThat(showTable(machines, beforeRename)).contains("old_name");
      Instant afterRename = Instant.now();
      assertThat(showTable(machines, afterRename)).contains("new_name");
      machines.execute("INSERT INTO item VALUES (2, 0)");

      assertThat(runCommand(machines, "stream --until now --from now")).doesNotContain("\"id\":1");
      assertThat(runCommand(machines, "stream --until now --from " + afterRename).lines())
          .singleElement()
          .asString()
          .contains("\"id\":2");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @RequiresTool({ExternalTool.FAKETIME, ExternalTool.RELEASE_0_4_0})
  void timeThatTheClockShowedTwiceMeansItsFirstOccurrence(boolean restarts, @TempDir Path root)
      throws Exception {
    try (TestMachines machines = new TestMachines(root)) {
      setClockOffsets(machines, Duration.ZERO);
      machines.startAndWait();
      machines.execute("CREATE TABLE item (id INT PRIMARY KEY, old_name INT)");
      Instant start = Instant.now();
      assertThat(showTable(machines, start)).contains("old_name");
      // Imitates an idle period.
      setClockOffsets(machines, Duration.ofMinutes(10));
      machines.execute("INSERT INTO item VALUES (1, 0)");
      if (restarts) {
        machines.killAll();
        machines.startAndWait();
      }

      Duration offset = Duration.between(Instant.now(), start).minusSeconds(2);
      setClockOffsets(machines, offset);
      waitUntil(
          "the clocks have passed the time again",
          () -> Instant.now().plus(offset).isAfter(start.plusSeconds(1)));

      assertThat(runCommand(machines, "stream --until now --from " + start)).contains("\"id\":1");
      machines.usePreviousRelease(HOSTS.getFirst());
      assertThat(runCommand(machines, "stream --until now --from " + start)).contains("\"id\":1");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timeBeforeAnElectionSkipsNothingAfterABackwardStep(boolean restarts, @TempDir Path root)
      throws Exception {
    try (TestMachines machines = new TestMachines(root)) {
      machines.startAndWait();
      machines.execute("CREATE TABLE item (id INT PRIMARY KEY, old_name INT)");
      machines.killAll();
      Instant start = Instant.now();
      setClockOffsets(machines, Duration.ofMinutes(10));
      machines.startAndWait();
      machines.execute("INSERT INTO item VALUES (1, 0)");
      machines.execute("ALTER TABLE item RENAME COLUMN old_name TO new_name");
      if (restarts) {
        machines.killAll();
        machines.startAndWait();
      }

      Duration offset = Duration.between(Instant.now(), start).minusSeconds(2);
      setClockOffsets(machines, offset);
      waitUntil(
          "the clocks have passed the time again",
          () -> Instant.now().plus(offset).isAfter(start.plusSeconds(1)));

      assertThat(runCommand(machines, "stream --until now --from " + start)).contains("\"id\":1");
      CommandResult shown = machines.runCommand(HOSTS.getFirst(), SHOW_COMMAND + start);
      assertThat(shown.output() + shown.errors()).containsAnyOf("old_name", "is ambiguous");
      assertThat(shown.exitStatus()).isIn(0, 3);
    }
  }

  private static void setClockOffsets(TestMachines machines, Duration offset) throws IOException {
    for (String host : HOSTS) {
      machines.setClockOffset(host, offset);
    }
  }

  private static String showTable(TestMachines machines, Instant time) {
    return runCommand(machines, SHOW_COMMAND + time);
  }

  private static String runCommand(TestMachines machines, String command) {
    return machines.runCommand(HOSTS.getFirst(), command).requireSuccess();
  }
}
