package io.schemalog.acceptance.query;

import io.schemalog.acceptance.query.LineageScripts.Step;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnLineage;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.identity.ColumnAlignment;
import io.schemalog.catalog.identity.RenameAlignment;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.catalog.row.RowConverter;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.revert.Revert;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * One shard's real history of table {@code t}, and its one row, in which each value is the number
 * of its column's lineage. The values are what the checks take as the truth.
 */
final class LineageShard {
  static final String TABLE = "t";
  private static final DdlRules RULES = DdlRules.forCluster(2);

  /** A lineage under one name. */
  record Naming(long lineage, String name) {}

  private final long key;
  private final UnaryOperator<Column> fault;
  private final Set<Naming> removedNamings = new HashSet<>();
  private SchemaHistory history = SchemaHistory.empty(0);
  private RolloutArchive archive = RolloutArchive.EMPTY;
  private Map<String, Long> values = new LinkedHashMap<>();

  /** {@code fault} is applied to each column that is saved. */
  LineageShard(long key, Map<String, Long> initialValues, UnaryOperator<Column> fault) {
    this.key = key;
    this.fault = fault;
    values.putAll(initialValues);
    String columns =
        values.keySet().stream().map(name -> ", " + name + " INT").collect(Collectors.joining());
    String sql = "CREATE TABLE t (id INT PRIMARY KEY" + columns + ")";
    save(DdlResolver.parse(sql, RULES).resolve(Map.of(), InMemoryCluster.NOW), null);
  }

  long getKey() {
    return key;
  }

  SchemaHistory getHistory() {
    return history;
  }

  Map<String, TableVersion> getTables() {
    return Map.of(TABLE, history.findCurrent(TABLE));
  }

  TableDefinition getDefinition() {
    return history.findCurrent(TABLE).definition();
  }

  /** Returns each column's lineage number, in the table's order and without the key. */
  Map<String, Long> getValues() {
    return values;
  }

  /** Returns the namings that this shard has had and then lost, even if it has them again. */
  Set<Naming> getRemovedNamings() {
    return removedNamings;
  }

  /** Runs one statement; {@code rolloutId} is null for DDL on this shard alone. */
  void alterTable(Step step, ColumnAlignment alignment, String rolloutId) {
    List<TableChange> changes =
        DdlResolver.parse("ALTER TABLE t " + step.clauses(), RULES)
            .resolve(alignment.alignTables(getTables()), InMemoryCluster.NOW);
    Map<String, Long> fillValues = new LinkedHashMap<>(values);
    fillValues.putAll(step.addedLineages());
    saveAndConvertRow(changes, rolloutId, fillValues);
  }

  /** Returns the alignment that a router computes for {@code step} on this shard alone. */
  ColumnAlignment alignRenames(Step step, List<LineageShard> shards) {
    return RenameAlignment.computeAlignment(
        getTables(),
        DdlResolver.parse("ALTER TABLE t " + step.clauses(), RULES)
            .resolve(getTables(), InMemoryCluster.NOW),
        _ -> shards.stream().map(LineageShard::getDefinition).toList());
  }

  /** Reverts a rollout, and writes {@code earlierValues} to the columns that it restores. */
  void revertRollout(String rolloutId, Map<String, Long> earlierValues) {
    Revert revert =
        Revert.plan(
            rolloutId,
            archive.listChangesSince(history, rolloutId),
            getTables(),
            RULES,
            InMemoryCluster.NOW);
    List<TableChange> changes = new ArrayList<>();
    revert.changes().forEach(change -> changes.addAll(change.toSchemaChange("undo").tables()));
    saveAndConvertRow(changes, "undo-" + rolloutId, earlierValues);
  }

  /** Prunes everything, and restarts from the checkpoint. */
  void pruneHistory() {
    archive = archive.addThrough(history, history.knownIndex());
    ByteWriter writer = new ByteWriter();
    history.pruneThrough(history.knownIndex()).encode(writer);
    history = SchemaHistory.decode(new ByteReader(writer.toByteArray()));
  }

  /** Leaves the table as release 0.2.0 would have stored it: with ids, and without lineages. */
  void discardLineages() {
    TableChange.Alter change =
        new TableChange.Alter(
            TABLE, history.findCurrent(TABLE).index(), TABLE, getDefinition(), List.of());
    save(
        List.of(
            mapColumns(
                change, column -> column.withLineage(ColumnLineage.ofLegacyColumn(column.id())))),
        null);
  }

  private void saveAndConvertRow(
      List<TableChange> changes, String rolloutId, Map<String, Long> fillValues) {
    TableDefinition before = getDefinition();
    save(changes.stream().map(change -> mapColumns(change, fault)).toList(), rolloutId);
    TableDefinition after = getDefinition();
    List<Object> row = new ArrayList<>(List.of(key));
    row.addAll(values.values());
    Object[] converted =
        RowCodec.decode(
            after.columnTypes(),
            RowConverter.between(before, after, List.of())
                .convert(RowCodec.encode(before.columnTypes(), row.toArray())));
    Map<String, Long> newValues = new LinkedHashMap<>();
    for (int ordinal = 1; ordinal < converted.length; ordinal++) {
      String name = after.columns().get(ordinal).name();
      newValues.put(name, converted[ordinal] instanceof Long value ? value : fillValues.get(name));
    }
    values.forEach((name, lineage) -> {
      if (!lineage.equals(newValues.get(name))) {
        removedNamings.add(new Naming(lineage, name));
      }
    });
    values = newValues;
  }

  private void save(List<TableChange> changes, String rolloutId) {
    long index = history.knownIndex() + 1;
    history =
        history.apply(
            new SchemaChange("change" + index, "", rolloutId, changes),
            new LogPosition(0, 1, index));
  }

  private static TableChange mapColumns(TableChange change, UnaryOperator<Column> mapper) {
    TableChange.Alter alter = (TableChange.Alter) change;
    TableDefinition definition = alter.definition();
    return new TableChange.Alter(
        TABLE,
        alter.expectedIndex(),
        TABLE,
        definition.withColumns(definition.columns().stream().map(mapper).toList()),
        alter.fillValues());
  }
}
