package io.schemalog.protocol.statistics;

import static java.util.stream.Collectors.groupingBy;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The answer of one router, or of several, to a {@link StatementQuery}.
 *
 * @param windowMillis the time that it covers, up to now; of several routers, the longest
 * @param slow the slowest execution of each shape that took {@link #MIN_SLOW_MICROS} or longer
 * @param running the unfinished statements, oldest first
 * @param droppedCount statements since the router's start that an overload kept out of all counts
 */
public record StatementReport(
    long windowMillis,
    Summary total,
    List<Summary> tables,
    List<Summary> statements,
    List<Failures> failures,
    List<Execution> slow,
    List<Execution> running,
    long droppedCount) {
  public static final long MIN_SLOW_MICROS = 100_000;

  /** The failures are not cut to the query's limit, since problems are derived from them. */
  public static final int MAX_FAILURE_COUNT = 200;

  /** Returns the sum of several routers' {@code reports}. */
  public static StatementReport merge(Collection<StatementReport> reports, StatementQuery query) {
    return new StatementReport(
        reports.stream().mapToLong(StatementReport::windowMillis).max().orElse(0),
        Summary.sum(0, "", List.of(), reports.stream().map(StatementReport::total).toList()),
        selectSummaries(concatenate(reports, StatementReport::tables), query),
        selectSummaries(concatenate(reports, StatementReport::statements), query),
        Failures.merge(concatenate(reports, StatementReport::failures).toList(), MAX_FAILURE_COUNT),
        selectSlowest(concatenate(reports, StatementReport::slow), query),
        selectLongest(concatenate(reports, StatementReport::running), query),
        reports.stream().mapToLong(StatementReport::droppedCount).sum());
  }

  /** Sums the {@code parts} with equal ids, and returns the sums that {@code query} asks for. */
  public static List<Summary> selectSummaries(Stream<Summary> parts, StatementQuery query) {
    List<Summary> sorted =
        parts.collect(groupingBy(Summary::id)).values().stream()
            .map(Summary::sum)
            .filter(summary -> summary.count() > 0)
            .sorted(query.order().createComparator())
            .toList();
    return query.requiredIds().isEmpty() ? sorted.stream().limit(query.limit()).toList() : sorted;
  }

  /** Like {@link #selectLongest}, with one execution of each shape. */
  public static List<Execution> selectSlowest(Stream<Execution> executions, StatementQuery query) {
    Set<String> seen = new HashSet<>();
    return sortByDuration(executions)
        .filter(execution -> seen.add(execution.statement()))
        .limit(query.limit())
        .toList();
  }

  public static List<Execution> selectLongest(Stream<Execution> executions, StatementQuery query) {
    return sortByDuration(executions).limit(query.limit()).toList();
  }

  private static Stream<Execution> sortByDuration(Stream<Execution> executions) {
    return executions.sorted(Comparator.comparingLong(Execution::durationMicros).reversed());
  }

  private static <T> Stream<T> concatenate(
      Collection<StatementReport> reports, Function<StatementReport, List<T>> part) {
    return reports.stream().map(part).flatMap(List::stream);
  }

  public void encode(ByteWriter writer) {
    writer.writeVarLong(windowMillis);
    total.encode(writer);
    writer.writeList(tables, Summary::encode);
    writer.writeList(statements, Summary::encode);
    writer.writeList(failures, Failures::encode);
    writer.writeList(slow, Execution::encode);
    writer.writeList(running, Execution::encode);
    writer.writeVarLong(droppedCount);
  }

  public static StatementReport decode(ByteReader reader) {
    return new StatementReport(
        reader.readVarLong(),
        Summary.decode(reader),
        reader.readList(Summary::decode),
        reader.readList(Summary::decode),
        reader.readList(Failures::decode),
        reader.readList(Execution::decode),
        reader.readList(Execution::decode),
        reader.readVarLong());
  }
}
