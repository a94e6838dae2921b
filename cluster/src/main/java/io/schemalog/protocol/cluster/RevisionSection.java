package io.schemalog.protocol.cluster;

import static io.schemalog.protocol.cluster.YamlDocument.getText;

import io.schemalog.catalog.placement.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.snakeyaml.engine.v2.nodes.Node;

/** Parses and formats the key {@code revision} of the cluster file. */
final class RevisionSection {
  private final YamlDocument document;
  private final Map<String, Node> fields = new HashMap<>();

  private RevisionSection(YamlDocument document) {
    this.document = document;
  }

  static ConfigRevision parse(YamlDocument document, Node section) {
    RevisionSection parser = new RevisionSection(document);
    document.forEachEntry(section, parser.fields::put);
    return parser.createRevision();
  }

  static String format(ConfigRevision revision) {
    ConfigRevision.ShardHistory shards = revision.shards();
    StringBuilder text =
        new StringBuilder(
            """
            # The cluster stores its routers, added shards and mysql section, and ignores edits of them.
            revision:
              version: %d
              rule_epoch: %d
              first_shard_count: %d
              joining_shard_count: %d
              added_versions: %s
              retirements: %s
            """
                .formatted(
                    revision.version(),
                    revision.ruleEpoch(),
                    shards.firstCount(),
                    shards.joiningCount(),
                    new TreeMap<>(shards.addedVersions()).toString().replace("=", ": "),
                    shards.retirements().stream()
                        .map(end ->
                            "{shard: %d, last_index: %d, version: %d}"
                                .formatted(end.shard(), end.lastIndex(), end.version()))
                        .toList()));
    if (revision.lastRemovedRouter()
        instanceof ConfigRevision.RemovedRouter(var name, long millis)) {
      text.append("  removed_router: " + name + "\n  removal_millis: " + millis + "\n");
    }
    if (revision.transition() instanceof ConfigRevision.Transition(Placement target, var phase)) {
      text.append("  phase: " + phase.name().toLowerCase(Locale.ROOT) + "\n")
          .append("  target_shard_count: " + target.shardCount() + "\n")
          .append(
              target.entries().stream()
                  .map(PlacementSection::formatEntry)
                  .collect(Collectors.joining(", ", "  target_placement: [", "]\n")));
    }
    return text.toString();
  }

  private ConfigRevision createRevision() {
    return new ConfigRevision(
        getInteger("version"),
        getInteger("rule_epoch"),
        fields.containsKey("phase")
            ? new ConfigRevision.Transition(
                PlacementSection.parse(
                    document, getField("target_placement"), getInteger("target_shard_count")),
                ConfigRevision.Phase.valueOf(getText(getField("phase")).toUpperCase(Locale.ROOT)))
            : null,
        new ConfigRevision.ShardHistory(
            getInteger("first_shard_count"),
            getInteger("joining_shard_count"),
            getNumbers("added_versions"),
            parseRetirements()),
        fields.containsKey("removed_router")
            ? new ConfigRevision.RemovedRouter(
                NodeName.parse(getText(getField("removed_router"))),
                Long.parseLong(getText(getField("removal_millis"))))
            : null);
  }

  private List<ConfigRevision.Retirement> parseRetirements() {
    List<ConfigRevision.Retirement> retirements = new ArrayList<>();
    document.forEachItem(
        getField("retirements"),
        item -> {
          RevisionSection parser = new RevisionSection(document);
          document.forEachEntry(item, parser.fields::put);
          retirements.add(
              new ConfigRevision.Retirement(
                  parser.getInteger("shard"),
                  Long.parseLong(getText(parser.getField("last_index"))),
                  parser.getInteger("version")));
        });
    return List.copyOf(retirements);
  }

  private Map<Integer, Integer> getNumbers(String key) {
    Map<Integer, Integer> numbers = new HashMap<>();
    document.forEachEntry(
        getField(key),
        (shard, value) -> numbers.put(Integer.parseInt(shard), Integer.parseInt(getText(value))));
    return Map.copyOf(numbers);
  }

  private int getInteger(String key) {
    return YamlDocument.getInteger(getField(key), key, 0, Integer.MAX_VALUE);
  }

  private Node getField(String key) {
    Node value = fields.get(key);
    if (value == null) {
      throw new IllegalArgumentException("revision lacks '" + key + "'");
    }
    return value;
  }
}
