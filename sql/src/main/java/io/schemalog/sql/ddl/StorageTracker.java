package io.schemalog.sql.ddl;

import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.PartitionScheme;
import io.schemalog.sql.parser.TableName;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Follows the {@link TableStorage} of each table through statements. Confined to one thread. */
public final class StorageTracker {
  private final Map<String, TableStorage> tables = new TreeMap<>();

  /** Returns the mutable storages by table name. */
  public Map<String, TableStorage> getTables() {
    return tables;
  }

  public @Nullable PartitionScheme findScheme(String table) {
    TableStorage storage = tables.get(table);
    return storage == null ? null : storage.getScheme();
  }

  /** {@code hasEffect} is false for a {@code CREATE TABLE} whose table existed. */
  public void applyStatement(DdlStatement statement, boolean hasEffect) {
    switch (statement) {
      case DdlStatement.CreateTable create when hasEffect ->
          getOrCreate(create.table()).applyClauses(create.clauses());
      case DdlStatement.CreateTableAsSelect select -> applyStatement(select.create(), hasEffect);
      case DdlStatement.CreateTableLike like when hasEffect ->
          tables.put(like.table().name(), getOrCreate(like.source()).copyPartitioning());
      case DdlStatement.AlterTable alter -> {
        getOrCreate(alter.table()).applyClauses(alter.clauses());
        renameTable(alter.table(), alter.newName());
      }
      case DdlStatement.RenameTables rename ->
          rename.steps().forEach(step -> renameTable(step.from(), step.to()));
      case DdlStatement.DropTables drop -> drop.listTableNames().forEach(tables::remove);
      case DdlStatement.TruncateTable truncate ->
          getOrCreate(truncate.table()).resetAutoIncrement();
      default -> {}
    }
  }

  private void renameTable(TableName from, TableName to) {
    TableStorage storage = tables.remove(from.name());
    tables.compute(to.name(), (_, _) -> storage);
  }

  private TableStorage getOrCreate(TableName table) {
    return tables.computeIfAbsent(table.name(), _ -> new TableStorage());
  }
}
