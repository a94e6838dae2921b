package io.schemalog.router.routing;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.plan.PlanKind;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/** Counters that all the query loops of a router share. Thread-safe. */
public final class RoutingMetrics {
  /** Why a statement was sent to a server again. */
  enum Retry {
    ROUTER_BEHIND,
    SERVER_BEHIND,
    NOT_PRIMARY,
    ATTEMPT_LOST,
    WITNESS_FAILED,
    REPLICA_SLOW,
    PRIMARY_SLOW,
    DATAGRAM_LOST
  }

  private final Map<PlanKind, LongAdder> queries = createCounters(PlanKind.class);
  private final Map<Retry, LongAdder> retries = createCounters(Retry.class);
  private final Map<SqlError, LongAdder> errors = createCounters(SqlError.class);
  private final LongAdder queryNanos = new LongAdder();

  public void register(MetricRegistry registry) {
    registry.addCounter("router_queries", "Queries finished.", "kind", () -> listSums(queries));
    registry.addCounter(
        "router_query_seconds",
        "Time from routing queries to their outcomes.",
        () -> queryNanos.sum() / 1e9);
    registry.addCounter(
        "router_retries",
        "Attempts repeated inside the router.",
        "reason",
        () -> listSums(retries));
    registry.addCounter(
        "router_errors", "Queries and commits that failed.", "error", () -> listSums(errors));
  }

  void countQuery(PlanKind kind, long nanos) {
    requireNonNull(queries.get(kind)).increment();
    queryNanos.add(nanos);
  }

  void countRetry(Retry reason) {
    requireNonNull(retries.get(reason)).increment();
  }

  void countError(SqlError error) {
    requireNonNull(errors.get(error)).increment();
  }

  private static <E extends Enum<E>> Map<E, LongAdder> createCounters(Class<E> type) {
    Map<E, LongAdder> counters = new EnumMap<>(type);
    EnumSet.allOf(type).forEach(key -> counters.put(key, new LongAdder()));
    return counters;
  }

  private static Map<String, ? extends Number> listSums(
      Map<? extends Enum<?>, LongAdder> counters) {
    Map<String, Long> sums = new TreeMap<>();
    counters.forEach(
        (key, counter) -> sums.put(key.name().toLowerCase(Locale.ROOT), counter.sum()));
    sums.values().removeIf(sum -> sum == 0);
    return sums;
  }
}
