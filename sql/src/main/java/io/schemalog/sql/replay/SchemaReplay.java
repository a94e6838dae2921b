package io.schemalog.sql.replay;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.ddl.MysqlSettings;
import io.schemalog.sql.ddl.ParentRenames;
import io.schemalog.sql.ddl.StorageTracker;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.script.MigrationScript;
import io.schemalog.sql.script.ScriptStatement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the table DDL of migration scripts offline, in order. Confined to one thread. */
public final class SchemaReplay {
  private final ReplayedDatabases databases;
  private final IndirectDdl indirectDdl = new IndirectDdl();
  private final StorageTracker storage = new StorageTracker();
  private final boolean skipsCalls;
  private final BiConsumer<String, List<TableChange>> listener;
  private final @Nullable DdlRules preferredRules;
  private final UnaryOperator<DdlStatement> nameMapping;
  private MysqlSettings settings = MysqlSettings.DEFAULT;
  private InMemorySchema schema = new InMemorySchema(Map.of());

  public SchemaReplay() {
    this(/* skipsCalls= */ false);
  }

  /** With {@code skipsCalls}, the caller guarantees that no CALL or EXECUTE changes a table. */
  public SchemaReplay(boolean skipsCalls) {
    this.databases = new ReplayedDatabases(DdlRules.OFFLINE.databaseCollation());
    this.skipsCalls = skipsCalls;
    this.listener = (_, _) -> {};
    this.preferredRules = null;
    this.nameMapping = UnaryOperator.identity();
  }

  /**
   * A replay whose tables are compared with a cluster's. A statement that {@code clusterRules}
   * accept gives the definition that it gives there. {@code listener} gets each one's SQL and
   * effects.
   */
  public SchemaReplay(DdlRules clusterRules, BiConsumer<String, List<TableChange>> listener) {
    this(clusterRules, listener, UnaryOperator.identity());
  }

  /** {@code nameMapping} gives each statement the table names that the cluster stores. */
  public SchemaReplay(
      DdlRules clusterRules,
      BiConsumer<String, List<TableChange>> listener,
      UnaryOperator<DdlStatement> nameMapping) {
    this.nameMapping = nameMapping;
    this.databases = new ReplayedDatabases(clusterRules.databaseCollation());
    this.skipsCalls = false;
    this.listener = listener;
    this.preferredRules = clusterRules;
  }

  /**
   * Applies one script as one MySQL session would, so its temporary tables end with it.
   *
   * @throws SqlException naming the line of the first statement that MySQL would refuse, or whose
   *     result replay cannot determine
   */
  public void applyScript(MigrationScript script) {
    applyScript(script, _ -> {});
  }

  /** Also gives {@code settingsListener} the settings of each DDL statement, before its effects. */
  public void applyScript(MigrationScript script, Consumer<MysqlSettings> settingsListener) {
    InMemorySchema temporaryTables = new InMemorySchema(Map.of());
    databases.startScript();
    for (ScriptStatement statement : script.statements()) {
      try {
        if (statement.kind() == ScriptStatement.Kind.TABLE_DDL) {
          statement.checkSettingsForReplay();
          settings =
              (preferredRules == null ? MysqlSettings.DEFAULT : preferredRules.settings())
                  .withAssignments(statement.settings().mapMysqlAssignments());
          settingsListener.accept(settings);
          applyStatement(
              nameMapping.apply(DdlParser.parseStatement(statement.sql())),
              statement.sql(),
              temporaryTables);
        } else {
          applyOtherStatement(statement);
        }
      } catch (SqlException failure) {
        throw statement.addLineTo(failure);
      }
    }
  }

  public Map<String, TableVersion> getTables() {
    return schema.getTables();
  }

  public StorageTracker getStorage() {
    return storage;
  }

  private void applyOtherStatement(ScriptStatement statement) {
    switch (statement.name().replace("SCHEMA", "DATABASE")) {
      case "USE" -> databases.applyUse(statement.sql());
      case "CREATE DATABASE", "ALTER DATABASE" -> {
        statement.checkSettingsForReplay();
        databases.applyOptions(statement.sql());
      }
      case "DROP DATABASE" -> {
        if (databases.applyDrop(statement.sql())) {
          listener.accept(
              statement.sql(),
              schema.getTables().entrySet().stream()
                  .<TableChange>map(
                      table -> new TableChange.Drop(table.getKey(), table.getValue().index()))
                  .toList());
          schema = new InMemorySchema(Map.of());
          storage.getTables().clear();
        }
      }
      default -> {
        if (!skipsCalls) {
          indirectDdl.checkStatement(statement);
        }
      }
    }
  }

  private void applyStatement(DdlStatement statement, String sql, InMemorySchema temporaryTables) {
    statement.listTables().forEach(databases::registerTable);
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
    List<TableChange> changes = resolveStatement(statement, visible);
    target.applyChanges(changes);
    if (!isTemporary) {
      storage.applyStatement(statement, !changes.isEmpty());
      listener.accept(sql, changes);
    }
  }

  private List<TableChange> resolveStatement(
      DdlStatement statement, Map<String, TableVersion> tables) {
    DdlRules rules = databases.getRules();
    if (preferredRules != null && preferredRules.isOffline()) {
      rules = DdlRules.forMysql(rules.databaseCollation(), settings);
    }
    List<TableChange> changes = new DdlResolver(statement, rules).resolve(tables, Instant.EPOCH);
    if (preferredRules == null || preferredRules.isOffline()) {
      List<TableChange> withChildren = new ArrayList<>(changes);
      ParentRenames.updateReferences(
          withChildren,
          tables::get,
          tables::keySet,
          UnaryOperator.identity(),
          name -> new TableName(null, name),
          /* foreignMapper= */ null);
      return withChildren;
    }
    try {
      DdlRules clusterRules =
          DdlRules.forCluster(preferredRules.shardCount(), rules.databaseCollation());
      List<TableChange> clusterChanges =
          new DdlResolver(statement, clusterRules).resolve(tables, Instant.EPOCH);
      // With another database collation, CHARACTER SET utf8mb4 means another one on a cluster.
      return listCollations(clusterChanges).equals(listCollations(changes))
          ? clusterChanges
          : changes;
    } catch (SqlException _) {
      return changes;
    }
  }

  private static List<Collation> listCollations(List<TableChange> changes) {
    return changes.stream()
        .flatMap(change ->
            switch (change) {
              case TableChange.Create create -> Stream.of(create.definition());
              case TableChange.Alter alter -> Stream.of(alter.definition());
              case TableChange.Drop _ -> Stream.<TableDefinition>empty();
            })
        .flatMap(table ->
            Stream.concat(
                Stream.of(table.collation()),
                table.columnTypes().stream().flatMap(type -> Stream.ofNullable(type.collation()))))
        .toList();
  }
}
