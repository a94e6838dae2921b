package io.schemalog.cli.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.JsonOutput;
import io.schemalog.cli.ReaderOutput;
import io.schemalog.cli.TextTable;
import io.schemalog.cli.schema.RolloutOutput;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.protocol.admin.ClusterSurvey;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.ReaderSurvey;
import io.schemalog.protocol.admin.RolloutClient;
import io.schemalog.protocol.admin.RouterResponse;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.rollout.MysqlDrift;
import io.schemalog.rollout.RolloutReport;
import io.schemalog.rollout.RolloutReporter;
import io.schemalog.sql.drift.TableDrift;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code status}: nodes, roles, lag, and the tables that differ between shards. */
@Command(
    name = "status",
    description = "Shows nodes, roles, lag, readers, and which tables differ between shards.",
    footer = "%nExample:%n  schemalog status --json")
public final class StatusCommand implements Runnable {
  private static final Duration ROLLOUT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MYSQL_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_NAMES_SHOWN = 20;

  @Mixin private ClusterOption cluster = new ClusterOption();
  @Mixin private JsonOutput json = new JsonOutput();

  @Override
  public void run() {
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      ClusterConfig config = loop.getDirectory().config();
      Future<Map<NodeName, RouterResponse.Status>> routers =
          CompletableFuture.supplyAsync(
              () ->
                  new RolloutClient(loop, config)
                      .getRouterStatuses(config.routers().stream().map(NodeConfig::name).toList()),
              Thread::startVirtualThread);
      ControlClient control = new ControlClient(loop);
      Future<ReaderSurvey> readerSurvey =
          CompletableFuture.supplyAsync(
              () -> ReaderSurvey.collect(control, config), Thread::startVirtualThread);
      ClusterSurvey survey = ClusterSurvey.collect(control, config);
      ReaderSurvey readers = Futures.await(readerSurvey);
      List<RolloutReport> rollouts = findOpenRollouts(control, survey);
      ObjectNode status = describeCluster(loop, Futures.await(routers), survey);
      List<String> differingTables = listDifferingTables(control, config, survey);
      differingTables.forEach(status.putArray("differing_tables")::add);
      Map<Integer, SourceStatus> sources = SourceOutput.collectStatuses(control, config);
      if (json.isEnabled()) {
        SourceOutput.addJson(status, config, sources);
        status.set("readers", ReaderOutput.toJson(readers));
        status.set("open_rollouts", rollouts == null ? null : RolloutOutput.toJson(rollouts));
        System.out.println(status);
      } else {
        printNodes(status);
        printPageAddress(status, config);
        SourceOutput.printStatuses(config, sources);
        printReaders(readers);
        if (rollouts == null) {
          System.out.println("\nOpen rollouts: unknown, since no primary of shard 0 answers.");
        } else {
          RolloutOutput.printOpenRollouts(rollouts);
        }
        printDifferences(differingTables, survey);
      }
    }
  }

  /** Returns null unless shard 0, which stores them, has a primary that answers. */
  private static @Nullable List<RolloutReport> findOpenRollouts(
      ControlClient control, ClusterSurvey survey) {
    boolean hasPrimary =
        NodeName.serversOf(0).stream()
            .map(survey.statuses()::get)
            .anyMatch(status -> status != null && status.role() == ServerRole.PRIMARY);
    if (!hasPrimary) {
      return null;
    }
    CompletableFuture<List<RolloutReport>> reports =
        CompletableFuture.supplyAsync(
            () -> RolloutReporter.listReports(control), Thread::startVirtualThread);
    return Futures.awaitCompletion(reports, ROLLOUT_TIMEOUT)
        ? Futures.await(reports).stream().filter(RolloutReport::needsAttention).toList()
        : null;
  }

  private static ObjectNode describeCluster(
      NettyEventLoop loop,
      Map<NodeName, RouterResponse.Status> routerStatuses,
      ClusterSurvey survey) {
    ClusterDirectory directory = loop.getDirectory();
    LocalCluster local = new LocalCluster(directory);
    // A paused node does not answer, but its process is still of interest.
    Function<NodeName, @Nullable Long> findLocalPid =
        node -> local.findProcess(node).map(ProcessHandle::pid).orElse(null);
    ObjectNode root = JsonOutput.createObject();
    ArrayNode routers = root.putArray("routers");
    for (NodeConfig router : directory.config().routers()) {
      RouterResponse.Status status = routerStatuses.get(router.name());
      describeNode(routers, router, loop)
          .put(
              "pid",
              status == null ? findLocalPid.apply(router.name()) : Long.valueOf(status.processId()))
          .put("up", status != null)
          .put("problem", status == null ? null : status.problem());
    }
    ArrayNode servers = root.putArray("servers");
    for (NodeConfig server : directory.config().servers()) {
      ControlResponse.Status status = survey.statuses().get(server.name());
      ObjectNode node =
          describeNode(servers, server, loop)
              .put("shard", server.name().shard())
              .put("data_directory", directory.getDataDirectory(server.name()).toString());
      if (status == null) {
        node.put("role", "down")
            .put("pid", findLocalPid.apply(server.name()))
            .putNull("applied_position")
            .putNull("lag_seconds");
      } else {
        node.put("role", status.role().name().toLowerCase(Locale.ROOT))
            .put("pid", status.processId())
            .put("applied_position", status.appliedPosition().toString())
            .put("lag_seconds", status.lagMillis() / 1000.0)
            .put("schema_position", status.schemaPosition().toString())
            .put("oldest_position", status.oldestPosition().toString())
            .put("table_count", status.tableCount())
            .put("log_bytes", status.logBytes());
      }
    }

    return root;
  }

  private static ObjectNode describeNode(ArrayNode nodes, NodeConfig listed, NettyEventLoop loop) {
    NodeConfig node = loop.getDirectory().locateNode(listed.name());
    return nodes
        .addObject()
        .put("name", node.name().toString())
        .put("address", node.address().toString())
        .put("http_address", node.httpAddress().toString())
        .put("connection_error", loop.findConnectionError(node.name()));
  }

  private static void printNodes(ObjectNode status) {
    TextTable table = new TextTable("NODE", "ADDRESS", "STATE", "PID", "APPLIED", "LAG", "TABLES");
    status
        .get("routers")
        .forEach(router ->
            table.addRow(
                router.get("name").asText(),
                router.get("address").asText(),
                !router.get("up").asBoolean()
                    ? "down"
                    : router.hasNonNull("problem") ? "degraded" : "up",
                router.get("pid").asText(""),
                "",
                "",
                ""));
    status
        .get("servers")
        .forEach(server ->
            table.addRow(
                server.get("name").asText(),
                server.get("address").asText(),
                server.get("role").asText(),
                server.get("pid").asText(""),
                server.get("applied_position").asText(""),
                server.hasNonNull("lag_seconds") ? server.get("lag_seconds").asText() + "s" : "",
                server.path("table_count").asText("")));
    table.print();
    List<String> downNodes =
        status.findParents("address").stream()
            .filter(node ->
                node.path("role").asText().equals("down") || !node.path("up").asBoolean(true))
            .map(node -> node.get("name").asText())
            .toList();
    if (!downNodes.isEmpty()) {
      System.out.println("\n" + downNodes.size() + " node(s) are down: " + formatNames(downNodes));
    }
    status.findParents("connection_error").stream()
        .filter(node -> node.hasNonNull("connection_error"))
        .collect(
            Collectors.groupingBy(
                node -> node.get("connection_error").asText(), TreeMap::new, Collectors.toList()))
        .forEach((error, nodes) ->
            System.out.printf(
                "%nCannot connect to %s%s, which may be running: %s%n",
                nodes.getFirst().get("name").asText(),
                nodes.size() == 1 ? "" : " (and " + (nodes.size() - 1) + " more)",
                error));
  }

  private static void printPageAddress(ObjectNode status, ClusterConfig config) {
    status
        .get("routers")
        .valueStream()
        .filter(router -> router.get("up").asBoolean())
        .findFirst()
        .ifPresent(router ->
            System.out.printf(
                "%nStatus page: %s://%s/%n",
                config.usesTls() ? "https" : "http", router.get("http_address").asText()));
  }

  private static String formatNames(List<String> names) {
    return String.join(", ", names.subList(0, Math.min(names.size(), MAX_NAMES_SHOWN)))
        + (names.size() > MAX_NAMES_SHOWN ? ", ..." : "");
  }

  private static void printReaders(ReaderSurvey survey) {
    if (!survey.readers().isEmpty()) {
      System.out.println(
          "\nStream readers:\n  " + String.join("\n  ", ReaderOutput.formatSurvey(survey)));
    }
  }

  /** Omits the tables that MySQL shows as equal, if it answers in time. */
  private static List<String> listDifferingTables(
      ControlClient control, ClusterConfig config, ClusterSurvey survey) {
    List<String> tables =
        TableDrift.listDifferingTables(survey.tablesByShard().values()).stream()
            .filter(table -> config.getPlacement().findHomeShard(table) < 0)
            .toList();
    if (config.findMysql() == null) {
      return tables;
    }
    List<TableDrift> drifts =
        tables.stream()
            .map(table -> TableDrift.compareShards(table, survey.tablesByShard(), Map::get))
            .toList();
    Set<String> equalTables =
        CompletableFuture.supplyAsync(
                () -> MysqlDrift.create(control).findEqualTables(drifts),
                Thread::startVirtualThread)
            .orTimeout(MYSQL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionally(_ -> Set.of())
            .join();
    return tables.stream().filter(table -> !equalTables.contains(table)).toList();
  }

  private static void printDifferences(List<String> tables, ClusterSurvey survey) {
    if (!tables.isEmpty()) {
      System.out.println(
          "\n"
              + tables.size()
              + " table(s) differ between shards; see 'schema diff': "
              + formatNames(tables));
    } else if (!survey.tablesByShard().isEmpty()) {
      System.out.println(
          "\nAll " + survey.tablesByShard().size() + " shards that answer have the same tables.");
    }
  }
}
