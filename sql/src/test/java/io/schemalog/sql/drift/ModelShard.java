package io.schemalog.sql.drift;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.catalog.identity.ColumnAlignment;
import io.schemalog.catalog.identity.RenameAlignment;
import io.schemalog.catalog.identity.TableLineages;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One shard's real history, and the meaning of the values in each of its stored columns. */
final class ModelShard {
  static final DdlRules RULES = DdlRules.forCluster(3);

  /** Where values are stored. No rename changes it, and a new table or column gets another. */
  private record Storage(long tableId, int columnId) {}

  /** The name by which queries reach a stored column. */
  record Address(String table, String column) {}

  private final Map<Storage, String> meanings = new HashMap<>();
  private SchemaHistory history = SchemaHistory.empty(0);
  private TableLineages lineages = TableLineages.EMPTY;
  private long evictedIndex;
  private boolean endsWithGap;

  Map<String, TableVersion> getTables() {
    return history.getVersionsAt(history.knownIndex());
  }

  Map<String, TableDefinition> getDefinitions() {
    return history.catalog().toSortedMap();
  }

  Map<String, Address> getAddressesByMeaning() {
    Map<String, Address> addresses = new HashMap<>();
    listColumns().forEach((storage, address) -> addresses.put(meanings.get(storage), address));
    return addresses;
  }

  /** Shards that agree merge equally named columns, so those have one meaning from then on. */
  void copyMeanings(ModelShard source) {
    Map<Address, String> sourceMeanings = new HashMap<>();
    source
        .getAddressesByMeaning()
        .forEach((meaning, address) -> sourceMeanings.put(address, meaning));
    listColumns().forEach((storage, address) -> meanings.put(storage, sourceMeanings.get(address)));
  }

  private Map<Storage, Address> listColumns() {
    Map<Storage, Address> columns = new HashMap<>();
    getTables()
        .forEach((name, table) -> {
          for (Column column : table.definition().columns()) {
            columns.put(
                new Storage(table.tableId(), column.id()), new Address(name, column.name()));
          }
        });
    return columns;
  }

  /**
   * Runs {@code sql} as a router does.
   *
   * @param alignment that of a rollout, or null for DDL on this shard alone
   * @param step the meaning of each new column is this, with its name
   */
  void execute(
      String sql,
      @Nullable String rolloutId,
      @Nullable ColumnAlignment alignment,
      List<ModelShard> shards,
      String step) {
    DdlResolver resolver = DdlResolver.parse(sql, RULES);
    Map<String, TableVersion> tables = getTables();
    if (alignment == null) {
      alignment =
          RenameAlignment.computeAlignment(
              tables,
              resolver.resolve(tables, Instant.EPOCH),
              table ->
                  shards.stream()
                      .flatMap(shard -> Stream.ofNullable(shard.history.catalog().find(table)))
                      .toList());
    }
    List<TableChange> changes = resolver.resolve(alignment.alignTables(tables), Instant.EPOCH);
    long index = history.knownIndex() + 1;
    history =
        history.apply(
            new SchemaChange("change" + index, sql, rolloutId, changes),
            new LogPosition(0, 1, index));
    if (history.findChange(index) != null) {
      lineages = lineages.apply(history.findChange(index), index);
    }
    getTables()
        .forEach((_, table) -> {
          for (Column column : table.definition().columns()) {
            meanings.computeIfAbsent(
                new Storage(table.tableId(), column.id()), _ -> step + "." + column.name());
          }
        });
  }

  /** Does what rollout {@code rolloutId} does for {@code ALTER TABLE t RENAME TO t}. */
  void confirmName(String table, String rolloutId) {
    lineages = lineages.align(table, rolloutId, List.of());
  }

  /** Makes {@link #describe} omit all changes so far. */
  void evictHistory() {
    evictedIndex = history.knownIndex();
  }

  /** Makes {@link #describe} report a resynchronization after the last change. */
  void resynchronize() {
    endsWithGap = true;
  }

  /** Returns what {@code schema diff --repair} reads from the shard. */
  RepairPlanner.Shard describe() {
    TableOrigins.Builder builder = new TableOrigins.Builder();
    for (SavedChange change : history.getChangesAfter(evictedIndex)) {
      Set<String> changed = new HashSet<>();
      Set<String> removed = new HashSet<>();
      for (TableTransition table : change.tables()) {
        (table.after() == null ? removed : changed).add(table.name());
      }
      builder.addChange(change.ddl(), change.rolloutId(), changed, removed);
    }
    if (endsWithGap) {
      builder.addGap();
    }
    getTables()
        .keySet()
        .forEach(table ->
            builder.addLineage(
                table, lineages.listFormerNames(table), lineages.getIdentity(table).origin()));
    return new RepairPlanner.Shard(new TreeMap<>(getDefinitions()), builder.build());
  }
}
