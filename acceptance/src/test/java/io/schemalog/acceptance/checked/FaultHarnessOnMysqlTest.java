package io.schemalog.acceptance.checked;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import org.junit.jupiter.api.Test;

/** A short run of the fault harness on MySQL, with failovers that only confirmations survive. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class FaultHarnessOnMysqlTest {
  @Test
  void historyHoldsWhileDeposedPrimariesKeepRunning() {
    CommandResult result =
        CommandResult.runSchemalog(
            "bench",
            "faults",
            "--mysql",
            "--duration=15s",
            "--shards=2",
            "--rate=100",
            "--seed=1",
            "--kinds=MYSQL_DEPOSE_PRIMARY");
    assertThat(result.exitStatus()).as(result.errors() + result.output()).isZero();
    assertThat(result.output())
        .containsPattern("faults: MYSQL_DEPOSE_PRIMARY +[1-9]")
        .containsPattern("operations checked for linearizability +[1-9]");
  }

  @Test
  void faultOfMysqlIsRefusedOnStandIns() {
    CommandResult result = CommandResult.runSchemalog("bench", "faults", "--kinds=MYSQL_FAILOVER");
    assertThat(result.exitStatus()).isEqualTo(2);
    assertThat(result.errors()).contains("--kinds MYSQL_FAILOVER needs --mysql");
  }
}
