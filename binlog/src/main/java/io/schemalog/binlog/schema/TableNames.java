package io.schemalog.binlog.schema;

import io.schemalog.sql.parser.TableName;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Maps the table names of one statement to those of the history. Confined to one thread. */
final class TableNames {
  /** Starts the name of a table in another database. MySQL's names cannot hold this character. */
  private static final String FOREIGN_PREFIX = "\uFFFF";

  private final String database;
  private final @Nullable String defaultDatabase;
  private final boolean foldsNames;
  private final Map<TableName, String> foreignNames = new HashMap<>();

  /** {@code foldsNames} is whether {@code lower_case_table_names} is set. */
  TableNames(String database, @Nullable String defaultDatabase, boolean foldsNames) {
    this.database = database;
    this.defaultDatabase = defaultDatabase;
    this.foldsNames = foldsNames;
  }

  /** Returns whether {@link #mapName} has given {@code name} to a table of another database. */
  static boolean isForeignName(String name) {
    return name.startsWith(FOREIGN_PREFIX);
  }

  /** Returns whether {@code name}, or the default database if that is null, is the tracked one. */
  boolean isTrackedDatabase(@Nullable String name) {
    String effective = name == null ? defaultDatabase : name;
    return effective != null && foldName(effective).equals(foldName(database));
  }

  /**
   * Returns a name that is equal in all sessions. Its database is null if that is the tracked one.
   */
  TableName normalizeName(TableName table) {
    return new TableName(
        isTrackedDatabase(table.database())
            ? null
            : foldName(
                String.valueOf(table.database() == null ? defaultDatabase : table.database())),
        foldName(table.name()));
  }

  /** Returns an unqualified name that is distinct for each table of any database. */
  TableName mapName(TableName table) {
    TableName normalized = normalizeName(table);
    return normalized.database() == null
        ? normalized
        : new TableName(
            null,
            foreignNames.computeIfAbsent(normalized, _ -> FOREIGN_PREFIX + foreignNames.size()));
  }

  /** The parent of a foreign key is in the child's database unless it names another. */
  TableName mapParent(TableName parent) {
    return parent.database() == null || isTrackedDatabase(parent.database())
        ? new TableName(null, foldName(parent.name()))
        : parent;
  }

  /** Reverses {@link #mapName}. */
  TableName findForeignName(String name) {
    return foreignNames.entrySet().stream()
        .filter(entry -> entry.getValue().equals(name))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(new TableName(null, name));
  }

  private String foldName(String name) {
    return foldsNames ? TableName.foldCase(name) : name;
  }
}
