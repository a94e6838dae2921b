package io.schemalog.rollout;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.control.InspectedTable;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.TableStorage;
import io.schemalog.sql.ddl.render.HistoryErrors;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * What only MySQL could say about a rollout's tables, and only before the rollout changed them.
 *
 * @param partitionCounts by shard and table, where the rollout adds, removes or copies unnamed
 *     partitions
 */
record MysqlBaseline(
    HistoryErrors historyErrors,
    Map<String, Integer> partitionCounts,
    List<ShardClauses> omittedClauses) {
  static final MysqlBaseline UNKNOWN =
      new MysqlBaseline(HistoryErrors.UNKNOWN, Map.of(), List.of());

  static MysqlBaseline fetch(RolloutContext context, RolloutPlan plan) {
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
    Set<String> tables =
        new TreeSet<>(
            plan.spec().revertedId() != null
                ? plan.spec().tables()
                : selectTables(script, MysqlBaseline::needsRecordedText));
    tables.addAll(countedTables);
    Set<HistoryErrors.Difference> errors = ConcurrentHashMap.newKeySet();
    Map<String, Integer> counts = new ConcurrentSkipListMap<>();
    Map<Map.Entry<HistoryErrors.Difference, String>, BitSet> clauseShards = new HashMap<>();
    AtomicBoolean isComplete = new AtomicBoolean(true);
    context
        .scheduler()
        .forEachConcurrently(
            tables.isEmpty() ? Set.<Integer>of() : plan.scriptsByShard().keySet(),
            RolloutPlan.MAX_CONCURRENT_SHARDS,
            shard -> {
              MysqlInspection inspection = new MysqlInspection(context.control(), shard);

              Map<String, InspectedTable> inspected = inspection.inspectTables(tables);
              isComplete.compareAndSet(true, inspected.size() == tables.size());
              inspected.forEach((name, table) -> {
                table
                    .differingParts()
                    .forEach(
                        (part, hash) -> errors.add(new HistoryErrors.Difference(name, part, hash)));
                synchronized (clauseShards) {
                  table
                      .omittedClauses()
                      .forEach((part, clause) ->
                          clauseShards
                              .computeIfAbsent(
                                  Map.entry(
                                      new HistoryErrors.Difference(
                                          name, part, clause.recordedHash()),
                                      clause.sql()),
                                  _ -> new BitSet())
                              .set(shard));
                }
                if (countedTables.contains(name)) {
                  counts.put(
                      formatKey(shard, name),
                      TableStorage.parse(table.options()).getPartitionCount());
                }
              });
            });
    return new MysqlBaseline(
        new HistoryErrors(List.copyOf(errors), isComplete.get(), Map.of()),
        counts,
        ShardClauses.groupClauses(clauseShards));
  }

  /**
   * Returns {@link #historyErrors} with the omitted clauses of {@code shard}, which is asked for
   * them if a node of release 0.4.0 took part in the start of {@code rolloutId}.
   */
  HistoryErrors fetchHistoryErrors(RolloutContext context, int shard, String rolloutId) {
    Map<HistoryErrors.Difference, String> clauses = new HashMap<>();
    if (context.followsMysql() && !historyErrors.isComplete()) {
      new MysqlInspection(context.control(), shard)
          .inspectFormerTables(rolloutId)
          .forEach((name, table) ->
              table
                  .omittedClauses()
                  .forEach((part, clause) ->
                      clauses.put(
                          new HistoryErrors.Difference(name, part, clause.recordedHash()),
                          clause.sql())));
    }
    omittedClauses.stream()
        .filter(group -> group.shards().contains(shard))
        .forEach(group -> group.parts().forEach(part -> clauses.put(part, group.sql())));
    return new HistoryErrors(historyErrors.differences(), historyErrors.isComplete(), clauses);
  }

  /** Returns 0 if the count is unknown. */
  int getPartitionCount(int shard, String table) {
    return partitionCounts.getOrDefault(formatKey(shard, table), 0);
  }

  void encode(ByteWriter writer) {
    ShardClauses.encodeParts(historyErrors.differences(), writer);
    writer.writeBoolean(historyErrors.isComplete());
    writer.writeMap(partitionCounts, (count, _) -> writer.writeVarInt(count));
    writer.writeList(omittedClauses, ShardClauses::encode);
  }

  static MysqlBaseline decode(ByteReader reader) {
    return new MysqlBaseline(
        new HistoryErrors(ShardClauses.decodeParts(reader), reader.readBoolean(), Map.of()),
        reader.readMap(ByteReader::readVarInt),
        reader.remaining() == 0 ? List.of() : reader.readList(ShardClauses::decode));
  }

  private static String formatKey(int shard, String table) {
    return shard + "/" + table;
  }

  private static Set<String> selectTables(
      ParsedScript script, Predicate<ParsedScript.Step> filter) {
    return Set.copyOf(ParsedScript.listTableNames(script.steps().stream().filter(filter).toList()));
  }

  /** Returns whether undoing {@code step} can take more than dropping what it has added. */
  private static boolean needsRecordedText(ParsedScript.Step step) {
    return MysqlPreconditions.needsDefinitionLock(step)
        || step.listAlterClauses().stream()
            .anyMatch(clause ->
                clause instanceof TableClause.RenameIndex
                    || clause instanceof TableClause.SetComment
                    || (clause instanceof TableClause.AddIndex add
                        && add.index().kind() == IndexDefinition.Kind.PRIMARY));
  }

  private static boolean changesPartitionCount(ParsedScript.Step step) {
    return step.listAlterClauses().stream()
        .anyMatch(clause ->
            clause instanceof TableClause.ChangePartitions change && change.unnamedCount() != 0);
  }
}
