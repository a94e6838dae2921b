package io.schemalog.protocol.admin;

import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.protocol.statistics.ShardTraffic;
import io.schemalog.protocol.statistics.StatementQuery;
import io.schemalog.protocol.statistics.StatementReport;
import io.schemalog.protocol.statistics.Summary;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sums the statistics of several routers. Every method blocks. Thread-safe. */
public final class StatisticsClient {
  /** The sum of the routers that answered, and the {@code silentRouters} that did not. */
  public record Statements(StatementReport report, List<NodeName> silentRouters) {}

  private final RpcClient<RouterRequest, RouterResponse> rpc;

  public StatisticsClient(EventLoop loop) {
    rpc = new RpcClient<>(loop, RouterRequest.PROTOCOL);
  }

  /**
   * Lists the summaries that are highest on some router. A router that may have left one of them
   * out is asked again, so that their counts are complete.
   */
  public Statements fetchStatements(
      Collection<NodeName> routers, StatementQuery query, Duration timeout) {
    Map<NodeName, StatementReport> reports = fetchReports(routers, query, timeout);
    if (reports.size() > 1
        && query.limit() > 0
        && reports.values().stream()
            .anyMatch(report ->
                Math.max(report.tables().size(), report.statements().size()) == query.limit())) {
      Set<Long> ids =
          reports.values().stream()
              .flatMap(
                  report -> Stream.concat(report.tables().stream(), report.statements().stream()))
              .map(Summary::id)
              .collect(Collectors.toSet());
      StatementQuery complete =
          new StatementQuery(query.window(), query.table(), query.order(), query.limit(), ids);
      reports = fetchReports(reports.keySet(), complete, timeout);
    }
    Set<NodeName> answering = reports.keySet();
    return new Statements(
        StatementReport.merge(reports.values(), query),
        routers.stream().filter(router -> !answering.contains(router)).toList());
  }

  private Map<NodeName, StatementReport> fetchReports(
      Collection<NodeName> routers, StatementQuery query, Duration timeout) {
    Map<NodeName, StatementReport> reports = new TreeMap<>();
    rpc.callAll(routers, new RouterRequest.GetStatements(query), timeout)
        .forEach((router, response) -> {
          if (response instanceof RouterResponse.Statements(StatementReport report)) {
            reports.put(router, report);
          }
        });
    return reports;
  }

  /** Returns the sum of the {@code routers} that answer within {@code timeout}. */
  public List<ShardTraffic> fetchTraffic(
      Collection<NodeName> routers, RouterRequest.GetShardTraffic request, Duration timeout) {
    List<ShardTraffic> sums =
        Stream.generate(ShardTraffic::new).limit(request.agesMillis().size() - 1).toList();
    for (RouterResponse response : rpc.callAll(routers, request, timeout).values()) {
      if (response instanceof RouterResponse.Traffic(List<ShardTraffic> intervals)) {
        for (int index = 0; index < sums.size(); index++) {
          sums.get(index).addAll(intervals.get(index));
        }
      }
    }
    return sums;
  }
}
