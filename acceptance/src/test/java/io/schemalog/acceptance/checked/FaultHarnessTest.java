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

  private static void assertHistoryHolds(String... options) {
    Stream<String> command =
        Stream.of("bench", "faults", "--duration", "15s", "--shards", "2", "--rate", "300");
    CommandResult result =
        CommandResult.runSchemalog(
            Stream.concat(command, Stream.of(options)).toArray(String[]::new));
    assertThat(result.exitStatus()).as(result.errors() + result.output()).isZero();
    assertThat(result.output())
        .containsPattern("\nfaults +[1-9]")
        .containsPattern("operations checked for linearizability +[1-9]");
  }
}
