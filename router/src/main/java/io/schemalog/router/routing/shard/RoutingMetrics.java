package io.schemalog.router.routing.shard;

import static java.util.Objects.requireNonNull;

import io.schemalog.monitoring.LatencyHistogram;
import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.plan.PlanKind;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;

/** Counters that all the query loops of a router share. Thread-safe. */
public final class RoutingMetrics {
  /** Why a statement was sent to a server again. */
  public enum Retry {
    ROUTER_BEHIND,
    SERVER_BEHIND,
    NOT_PRIMARY,
    ATTEMPT_LOST,

    REPLICA_SLOW,
    PRIMARY_SLOW,
    PRIMARY_STALLED,
    DATAGRAM_LOST
  }

  private final Map<PlanKind, LatencyHistogram> queries =
      createAll(PlanKind.class, LatencyHistogram::new);
  private final Map<Retry, LongAdder> retries = createAll(Retry.class, LongAdder::new);

  public void register(MetricRegistry registry) {
    registry.addCounter(
        "router_queries",
        "Queries finished.",
        "kind",
        () -> mapByLabel(queries, LatencyHistogram::getCount));
    registry.addHistogram(
        "router_query_duration_seconds",
        "Time from routing a query to its outcome.",
        "kind",
        mapByLabel(queries, histogram -> histogram));
    registry.addCounter(
        "router_query_seconds",
        "Time from routing queries to their outcomes.",
        () -> queries.values().stream().mapToDouble(LatencyHistogram::getSumSeconds).sum());
    registry.addCounter(
        "router_retries",
        "Attempts repeated inside the router.",
        "reason",
        () -> mapByLabel(retries, LongAdder::sum));
  }

  public void countQuery(PlanKind kind, long nanos) {
    requireNonNull(queries.get(kind)).recordNanos(nanos);
  }

  public void countRetry(Retry reason) {
    requireNonNull(retries.get(reason)).increment();
  }

  private static <E extends Enum<E>, V> Map<E, V> createAll(Class<E> type, Supplier<V> factory) {
    Map<E, V> values = new EnumMap<>(type);
    EnumSet.allOf(type).forEach(key -> values.put(key, factory.get()));
    return values;
  }

  private static <V, R> Map<String, R> mapByLabel(
      Map<? extends Enum<?>, V> values, Function<V, R> mapper) {
    Map<String, R> results = new TreeMap<>();
    values.forEach(
        (key, value) -> results.put(key.name().toLowerCase(Locale.ROOT), mapper.apply(value)));
    return results;
  }
}
