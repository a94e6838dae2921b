package io.schemalog.rollout.script;

import io.schemalog.catalog.ColumnAlias;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.rollout.context.LeaderCaller;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.sql.ddl.ColumnRename;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The aliases that a rollout adds to every shard before its statements run or, for {@code rollout
 * complete}, that it removes.
 */
public record RolloutAliases(List<ColumnRename> renames, boolean isRemoval) {
  static final RolloutAliases NONE = new RolloutAliases(List.of(), false);

  /** Every table of a shard may have an alias, so few responses are held at once. */
  private static final int MAX_CONCURRENT_SHARDS = 4;

  public boolean keepsOldNames() {
    return !renames.isEmpty() && !isRemoval;
  }

  /** Returns the aliases of the tables that {@code shard} has. */
  RolloutAliases selectShard(int shard, Placement placement) {
    return new RolloutAliases(
        renames.stream()
            .filter(rename -> List.of(-1, shard).contains(placement.findHomeShard(rename.table())))
            .toList(),
        isRemoval);
  }

  /** Puts the steps for these aliases before each script. Equal scripts stay one object. */
  void addSteps(Map<Integer, ParsedScript> scriptsByShard, Placement placement) {
    if (renames.isEmpty()) {
      return;
    }
    IdentityHashMap<ParsedScript, Map<RolloutAliases, ParsedScript>> results =
        new IdentityHashMap<>();
    scriptsByShard.replaceAll((shard, script) ->
        results
            .computeIfAbsent(script, _ -> new HashMap<>())
            .computeIfAbsent(selectShard(shard, placement), script::withAliases));
  }

  void encode(ByteWriter writer) {
    writer.writeList(
        renames,
        (rename, output) -> {
          output.writeString(rename.table());
          output.writeString(rename.oldName());
          output.writeString(rename.newName());
        });
    writer.writeBoolean(isRemoval);
  }

  static RolloutAliases decode(ByteReader reader) {
    return new RolloutAliases(
        reader.readList(
            input -> new ColumnRename(input.readString(), input.readString(), input.readString())),
        reader.readBoolean());
  }

  /**
   * The aliases of one rollout that still exist.
   *
   * @param unrenamedShards the shards on which one of their columns still has its old stored name
   */
  public record Remaining(RolloutAliases removal, List<Integer> unrenamedShards) {}

  /** Asks every shard for the aliases of rollout {@code id}. */
  public static Remaining findRemaining(RolloutContext context, String id) {
    Set<ColumnRename> renames =
        new ConcurrentSkipListSet<>(
            Comparator.comparing(ColumnRename::table)
                .thenComparing(ColumnRename::oldName)
                .thenComparing(ColumnRename::newName));
    Set<Integer> unrenamedShards = new ConcurrentSkipListSet<>();
    context
        .scheduler()
        .forEachConcurrently(
            IntStream.range(0, context.shardCount()).boxed().toList(),
            MAX_CONCURRENT_SHARDS,
            shard ->
                fetchAliasedTables(context.control(), shard)
                    .forEach((table, version) -> {
                      for (ColumnRename rename : listRenames(id, table, version.definition())) {
                        renames.add(rename);
                        if (version.definition().findColumn(rename.newName()) == null) {
                          unrenamedShards.add(shard);
                        }
                      }
                    }));
    return new Remaining(
        new RolloutAliases(List.copyOf(renames), true), List.copyOf(unrenamedShards));
  }

  /** Returns the rollouts that have an alias. All shards get and lose one together. */
  public static Set<String> listOwners(LeaderCaller control) {
    return fetchAliasedTables(control, 0).values().stream()
        .flatMap(version -> version.definition().columns().stream())
        .flatMap(column -> Stream.ofNullable(column.alias()))
        .map(ColumnAlias::rolloutId)
        .collect(Collectors.toSet());
  }

  private static Map<String, TableVersion> fetchAliasedTables(LeaderCaller control, int shard) {
    return control
        .callLeader(shard, new ControlRequest.DescribeAliasedTables(), ControlResponse.Tables.class)
        .tables();
  }

  private static List<ColumnRename> listRenames(
      String id, String table, TableDefinition definition) {
    return ColumnRename.listAliased(table, definition, alias -> alias.rolloutId().equals(id));
  }
}
