package io.schemalog.workload.result;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Derives how long a schema change took to show on every observed router. The result includes the
 * offset between machines' wall clocks, and the polling interval of a router whose own timestamps
 * are missing.
 */
final class VisibilityDelays {
  private static final Map<String, String> HISTOGRAMS_BY_ORIGIN =
      Map.of(
          SchemaObservation.LOG,
          "schema change, from log entry to all routers",
          SchemaObservation.COMMIT,
          "schema change, from saved to all routers");

  private VisibilityDelays() {}

  static void record(Measurements measurements) {
    measurements.observations.stream()
        .collect(Collectors.groupingBy(SchemaObservation::shard))
        .values()
        .forEach(observations -> recordShard(observations, measurements));
  }

  /** Both times are from the primary's clock, so no offset between machines affects the result. */
  private static void recordRoundTrips(
      Map<Long, Long> commitTimes,
      NavigableMap<Long, Long> acknowledgementTimes,
      Measurements measurements) {
    commitTimes.forEach((index, commitTime) -> {
      Map.Entry<Long, Long> acknowledgement = acknowledgementTimes.ceilingEntry(index);
      if (acknowledgement != null) {
        measurements
            .getHistogram("schema change, from saved to acknowledged by all")
            .recordValue(Math.max(0, acknowledgement.getValue() - commitTime) * 1000);
      }
    });
  }

  private static void recordShard(List<SchemaObservation> observations, Measurements measurements) {
    Map<String, NavigableMap<Long, Long>> timesByRouter = new HashMap<>();
    for (SchemaObservation observation : observations) {
      timesByRouter
          .computeIfAbsent(observation.observer(), _ -> new TreeMap<>())
          .merge(observation.index(), observation.epochMillis(), Math::min);
    }
    NavigableMap<Long, Long> commitTimes = timesByRouter.get(SchemaObservation.COMMIT);
    NavigableMap<Long, Long> acknowledgementTimes =
        timesByRouter.remove(SchemaObservation.ACKNOWLEDGEMENT);
    if (commitTimes != null && acknowledgementTimes != null) {
      recordRoundTrips(commitTimes, acknowledgementTimes, measurements);
    }
    Map<String, NavigableMap<Long, Long>> timesByOrigin = new HashMap<>(timesByRouter);
    timesByOrigin.keySet().retainAll(HISTOGRAMS_BY_ORIGIN.keySet());
    timesByRouter.keySet().removeAll(HISTOGRAMS_BY_ORIGIN.keySet());
    for (long index :
        observations.stream().mapToLong(SchemaObservation::index).distinct().toArray()) {
      // A router's first observation is its state when polling began, not a change.
      long[] times =
          timesByRouter.values().stream()
              .filter(routerTimes -> routerTimes.firstKey() < index)
              .map(routerTimes -> routerTimes.ceilingEntry(index))
              .filter(Objects::nonNull)
              .mapToLong(Map.Entry::getValue)
              .sorted()
              .toArray();
      if (times.length == 0 || times.length < timesByRouter.size()) {
        continue;
      }
      long lastTime = times[times.length - 1];
      if (times.length > 1) {
        measurements
            .getHistogram("schema change, from first router to all routers")
            .recordValue((lastTime - times[0]) * 1000);
      }
      timesByOrigin.forEach((origin, originTimes) -> {
        Long originTime = originTimes.get(index);
        if (originTime != null) {
          measurements
              .getHistogram(Objects.requireNonNull(HISTOGRAMS_BY_ORIGIN.get(origin)))
              .recordValue(Math.max(0, lastTime - originTime) * 1000);
        }
      });
    }
  }
}
