package io.schemalog.workload.monitor;

import io.schemalog.monitoring.CpuTicks;
import io.schemalog.workload.result.Measurements;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The kernel's cumulative counters that tell a slow machine or network from a slow node. */
record MachineSample(
    long totalTicks, long stolenTicks, long sentSegments, long retransmittedSegments) {
  static final String SENT_SEGMENTS = "machines: TCP segments sent";
  static final String RETRANSMITTED_SEGMENTS = "machines: TCP segments retransmitted";

  private static final int MAX_STOLEN_PERCENT = 10;

  static MachineSample read(Path procDirectory) {
    CpuTicks ticks = CpuTicks.read(procDirectory, _ -> true);
    List<List<String>> tcp = readRows(procDirectory.resolve("net/snmp"), "Tcp:");
    return new MachineSample(
        ticks.total(),
        ticks.stolen(),
        Long.parseLong(tcp.getLast().get(tcp.getFirst().indexOf("OutSegs"))),
        Long.parseLong(tcp.getLast().get(tcp.getFirst().indexOf("RetransSegs"))));
  }

  void recordIncreaseSince(MachineSample earlier, String host, Measurements target) {
    target.addToCounter(SENT_SEGMENTS, sentSegments - earlier.sentSegments);
    target.addToCounter(
        RETRANSMITTED_SEGMENTS, retransmittedSegments - earlier.retransmittedSegments);
    long stolenPercent =
        100 * (stolenTicks - earlier.stolenTicks) / Math.max(1, totalTicks - earlier.totalTicks);
    if (stolenPercent > MAX_STOLEN_PERCENT) {
      target.addWarning(host + " had " + stolenPercent + "% CPU steal time");
    }
  }

  private static List<List<String>> readRows(Path file, String label) {
    try {
      return Files.readAllLines(file).stream()
          .map(line -> List.of(line.split(" +", -1)))
          .filter(fields -> fields.getFirst().equals(label))
          .toList();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
