package io.schemalog.protocol.cluster;

import static io.schemalog.protocol.cluster.YamlDocument.getInteger;
import static io.schemalog.protocol.cluster.YamlDocument.getText;
import static io.schemalog.protocol.cluster.YamlDocument.quote;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.catalog.placement.ShardFunction;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.snakeyaml.engine.v2.nodes.Node;

/** Parses and formats the rules of the key {@code placement}. */
final class PlacementSection {
  private static final int MAX_SHARD_BITS = 30;

  private final YamlDocument document;
  private final int shardCount;

  /** The keys of the current rule that are not read yet. */
  private final Map<String, Node> fields = new LinkedHashMap<>();

  private PlacementSection(YamlDocument document, int shardCount) {
    this.document = document;
    this.shardCount = shardCount;
  }

  static Placement parse(YamlDocument document, Node section, int shardCount) {
    List<Placement.Entry> entries = new ArrayList<>();
    document.forEachItem(
        section, rule -> entries.add(new PlacementSection(document, shardCount).parseEntry(rule)));
    Placement placement = new Placement(List.copyOf(entries), shardCount);
    for (ShardFunction.Lookup lookup : placement.listLookups()) {
      if (getReadShard(placement, "lookup_table", lookup.table())
          != getReadShard(placement, "move_table", lookup.moveTable())) {
        throw new IllegalArgumentException(
            "the move_table '%s' must be on the shard of the lookup_table '%s'"
                .formatted(lookup.moveTable(), lookup.table()));
      }
    }
    return placement;
  }

  /** Returns the shard on which routers read {@code table}, which is the value of {@code key}. */
  private static int getReadShard(Placement placement, String key, String table) {
    PlacementRule rule = placement.findRule(table);
    if (rule == null || rule instanceof PlacementRule.ByColumn) {
      throw new IllegalArgumentException(
          "the %s '%s' needs a rule with 'shard' or 'reference: true'".formatted(key, table));
    }
    return Math.max(0, placement.findHomeShard(table));
  }

  /** Returns {@code entry} as a YAML mapping on one line. */
  static String formatEntry(Placement.Entry entry) {
    String rule =
        switch (entry.rule()) {
          case PlacementRule.Reference _ -> "reference: true";
          case PlacementRule.OnShard(int shard) -> "shard: " + shard;
          case PlacementRule.ByColumn(String column, ShardFunction function) ->
              "column: " + quote(column) + ", function: " + formatFunction(function);
        };
    return entry.globs().stream()
        .map(YamlDocument::quote)
        .collect(Collectors.joining(", ", "{tables: [", "], " + rule + "}"));
  }

  private static String formatFunction(ShardFunction function) {
    return function.getName()
        + switch (function) {
          case ShardFunction.Range(List<BigDecimal> bounds) -> ", bounds: " + bounds;
          case ShardFunction.Bits(int shift, int width) ->
              ", shift: " + shift + ", width: " + width;
          case ShardFunction.Hash hash ->
              hash.collation() == null ? "" : ", collation: " + hash.collation().name();
          case ShardFunction.Lookup lookup ->
              ", lookup_table: %s, key_column: %s, shard_column: %s, version_column: %s, move_table: %s"
                  .formatted(
                      quote(lookup.table()),
                      quote(lookup.keyColumn()),
                      quote(lookup.shardColumn()),
                      quote(lookup.versionColumn()),
                      quote(lookup.moveTable()));
          case ShardFunction.Modulo _ -> "";
        };
  }

  private Placement.Entry parseEntry(Node node) {
    document.forEachEntry(node, fields::put);
    List<String> globs = new ArrayList<>();
    document.forEachItem(takeField("tables"), glob -> globs.add(getName(glob, "a table glob")));
    if (globs.isEmpty()) {
      throw new IllegalArgumentException("tables is empty");
    }
    PlacementRule rule = parseRule();
    if (!fields.isEmpty()) {
      throw new IllegalArgumentException(
          "the key '%s' is unknown, or does not belong in this kind of placement rule"
              .formatted(fields.keySet().iterator().next()));
    }
    return new Placement.Entry(List.copyOf(globs), rule);
  }

  private PlacementRule parseRule() {
    if (fields.containsKey("column")) {
      return new PlacementRule.ByColumn(getName(takeField("column"), "column"), parseFunction());
    }
    if (fields.containsKey("shard")) {
      return new PlacementRule.OnShard(getInteger(takeField("shard"), "shard", 0, shardCount - 1));
    }
    if (fields.containsKey("reference")
        && getText(takeField("reference")).equalsIgnoreCase("true")) {
      return new PlacementRule.Reference();
    }
    throw new IllegalArgumentException(
        "a placement rule needs 'column', 'shard' or 'reference: true'");
  }

  private ShardFunction parseFunction() {
    String name = getText(takeField("function"));
    return switch (name) {
      case "modulo" -> new ShardFunction.Modulo();
      case "hash" ->
          new ShardFunction.Hash(fields.containsKey("collation") ? parseCollation() : null);
      case "range" -> new ShardFunction.Range(parseBounds());
      case "lookup" ->
          new ShardFunction.Lookup(
              getName(takeField("lookup_table"), "lookup_table"),
              getName(takeField("key_column"), "key_column"),
              getName(takeField("shard_column"), "shard_column"),
              getName(takeField("version_column"), "version_column"),
              getName(takeField("move_table"), "move_table"));
      case "bits" -> {
        int width = getInteger(takeField("width"), "width", 1, MAX_SHARD_BITS);
        if (1 << width < shardCount) {
          throw new IllegalArgumentException(
              "width %d cannot number %d shards".formatted(width, shardCount));
        }
        yield new ShardFunction.Bits(
            getInteger(takeField("shift"), "shift", 0, Long.SIZE - width), width);
      }
      default ->
          throw new IllegalArgumentException(
              "unknown function '" + name + "'; expected modulo, range, bits, hash or lookup");
    };
  }

  private Collation parseCollation() {
    Collation collation = new Collation(getText(takeField("collation")).toLowerCase(Locale.ROOT));
    if (!collation.equals(Collation.BINARY) && !collation.isComparable()) {
      throw new IllegalArgumentException(
          "hash does not support the collation '" + collation.name() + "'");
    }
    return collation;
  }

  private List<BigDecimal> parseBounds() {
    List<BigDecimal> bounds = new ArrayList<>();
    document.forEachItem(
        takeField("bounds"),
        item -> {
          if (!getText(item).matches("-?(0|[1-9]\\d{0,19})")) {
            throw new IllegalArgumentException(
                "the bound '" + getText(item) + "' is not a decimal integer");
          }
          BigDecimal bound = new BigDecimal(getText(item));
          if (!bounds.isEmpty() && bound.compareTo(bounds.getLast()) <= 0) {
            throw new IllegalArgumentException(
                "bounds must ascend, but " + bound + " follows " + bounds.getLast());
          }
          bounds.add(bound);
        });
    if (bounds.size() != shardCount - 1) {
      throw new IllegalArgumentException(
          "bounds has %d value(s); %d shards need %d"
              .formatted(bounds.size(), shardCount, shardCount - 1));
    }
    return List.copyOf(bounds);
  }

  private Node takeField(String key) {
    Node value = fields.remove(key);
    if (value == null) {
      throw new IllegalArgumentException("the placement rule lacks '" + key + "'");
    }
    return value;
  }

  private static String getName(Node node, String subject) {
    String name = getText(node);
    if (name.isEmpty() || name.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(subject + " is empty or has a control character");
    }
    return name;
  }
}
