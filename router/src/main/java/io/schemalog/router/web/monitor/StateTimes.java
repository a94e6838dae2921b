package io.schemalog.router.web.monitor;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Remembers since when each key has had its state, across periodic observations. Thread-safe. */
final class StateTimes<K, V> {
  /** After a longer gap, a state may have changed and changed back unobserved. */
  static final Duration MAX_GAP = Duration.ofSeconds(30);

  private Map<K, V> states = Map.of();
  private Map<K, Since> times = Map.of();
  private long observedMillis;

  /** Replaces all states with {@code newStates}, and returns since when each of them has held. */
  Map<K, Since> observeStates(Map<K, V> newStates, long nowMillis) {
    return observeStates(newStates, false, nowMillis);
  }

  /** With {@code isPartial}, a key that {@code newStates} lacks is unknown, and keeps its time. */
  synchronized Map<K, Since> observeStates(Map<K, V> newStates, boolean isPartial, long nowMillis) {
    boolean isContinuous = nowMillis - observedMillis <= MAX_GAP.toMillis();
    boolean keepsOthers = isPartial && isContinuous;
    Map<K, Since> newTimes = new HashMap<>(keepsOthers ? times : Map.of());
    newStates.forEach((key, state) ->
        newTimes.put(
            key,
            isContinuous && state.equals(states.get(key))
                ? Objects.requireNonNull(times.get(key))
                : new Since(nowMillis, isContinuous)));
    states = new HashMap<>(keepsOthers ? states : Map.of());
    states.putAll(newStates);
    times = newTimes;
    observedMillis = nowMillis;
    return newTimes;
  }
}
