package io.schemalog.cli.bench;

import io.schemalog.client.MysqlEndpoint;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.IoThread;
import io.schemalog.workload.route.LoadTarget;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where a job sends its statements, and divide it between processes. */
final class ShareOptions {
  private static final Pattern SHARE = Pattern.compile("(\\d{1,6})/(\\d{1,6})");

  @Option(
      names = "--generator",
      paramLabel = "I/N",
      description = "This is process I, from 0, of N that run together (default: 0/1).")
  private String share = "0/1";

  @Option(
      names = "--routers",
      paramLabel = "NODE",
      split = ",",
      description = "The routers to use (default: all).")
  private List<NodeName> routers = List.of();

  @Option(
      names = "--direct",
      description = "Sends each statement to its MySQL server instead of a router, for comparison.")
  private boolean isDirect;

  @Option(
      names = "--port-offset",
      paramLabel = "N",
      description = "With --direct, adds N to each server's port, to reach a TCP proxy before it.")
  private int portOffset;

  @Option(
      names = "--proxy",
      paramLabel = "HOST:PORT",
      description =
          "Sends the load to another sharding proxy of the MySQL servers, for comparison.")
  private @Nullable String proxy;

  int getIndex() {
    return parseShare(1);
  }

  int getCount() {
    return parseShare(2);
  }

  LoadTarget getTarget(ClusterDirectory cluster, IoThread loop) {
    if (isDirect ? proxy != null : portOffset != 0) {
      throw new IllegalArgumentException("--port-offset needs --direct, which excludes --proxy");
    }
    LoadTarget target = LoadTarget.ofRouters(cluster, getRouters(cluster));
    if (isDirect || proxy != null) {
      target = target.bypassRouters(cluster, loop, portOffset);
    }
    return proxy == null ? target : target.useProxy(cluster, Address.parse(proxy));
  }

  private List<MysqlEndpoint> getRouters(ClusterDirectory cluster) {
    if (routers.stream().anyMatch(NodeName::isServer)) {
      throw new IllegalArgumentException("--routers " + routers + " names a server");
    }
    return routers.isEmpty()
        ? MysqlEndpoint.ofAllRouters(cluster)
        : routers.stream().map(router -> MysqlEndpoint.ofRouter(cluster, router)).toList();
  }

  private int parseShare(int group) {
    Matcher matcher = SHARE.matcher(share);
    if (!matcher.matches()
        || Integer.parseInt(matcher.group(1)) >= Integer.parseInt(matcher.group(2))) {
      throw new IllegalArgumentException("--generator " + share + " is not I/N with 0 <= I < N");
    }
    return Integer.parseInt(matcher.group(group));
  }
}
