package io.schemalog.router.web;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.admin.ReaderSurvey;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.control.ReaderProgress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Classifies stream readers by comparing successive surveys. */
final class ReaderMonitor {
  /**
   * A reader is stalled once it has left events this old unpolled, and has not moved for as long.
   */
  static final long STALL_MILLIS = 5_000;

  static final long LAGGING_MILLIS = 30_000;

  /** From worst to best. */
  enum ReaderState {
    /** Connected, but its process is paused or its consumer does not poll. */
    STALLED,
    EXITED,
    LAGGING,
    READING
  }

  /**
   * One reader. Sets of shards are in the notation of {@link ShardRanges}, and may be empty.
   *
   * @param since null unless it is stalled or has exited
   * @param lagMillis the largest of the shards that answered
   * @param unpassedChanges the shards by the first schema change that it has not passed there
   */
  record Reader(
      String name,
      ReaderState state,
      @Nullable Since since,
      long lagMillis,
      String shards,
      String disconnectedShards,
      String atRiskShards,
      String prunedShards,
      Map<String, String> unpassedChanges) {}

  /** The readers, worst first. Nothing is known about them on {@code unknownShards}. */
  record Readers(List<Reader> readers, List<Integer> unknownShards) {}

  private record Subscription(String reader, int shard) {}

  private final StateTimes<Subscription, Long> indexTimes = new StateTimes<>();

  Readers classifyReaders(ReaderSurvey survey, long nowMillis) {
    Map<Subscription, Long> laggingIndexes = new HashMap<>();
    for (ReaderSurvey.Reader reader : survey.readers()) {
      reader
          .shards()
          .forEach((shard, progress) -> {
            if (progress.lagMillis() > 0) {
              laggingIndexes.put(new Subscription(reader.name(), shard), progress.record().index());
            }
          });
    }
    Map<Subscription, Since> times = indexTimes.observeStates(laggingIndexes, nowMillis);
    return new Readers(
        survey.readers().stream()
            .map(reader -> classifyReader(reader, times, nowMillis))
            .sorted(Comparator.comparing(Reader::state))
            .toList(),
        survey.unknownShards());
  }

  private static Reader classifyReader(
      ReaderSurvey.Reader reader, Map<Subscription, Since> indexTimes, long nowMillis) {
    long lagMillis = reader.getMaxLagMillis();
    ReaderState state = lagMillis >= LAGGING_MILLIS ? ReaderState.LAGGING : ReaderState.READING;
    Since since = null;
    if (!reader.isConnected()) {
      state = ReaderState.EXITED;
      since = new Since(reader.getLastSeenMillis(), true);
    } else {
      Since lastProgress = findLastProgress(reader, indexTimes);
      if (lastProgress != null && nowMillis - lastProgress.timeMillis() >= STALL_MILLIS) {
        state = ReaderState.STALLED;
        since = lastProgress;
      }
    }
    Map<String, String> unpassedChanges = new LinkedHashMap<>();
    reader
        .getUnpassedChanges()
        .forEach((change, shards) -> unpassedChanges.put(change, ShardRanges.format(shards)));
    return new Reader(
        reader.name(),
        state,
        since,
        lagMillis,
        formatShards(reader, _ -> true),
        formatShards(reader, progress -> !progress.record().isConnected()),
        ShardRanges.format(reader.listShards(ReaderProgress.Retention.AT_RISK)),
        ShardRanges.format(reader.listShards(ReaderProgress.Retention.PRUNED)),
        unpassedChanges);
  }

  /** Returns when the reader last advanced on a shard where it lags, or null if it lags on none. */
  private static @Nullable Since findLastProgress(
      ReaderSurvey.Reader reader, Map<Subscription, Since> indexTimes) {
    return reader.shards().entrySet().stream()
        .filter(entry ->
            entry.getValue().record().isConnected() && entry.getValue().lagMillis() >= STALL_MILLIS)
        .map(entry ->
            requireNonNull(indexTimes.get(new Subscription(reader.name(), entry.getKey()))))
        .max(Comparator.comparingLong(Since::timeMillis))
        .orElse(null);
  }

  private static String formatShards(ReaderSurvey.Reader reader, Predicate<ReaderProgress> filter) {
    return ShardRanges.format(
        reader.shards().entrySet().stream()
            .filter(entry -> filter.test(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList());
  }
}
