package io.schemalog.workload.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MachineSampleTest {
  @Test
  void readsTheKernelsCounters(@TempDir Path proc) throws IOException {
    Files.writeString(
        proc.resolve("stat"), "cpu  1 2 3 4 5 6 7 8 100 100\ncpu0 1 2 3 4 5 6 7 8 100 100\n");
    Files.writeString(
        Files.createDirectory(proc.resolve("net")).resolve("snmp"),
        "Ip: Forwarding\nIp: 1\nTcp: InSegs OutSegs RetransSegs\nTcp: 10 20 3\n");

    assertThat(MachineSample.read(proc)).isEqualTo(new MachineSample(36, 8, 20, 3));
  }

  @Test
  void reportNamesOnlyMachinesWithHighStealTime() {
    Measurements measurements = new Measurements();
    MachineSample start = new MachineSample(1000, 500, 10, 1);
    new MachineSample(2000, 520, 40, 1).recordIncreaseSince(start, "db1", measurements);
    new MachineSample(2000, 800, 50, 6).recordIncreaseSince(start, "db2", measurements);
    StringWriter report = new StringWriter();
    new Report(measurements).print(new PrintWriter(report));

    assertThat(report.toString()).contains("db2 had 30% CPU steal time").doesNotContain("db1");
    assertThat(measurements.getCounter(MachineSample.SENT_SEGMENTS)).isEqualTo(70);
    assertThat(measurements.getCounter(MachineSample.RETRANSMITTED_SEGMENTS)).isEqualTo(5);
  }
}
