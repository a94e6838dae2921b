package io.schemalog.rollout;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.control.InspectedTable;
import io.schemalog.sql.ddl.TableStorage;
import io.schemalog.sql.ddl.render.HistoryErrors;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What only MySQL could say about a rollout's tables, and only before the rollout changed them.
 *
 * @param partitionCounts by shard and table, where the rollout adds or removes unnamed partitions
 */
record MysqlBaseline(HistoryErrors historyErrors, Map<String, Integer> partitionCounts) {
  static final MysqlBaseline UNKNOWN = new MysqlBaseline(HistoryErrors.UNKNOWN, Map.of());

  static MysqlBaseline fetch(RolloutContext context, RolloutPlan plan) {
    if (!context.followsMysql()) {
      return UNKNOWN;
    }
    ParsedScript script = plan.scriptsByShard().firstEntry().getValue();
    Set<String> countedTables = selectTables(script, MysqlBaseline::changesPartitionCount);
    Set<String> tables =
        new TreeSet<>(
            plan.spec().revertedId() != null
                ? plan.spec().tables()
                : selectTables(script, MysqlBaseline::needsRecordedText));
    tables.addAll(countedTables);
    Map<String, List<String>> errors = new ConcurrentSkipListMap<>();
    Map<String, Integer> counts = new ConcurrentSkipListMap<>();
    AtomicBoolean isComplete = new AtomicBoolean(true);
    context
        .scheduler()
        .forEachConcurrently(
            tables.isEmpty() ? Set.<Integer>of() : plan.scriptsByShard().keySet(),
            RolloutPlan.MAX_CONCURRENT_SHARDS,
            shard -> {
              MysqlInspection inspection = new MysqlInspection(context, shard);
              // DDL that stays unsaved for longer counts as an error of the history.
              var _ = inspection.waitForHistory();
              Map<String, InspectedTable> inspected = inspection.inspectTables(tables);
              isComplete.compareAndSet(true, inspected.size() == tables.size());
              inspected.forEach((name, table) -> {
                if (!table.differingParts().isEmpty()) {
                  errors.merge(
                      name,
                      table.differingParts(),
                      (first, second) ->
                          Stream.concat(first.stream(), second.stream()).distinct().toList());
                }
                if (countedTables.contains(name)) {
                  counts.put(
                      formatKey(shard, name),
                      TableStorage.parse(table.options()).getPartitionCount());
                }
              });
            });
    return new MysqlBaseline(new HistoryErrors(errors, isComplete.get()), counts);
  }

  /** Returns 0 if the count is unknown. */
  int getPartitionCount(int shard, String table) {
    return partitionCounts.getOrDefault(formatKey(shard, table), 0);
  }

  void encode(ByteWriter writer) {
    writer.writeMap(historyErrors.partsByTable(), (parts, _) -> writer.writeStrings(parts));
    writer.writeBoolean(historyErrors.isComplete());
    writer.writeMap(partitionCounts, (count, _) -> writer.writeVarInt(count));
  }

  static MysqlBaseline decode(ByteReader reader) {
    return new MysqlBaseline(
        new HistoryErrors(reader.readMap(ByteReader::readStrings), reader.readBoolean()),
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
