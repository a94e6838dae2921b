package io.schemalog.tracker;

import static java.util.function.Predicate.not;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.ColumnName;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * What one table name has been on one shard, as far as its history is retained. When another shard
 * has a table or column that this one lacks, it distinguishes "dropped here" from "not yet received
 * here".
 *
 * @param removalCount how often the name was dropped or renamed away
 * @param lastInitialColumnId a column with a higher id was added within this lineage, so {@code
 *     columns} has all of its names. Another column may have had more, in history that release
 *     0.1.0 has pruned.
 * @param columns each name once for every run of consecutive versions that have it
 */
public record TableLineage(int removalCount, int lastInitialColumnId, List<ColumnName> columns) {
  /** Only the newest versions count: an older one is not part of a rollout that is under way. */
  private static final int MAX_VERSION_COUNT = 64;

  static TableLineage of(SchemaHistory history, String table) {
    List<TableVersion> versions =
        history.getVersions(table).stream().limit(MAX_VERSION_COUNT).toList();
    List<TableDefinition> definitions = versions.stream().map(TableVersion::definition).toList();
    List<ColumnName> formerNames =
        versions.isEmpty()
            ? List.of()
            : history.listFormerColumnNames(table, versions.getLast().index());
    return new TableLineage(
        history.countRemovals(table),
        definitions.stream()
            .mapToInt(
                definition -> definition.columns().stream().mapToInt(Column::id).max().orElse(0))
            .min()
            .orElse(0),
        listColumnNames(definitions, formerNames));
  }

  private static List<ColumnName> listColumnNames(
      List<TableDefinition> definitions, List<ColumnName> formerNames) {
    List<ColumnName> names = new ArrayList<>(formerNames);
    Set<ColumnName> adjacentNames = Set.of();
    for (TableDefinition definition : definitions) {
      List<ColumnName> versionNames = definition.columns().stream().map(ColumnName::of).toList();
      versionNames.stream().filter(not(adjacentNames::contains)).forEach(names::add);
      adjacentNames = Set.copyOf(versionNames);
    }
    return List.copyOf(names);
  }

  /** Returns whether the table has or had a column with this id and name on this shard. */
  public boolean hadColumn(Column column) {
    return columns.contains(ColumnName.of(column));
  }

  /** Returns how often a column with this id was given this name on this shard. */
  public int countNamings(Column column) {
    return Collections.frequency(columns, ColumnName.of(column));
  }

  void encode(ByteWriter writer) {
    writer.writeVarInt(removalCount);
    writer.writeVarInt(lastInitialColumnId);
    writer.writeList(columns, ColumnName::encode);
  }

  static TableLineage decode(ByteReader reader) {
    return new TableLineage(
        reader.readVarInt(), reader.readVarInt(), reader.readList(ColumnName::decode));
  }
}
