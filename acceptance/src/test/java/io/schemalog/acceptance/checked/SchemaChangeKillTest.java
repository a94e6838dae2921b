package io.schemalog.acceptance.checked;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.workload.dataset.SchemaChangeKind;
import io.schemalog.workload.dataset.Table;
import io.schemalog.workload.faults.CheckedRun;
import io.schemalog.workload.faults.FaultInjector;
import io.schemalog.workload.faults.SchemaDriver;
import io.schemalog.workload.load.Workload;
import io.schemalog.workload.result.Report;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills the primary at each step of a schema change, under load, and checks the whole history. */
final class SchemaChangeKillTest {
  @TempDir Path directory;

  @Test
  void historyHoldsWithKillAtEachStep() throws Exception {
    try (TestCluster cluster =
            TestCluster.start(InjectedFaults.createClassPath(directory, KillPoint.class), 1, 2);
        CheckedRun run = new CheckedRun(cluster.getDirectory(), Workload.MIXED, 300, 1)) {
      AtomicBoolean finished = new AtomicBoolean();
      CompletableFuture<?> reader =
          CompletableFuture.supplyAsync(
              () -> run.readStream("live", run.getStartPositions(), finished::get),
              Thread.ofPlatform()::start);
      Table table = run.getChangingTables().getFirst();
      for (KillPoint.Step step : KillPoint.Step.values()) {
        int round = step.ordinal() + 1;
        NodeName primary = cluster.findPrimary(0);
        ProcessHandle process = cluster.getNodes().findProcess(primary).orElseThrow();
        Files.createFile(directory.resolve(step.name()));
        boolean acknowledged =
            new SchemaDriver(run)
                .applyToShard(
                    round, 0, SchemaChangeKind.EXPAND_REORDER.buildStatement(table, round));
        TestCluster.waitUntil(primary + " halts after " + step, () -> !process.isAlive());
        assertThat(acknowledged)
            .as("the router completes a change whose primary halts after %s", step)
            .isTrue();
        cluster.getNodes().start(primary);
        new FaultInjector(cluster.getNodes(), run).waitUntilServing(primary);
      }
      finished.set(true);
      reader.join();

      Report report = run.finish(false);
      StringWriter text = new StringWriter();
      report.print(new PrintWriter(text));
      assertThat(report.hasViolations()).as(text.toString()).isFalse();
      assertThat(cluster.queryRows("orders", "SHOW COLUMNS FROM " + table.name()))
          .filteredOn(column -> column.startsWith("extra_"))
          .hasSize(KillPoint.Step.values().length);
    }
  }
}
