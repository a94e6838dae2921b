package io.schemalog.router.web;

import static io.schemalog.router.web.monitor.Problem.formatCount;
import static io.schemalog.router.web.monitor.Problem.formatShards;
import static java.util.Objects.requireNonNull;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.ShardRanges;
import io.schemalog.router.web.monitor.Problem;
import io.schemalog.router.web.monitor.Problem.Severity;
import io.schemalog.router.web.monitor.Problem.Step;
import io.schemalog.router.web.monitor.RouterMonitor.Router;
import io.schemalog.router.web.monitor.RouterMonitor.RouterState;
import io.schemalog.router.web.monitor.ShardMonitor;
import io.schemalog.router.web.monitor.ShardMonitor.Server;
import io.schemalog.router.web.monitor.ShardMonitor.ServerState;
import io.schemalog.router.web.monitor.ShardMonitor.Shard;
import io.schemalog.router.web.monitor.Since;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Finds the problems of shards, servers and routers, as router {@code observer} sees them. */
record NodeProblems(ClusterConfig config, NodeName observer) {
  private static final int MAX_NAMED_NODES = 6;
  private static final Step CHECK_STATUS =
      Step.of(
          "If a process runs but does not answer, find its id, and check its machine and log",
          "status");

  List<Problem> findShardProblems(List<Shard> shards) {
    List<Problem> problems = new ArrayList<>();
    List<Shard> unavailable = shards.stream().filter(shard -> !shard.hasPrimary()).toList();
    if (!unavailable.isEmpty()) {
      problems.add(describeUnavailable(unavailable, shards));
    }
    List<Shard> available = shards.stream().filter(Shard::hasPrimary).toList();
    List<Shard> outdated = available.stream().filter(shard -> shard.currentView() == null).toList();
    if (!outdated.isEmpty()) {
      problems.add(
          new Problem(
              "outdated-views",
              Severity.WARNING,
              observer + " has no current schema of " + formatRanges(outdated),
              null,
              List.of(
                  "Their primaries send heartbeats, but have not confirmed this router's view in the last 10 s."),
              List.of(Step.of("Ask the servers directly", "status")),
              Map.of()));
    }
    List<Server> down = listServers(available, server -> server.state() == ServerState.DOWN);
    if (!down.isEmpty()) {
      problems.add(
          describeServers(
              "down",
              formatCount(down.size(), "server is", "servers are") + " down",
              down,
              "A shard with a server down keeps serving, but stops if it loses another.",
              listStartSteps(down.stream().map(Server::name).toList())));
    }
    List<Server> recovering =
        listServers(available, server -> server.state() == ServerState.RECOVERING);
    if (!recovering.isEmpty()) {
      problems.add(
          describeServers(
              "recovering",
              formatCount(recovering.size(), "server is", "servers are") + " recovering",
              recovering,
              "A server votes and answers only once it has caught up. Stop no other server of its shard.",
              List.of(Step.of("Follow the applied positions", "status"))));
    }
    List<Server> lagging =
        listServers(available, server -> server.lagsBy(ShardMonitor.LAGGING_MILLIS));
    if (!lagging.isEmpty()) {
      problems.add(describeLagging(lagging));
    }
    return problems;
  }

  List<Problem> findRouterProblems(List<Router> routers, boolean areAllShardsAvailable) {
    List<Problem> problems = new ArrayList<>();
    List<Router> down =
        routers.stream().filter(router -> router.state() == RouterState.DOWN).toList();
    if (!down.isEmpty()) {
      List<NodeName> names = down.stream().map(Router::name).toList();
      problems.add(
          new Problem(
              "routers-down",
              Severity.WARNING,
              formatCount(down.size(), "router is", "routers are") + " down: " + formatNames(names),
              Since.findLatest(down.stream().map(Router::since)),
              List.of("Clients must connect to another router."),
              listStartSteps(names),
              Map.of()));
    }
    List<Router> degraded =
        routers.stream()
            .filter(
                router -> router.state() == RouterState.DEGRADED && !router.name().equals(observer))
            .toList();
    // While a shard is down, every router is degraded for the same reason.
    if (!degraded.isEmpty() && areAllShardsAvailable) {
      problems.add(
          new Problem(
              "routers-degraded",
              Severity.WARNING,
              formatCount(degraded.size(), "router does", "routers do") + " not reach every shard",
              Since.findLatest(degraded.stream().map(Router::since)),
              degraded.stream().map(router -> router.name() + ": " + router.problem()).toList(),
              List.of(Step.of("Check the network from their machines", "status")),
              Map.of()));
    }
    return problems;
  }

  private Problem describeUnavailable(List<Shard> unavailable, List<Shard> shards) {
    List<NodeName> down =
        listServers(unavailable, server -> server.state() == ServerState.DOWN).stream()
            .map(Server::name)
            .toList();
    List<String> details = new ArrayList<>();
    details.add(
        "No primary on "
            + formatRanges(unavailable)
            + (config.findMysql() == null
                ? ": writes and primary reads fail there, and rollouts wait."
                : ": history, streams and rollouts wait there. MySQL does not depend on these servers."));
    if (down.size() == config.servers().size()) {
      details.add(
          observer
              + " reaches no server. Either all are down, or this router is disconnected: compare with another router's page.");
    } else if (down.isEmpty()) {
      details.add(
          "All their servers answer. They are electing a primary, or waiting for each other to recover.");
    } else {
      details.add("Down: " + formatNames(down) + ".");
    }
    return new Problem(
        "unavailable-shards",
        Severity.CRITICAL,
        unavailable.size()
            + " of "
            + formatCount(shards.size(), "shard", "shards")
            + (config.findMysql() == null ? " cannot serve" : " cannot follow MySQL"),
        Since.findLatest(unavailable.stream().map(Shard::since)),
        details,
        down.isEmpty() ? List.of(Step.of("Follow the roles", "status")) : listStartSteps(down),
        Map.of("shard", Integer.toString(unavailable.getFirst().number())));
  }

  private static Problem describeServers(
      String key, String title, List<Server> servers, String detail, List<Step> steps) {
    return new Problem(
        "servers-" + key,
        Severity.WARNING,
        title + ": " + formatNames(servers.stream().map(Server::name).toList()),
        Since.findLatest(servers.stream().map(Server::since)),
        List.of(detail),
        steps,
        Map.of());
  }

  private static Problem describeLagging(List<Server> lagging) {
    Server slowest =
        lagging.stream()
            .max(Comparator.comparingLong(server -> requireNonNull(server.lagMillis())))
            .orElseThrow();
    return new Problem(
        "servers-lagging",
        Severity.WARNING,
        formatCount(lagging.size(), "replica lags", "replicas lag")
            + ": "
            + formatNames(lagging.stream().map(Server::name).toList()),
        Since.findLatest(lagging.stream().map(server -> requireNonNull(server.laggingSince()))),
        List.of(
            "The largest lag is "
                + requireNonNull(slowest.lagMillis()) / 1000
                + " s, on "
                + slowest.name()
                + "."),
        List.of(
            Step.of("Follow the applied positions", "status"),
            Step.of(
                "If it has an apply delay that is not intended",
                "replica",
                "delay",
                slowest.name().toString(),
                "0s")),
        Map.of("shard", Integer.toString(slowest.name().shard())));
  }

  /** Gives one command for each machine. */
  private List<Step> listStartSteps(List<NodeName> nodes) {
    Map<String, List<NodeName>> nodesByHost =
        nodes.stream()
            .collect(
                Collectors.groupingBy(
                    node -> config.getNode(node).address().host(),
                    LinkedHashMap::new,
                    Collectors.toList()));
    List<Step> steps = new ArrayList<>();
    nodesByHost.forEach((host, hosted) ->
        steps.add(
            hosted.size() == 1
                ? Step.of("Start it, on " + host, "cluster", "start", hosted.getFirst().toString())
                : Step.of(
                    "Start every stopped node, on " + host, "cluster", "up", "--host", host)));
    steps.add(CHECK_STATUS);
    return steps;
  }

  private static List<Server> listServers(List<Shard> shards, Predicate<Server> filter) {
    return shards.stream().flatMap(shard -> shard.servers().stream()).filter(filter).toList();
  }

  private static String formatRanges(List<Shard> shards) {
    return formatShards(ShardRanges.format(shards.stream().map(Shard::number).toList()));
  }

  /** The page's lists of servers and routers have the names that this omits. */
  private static String formatNames(List<NodeName> nodes) {
    String names =
        nodes.stream()
            .limit(MAX_NAMED_NODES)
            .map(NodeName::toString)
            .collect(Collectors.joining(", "));
    return nodes.size() <= MAX_NAMED_NODES
        ? names
        : names + " and " + (nodes.size() - MAX_NAMED_NODES) + " more, listed below";
  }
}
