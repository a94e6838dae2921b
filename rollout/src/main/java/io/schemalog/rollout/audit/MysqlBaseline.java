package io.schemalog.rollout.audit;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.rollout.script.MysqlInspection;
import io.schemalog.rollout.script.ParsedScript;
import io.schemalog.rollout.script.RolloutPlan;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.TableStorage;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;

/**
 * What only MySQL could say about a rollout's tables, and only before the rollout changed them.
 *
 * @param partitionCounts by shard and table, where the rollout adds, removes or copies unnamed
 *     partitions
 */
public record MysqlBaseline(Map<String, Integer> partitionCounts) {
  public static final MysqlBaseline UNKNOWN = new MysqlBaseline(Map.of());

  public static MysqlBaseline fetch(RolloutContext context, RolloutPlan plan) {
    if (!context.followsMysql()) {
      return UNKNOWN;
    }
    ParsedScript script = plan.scriptsByShard().firstEntry().getValue();
    Set<String> countedTables =
        new HashSet<>(selectTables(script, MysqlBaseline::changesPartitionCount));
    for (ParsedScript.Step step : script.steps()) {
      if (step.resolver() instanceof DdlResolver ddl
          && ddl.getStatement() instanceof DdlStatement.CreateTableLike like) {
        countedTables.add(like.source().name());
      }
    }
    Map<String, Integer> counts = new ConcurrentSkipListMap<>();
    context
        .scheduler()
        .forEachConcurrently(
            countedTables.isEmpty() ? Set.<Integer>of() : plan.scriptsByShard().keySet(),
            RolloutPlan.MAX_CONCURRENT_SHARDS,
            shard ->
                new MysqlInspection(context.control(), shard)
                    .inspectTables(countedTables)
                    .forEach((name, table) ->
                        counts.put(
                            formatKey(shard, name),
                            TableStorage.parse(table.options()).getPartitionCount())));
    return new MysqlBaseline(counts);
  }

  /** Returns 0 if the count is unknown. */
  int getPartitionCount(int shard, String table) {
    return partitionCounts.getOrDefault(formatKey(shard, table), 0);
  }

  public void encode(ByteWriter writer) {
    writer.writeMap(partitionCounts, (count, _) -> writer.writeVarInt(count));
  }

  /** Format 2 has nothing here or, around the counts, patches to the recorded definitions. */
  public static MysqlBaseline decode(ByteReader reader, int formatVersion) {
    if (formatVersion <= 2) {
      if (reader.remaining() == 0) {
        return UNKNOWN;
      }
      var _ =
          reader.readList(_ -> List.of(reader.readString(), reader.readString(), reader.readInt()));
      var _ = reader.readBoolean();
    }
    return new MysqlBaseline(reader.readMap(ByteReader::readVarInt));
  }

  private static String formatKey(int shard, String table) {
    return shard + "/" + table;
  }

  private static Set<String> selectTables(
      ParsedScript script, Predicate<ParsedScript.Step> filter) {
    return Set.copyOf(ParsedScript.listTableNames(script.steps().stream().filter(filter).toList()));
  }

  private static boolean changesPartitionCount(ParsedScript.Step step) {
    return step.listAlterClauses().stream()
        .anyMatch(clause ->
            clause instanceof TableClause.ChangePartitions change && change.unnamedCount() != 0);
  }
}
