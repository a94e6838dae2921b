package io.schemalog.acceptance.checked;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A short run of the fault harness, from a fresh seed, which a failure's message includes. */
final class FaultHarnessTest {
  @Test
  void historyHoldsUnderRandomFaults() {
    assertHistoryHolds();
  }

  @Test
  void historyHoldsUnderPartitions() {
    assertHistoryHolds(
        "--kinds", "PARTITION_PRIMARY,PARTITION_ROUTER,PARTITION_READERS,PARTITION_RANDOM_LINKS");
  }

  @Test
  void historyHoldsWhenServersArePacked() {
    assertHistoryHolds(
        4,
        "--set",
        "servers_per_process=4",
        "--set",
        "server_threads=2",
        "--kinds",
        "STOP_PRIMARY,KILL_PRIMARY,EMPTY_DISK,PARTITION_PRIMARY,KILL_PROCESS,PAUSE_PRIMARY");
  }

  private static void assertHistoryHolds(String... options) {
    assertHistoryHolds(2, options);
  }

  private static void assertHistoryHolds(int shardCount, String... options) {
    Stream<String> command =
        Stream.of(
            "bench",
            "faults",
            "--duration",
            "15s",
            "--shards",
            Integer.toString(shardCount),
            "--rate",
            "300");
    CommandResult result =
        CommandResult.runSchemalog(
            Stream.concat(command, Stream.of(options)).toArray(String[]::new));
    assertThat(result.exitStatus()).as(result.errors() + result.output()).isZero();
    assertThat(result.output())
        .containsPattern("\nfaults +[1-9]")
        .containsPattern("operations checked for linearizability +[1-9]");
  }
}
