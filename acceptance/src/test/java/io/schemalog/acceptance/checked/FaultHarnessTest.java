package io.schemalog.acceptance.checked;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import org.junit.jupiter.api.Test;

/** A short run of the fault harness, from a fresh seed, which a failure's message includes. */
final class FaultHarnessTest {
  @Test
  void historyHoldsUnderRandomFaults() {
    CommandResult result =
        CommandResult.runSchemalog(
            "bench", "faults", "--duration", "15s", "--shards", "2", "--rate", "300");
    assertThat(result.exitStatus()).as(result.errors() + result.output()).isZero();
    assertThat(result.output())
        .containsPattern("\nfaults +[1-9]")
        .containsPattern("operations checked for linearizability +[1-9]");
  }
}
