package io.schemalog.sql.ddl;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableVersion;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.script.MigrationScript;
import io.schemalog.sql.script.ScriptStatement;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Applies the table DDL of migration scripts offline, in order. Confined to one thread. */
public final class SchemaReplay {
  private final InMemorySchema schema = new InMemorySchema(Map.of());
  private DdlRules rules = DdlRules.OFFLINE;

  /**
   * Applies one script as one MySQL session would, so its temporary tables end with it.
   *
   * @throws SqlException naming the line of the first statement that MySQL would refuse
   */
  public void applyScript(MigrationScript script) {
    InMemorySchema temporaryTables = new InMemorySchema(Map.of());
    for (ScriptStatement statement : script.statements()) {
      try {
        if (statement.kind() == ScriptStatement.Kind.TABLE_DDL) {
          applyStatement(DdlParser.parseStatement(statement.sql()), temporaryTables);
        } else if (statement.name().matches("(CREATE|ALTER) (DATABASE|SCHEMA)")) {
          applyDatabaseOptions(DdlParser.parseDatabaseOptions(statement.sql()));
        }
      } catch (SqlException failure) {
        throw statement.addLineTo(failure);
      }
    }
  }

  public Map<String, TableVersion> getTables() {
    return schema.getTables();
  }

  private void applyDatabaseOptions(TableClause.SetCharacterSet options) {
    rules =
        new DdlRules(
            true,
            1,
            Collations.resolveCollation(
                options.characterSet(), options.collation(), rules.databaseCollation(), rules));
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
    target.applyChanges(new DdlResolver(statement, rules).resolve(visible, Instant.EPOCH));
  }
}
