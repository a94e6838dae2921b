package io.schemalog.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.workload.monitor.MetricScraper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Counts the exits and elections of a one-shard cluster, except those that its restarts cause. */
final class ShardMonitor {
  static final List<NodeName> SERVERS = NodeName.serversOf(0);

  private final TestCluster cluster;
  private final MetricScraper scraper;
  private long expectedTerm;

  ShardMonitor(TestCluster cluster) {
    this.cluster = cluster;
    this.scraper = new MetricScraper(cluster.getDirectory());
    waitUntilRecovered();
    expectedTerm = getHighestTerm();
  }

  List<NodeName> findExitedNodes() {
    return cluster.getDirectory().config().nodes().stream()
        .map(NodeConfig::name)
        .filter(node -> cluster.getNodes().findProcess(node).isEmpty())
        .toList();
  }

  /** Returns each exited node with the last lines of its log. */
  List<String> describeExits() {
    return findExitedNodes().stream().map(node -> node + ": " + readLogTail(node)).toList();
  }

  /** Returns each server with the last lines of its log. */
  List<String> describeServers() {
    return SERVERS.stream().map(node -> node + ": " + readLogTail(node) + "\n").toList();
  }

  /** Returns the nodes' gauges of reserved memory and unanswered requests that are not zero. */
  List<String> listNonEmptyBudgets() {
    List<String> samples = new ArrayList<>();
    for (NodeConfig node : cluster.getDirectory().config().nodes()) {
      List<String> gauges =
          scraper
              .readLines(node.name(), "/metrics")
              .filter(line ->
                  line.matches("schemalog_\\w+_(working_bytes|snapshot_bytes|pending_requests) .*"))
              .toList();
      assertThat(gauges).as("gauges of %s", node.name()).isNotEmpty();
      gauges.stream()
          .filter(line -> !line.matches(".* 0(\\.0)?"))
          .forEach(line -> samples.add(node.name() + ": " + line));
    }
    return samples;
  }

  /** Returns the number of terms that have begun since the primary was last restarted. */
  long countElections() {
    return Math.max(0, getHighestTerm() - expectedTerm);
  }

  /** Restarts {@code servers}, and returns once the whole shard has recovered or a node exits. */
  void restartServers(List<NodeName> servers, boolean graceful) {
    long electionCount = countElections();
    boolean includesPrimary = servers.contains(cluster.findPrimary(0));
    servers.forEach(graceful ? cluster.getNodes()::stop : cluster.getNodes()::kill);
    servers.forEach(cluster.getNodes()::start);
    waitUntilRecovered();
    if (includesPrimary) {
      expectedTerm = getHighestTerm() - electionCount;
    }
  }

  private String readLogTail(NodeName node) {
    try {
      List<String> lines = Files.readAllLines(cluster.getNodes().getLogFile(node));
      return String.join("\n", lines.subList(Math.max(0, lines.size() - 5), lines.size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void waitUntilRecovered() {
    TestCluster.waitUntil(
        "all servers have recovered",
        () -> {
          List<ServerRole> roles =
              getStatuses().stream().map(ControlResponse.Status::role).toList();
          return !findExitedNodes().isEmpty()
              || (roles.size() == SERVERS.size()
                  && roles.contains(ServerRole.PRIMARY)
                  && !roles.contains(ServerRole.RECOVERING));
        });
  }

  private long getHighestTerm() {
    return getStatuses().stream().mapToLong(ControlResponse.Status::term).max().orElse(0);
  }

  private Collection<ControlResponse.Status> getStatuses() {
    return cluster.getControl().getStatuses(SERVERS).values();
  }
}
