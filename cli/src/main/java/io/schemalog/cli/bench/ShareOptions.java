package io.schemalog.cli.bench;

import io.schemalog.client.MysqlEndpoint;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** The options that divide one job between processes on several machines. */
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

  int getIndex() {
    return parseShare(1);
  }

  int getCount() {
    return parseShare(2);
  }

  List<MysqlEndpoint> getRouters(ClusterDirectory cluster) {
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
