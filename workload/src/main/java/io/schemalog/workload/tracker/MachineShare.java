package io.schemalog.workload.tracker;

import io.schemalog.protocol.cluster.ClusterDirectory;
import java.time.Duration;
import java.time.Instant;

/**
 * One machine's part in a notification benchmark on several. The machines exchange nothing but
 * tracker messages: each starts step k at {@code start} plus k times {@code stepInterval}.
 *
 * @param cluster a directory from {@code cluster init}, whose nodes are not running
 * @param host this machine's name in the cluster file
 */
public record MachineShare(
    ClusterDirectory cluster, String host, Instant start, Duration stepInterval) {
  public MachineShare {
    if (cluster.config().routers().stream()
        .noneMatch(router -> router.address().host().equals(host))) {
      throw new IllegalArgumentException("the cluster file places no router on host " + host);
    }
  }

  /** Sleeps until {@code step} is due, and returns that time in epoch microseconds. */
  long awaitStep(int step) throws InterruptedException {
    Instant due = start.plus(stepInterval.multipliedBy(step));
    Duration remaining = Duration.between(Instant.now(), due);
    if (remaining.isNegative()) {
      // Exiting would take this machine's servers from all the other machines.
      System.err.println(
          "warning: step "
              + step
              + " starts "
              + -remaining.toMillis()
              + " ms late, which its times include on all machines; use a later --start or a longer --step");
    }
    Thread.sleep(remaining);
    return ProcessGauges.toEpochMicros(due);
  }
}
