package io.schemalog.cli.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemalog.cli.ClusterOption;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code cluster targets}: the nodes' HTTP addresses, for Prometheus's file-based discovery. */
@Command(
    name = "targets",
    description = "Prints every node as a Prometheus target, with the labels that the alerts use.",
    footer = "%nExample:%n  schemalog cluster targets > /etc/prometheus/schemalog-targets.json")
final class TargetsCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Override
  public void run() {
    ClusterConfig config = cluster.open().config();
    ArrayNode groups = JsonNodeFactory.instance.arrayNode();
    for (NodeConfig node : config.nodes()) {
      ObjectNode group = groups.addObject();
      String host = node.address().host();
      group
          .putArray("targets")
          .add((host.contains(":") ? "[" + host + "]" : host) + ":" + node.httpAddress().port());
      ObjectNode labels =
          group
              .putObject("labels")
              .put("__scheme__", config.usesTls() ? "https" : "http")
              .put("node", node.name().toString());
      if (node.name().isServer()) {
        labels.put("shard", Integer.toString(node.name().shard()));
      }
    }
    System.out.println(groups.toPrettyString());
  }
}
