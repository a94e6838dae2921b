package io.schemalog.acceptance.checked;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.workload.faults.OnlineChanges;
import io.schemalog.workload.history.FaultKind;
import io.schemalog.workload.load.Workload;
import io.schemalog.workload.result.Metric;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A short form of {@code bench changes}. */
final class OnlineChangesTest {
  @ParameterizedTest
  @CsvSource({"BILLING, STOP_PRIMARY", "MULTI_SHARD, KILL_PRIMARY"})
  void applicationThatFollowsTheManualSeesNoError(Workload workload, FaultKind failover)
      throws Exception {
    assertThat(runChanges(workload, failover, UnaryOperator.identity()))
        .containsPattern("violations +0\n")
        .containsPattern("faults: " + failover + " +1\n")
        .containsPattern("answers checked +[1-9]\\d{3}")
        .doesNotContain(Metric.CLIENT_ERROR_PREFIX);
  }

  @Test
  void detectsAliasOnTheWrongColumn() throws Exception {
    assertThat(
            runChanges(
                Workload.BILLING,
                FaultKind.STOP_PRIMARY,
                script -> script.replace("seller_id", "buyer_id")))
        .containsPattern("WRONG_COLUMN: [1-9]")
        .containsPattern("WRONG_EVENT: [1-9]");
  }

  private static String runChanges(
      Workload workload, FaultKind failover, UnaryOperator<String> renameFilter) throws Exception {
    OnlineChanges.Options options =
        new OnlineChanges.Options(
            workload, 200, Duration.ofSeconds(1), Duration.ofSeconds(3), failover, 1);
    try (TestCluster cluster = TestCluster.start(2, 2)) {
      StringWriter output = new StringWriter();
      new OnlineChanges(cluster.getNodes(), options, renameFilter, _ -> {})
          .run()
          .print(new PrintWriter(output));
      return output.toString();
    }
  }
}
