package io.schemalog.binlog.schema;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.UnknownDefinitions;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.sql.ddl.Collations;
import io.schemalog.sql.ddl.DdlErrors;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.LoggedSession;
import io.schemalog.sql.ddl.ParentRenames;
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
import io.schemalog.sql.ddl.syntax.ForeignKeySpec;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.ddl.text.TableText;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Resolves table DDL that MySQL has executed, for the tables of one database. Every {@link
 * io.schemalog.catalog.SqlException} means that the statement's effect is unknown. Confined to one
 * thread.
 */
public final class LoggedDdl {
  private final TableNames names;
  private final LoggedSession session;
  private final DdlRules rules;

  /** The tables that the statement copies or moves from another database. */
  private final Set<String> importedNames = new TreeSet<>();

  /** {@code foldsNames} is whether {@code lower_case_table_names} is set. */
  public LoggedDdl(
      String database, boolean foldsNames, Collation databaseCollation, LoggedSession session) {
    this.names = new TableNames(database, session.database(), foldsNames);
    this.session = session;
    this.rules = new DdlRules(true, 1, databaseCollation, session);
  }

  /** Returns the database's collation after {@code CREATE DATABASE} or {@code ALTER DATABASE}. */
  public Collation resolveDatabaseCollation(String sql) {
    TableClause.SetCharacterSet options = DdlParser.parseDatabaseOptions(createCursor(sql));
    return Collations.resolveCollation(
        options.characterSet(), options.collation(), rules.databaseCollation(), rules);
  }

  /** Returns the definition in a result of {@code SHOW CREATE TABLE}. */
  public TableDefinition resolveShownTable(String sql) {
    return ForeignKeyReferences.markPossibleIndexes(TableText.resolveDefinition(sql, rules));
  }

  /**
   * Returns the effect of {@code sql} on the current tables of {@code history}.
   *
   * @param hasSmallBounds see {@link RangeBounds}
   */
  List<TableChange> resolve(
      String sql,
      SchemaHistory history,
      TableCopies copies,
      boolean hasSmallBounds,
      UnloggedSettings settings) {
    LogLookahead lookahead = settings.getLookahead();
    TokenCursor cursor = createCursor(sql);
    List<TableChange> changes = new ArrayList<>();

    boolean isRepair = cursor.isAt("REPAIR");
    if (cursor.acceptAny("OPTIMIZE", "REPAIR")) {
      cursor.expectAny("TABLE", "TABLES");
      for (TableName table : cursor.readList(cursor::readTableName)) {
        updateAlter(
            table,
            history,
            changes,
            (source, change) ->
                isRepair
                    ? markRepair(change)
                    : copies.markCopy(TableCopies.OPTIMIZE, source, change));
      }
      return changes;
    }
    DdlStatement parsed = DdlParser.parseStatement(cursor);
    checkUnknownTable(parsed, history);
    if (parsed instanceof AlterTable alter && isUnknownTable(alter.table(), history)) {
      addUnloggedChanges(alter.table(), alter.clauses(), history, changes);
      changes.removeIf(change -> change.name().equals(names.mapName(alter.table()).name()));
      importedNames.add(names.mapName(alter.newName()).name());
      parsed = new AlterTable(alter.table(), alter.newName(), List.of());
    }
    DdlStatement statement = selectTracked(parsed, history, settings);
    if (statement != null) {
      Map<String, TableVersion> tables = new HashMap<>();
      for (String name : statement.listTableNames()) {
        tables.compute(name, (_, _) -> history.findCurrent(name));
      }
      if (statement instanceof AlterTable alter) {
        tables.computeIfPresent(
            alter.table().name(),
            (_, version) ->
                ForeignKeyIndexes.inferOrigins(
                    alter.newName().name(),
                    version,
                    new TableTrace.Alteration(alter.clauses(), rules),
                    lookahead));
      }
      for (TableChange change :
          new DdlResolver(statement, rules).resolve(tables, session.startTime())) {
        if (!(statement instanceof AlterTable alter
            && change instanceof TableChange.Alter altered
            && RecreatedIndexes.isIgnored(
                altered,
                alter.clauses(),
                requireNonNull(tables.get(altered.sourceName())).definition()))) {
          changes.add(ExistingRows.deriveFillValues(change, tables, session));
        }
      }
    }
    if (parsed instanceof AlterTable alter) {
      List<TableClause> clauses = new ArrayList<>(alter.clauses());
      if (hasSmallBounds) {
        clauses.remove(TableClause.ReplaceRows.REORGANIZE_RANGE);
      }
      addUnloggedChanges(alter.table(), clauses, history, changes);
      if (!alter.clauses().isEmpty()) {
        updateAlter(
            alter.table(),
            history,
            changes,
            (source, change) ->
                settings.completeAlter(
                    source.definition(), copies.markCopy(alter.clauses(), source, change)));
      }
    } else if (parsed instanceof CreateTable create) {
      changes.replaceAll(change ->
          change instanceof TableChange.Create created ? settings.completeCreate(created) : change);
      addUnloggedChanges(create.table(), create.clauses(), history, changes);
    }
    importedNames.removeIf(TableNames::isForeignName);

    ForeignParents parents = ForeignParents.findEffect(parsed, names);
    ParentRenames.updateReferences(
        changes,
        history::findCurrent,
        () -> history.catalog().toSortedMap().keySet(),
        names::mapParent,
        names::findForeignName,
        parents == null ? null : parents::mapKey);
    changes.replaceAll(change ->
        ParentRenames.mapForeignKeys(
            change, key -> completeForeignKey(key, change.name(), lookahead)));
    importedNames.forEach(name -> addImportedTable(name, history, lookahead, changes));
    changes.removeIf(change -> TableNames.isForeignName(change.name()));
    return changes;
  }

  /** Returns, if {@code sql} alters a table, a change that gives it an equal, new version. */
  public List<TableChange> listNeutralChanges(String sql, SchemaHistory history) {
    String name =
        DdlParser.parseStatement(createCursor(sql)) instanceof AlterTable alter
            ? names.mapName(alter.table()).name()
            : "";
    TableVersion version = history.findCurrent(name);
    // AUTO_INCREMENT = 1 changes nothing, and makes the history keep the change.
    return version == null
        ? List.of()
        : List.of(
            new TableChange.Alter(name, version.index(), name, version.definition(), List.of(), 1));
  }

  /** Returns the part of {@code statement} that concerns tracked tables, with unqualified names. */
  private @Nullable DdlStatement selectTracked(
      DdlStatement statement, SchemaHistory history, UnloggedSettings settings) {
    if (statement.listTables().stream()
        .noneMatch(table -> names.isTrackedDatabase(table.database()))) {
      return null;
    }
    return switch (statement) {
      case CreateTable create -> {
        TableName table = names.mapName(create.table());
        yield new CreateTable(
            table,
            create.ifNotExists(),
            history.findCurrent(table.name()) != null
                ? create.clauses()
                : settings.addTableOptions(
                    table.name(),
                    settings.spellLabelDefaults(table.name(), null, create.clauses())));
      }
      case CreateTableLike create -> {
        TableName table = names.mapName(create.table());
        if (TableNames.isForeignName(table.name())
            || (create.ifNotExists() && history.findCurrent(table.name()) != null)) {
          yield null;
        } else if (!names.isTrackedDatabase(create.source().database())
            || isUnknownTable(create.source(), history)) {
          importedNames.add(table.name());
          yield null;
        }
        yield new CreateTableLike(table, create.ifNotExists(), names.mapName(create.source()));
      }
      case AlterTable alter when !names.isTrackedDatabase(alter.table().database()) -> {
        importedNames.add(names.mapName(alter.newName()).name());
        yield null;
      }
      case AlterTable alter ->
          history.findCurrent(names.mapName(alter.table()).name()) == null
                  && alter.clauses().isEmpty()
              ? null
              : new AlterTable(
                  names.mapName(alter.table()),
                  names.mapName(alter.newName()),
                  settings.spellLabelDefaults(
                      names.mapName(alter.newName()).name(),
                      history.catalog().find(names.mapName(alter.table()).name()),
                      alter.clauses()));
      case DropTables drop ->
          new DropTables(drop.tables().stream().map(names::mapName).distinct().toList(), true);
      case RenameTables rename -> selectSteps(rename, history);
      case TruncateTable truncate -> new TruncateTable(names.mapName(truncate.table()));
      case Temporary(DropTables _) -> null;
      case Temporary _, CreateTableAsSelect _ ->
          throw DdlErrors.create(
              SqlError.NOT_SUPPORTED, "only a session whose binlog_format is not ROW logs this");
    };
  }

  /** Omits the steps that rename a view, or a table that comes from another database. */
  private RenameTables selectSteps(RenameTables rename, SchemaHistory history) {
    Set<String> tables = new HashSet<>();
    rename.listTables().forEach(table -> tables.add(names.mapName(table).name()));
    tables.removeIf(name -> history.findCurrent(name) == null);
    List<RenameTables.Step> steps = new ArrayList<>();
    for (RenameTables.Step step : rename.steps()) {
      if (tables.remove(names.mapName(step.from()).name())) {
        tables.add(names.mapName(step.to()).name());
        steps.add(new RenameTables.Step(names.mapName(step.from()), names.mapName(step.to())));
      } else if (importedNames.remove(names.mapName(step.from()).name())
          || !names.isTrackedDatabase(step.from().database())) {
        importedNames.add(names.mapName(step.to()).name());
      }
    }
    return new RenameTables(steps);
  }

  private void addUnloggedChanges(
      TableName table,
      List<TableClause> clauses,
      SchemaHistory history,
      List<TableChange> changes) {
    for (TableClause clause : clauses) {
      if (clause instanceof TableClause.ReplaceRows replace) {
        TableName other = replace.otherTable();
        for (TableName name : List.of(table, other == null ? table : other)) {
          updateAlter(
              name,
              history,
              changes,
              (version, change) ->
                  replace.canAffect(version.definition())
                      ? change.markUnlogged(replace.operation())
                      : change);
        }
      }
    }
  }

  /** Only the server knows the primary key that {@code key} references in another database. */
  private static ForeignKeySpec completeForeignKey(
      ForeignKeySpec key, String table, LogLookahead lookahead) {
    TableDefinition shown =
        key.parentColumns().isEmpty() && !TableNames.isForeignName(table)
            ? lookahead.readDefinition(table)
            : null;
    return shown == null
        ? key
        : shown.constraints().stream()
            .filter(constraint -> constraint.kind() == Constraint.Kind.FOREIGN_KEY)
            .map(constraint -> ForeignKeySpec.parse(constraint.sql()))
            .filter(other ->
                other.columns().equals(key.columns()) && other.parent().equals(key.parent()))
            .findFirst()
            .orElse(key);
  }

  /** InnoDB ignores {@code REPAIR TABLE}; other engines discard damaged rows. */
  private static TableChange.Alter markRepair(TableChange.Alter change) {
    return change.definition().isInnodb() ? change : change.markUnlogged("REPAIR TABLE");
  }

  private boolean isUnknownTable(TableName table, SchemaHistory history) {
    return UnknownDefinitions.isPlaceholder(history.catalog().find(names.mapName(table).name()));
  }

  /** Throws if the effect of {@code statement} on other tables depends on an unknown definition. */
  private void checkUnknownTable(DdlStatement statement, SchemaHistory history) {
    if (statement instanceof AlterTable alter
        && isUnknownTable(alter.table(), history)
        && ForeignKeyReferences.renamesParentColumn(
            names.mapName(alter.table()),
            new TableTrace.Alteration(alter.clauses(), rules),
            history)) {
      throw createImportError(alter.table().name());
    }
  }

  private static SqlException createImportError(String table) {
    return DdlErrors.create(
        SqlError.NOT_SUPPORTED,
        "table '%s' comes from another database, and it or a parent was redefined or dropped before its definition could be read",
        table);
  }

  /** A table from another database has the definition that the server shows. A view is omitted. */
  private void addImportedTable(
      String name, SchemaHistory history, LogLookahead lookahead, List<TableChange> changes) {
    ShownTable shown = lookahead.readTableWithParents(name);
    if (shown != null && shown.isView()) {
      return;
    }
    TableDefinition definition = shown == null ? null : shown.undoAlterations();
    if (definition != null) {
      definition = EarlierParents.undoRenames(definition, lookahead.listRenames());
    } else if (shown != null
        || (lookahead.traceTable(name).name() == null && lookahead.isComplete())) {
      // The statement that has replaced the definition also ends this version.
      definition = UnknownDefinitions.PLACEHOLDER;
    }
    if (definition == null) {
      throw createImportError(name);
    }
    TableVersion replaced = history.findCurrent(name);
    changes.removeIf(change -> change.name().equals(name));
    changes.add(
        new TableChange.Create(
            name, replaced == null ? TableChange.ABSENT : replaced.index(), definition));
  }

  /**
   * Passes {@code updater} the change of {@code table} in {@code changes}, or one without effect.
   */
  private void updateAlter(
      TableName table,
      SchemaHistory history,
      List<TableChange> changes,
      BiFunction<TableVersion, TableChange.Alter, TableChange.Alter> updater) {
    String name = names.mapName(table).name();
    TableVersion version = history.findCurrent(name);
    if (version == null) {
      return;
    }
    for (int index = 0; index < changes.size(); index++) {
      if (changes.get(index) instanceof TableChange.Alter alter
          && alter.sourceName().equals(name)) {
        changes.set(index, updater.apply(version, alter));
        return;
      }
    }
    TableChange.Alter neutral =
        new TableChange.Alter(name, version.index(), name, version.definition(), List.of());
    TableChange.Alter updated = updater.apply(version, neutral);
    if (!updated.equals(neutral)) {
      changes.add(updated);
    }
  }

  private TokenCursor createCursor(String sql) {
    return new TokenCursor(sql, session.dialect());
  }
}
