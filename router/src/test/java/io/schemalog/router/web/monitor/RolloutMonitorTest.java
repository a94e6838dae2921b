package io.schemalog.router.web.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.admin.RolloutStatus;
import io.schemalog.protocol.admin.ShardProgress;
import io.schemalog.rollout.RolloutReport;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RolloutMonitorTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Duplicate entry 'alice' for key 'customer.email'",
        "Duplicate entry 'x' for key 'y'\nalice' for key 'customer.email'",
        "line 2: Incorrect integer value: 'alice' for column 'email'",
        "Invalid utf8mb4 character string: 'alice'",
        "MySQL error 1062: Duplicate entry 'alice' for key 'customer.email'",
        "MySQL error 3854: Cannot convert string 'alice' from binary to utf8mb4",
        "MySQL error 1526: Table has no partition for value alice"
      })
  void summaryHasNoRowValue(String error) {
    assertThat(summarizeFailure(error)).doesNotContain("alice").contains(error.substring(0, 15));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Data too long for column 'email'",
        "MySQL error 1406: Data too long for column 'email' at row 1"
      })
  void summaryKeepsAnErrorWithoutValues(String error) {
    assertThat(summarizeFailure(error)).contains(error);
  }

  private static String summarizeFailure(String error) {
    List<ShardProgress> shards =
        List.of(new ShardProgress(0, ShardProgress.State.FAILED, 0, null, error));
    Rollout rollout =
        new Rollout("r1", "ALTER", RolloutStatus.FAILED, true, "router0", 1, shards, null);
    return RolloutMonitor.summarizeRollout(
            new RolloutReport(rollout, null, "failed", "shard 0: " + error, List.of(), false))
        .toString();
  }
}
