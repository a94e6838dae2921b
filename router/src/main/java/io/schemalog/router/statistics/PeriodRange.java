package io.schemalog.router.statistics;

import io.schemalog.protocol.statistics.Execution;
import io.schemalog.protocol.statistics.Failures;
import io.schemalog.protocol.statistics.StatementQuery;
import io.schemalog.protocol.statistics.StatementReport;
import io.schemalog.protocol.statistics.Summary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Answers {@code query} from the {@code periods} that cover its window. It sums only the shapes and
 * tables that are among the highest in some period, since summing all takes 200 ms.
 */
record PeriodRange(List<Period> periods, long windowMillis, StatementQuery query) {
  /** Each period offers this many times the query's limit. */
  private static final int CANDIDATE_FACTOR = 4;

  private static final int MAX_CACHED_QUERY_COUNT = 8;

  StatementReport createReport(List<Execution> running, long droppedCount) {
    String table = query.table();
    List<Summary> totals =
        table == null
            ? periods.stream().map(period -> summarize(period.total)).toList()
            : periods.stream()
                .flatMap(period -> listEntries(period).stream())
                .map(this::summarize)
                .toList();
    return new StatementReport(
        windowMillis,
        Summary.sum(0, "", List.of(), totals),
        query.limit() == 0 ? List.of() : selectTables(),
        query.limit() == 0 ? List.of() : selectShapes(),
        Failures.merge(
            periods.stream()
                .flatMap(Period::streamFailures)
                .filter(failures -> table == null || failures.tables().contains(table))
                .toList(),
            StatementReport.MAX_FAILURE_COUNT),
        query.limit() == 0 ? List.of() : selectSlow(),
        StatementReport.selectLongest(running.stream(), query),
        droppedCount);
  }

  private Collection<Period.Entry> listEntries(Period period) {
    String name = query.table();
    if (name == null) {
      return period.getEntries();
    }
    Period.Table table = period.findTable(Period.Table.computeId(name));
    return table == null ? List.of() : table.entries();
  }

  private List<Summary> selectShapes() {
    Set<Long> ids = new HashSet<>(query.requiredIds());
    if (ids.isEmpty()) {
      for (Period period : periods) {
        ids.addAll(
            getCandidates(
                period,
                "shapes",
                () ->
                    selectHighest(
                            listEntries(period), entry -> query.order().getKey(summarize(entry)))
                        .stream()
                        .map(entry -> entry.digest.id())
                        .toList()));
      }
    }
    List<Summary> parts = new ArrayList<>();
    for (Period period : periods) {
      ids.stream()
          .flatMap(id -> Stream.ofNullable(period.findEntry(id)))
          .forEach(entry -> parts.add(summarize(entry)));
    }
    return StatementReport.selectSummaries(parts.stream(), query);
  }

  private List<Summary> selectTables() {
    Set<Long> ids = new HashSet<>(query.requiredIds());
    if (query.table() != null) {
      ids.add(Period.Table.computeId(query.table()));
    } else if (ids.isEmpty()) {
      for (Period period : periods) {
        ids.addAll(
            getCandidates(
                period,
                "tables",
                () ->
                    selectHighest(period.getTables(), this::computeKey).stream()
                        .map(Period.Table::id)
                        .toList()));
      }
    }
    List<Summary> parts = new ArrayList<>();
    for (Period period : periods) {
      ids.stream()
          .flatMap(id -> Stream.ofNullable(period.findTable(id)))
          .forEach(table -> parts.add(summarize(table)));
    }
    return StatementReport.selectSummaries(parts.stream(), query);
  }

  /** An open page repeats its query every few seconds, and only the last period changes. */
  private List<Long> getCandidates(Period period, String kind, Supplier<List<Long>> selector) {
    if (query.table() != null || period.equals(periods.getLast())) {
      return selector.get();
    }
    if (period.cachedCandidates.size() > MAX_CACHED_QUERY_COUNT) {
      period.cachedCandidates.clear();
    }
    return period.cachedCandidates.computeIfAbsent(
        List.of(kind, query.order(), query.limit()), _ -> selector.get());
  }

  private double computeKey(Period.Table table) {
    if (query.order() == StatementQuery.Order.P99) {
      return query.order().getKey(summarize(table));
    }
    double sum = 0;
    for (Period.Entry entry : table.entries()) {
      sum += query.order().getKey(summarize(entry));
    }
    return sum;
  }

  private List<Execution> selectSlow() {
    String table = query.table();
    return StatementReport.selectSlowest(
        periods.stream()
            .flatMap(period -> period.slowest.entrySet().stream())
            .filter(slow -> table == null || slow.getKey().digest.tables().contains(table))
            .map(Map.Entry::getValue),
        query);
  }

  private <T> List<T> selectHighest(Collection<T> items, ToDoubleFunction<T> key) {
    PriorityQueue<Map.Entry<Double, T>> highest =
        new PriorityQueue<>(Comparator.comparingDouble(Map.Entry::getKey));
    double threshold = -1;
    for (T item : items) {
      double value = key.applyAsDouble(item);
      if (value > threshold) {
        highest.add(Map.entry(value, item));
        if (highest.size() > CANDIDATE_FACTOR * query.limit()) {
          threshold = highest.remove().getKey();
        }
      }
    }
    return highest.stream().map(Map.Entry::getValue).toList();
  }

  private Summary summarize(Period.Entry entry) {
    return entry.summarize(windowMillis / 1e3);
  }

  private Summary summarize(Period.Table table) {
    return Summary.sum(
        table.id(),
        table.name(),
        List.of(),
        table.entries().stream().map(this::summarize).toList());
  }
}
