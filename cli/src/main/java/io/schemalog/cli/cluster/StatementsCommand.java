package io.schemalog.cli.cluster;

import static io.schemalog.protocol.statistics.LatencyDistribution.formatMicros;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.JsonOutput;
import io.schemalog.cli.TextTable;
import io.schemalog.cli.Times;
import io.schemalog.protocol.admin.StatisticsClient;
import io.schemalog.protocol.cluster.Durations;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.protocol.statistics.ErrorCause;
import io.schemalog.protocol.statistics.Execution;
import io.schemalog.protocol.statistics.Failures;
import io.schemalog.protocol.statistics.StatementQuery;
import io.schemalog.protocol.statistics.StatementReport;
import io.schemalog.protocol.statistics.Summary;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code statements}. */
@Command(
    name = "statements",
    description = "Shows the rate, errors and latency of tables and statements on all routers.",
    footer = "%nExample:%n  schemalog statements --table invoice --sort p99")
public final class StatementsCommand implements Runnable {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  @Mixin private ClusterOption cluster = new ClusterOption();
  @Mixin private JsonOutput json = new JsonOutput();

  @Option(names = "--table", paramLabel = "NAME", description = "Only statements on this table.")
  private @Nullable String table;

  @Option(
      names = "--since",
      paramLabel = "DURATION",
      description = "How far back to count, up to 15m; up to a minute is added (default: 5m).")
  private Duration window = Duration.ofMinutes(5);

  @Option(
      names = "--sort",
      paramLabel = "KEY",
      description = "time (the total, and the default), count, errors or p99.")
  private StatementQuery.Order order = StatementQuery.Order.TIME;

  @Option(names = "--limit", paramLabel = "N", description = "Rows of each list (default: 20).")
  private int limit = 20;

  @Override
  public void run() {
    if (limit < 1 || limit > StatementQuery.MAX_LIMIT) {
      throw new IllegalArgumentException(
          "--limit must be 1 to " + StatementQuery.MAX_LIMIT + ": " + limit);
    }
    if (window.compareTo(StatementQuery.MAX_WINDOW) > 0) {
      throw new IllegalArgumentException(
          "--since must be at most %s, for which routers keep statistics: %s"
              .formatted(Durations.format(StatementQuery.MAX_WINDOW), Durations.format(window)));
    }
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      List<NodeName> routers =
          loop.getDirectory().config().routers().stream().map(NodeConfig::name).toList();
      StatisticsClient.Statements statements =
          new StatisticsClient(loop)
              .fetchStatements(routers, new StatementQuery(window, table, order, limit), TIMEOUT);
      if (statements.silentRouters().size() == routers.size()) {
        throw new CommandException(ExitStatus.FAILURE, "no router answers; see 'schemalog status'");
      }
      if (json.isEnabled()) {
        System.out.println(toJson(statements));
      } else {
        printReport(statements.report());
      }
      statements
          .silentRouters()
          .forEach(router -> System.err.println(router + " does not answer, and is not counted"));
      if (statements.report().droppedCount() > 0) {
        System.err.println(
            "overloaded routers have not counted "
                + statements.report().droppedCount()
                + " statements since they started");
      }
    }
  }

  private void printReport(StatementReport report) {
    System.out.printf(
        Locale.ROOT,
        "%,d statements%s in the last %d s, of which %,d failed%n",
        report.total().count(),
        table == null ? "" : " on " + table,
        report.windowMillis() / 1000,
        report.total().errorCount());
    printSummaries("TABLE", report.tables());
    printSummaries("STATEMENT", report.statements());
    if (!report.failures().isEmpty()) {
      System.out.println("\nErrors:");
      TextTable failures =
          new TextTable("COUNT", "ERROR", "TABLES", "SHARDS", "LATEST", "CLIENT", "STATEMENT");
      for (Failures group : listFailures(report)) {
        failures.addRow(
            group.count(),
            ErrorCause.describeError(group.getErrorNumber()),
            group.tables().isEmpty() ? "-" : String.join(",", group.tables()),
            group.shards().isEmpty() ? "-" : ShardRanges.format(group.listShards()),
            Times.format(group.latest().getEndMillis()),
            group.latest().client(),
            group.latest().statement());
      }
      failures.print();
    }
    printExecutions("Slow (the slowest execution of each statement)", report.slow());
    printExecutions("Running", report.running());
  }

  private List<Failures> listFailures(StatementReport report) {
    return report.failures().stream().limit(limit).toList();
  }

  private static void printSummaries(String subject, List<Summary> summaries) {
    if (summaries.isEmpty()) {
      return;
    }
    System.out.println();
    TextTable rows = new TextTable("COUNT", "PER SECOND", "ERRORS", "P50", "P99", "TIME", subject);
    for (Summary summary : summaries) {
      rows.addRow(
          summary.count(),
          String.format(Locale.ROOT, "%.1f", summary.perSecond()),
          summary.errorCount(),
          formatMicros(summary.latency().getQuantileMicros(0.5)),
          formatMicros(summary.latency().getQuantileMicros(0.99)),
          formatMicros(summary.totalMicros()),
          summary.name());
    }
    rows.print();
  }

  private static void printExecutions(String title, List<Execution> executions) {
    if (executions.isEmpty()) {
      return;
    }
    System.out.println("\n" + title + ":");
    TextTable rows =
        new TextTable("TIME", "STARTED", "SHARD", "ROUTER", "CONNECTION", "CLIENT", "STATEMENT");
    for (Execution execution : executions) {
      rows.addRow(
          formatMicros(execution.durationMicros()),
          Times.format(execution.startMillis()),
          execution.shard() == Execution.NO_SHARD ? "-" : execution.shard(),
          execution.router(),
          execution.connectionId(),
          execution.client(),
          execution.statement());
    }
    rows.print();
  }

  private ObjectNode toJson(StatisticsClient.Statements statements) {
    StatementReport report = statements.report();
    ObjectNode root =
        JsonOutput.createObject()
            .put("window_seconds", report.windowMillis() / 1e3)
            .put("dropped_count", report.droppedCount());
    ArrayNode silent = root.putArray("silent_routers");
    statements.silentRouters().forEach(router -> silent.add(router.toString()));
    putCounts(root.putObject("total"), report.total());
    ArrayNode tables = root.putArray("tables");
    report.tables().forEach(each -> putCounts(tables.addObject().put("table", each.name()), each));
    ArrayNode shapes = root.putArray("statements");
    for (Summary summary : report.statements()) {
      ObjectNode shape = shapes.addObject().put("statement", summary.name());
      summary.tables().forEach(shape.putArray("tables")::add);
      putCounts(shape, summary);
    }
    ArrayNode errors = root.putArray("errors");
    for (Failures group : listFailures(report)) {
      ObjectNode error =
          errors
              .addObject()
              .put("number", group.getErrorNumber())
              .put("error", ErrorCause.getErrorName(group.getErrorNumber()))
              .put("count", group.count());
      group.tables().forEach(error.putArray("tables")::add);
      group.listShards().forEach(error.putArray("shards")::add);
      putExecution(error.putObject("latest"), group.latest());
    }
    ArrayNode slow = root.putArray("slow");
    report.slow().forEach(execution -> putExecution(slow.addObject(), execution));
    ArrayNode running = root.putArray("running");
    report.running().forEach(execution -> putExecution(running.addObject(), execution));
    return root;
  }

  private static void putCounts(ObjectNode node, Summary summary) {
    node.put("count", summary.count())
        .put("per_second", summary.perSecond())
        .put("error_count", summary.errorCount())
        .put("p50_millis", summary.latency().getQuantileMicros(0.5) / 1e3)
        .put("p99_millis", summary.latency().getQuantileMicros(0.99) / 1e3)
        .put("total_millis", summary.totalMicros() / 1e3);
  }

  private static void putExecution(ObjectNode node, Execution execution) {
    node.put("statement", execution.statement())
        .put("started", Times.format(execution.startMillis()))
        .put("duration_millis", execution.durationMicros() / 1e3)
        .put("shard", execution.shard() == Execution.NO_SHARD ? null : execution.shard())
        .put("error_number", execution.errorNumber() == 0 ? null : execution.errorNumber())
        .put("router", execution.router())
        .put("connection_id", execution.connectionId())
        .put("client", execution.client());
  }
}
