package io.schemalog.binlog.schema;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.identity.TableLineages;
import io.schemalog.protocol.query.ResolvedVersion;
import io.schemalog.protocol.query.TableProvenance;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.DdlStatement.AlterTable;
import io.schemalog.sql.ddl.syntax.DdlStatement.CreateTable;
import io.schemalog.sql.ddl.syntax.DdlStatement.CreateTableLike;
import io.schemalog.sql.ddl.syntax.DdlStatement.DropTables;
import io.schemalog.sql.ddl.syntax.DdlStatement.RenameTables;
import io.schemalog.sql.ddl.syntax.DdlStatement.TruncateTable;
import io.schemalog.sql.parser.TableName;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A saved history with unsaved DDL applied to it. Unlike {@link LoggedDdl} it asks MySQL nothing
 * that can take long, so it gives the lineages of columns and tables, but neither fill values nor
 * unlogged settings. A statement that it cannot resolve makes its tables unknown. Confined to one
 * thread.
 */
public final class PendingSchema {
  private final Set<String> unknownTables = new HashSet<>();
  private SchemaHistory history;
  private TableLineages lineages;
  private Collation databaseCollation;
  private boolean isDatabaseDropped;

  public PendingSchema(SchemaHistory history, TableLineages lineages, Collation databaseCollation) {
    this.history = history;
    this.lineages = lineages;
    this.databaseCollation = databaseCollation;
  }

  /** Returns null if {@code table} does not exist, or is unknown. */
  public @Nullable ResolvedVersion findVersion(String table) {
    TableVersion version = history.findCurrent(table);
    return version == null || isDatabaseDropped || unknownTables.contains(table)
        ? null
        : new ResolvedVersion(
            version.definition(),
            TableProvenance.of(lineages.getIdentity(table), lineages.listFormerNames(table)));
  }

  /** Applies the next {@code statement} of the binary log, which began at {@code startTime}. */
  public void applyStatement(LoggedStatement statement, Instant startTime) {
    if (!statement.mayChangeTrackedTables()) {
      return;
    }
    if (!statement.isDdl()) {
      databaseCollation = statement.resolveDatabaseCollation(databaseCollation);
      isDatabaseDropped |= statement.changesExistingTables();
      return;
    }
    TableNames names = statement.getTableNames();
    DdlStatement parsed = statement.findParsedDdl();
    if (parsed == null) {
      if (statement.changesExistingTables()) {
        statement
            .streamTokens()
            .map(token -> names.normalizeName(new TableName(null, token.value())).name())
            .forEach(unknownTables::add);
      }
      return;
    }
    if (parsed instanceof CreateTableLike create
        && !names.isTrackedDatabase(create.table().database())) {
      return;
    }
    DdlStatement mapped = mapNames(parsed, names);
    if (mapped == null || !tryApply(mapped, statement, startTime)) {
      parsed.listTables().forEach(table -> unknownTables.add(names.mapName(table).name()));
    }
  }

  private boolean tryApply(DdlStatement mapped, LoggedStatement statement, Instant startTime) {
    Map<String, TableVersion> tables = new HashMap<>();
    for (String name : mapped.listTableNames()) {
      if (unknownTables.contains(name) || TableNames.isForeignName(name)) {
        return false;
      }
      tables.compute(name, (_, _) -> history.findCurrent(name));
    }
    SchemaChange change;
    try {
      change =
          new SchemaChange(
              statement.getGtid().toChangeId(),
              "",
              null,
              new DdlResolver(mapped, statement.createRules(databaseCollation))
                  .resolve(tables, startTime));
    } catch (SqlException _) {
      return false;
    }
    LogPosition last = history.schemaPosition();
    long index = history.knownIndex() + 1;
    history = history.apply(change, new LogPosition(last.shard(), last.term(), index));
    SavedChange applied = history.findChange(index);
    if (applied != null) {
      lineages = lineages.apply(applied, startTime.toEpochMilli());
    }
    return true;
  }

  private static @Nullable DdlStatement mapNames(DdlStatement parsed, TableNames names) {
    return switch (parsed) {
      case CreateTable create ->
          new CreateTable(names.mapName(create.table()), create.ifNotExists(), create.clauses());
      case CreateTableLike create ->
          new CreateTableLike(
              names.mapName(create.table()), create.ifNotExists(), names.mapName(create.source()));
      case AlterTable alter ->
          new AlterTable(
              names.mapName(alter.table()), names.mapName(alter.newName()), alter.clauses());
      case DropTables drop ->
          new DropTables(drop.tables().stream().map(names::mapName).distinct().toList(), true);
      case RenameTables rename ->
          new RenameTables(
              rename.steps().stream()
                  .map(step ->
                      new RenameTables.Step(names.mapName(step.from()), names.mapName(step.to())))
                  .toList());
      case TruncateTable truncate -> new TruncateTable(names.mapName(truncate.table()));
      case DdlStatement.Temporary _ -> new DropTables(List.of(), true);
      default -> null;
    };
  }
}
