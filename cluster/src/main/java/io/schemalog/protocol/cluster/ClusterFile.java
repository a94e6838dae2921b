package io.schemalog.protocol.cluster;

import static io.schemalog.protocol.cluster.YamlDocument.getText;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.Node;

/** Parses and formats {@code cluster.yaml}. An error names the line that caused it. */
public final class ClusterFile {
  private static final String FORMAT_VERSION = "1";

  private final YamlDocument document;
  private final Map<NodeName, NodeConfig> nodes = new HashMap<>();
  private final Map<Address, NodeName> portOwners = new HashMap<>();
  private Settings settings = Settings.DEFAULTS;
  private @Nullable String clusterId;
  private @Nullable MysqlSources mysql;
  private String restoreId = RestoreIds.NO_ID;
  private final List<String> formerRestoreIds = new ArrayList<>();
  private Zones zones = Zones.NONE;
  private ConfigRevision revision = ConfigRevision.NONE;
  private boolean hasVersion;

  private ClusterFile(String fileName) {
    this.document = new YamlDocument(fileName);
  }

  /** Parses {@code content}; {@code fileName} appears in error messages. */
  public static ClusterConfig parse(String fileName, byte[] content) {
    ClusterFile file = new ClusterFile(fileName);
    return file.document.parse(content, file::parseRoot);
  }

  public static String format(ClusterConfig config) {
    StringBuilder text = new StringBuilder();
    text.append("version: " + FORMAT_VERSION + "\ncluster_id: " + config.clusterId() + "\n");
    RestoreIds restoreIds = config.restoreIds();
    if (!restoreIds.equals(RestoreIds.NONE)) {
      text.append("# Written by 'restore'. Every machine needs the same restore_id.\n");
      text.append("restore_id: " + restoreIds.current() + "\n");
      text.append("former_restore_ids: [" + String.join(", ", restoreIds.former()) + "]\n");
    }
    text.append("settings:\n");
    for (Setting<?> setting : Settings.getDeclared()) {
      String value = config.settings().getOverrides().get(setting.key());
      text.append("  # " + setting.description() + "\n");
      text.append(
              value == null
                  ? "  # " + setting.key() + ": " + setting.defaultText()
                  : "  " + setting.key() + ": " + value)
          .append('\n');
    }
    text.append("# A server also uses the next port, and a router the next two.\nnodes:\n");
    for (NodeConfig node : config.nodes()) {
      text.append("  " + node.name() + ": \"" + node.address() + "\"\n");
    }
    text.append(config.zones().format(""));
    text.append("# Written by 'cluster replace' and 'restore'.\ngenerations:\n");
    for (NodeConfig node : config.servers()) {
      if (node.generation() > 0) {
        text.append("  " + node.name() + ": " + node.generation() + "\n");
      }
    }
    if (config.revision().version() > 0) {
      text.append(RevisionSection.format(config.revision()));
    }
    MysqlSources mysql = config.findMysql();
    return mysql == null
        ? text.toString()
        : text
            + MysqlFile.formatSection(
                mysql.withShards(mysql.shards().subList(0, config.shardCount())));
  }

  private ClusterConfig parseRoot(Node root) {
    document.forEachEntry(root, this::parseTopLevelEntry);
    if (!hasVersion || clusterId == null) {
      throw new IllegalArgumentException((hasVersion ? "cluster_id" : "version") + " is missing");
    }
    return new ClusterConfig(clusterId, settings, nodes.values())
        .withMysql(mysql)
        .withZones(zones)
        .withRevision(revision)
        .withRestoreIds(RestoreIds.of(restoreId, formerRestoreIds));
  }

  private void parseTopLevelEntry(String key, Node value) {
    switch (key) {
      case "version" -> {
        if (!getText(value).equals(FORMAT_VERSION)) {
          throw new IllegalArgumentException(
              "version " + getText(value) + " is not supported; expected " + FORMAT_VERSION);
        }
        hasVersion = true;
      }
      case "cluster_id" -> {
        clusterId = getText(value);
        if (!clusterId.matches("[\\w-]{1,64}")) {
          throw new IllegalArgumentException(
              "cluster_id must be 1 to 64 letters, digits or hyphens");
        }
      }
      case "restore_id" -> restoreId = RestoreIds.checkId(getText(value));
      case "former_restore_ids" ->
          document.forEachItem(value, id -> formerRestoreIds.add(RestoreIds.checkId(getText(id))));
      case "settings" -> document.forEachEntry(value, this::parseSetting);
      case "nodes" -> document.forEachEntry(value, this::parseNode);
      case "zones" -> zones = Zones.parse(document, value);
      case "generations" -> document.forEachEntry(value, this::parseGeneration);
      case "revision" -> revision = RevisionSection.parse(document, value);
      case "mysql" -> mysql = new MysqlFile(document).parseSection(value);
      default ->
          throw new IllegalArgumentException(
              "unknown key '"
                  + key
                  + "'; expected version, cluster_id, restore_id, former_restore_ids, settings, nodes, zones, generations, revision or mysql");
    }
  }

  private void parseSetting(String key, Node value) {
    if (!Settings.IGNORED_KEYS.contains(key)) {
      settings = settings.with(key, getText(value));
    }
  }

  private void parseNode(String name, Node address) {
    NodeConfig node = new NodeConfig(NodeName.parse(name), Address.parse(getText(address)), 0);
    for (int offset = 0; offset < NodeConfig.getPortCount(node.name()); offset++) {
      Address used = new Address(node.address().host(), node.address().port() + offset);
      NodeName owner = portOwners.put(used, node.name());
      if (owner != null) {
        throw new IllegalArgumentException(name + " and " + owner + " both use " + used);
      }
    }
    nodes.put(node.name(), node);
  }

  private void parseGeneration(String name, Node generation) {
    NodeConfig node = nodes.get(NodeName.parse(name));
    if (node == null || !getText(generation).matches("\\d{1,9}")) {
      throw new IllegalArgumentException(
          "expected a server that is listed above, and a non-negative integer");
    }
    nodes.put(
        node.name(),
        new NodeConfig(node.name(), node.address(), Integer.parseInt(getText(generation))));
  }
}
