package io.schemalog.router.web.monitor;

import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.admin.ReaderSurvey;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.control.ReaderProgress;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Classifies stream readers by comparing successive surveys. Used by one thread at a time. */
public final class ReaderMonitor {
  /**
   * A reader is stalled once it has left events this old unpolled, and has not moved for as long.
   */
  static final long STALL_MILLIS = 5_000;

  static final long LAGGING_MILLIS = 30_000;

  /** From worst to best. */
  public enum ReaderState {
    /** Connected, but its process is paused or its consumer does not poll. */
    STALLED,
    EXITED,
    LAGGING,
    READING
  }

  /**
   * One reader. Sets of shards are in the notation of {@link ShardRanges}, and may be empty.
   *
   * @param since null if it is reading
   * @param lagMillis the largest of the shards that answered
   * @param unpassedChanges the shards by the first schema change that it has not passed there
   */
  public record Reader(
      String name,
      ReaderState state,
      @Nullable Since since,
      long lagMillis,
      String shards,
      String disconnectedShards,
      String atRiskShards,
      String prunedShards,
      Map<String, String> unpassedChanges) {}

  /**
   * The readers, worst first. Nothing is known about them on {@code unknownShards}.
   *
   * @param isSettled false if only a further survey can tell whether a reader is stalled
   */
  public record Readers(List<Reader> readers, List<Integer> unknownShards, boolean isSettled) {}

  /**
   * What the surveys have shown of one reader.
   *
   * @param shards its last known progress on each shard
   * @param activeMillis when it was first surveyed, or last seen to have taken waiting events
   * @param isAfterGap whether no survey came shortly before the one at {@code activeMillis}
   */
  private record Observation(
      Map<Integer, ReaderProgress> shards,
      long activeMillis,
      boolean hasProgressed,
      boolean isAfterGap) {}

  private final Map<String, Observation> observations = new HashMap<>();
  private final Map<String, Since> stallTimes = new HashMap<>();
  private final StateTimes<String, Boolean> lagTimes = new StateTimes<>();

  private final long maxGapMillis;
  private long lastSurveyMillis;

  public ReaderMonitor(Duration surveyInterval) {
    maxGapMillis = 2 * surveyInterval.toMillis();
  }

  public Readers classifyReaders(ReaderSurvey survey, long nowMillis) {
    boolean isPartial = !survey.unknownShards().isEmpty();
    if (!isPartial) {
      observations
          .keySet()
          .retainAll(survey.readers().stream().map(ReaderSurvey.Reader::name).toList());
      stallTimes.keySet().retainAll(observations.keySet());
    }
    Map<String, Boolean> lagging = new HashMap<>();
    for (ReaderSurvey.Reader reader : survey.readers()) {
      observations.put(reader.name(), observeReader(reader, survey.unknownShards(), nowMillis));
      if (reader.getMaxLagMillis() >= LAGGING_MILLIS) {
        lagging.put(reader.name(), true);
      }
    }
    Map<String, Since> times = lagTimes.observeStates(lagging, isPartial, nowMillis);
    lastSurveyMillis = nowMillis;
    return new Readers(
        survey.readers().stream()
            .map(reader -> classifyReader(reader, times.get(reader.name()), nowMillis))
            .sorted(Comparator.comparing(Reader::state))
            .toList(),
        survey.unknownShards(),
        survey.readers().stream().allMatch(reader -> isSettled(reader, nowMillis)));
  }

  private boolean isSettled(ReaderSurvey.Reader reader, long nowMillis) {
    Observation observation = requireNonNull(observations.get(reader.name()));
    return getWaitMillis(reader) < STALL_MILLIS
        || !observation.isAfterGap()
        || nowMillis - observation.activeMillis() >= STALL_MILLIS;
  }

  private static long getWaitMillis(ReaderSurvey.Reader reader) {
    return reader.shards().values().stream()
        .filter(progress -> progress.record().isConnected())
        .mapToLong(ReaderProgress::lagMillis)
        .max()
        .orElse(0);
  }

  /** An index also advances on a shard with nothing to take, which is no sign of progress. */
  private Observation observeReader(
      ReaderSurvey.Reader reader, List<Integer> unknownShards, long nowMillis) {
    Observation last =
        observations.getOrDefault(reader.name(), new Observation(Map.of(), nowMillis, false, true));
    Map<Integer, ReaderProgress> shards = new HashMap<>(last.shards());
    shards.keySet().retainAll(unknownShards);
    shards.putAll(reader.shards());
    boolean hasProgressed =
        reader.shards().entrySet().stream()
            .anyMatch(entry -> {
              ReaderProgress before = last.shards().get(entry.getKey());
              return before != null
                  && before.lagMillis() > 0
                  && before.record().index() != entry.getValue().record().index();
            });
    return new Observation(
        shards,
        hasProgressed ? nowMillis : last.activeMillis(),
        hasProgressed || last.hasProgressed(),
        hasProgressed ? nowMillis - lastSurveyMillis > maxGapMillis : last.isAfterGap());
  }

  private Reader classifyReader(
      ReaderSurvey.Reader reader, @Nullable Since laggingSince, long nowMillis) {
    long lagMillis = reader.getMaxLagMillis();
    Observation observation = requireNonNull(observations.get(reader.name()));
    long waitMillis = getWaitMillis(reader);
    ReaderState state = lagMillis >= LAGGING_MILLIS ? ReaderState.LAGGING : ReaderState.READING;
    Since since = state == ReaderState.LAGGING ? laggingSince : null;
    Since earlierStall = stallTimes.get(reader.name());
    if (!reader.isConnected()) {
      state = ReaderState.EXITED;
      since = new Since(reader.getLastSeenMillis(), true);
    } else if (waitMillis >= STALL_MILLIS
        && nowMillis - observation.activeMillis() >= STALL_MILLIS) {
      state = ReaderState.STALLED;
      long progressMillis = observation.hasProgressed() ? observation.activeMillis() : 0;
      // The shard of the oldest waiting event may have stopped answering.
      since =
          earlierStall != null && earlierStall.timeMillis() >= progressMillis
              ? earlierStall
              : new Since(
                  Math.max(progressMillis, nowMillis - waitMillis),
                  !observation.isAfterGap() || progressMillis <= nowMillis - waitMillis);
      stallTimes.put(reader.name(), since);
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

  private static String formatShards(ReaderSurvey.Reader reader, Predicate<ReaderProgress> filter) {
    return ShardRanges.format(
        reader.shards().entrySet().stream()
            .filter(entry -> filter.test(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList());
  }
}
