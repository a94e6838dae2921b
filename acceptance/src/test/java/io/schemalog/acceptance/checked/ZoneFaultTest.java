package io.schemalog.acceptance.checked;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import org.junit.jupiter.api.Test;

/** One fault of a zone under the harness, which is longer than the run's nominal duration. */
final class ZoneFaultTest {
  @Test
  void cutLinkBetweenTwoZonesCostsNoShard() {
    CommandResult result =
        CommandResult.runSchemalog(
            "bench",
            "faults",
            "--duration=5s",
            "--shards=3",
            "--rate=200",
            "--seed=1",
            "--concurrent-faults=1",
            "--kinds=CUT_ZONE_LINK");

    assertThat(result.exitStatus()).as(result.errors() + result.output()).isZero();
    assertThat(result.output()).containsPattern("without a write during CUT_ZONE_LINK +6 ");
  }
}
