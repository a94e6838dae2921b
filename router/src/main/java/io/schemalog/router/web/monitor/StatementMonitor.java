package io.schemalog.router.web.monitor;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.protocol.admin.StatisticsClient;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.statistics.Execution;
import io.schemalog.protocol.statistics.StatementQuery;
import io.schemalog.protocol.statistics.StatementReport;
import io.schemalog.protocol.statistics.Summary;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.router.web.monitor.Sampler.Sample;
import io.schemalog.router.web.monitor.Selection.Listing;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks every router for the statistics of its latest statements. Thread-safe. */
public final class StatementMonitor {
  private static final Duration WINDOW = Duration.ofMinutes(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final Duration TABLE_INTERVAL = Duration.ofSeconds(3);

  /** For a list of all tables, every router scans its shapes: 30 ms for 25,000. */
  private static final Duration ALL_TABLES_INTERVAL = Duration.ofSeconds(10);

  private static final int LIST_LENGTH = 50;
  private static final int MAX_CACHED_LISTS = 8;

  /** A {@link Summary} for the page. */
  public record Row(
      String name, long count, double perSecond, long errorCount, long p50Micros, long p99Micros) {
    public static Row of(Summary summary) {
      return new Row(
          summary.name(),
          summary.count(),
          summary.perSecond(),
          summary.errorCount(),
          summary.latency().getQuantileMicros(0.5),
          summary.latency().getQuantileMicros(0.99));
    }
  }

  /** The statements on {@code table}, or on all tables if that is null. */
  public record Lists(
      @Nullable String table,
      StatementQuery.Order order,
      long windowMillis,
      List<NodeName> silentRouters,
      Listing<Row> tables,
      Listing<Row> shapes,
      Listing<Execution> slow,
      Listing<Execution> running) {}

  private final NettyEventLoop loop;
  private final StatisticsClient client;
  private final Cache<StatementQuery, Sampler<StatisticsClient.Statements>> samplers =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_LISTS).build();

  public StatementMonitor(NettyEventLoop loop) {
    this.loop = loop;
    this.client = new StatisticsClient(loop);
  }

  /** Returns a report with only the total and the failures. Blocks. */
  public StatementReport readTotals() {
    return readStatements(new StatementQuery(WINDOW, null, StatementQuery.Order.TIME, 0)).report();
  }

  /** Blocks for at most {@link Sampler#MAX_WAIT}. */
  public Sample<Lists> sampleLists(Selection selection) {
    StatementQuery query =
        new StatementQuery(WINDOW, selection.table(), selection.order(), LIST_LENGTH);
    return samplers
        .get(
            query,
            _ ->
                new Sampler<>(
                    () -> readStatements(query),
                    query.table() == null ? ALL_TABLES_INTERVAL : TABLE_INTERVAL,
                    System::nanoTime))
        .getSample()
        .map(statements -> {
          StatementReport report = statements.report();
          return new Lists(
              query.table(),
              query.order(),
              report.windowMillis(),
              statements.silentRouters(),
              selection.createListing(
                  "busy-tables", report.tables().stream().map(Row::of).toList()),
              selection.createListing("shapes", report.statements().stream().map(Row::of).toList()),
              selection.createListing("slow", report.slow()),
              selection.createListing("running", report.running()));
        });
  }

  private StatisticsClient.Statements readStatements(StatementQuery query) {
    List<NodeName> routers =
        loop.getDirectory().config().routers().stream().map(NodeConfig::name).toList();
    StatisticsClient.Statements statements = client.fetchStatements(routers, query, TIMEOUT);
    if (statements.silentRouters().size() == routers.size()) {
      throw new IllegalStateException("no router answers");
    }
    return statements;
  }
}
