package io.schemalog.rollout.audit;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.StatementTexts;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.InspectedTable;
import io.schemalog.rollout.script.MysqlInspection;
import io.schemalog.rollout.script.MysqlTexts;
import io.schemalog.rollout.script.ParsedScript;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.StorageTracker;
import io.schemalog.sql.ddl.TableStorage;
import io.schemalog.sql.ddl.render.DefinitionParts;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Audits on a shard's MySQL primary what the history cannot show.
 *
 * @param tables the rollout's tables as the history has them
 */
record MysqlAudit(
    MysqlInspection inspection, ParsedScript script, Map<String, TableVersion> tables) {
  /** Names a partition, storage option or counter that is not as the script has left it. */
  Optional<String> findUndoneStorage(
      List<ChangeOutcome> outcomes,
      MysqlBaseline baseline,
      Supplier<List<SavedChange>> changeSource) {
    StorageTracker tracker = new StorageTracker();
    Map<Long, TableStorage> counterSteps = new HashMap<>();
    Map<TableStorage, Integer> initialCounts = new HashMap<>();
    for (String table : ParsedScript.listTableNames(script.steps())) {
      TableStorage storage = new TableStorage();
      tracker.getTables().put(table, storage);
      initialCounts.put(storage, baseline.getPartitionCount(inspection.shard(), table));
    }
    for (ParsedScript.Step step : script.steps()) {
      if (step.resolver() instanceof DdlResolver ddl) {
        tracker.applyStatement(
            ddl.getStatement(), outcomes.get(step.index()) instanceof ChangeOutcome.Saved);
        if (ddl.getStatement() instanceof DdlStatement.CreateTableLike like) {
          initialCounts.putIfAbsent(
              tracker.getTables().get(like.table().name()),
              initialCounts.getOrDefault(tracker.getTables().get(like.source().name()), 0));
        }
        TableStorage storage = tracker.getTables().get(ddl.listTableNames().getLast());
        if (storage != null
            && storage.hasAutoIncrement()
            && outcomes.get(step.index()) instanceof ChangeOutcome.Saved saved) {
          counterSteps.put(saved.position().index(), storage);
        }
      }
    }
    // MySQL forgets the value in a statement after which the table has no counter.
    for (SavedChange change :
        counterSteps.isEmpty() ? List.<SavedChange>of() : changeSource.get()) {
      TableStorage storage = counterSteps.get(change.index());
      if (storage != null
          && change.tables().stream().noneMatch(table -> hasDurableCounter(table.after()))) {
        storage.resetAutoIncrement();
      }
    }
    Map<String, TableStorage> expected = tracker.getTables();
    expected.keySet().retainAll(tables.keySet());
    expected.values().removeIf(storage -> storage.isEmpty(initialCounts.getOrDefault(storage, 0)));
    Map<String, String> partsByCondition = new HashMap<>();
    for (Map.Entry<String, InspectedTable> table :
        inspection.inspectTables(expected.keySet()).entrySet()) {
      TableStorage storage = requireNonNull(expected.get(table.getKey()));
      if (!hasDurableCounter(tables.get(table.getKey()))) {
        storage.resetAutoIncrement();
      }
      TableStorage actual = TableStorage.parse(table.getValue().options());
      String suffix = " of table " + table.getKey();
      for (String part : storage.listMissing(actual, initialCounts.getOrDefault(storage, 0))) {
        return Optional.of(part + suffix);
      }
      storage
          .mapConditions(actual)
          .forEach((condition, part) -> partsByCondition.putIfAbsent(condition, part + suffix));
    }
    return inspection.findFalseCondition(partsByCondition.keySet()).map(partsByCondition::get);
  }

  /** Finds unsaved DDL that passes names among the script's renamed tables, which may be equal. */
  private Optional<String> findUnsavedSwap() {
    Set<String> names = new TreeSet<>();
    for (ParsedScript.Step step : script.steps()) {
      if (step.resolver() instanceof DdlResolver ddl && ddl.renamesTable()) {
        names.addAll(ddl.listTableNames());
      }
    }
    return names.isEmpty()
        ? Optional.empty()
        : inspection
            .fetchUnsavedNames(names.stream().filter(tables::containsKey).toList())
            .values()
            .stream()
            .filter(names::contains)
            .findFirst()
            .map(name -> "table " + name);
  }

  /** Names a part of the script's tables that DDL which is not yet saved has changed. */
  Optional<String> findUnsavedChange(String rolloutId) {
    MysqlTexts mysql = new MysqlTexts(inspection.control(), inspection.shard());
    Map<String, StatementTexts> stored = mysql.readStoredTexts(rolloutId);
    Map<String, String> results = new HashMap<>();
    script.listChangeIds(rolloutId).stream()
        .flatMap(id -> Stream.ofNullable(stored.get(id)))
        .forEach(texts -> results.putAll(texts.after()));
    // A table that is as the rollout left it can still differ from the history in its spelling.
    Set<String> names = new TreeSet<>(ParsedScript.listTableNames(script.steps()));
    mysql.readTexts(results.keySet()).entrySet().stream()
        .filter(results.entrySet()::contains)
        .map(Map.Entry::getKey)
        .forEach(names::remove);
    for (Map.Entry<String, InspectedTable> table : inspection.inspectTables(names).entrySet()) {
      for (String part : table.getValue().differingParts()) {
        return Optional.of(
            (part.equals(DefinitionParts.WHOLE_TABLE) ? "" : part + " of ")
                + "table "
                + table.getKey());
      }
    }
    return findUnsavedSwap();
  }

  private static boolean hasDurableCounter(@Nullable TableVersion table) {
    return table != null
        && table.definition().columns().stream().anyMatch(Column::autoIncrement)
        && table.definition().constraints().stream()
            .allMatch(other ->
                other.kind() != Constraint.Kind.ENGINE || other.sql().equals("ENGINE=MYISAM"));
  }
}
