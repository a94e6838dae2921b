package io.schemalog.rollout;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.rollout.context.LeaderCaller;
import io.schemalog.rollout.script.MysqlTexts;
import io.schemalog.sql.ddl.text.TableText;
import io.schemalog.sql.drift.ShownDefinitions;
import io.schemalog.sql.drift.TableDrift;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Asks MySQL whether tables differ whose recorded definitions do. The history has an expression as
 * it was written if it followed the statement, and as MySQL shows it otherwise.
 */
public record MysqlDrift(LeaderCaller control) {
  public static MysqlDrift create(ControlClient control) {
    return new MysqlDrift(control::callLeader);
  }

  /**
   * Returns the tables of those {@code drifts} whose variants MySQL shows as equal. Throws an
   * {@link java.io.UncheckedIOException} if a shard cannot be asked.
   */
  public Set<String> findEqualTables(Collection<TableDrift> drifts) {
    List<TableDrift> candidates = drifts.stream().filter(MysqlDrift::hasSameColumns).toList();
    Map<Integer, List<String>> tablesByShard = new HashMap<>();
    for (TableDrift drift : candidates) {
      for (TableDrift.Variant variant : drift.variants()) {
        tablesByShard
            .computeIfAbsent(variant.shards().getFirst(), _ -> new ArrayList<>())
            .add(drift.table());
      }
    }
    Map<Integer, Map<String, String>> texts = new HashMap<>();
    tablesByShard.forEach(
        (shard, tables) -> texts.put(shard, new MysqlTexts(control, shard).readTexts(tables)));
    Set<String> equalTables = new TreeSet<>();
    candidates.stream()
        .filter(drift -> hasEqualTexts(drift, texts))
        .forEach(drift -> equalTables.add(drift.table()));
    return equalTables;
  }

  private static boolean hasSameColumns(TableDrift drift) {
    return drift.variants().stream().allMatch(variant -> variant.definition() != null)
        && drift.variants().stream()
                .map(variant ->
                    requireNonNull(variant.definition()).columns().stream()
                        .map(Column::name)
                        .toList())
                .distinct()
                .count()
            == 1;
  }

  private static boolean hasEqualTexts(TableDrift drift, Map<Integer, Map<String, String>> texts) {
    ShownDefinitions definitions = new ShownDefinitions();
    NavigableMap<Integer, Map.Entry<TableText, TableDefinition>> tables = new TreeMap<>();
    for (TableDrift.Variant variant : drift.variants()) {
      int shard = variant.shards().getFirst();
      TableDefinition recorded = requireNonNull(variant.definition());
      try {
        TableText text =
            new TableText(requireNonNull(texts.get(shard)).getOrDefault(drift.table(), ""));
        definitions.addRecorded(text, recorded);
        tables.put(shard, Map.entry(text, recorded));
      } catch (SqlException _) {
        // The table is absent or unreadable, so the recorded difference stands.
        return false;
      }
    }
    return TableDrift.compareShards(
                drift.table(),
                tables,
                (table, _) -> definitions.createDefinition(table.getKey(), table.getValue()))
            .variants()
            .size()
        == 1;
  }
}
