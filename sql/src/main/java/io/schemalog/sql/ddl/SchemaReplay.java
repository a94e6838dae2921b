package io.schemalog.sql.ddl;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableVersion;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.script.MigrationScript;
import io.schemalog.sql.script.ScriptStatement;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Applies the table DDL of migration scripts offline, in order. Confined to one thread. */
public final class SchemaReplay {
  private final InMemorySchema schema = new InMemorySchema(Map.of());

  /**
   * Applies one script as one MySQL session would, so its temporary tables end with it.
   *
   * @throws SqlException naming the line of the first statement that MySQL would refuse
   */
  public void applyScript(MigrationScript script) {
    InMemorySchema temporaryTables = new InMemorySchema(Map.of());
    for (ScriptStatement statement : script.getTableDdl()) {
      try {
        applyStatement(DdlParser.parseStatement(statement.sql()), temporaryTables);
      } catch (SqlException failure) {
        throw statement.addLineTo(failure);
      }
    }
  }

  public Map<String, TableVersion> getTables() {
    return schema.getTables();
  }

  private void applyStatement(DdlStatement statement, InMemorySchema temporaryTables) {
    List<String> names = statement.listTableNames();
    boolean isTemporary =
        statement instanceof DdlStatement.Temporary
            || (temporaryTables.getTables().containsKey(names.getFirst())
                && !(statement instanceof DdlStatement.CreateTable));
    InMemorySchema target = isTemporary ? temporaryTables : schema;
    Map<String, TableVersion> visible = target.getTables();
    if (isTemporary) {
      // The source of CREATE TEMPORARY TABLE ... LIKE can be a permanent table.
      visible = new HashMap<>(schema.getTables());
      visible.remove(names.getFirst());
      visible.putAll(temporaryTables.getTables());
    }
    target.applyChanges(
        new DdlResolver(statement, DdlRules.OFFLINE).resolve(visible, Instant.EPOCH));
  }
}
