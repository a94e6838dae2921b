package io.schemalog.workload.history;

import io.schemalog.workload.load.ShardViewSample;
import io.schemalog.workload.result.Measurements;
import io.schemalog.workload.result.ViolationKind;
import io.schemalog.workload.result.Violations;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Guarantee 4: a router's view never moves backward, starts from what was saved before the router
 * started, and shows each saved change within 10 s while it is connected.
 */
final class ViewChecker {
  private static final long MAX_STALENESS_NANOS = Duration.ofSeconds(10).toNanos();

  private ViewChecker() {}

  static void check(History history, List<IndexFloor> savedFloors, Measurements target) {
    history.viewSamples.stream()
        .collect(Collectors.groupingBy(sample -> List.of(sample.routerIndex(), sample.shard())))
        .values()
        .forEach(samples ->
            checkSamples(
                samples,
                history,
                savedFloors.get(samples.getFirst().shard()),
                target.getViolations()));
    target.addToCounter("router views checked", history.viewSamples.size());
  }

  private static void checkSamples(
      List<ShardViewSample> samples, History history, IndexFloor saved, Violations violations) {
    IndexFloor savedBeforeStart = new IndexFloor();
    for (Fault fault : history.faults) {
      if ((fault.kind() == FaultKind.KILL_ROUTER || fault.kind() == FaultKind.KILL_ZONE)
          && !fault.node().isServer()
          && fault.node().number() == samples.getFirst().routerIndex()) {
        savedBeforeStart.addObservation(fault.repairNanos(), saved.getIndexAt(fault.repairNanos()));
      }
    }
    ShardViewSample previous = samples.getFirst();
    for (ShardViewSample sample : samples) {
      if (sample.schemaIndex() < previous.schemaIndex()) {
        violations.add(ViolationKind.VIEW_REGRESSION, previous + " was followed by " + sample);
      }
      if (sample.schemaIndex() < savedBeforeStart.getIndexAt(sample.sentNanos())) {
        violations.add(
            ViolationKind.VIEW_REGRESSION,
            sample + " is older than what was saved before the router started");
      }
      long dueNanos = sample.sentNanos() - MAX_STALENESS_NANOS;
      if (sample.connected() && sample.schemaIndex() < saved.getIndexAt(dueNanos)) {
        violations.add(
            ViolationKind.STALE_VIEW,
            sample + " lacks index " + saved.getIndexAt(dueNanos) + ", saved over 10 s earlier");
      }
      previous = sample;
    }
  }
}
