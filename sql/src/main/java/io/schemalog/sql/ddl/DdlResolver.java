package io.schemalog.sql.ddl;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.DdlStatement.AlterTable;
import io.schemalog.sql.ddl.syntax.DdlStatement.CreateTable;
import io.schemalog.sql.ddl.syntax.DdlStatement.CreateTableAsSelect;
import io.schemalog.sql.ddl.syntax.DdlStatement.CreateTableLike;
import io.schemalog.sql.ddl.syntax.DdlStatement.DropTables;
import io.schemalog.sql.ddl.syntax.DdlStatement.RenameTables;
import io.schemalog.sql.ddl.syntax.DdlStatement.Temporary;
import io.schemalog.sql.ddl.syntax.DdlStatement.TruncateTable;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.ddl.syntax.TableClause.SetAutoIncrement;
import io.schemalog.sql.parser.TableName;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One parsed DDL statement, which can be resolved against the tables of any number of shards.
 * Shards almost always have equal definitions, so the last definition built is remembered.
 * Thread-safe.
 */
public final class DdlResolver implements ChangeResolver {
  private record BuiltDefinition(TableDefinition old, int nextColumnId, TableDefinition result) {}

  private final DdlStatement statement;
  private final DdlRules rules;
  private final List<String> tableNames;
  private volatile @Nullable BuiltDefinition lastBuilt;

  public DdlResolver(DdlStatement statement, DdlRules rules) {
    this.statement = statement;
    this.rules = rules;
    this.tableNames = statement.listTableNames();
  }

  /**
   * Parses {@code sql}.
   *
   * @throws SqlException if it is not one valid table DDL statement on the cluster's database
   */
  public static DdlResolver parse(String sql, DdlRules rules) {
    DdlStatement statement = DdlParser.parseStatement(sql);
    if (statement instanceof Temporary) {
      rules.refuseOnCluster("temporary tables");
    }
    for (TableName table : statement.listTables()) {
      String database = table.database();
      if (!rules.isOffline() && database != null && !database.equals(Catalog.DATABASE_NAME)) {
        throw DdlErrors.create(SqlError.UNKNOWN_DATABASE, "Unknown database '%s'", database);
      }
    }
    return new DdlResolver(statement, rules);
  }

  @Override
  public List<String> listTableNames() {
    return tableNames;
  }

  @Override
  public List<TableChange> resolve(Map<String, TableVersion> tables, Instant now) {
    TableNamespace namespace = new TableNamespace(tableNames, tables);
    applyStatement(statement, namespace);
    return namespace.computeChanges(now);
  }

  public DdlRules getRules() {
    return rules;
  }

  /** Returns a resolver of {@code newStatement} with the same rules. */
  public DdlResolver withStatement(DdlStatement newStatement) {
    return new DdlResolver(newStatement, rules);
  }

  public DdlStatement getStatement() {
    return statement;
  }

  public boolean isForMysql() {
    return rules.isOffline();
  }

  /** Names what makes the statement more than a change of the definitions in {@code database}. */
  public Optional<String> findUntrackedFeature(String database) {
    return switch (statement) {
      case Temporary _ -> Optional.of("temporary tables");
      case CreateTableAsSelect _ -> Optional.of("CREATE TABLE ... SELECT");
      default ->
          Stream.concat(statement.listTables().stream(), listExchangedTables().stream())
              .filter(table -> table.database() != null && !table.database().equals(database))
              .map(table ->
                  "table %s.%s, which is not in database %s"
                      .formatted(table.database(), table.name(), database))
              .findFirst();
    };
  }

  private List<TableName> listExchangedTables() {
    List<TableName> tables = new ArrayList<>();
    if (statement instanceof AlterTable alter) {
      for (TableClause clause : alter.clauses()) {
        if (clause instanceof TableClause.ReplaceRows(String _, TableName other) && other != null) {
          tables.add(other);
        }
      }
    }
    return tables;
  }

  public boolean renamesTable() {
    return statement instanceof RenameTables
        || (statement instanceof AlterTable alter
            && !alter.newName().name().equals(alter.table().name()));
  }

  /** Returns the renames of columns that the statement contains. */
  public List<ColumnRename> listColumnRenames() {
    List<ColumnRename> renames = new ArrayList<>();
    if (statement instanceof AlterTable alter) {
      String table = alter.table().name();
      for (TableClause clause : alter.clauses()) {
        if (clause instanceof TableClause.RenameColumn rename) {
          renames.add(new ColumnRename(table, rename.oldName(), rename.newName()));
        } else if (clause instanceof TableClause.ChangeColumn change) {
          renames.add(new ColumnRename(table, change.oldName(), change.column().name()));
        }
      }
    }
    renames.removeIf(rename -> rename.oldName().equals(rename.newName()));
    return renames;
  }

  private void applyStatement(DdlStatement applied, TableNamespace namespace) {
    switch (applied) {
      case CreateTable create -> createTable(create, namespace);
      case CreateTableLike create ->
          copyTable(
              create.table(),
              create.ifNotExists(),
              create.source(),
              definition ->
                  ConstraintListBuilder.copyTable(
                      Aliases.removeAliases(definition), create.table().name()),
              namespace);
      case CreateTableAsSelect select -> {
        rules.refuseOnCluster("CREATE TABLE ... SELECT");
        copyTable(
            select.create().table(),
            select.create().ifNotExists(),
            select.source(),
            definition -> SelectedColumns.buildDefinition(select, definition, rules),
            namespace);
      }
      case AlterTable alter -> alterTable(alter, namespace);
      case DropTables drop -> dropTables(drop, namespace);
      case RenameTables rename ->
          rename
              .steps()
              .forEach(step -> namespace.renameTable(step.from().name(), step.to().name()));
      case TruncateTable truncate -> {
        String name = truncate.table().name();
        namespace.replaceTable(name, namespace.getVersion(name).definition(), 0);
      }
      case Temporary temporary -> applyStatement(temporary.statement(), namespace);
    }
  }

  private void createTable(CreateTable create, TableNamespace namespace) {
    String name = create.table().name();
    if (create.ifNotExists() && namespace.containsTable(name)) {
      return;
    }
    namespace.checkNameIsFree(name);
    BuiltDefinition built = lastBuilt;
    TableDefinition definition =
        built != null
            ? built.result()
            : buildDefinition(
                name,
                rules.settings().completeClauses(create.clauses()),
                DefinitionBuilder.createEmptyDefinition(rules),
                1);
    namespace.replaceTable(name, definition, findAutoIncrementStart(create.clauses(), definition));
  }

  private static void copyTable(
      TableName table,
      boolean ifNotExists,
      TableName source,
      UnaryOperator<TableDefinition> transformation,
      TableNamespace namespace) {
    String name = table.name();
    if (name.equals(source.name())) {
      throw createRepeatedTable(name);
    }
    TableDefinition definition = namespace.getVersion(source.name()).definition();
    if (!ifNotExists || !namespace.containsTable(name)) {
      namespace.checkNameIsFree(name);
      namespace.replaceTable(name, transformation.apply(definition), 0);
    }
  }

  private void alterTable(AlterTable alter, TableNamespace namespace) {
    String name = alter.table().name();
    String newName = alter.newName().name();
    TableVersion old = namespace.getVersion(name);
    if (!newName.equals(name)) {
      namespace.checkNameIsFree(newName);
    }
    TableDefinition definition =
        buildDefinition(name, alter.clauses(), old.definition(), old.nextColumnId());
    namespace.alterTable(name, definition, findAutoIncrementStart(alter.clauses(), definition));
    if (!newName.equals(name)) {
      namespace.renameTable(name, newName);
    }
  }

  private static void dropTables(DropTables drop, TableNamespace namespace) {
    Set<String> names = new LinkedHashSet<>();
    for (TableName table : drop.tables()) {
      if (!names.add(table.name())) {
        throw createRepeatedTable(table.name());
      }
    }
    List<String> missing = names.stream().filter(name -> !namespace.containsTable(name)).toList();
    if (!drop.ifExists() && !missing.isEmpty()) {
      throw DdlErrors.create(
          SqlError.UNKNOWN_TABLE, "Unknown table '%s'", String.join(",", missing));
    }
    names.forEach(namespace::dropTable);
  }

  private TableDefinition buildDefinition(
      String table, List<TableClause> clauses, TableDefinition old, int nextColumnId) {
    BuiltDefinition built = lastBuilt;
    if (built == null || built.nextColumnId() != nextColumnId || !built.old().equals(old)) {
      TableDefinition result =
          new DefinitionBuilder(table, clauses, rules).buildDefinition(old, nextColumnId);
      built = new BuiltDefinition(old, nextColumnId, result);
      lastBuilt = built;
    }
    return built.result();
  }

  /** The option as an unsigned value, or 0 if it is absent or there is no column for it. */
  private static long findAutoIncrementStart(
      List<TableClause> clauses, TableDefinition definition) {
    for (TableClause clause : clauses.reversed()) {
      if (clause instanceof SetAutoIncrement option
          && definition.columns().stream().anyMatch(Column::autoIncrement)) {
        return option.nextValue().bitLength() > Long.SIZE ? -1 : option.nextValue().longValue();
      }
    }
    return 0;
  }

  private static SqlException createRepeatedTable(String name) {
    return DdlErrors.create(SqlError.NON_UNIQUE_TABLE, "Not unique table/alias: '%s'", name);
  }
}
