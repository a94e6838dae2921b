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
record MysqlBaseline(HistoryErrors historyErrors, Map<String, Integer> partitionCounts) {
  static final MysqlBaseline UNKNOWN = new MysqlBaseline(HistoryErrors.UNKNOWN, Map.of());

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
    AtomicBoolean isComplete = new AtomicBoolean(true);
    context
        .scheduler()
        .forEachConcurrently(
            tables.isEmpty() ? Set.<Integer>of() : plan.scriptsByShard().keySet(),
            RolloutPlan.MAX_CONCURRENT_SHARDS,
            shard -> {
              MysqlInspection inspection = new MysqlInspection(context, shard);

              Map<String, InspectedTable> inspected = inspection.inspectTables(tables);
              isComplete.compareAndSet(true, inspected.size() == tables.size());
              inspected.forEach((name, table) -> {
                table
                    .differingParts()
                    .forEach(
                        (part, hash) -> errors.add(new HistoryErrors.Difference(name, part, hash)));
                if (countedTables.contains(name)) {
                  counts.put(
                      formatKey(shard, name),
                      TableStorage.parse(table.options()).getPartitionCount());
                }
              });
            });
    return new MysqlBaseline(new HistoryErrors(List.copyOf(errors), isComplete.get()), counts);
  }

  /** Returns 0 if the count is unknown. */
  int getPartitionCount(int shard, String table) {
    return partitionCounts.getOrDefault(formatKey(shard, table), 0);
  }

  void encode(ByteWriter writer) {
    writer.writeList(
        historyErrors.differences(),
        (difference, _) -> {
          writer.writeString(difference.table());
          writer.writeString(difference.part());
          writer.writeInt(difference.recordedHash());
        });
    writer.writeBoolean(historyErrors.isComplete());
    writer.writeMap(partitionCounts, (count, _) -> writer.writeVarInt(count));
  }

  static MysqlBaseline decode(ByteReader reader) {
    return new MysqlBaseline(
        new HistoryErrors(
            reader.readList(_ ->
                new HistoryErrors.Difference(
                    reader.readString(), reader.readString(), reader.readInt())),
            reader.readBoolean()),
        reader.readMap(ByteReader::readVarInt));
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
