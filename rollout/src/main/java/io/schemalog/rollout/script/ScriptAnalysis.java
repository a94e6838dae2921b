package io.schemalog.rollout.script;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.row.AlterEffects;
import io.schemalog.catalog.row.RowConverter;
import io.schemalog.innodb.AlterAlgorithm;
import io.schemalog.innodb.AlterCost;
import io.schemalog.protocol.admin.UsageSubject;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.sql.breaking.BreakingChange;
import io.schemalog.sql.breaking.BreakingChanges;
import io.schemalog.sql.breaking.ObjectEffects;
import io.schemalog.sql.ddl.AliasChange;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.ddl.StorageTracker;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.script.MigrationScript;
import io.schemalog.sql.script.ScriptStatement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What scripts do to the tables that they are resolved against. Confined to one thread. */
public final class ScriptAnalysis {
  private final Set<String> breakingChanges = new LinkedHashSet<>();
  private final Set<String> rollbacks = new LinkedHashSet<>();

  /** The table of each predicted note. */
  private final Map<String, String> writeBlockers = new LinkedHashMap<>();

  private final Set<String> rebuilds = new LinkedHashSet<>();

  /** By large table, why it gets an online copy; empty if MySQL does not block its writes. */
  private final Map<String, String> copyCauses = new TreeMap<>();

  private final Set<UsageSubject> affected = new LinkedHashSet<>();

  /** A line after which the tables are as they were before the script, having differed. */
  private int undoingLine;

  private boolean hasNetEffect;

  ScriptAnalysis() {}

  /** Like the other overload, for a {@code schema} without partitioned tables. */
  public static ScriptAnalysis analyze(
      MigrationScript script, InMemorySchema schema, DdlRules rules, boolean keepOldNames) {
    return analyze(script, schema, new StorageTracker(), rules, keepOldNames);
  }

  /**
   * Makes a rollout's check of {@code script} without a cluster, and applies it to {@code schema}.
   *
   * @throws SqlException naming the line of a statement that a rollout would refuse
   */
  public static ScriptAnalysis analyze(
      MigrationScript script,
      InMemorySchema schema,
      StorageTracker storage,
      DdlRules rules,
      boolean keepOldNames) {
    ParsedScript parsed =
        ParsedScript.parse(
            script.requireOnlyTableDdl().stream()
                .map(statement -> new RolloutSpec.Statement(statement.line(), statement.sql()))
                .toList(),
            rules);
    ScriptAnalysis analysis = new ScriptAnalysis();
    analysis.addScript(
        keepOldNames
            ? parsed.withAliases(new RolloutAliases(parsed.listAliasedRenames(), false))
            : parsed,
        schema,
        storage,
        Instant.EPOCH);
    return analysis;
  }

  /**
   * Describes what is breaking in {@code changes}, which {@code step} makes to {@code tables}.
   *
   * @param initialTables those tables before the first statement of the script
   */
  static List<String> listBreakingChanges(
      ParsedScript.Step step,
      Map<String, TableVersion> initialTables,
      Map<String, TableVersion> tables,
      List<TableChange> changes) {
    ScriptAnalysis analysis = new ScriptAnalysis();
    analysis.addStep(step, initialTables, tables, new StorageTracker(), changes);
    return List.copyOf(analysis.breakingChanges);
  }

  public boolean isBreaking() {
    return !breakingChanges.isEmpty() || undoesItself();
  }

  /** Detects a down section whatever comment starts it, if no statement of it is breaking. */
  private boolean undoesItself() {
    return breakingChanges.isEmpty() && undoingLine > 0 && !hasNetEffect;
  }

  /** Returns up to {@code maxCount} notes of each kind. */
  public List<String> listNotes(int maxCount) {
    List<String> notes = new ArrayList<>();
    addNotes("breaking", breakingChanges, maxCount, notes);
    if (undoesItself()) {
      notes.add(
          "breaking: line %d undoes the statements before it, as a down section does"
              .formatted(undoingLine));
    }
    addNotes("incompatible", rollbacks, maxCount, notes);
    notes.addAll(listCostNotes(maxCount));
    return notes;
  }

  /** MySQL's answer for a large table replaces the prediction. */
  List<String> listCostNotes(int maxCount) {
    Set<String> copies = new LinkedHashSet<>();
    copyCauses.forEach((table, cause) -> {
      if (!cause.isEmpty()) {
        copies.add(
            "table %s gets an online copy, since MySQL would block its writes (%s)"
                .formatted(table, cause));
      }
    });
    Set<String> blockers = new LinkedHashSet<>(writeBlockers.keySet());
    blockers.removeIf(note -> copyCauses.containsKey(writeBlockers.get(note)));
    List<String> notes = new ArrayList<>();
    addNotes("copying", copies, maxCount, notes);
    addNotes("blocking", blockers, maxCount, notes);
    addNotes("rebuilding", rebuilds, maxCount, notes);
    return notes;
  }

  /** Adds one shard's result of {@link OnlineCopyCheck#planCopies}. */
  void addCopies(Map<String, String> causes) {
    causes.forEach((table, cause) ->
        copyCauses.merge(table, cause, (first, second) -> first.isEmpty() ? second : first));
  }

  /** Adds only the cost of the {@code statements} of a revert, which apply to {@code tables}. */
  void addCosts(List<OnlineCopyCheck.Statement> statements, Map<String, TableVersion> tables) {
    InMemorySchema schema = new InMemorySchema(tables);
    for (OnlineCopyCheck.Statement statement : statements) {
      List<TableChange> changes = statement.resolver().apply(schema.getTables());
      if (statement.parsed() instanceof DdlStatement.AlterTable alter) {
        addMysqlEffects(alter, schema.getTables(), new StorageTracker(), changes);
      }
      schema.applyChanges(changes);
    }
  }

  /** Returns the tables and columns that the statements drop, rename or narrow. */
  List<UsageSubject> listAffected() {
    return List.copyOf(affected);
  }

  void addScript(ParsedScript script, InMemorySchema schema, StorageTracker storage, Instant now) {
    Map<String, TableVersion> initialTables = Map.copyOf(schema.getTables());
    Set<String> changedTables = new HashSet<>();
    Set<String> scriptTables = Set.copyOf(ParsedScript.listTableNames(script.steps()));
    for (ParsedScript.Step step : script.steps()) {
      try {
        ScriptStatement.checkSyntaxModes(step.statement().sql(), step.getSettings().listSqlModes());
        List<TableChange> changes = step.resolve(schema.getTables(), now);
        addStep(step, initialTables, schema.getTables(), storage, changes);
        if (script.aliasStepCount() > 0) {
          step.listColumnRenames().forEach(rename -> AliasChange.requireOldName(rename, changes));
        }
        schema.applyChanges(changes);
        if (step.resolver() instanceof DdlResolver ddl) {
          storage.applyStatement(ddl.getStatement(), !changes.isEmpty());
          requireParents(ddl.getStatement(), scriptTables, schema.getTables());
        }
        for (TableChange change : changes) {
          String name = change.name();
          if (!hasSameDefinition(initialTables.get(name), schema.getTables().get(name))) {
            changedTables.add(name);
          } else if (changedTables.remove(name)) {
            undoingLine = step.statement().line();
          }
        }
      } catch (SqlException e) {
        throw step.addLineTo(e);
      }
    }
    hasNetEffect |= !changedTables.isEmpty();
  }

  /**
   * Adds what {@code effects} do to the {@code dependents} of one shard.
   *
   * @return the entries added to the breaking changes
   */
  List<String> addDependents(ObjectEffects effects, ControlResponse.Dependents dependents) {
    List<String> uses = effects.describeEffects(dependents.objects(), dependents.missingGrants());
    breakingChanges.addAll(uses);
    return uses;
  }

  private void addStep(
      ParsedScript.Step step,
      Map<String, TableVersion> initialTables,
      Map<String, TableVersion> tables,
      StorageTracker storage,
      List<TableChange> changes) {
    boolean isBreakingStep = addChanges(initialTables, tables, changes);
    if (step.resolver() instanceof DdlResolver ddl && ddl.isForMysql()) {
      if (ddl.getStatement() instanceof DdlStatement.AlterTable alter) {
        addMysqlEffects(alter, tables, storage, changes);
      }
    } else if (!isBreakingStep) {
      addRollbacks(tables, changes);
    }
  }

  /** Of a shard's tables, only {@code scriptTables} are known to the check. */
  private static void requireParents(
      DdlStatement statement, Set<String> scriptTables, Map<String, TableVersion> tables) {
    List<TableClause> clauses =
        switch (statement) {
          case DdlStatement.CreateTable create -> create.clauses();
          case DdlStatement.AlterTable alter -> alter.clauses();
          default -> List.of();
        };
    for (TableClause clause : clauses) {
      if (clause instanceof TableClause.AddForeignKey add
          && add.key().parent().database() == null) {
        String parent = add.key().parent().name();
        if (scriptTables.contains(parent)
            && !tables.containsKey(parent)
            && !statement.listTableNames().contains(parent)) {
          throw new SqlException(
              SqlError.NOT_SUPPORTED,
              "a rollout must create table %s before a foreign key references it"
                  .formatted(parent));
        }
      }
    }
  }

  private static boolean hasSameDefinition(
      @Nullable TableVersion initial, @Nullable TableVersion current) {
    return initial != null && current != null && initial.definition().equals(current.definition());
  }

  /** Returns whether one of {@code changes} is breaking. */
  private boolean addChanges(
      Map<String, TableVersion> initialTables,
      Map<String, TableVersion> tables,
      List<TableChange> changes) {
    List<BreakingChange> found = BreakingChanges.find(tables, changes);
    if (breakingChanges.isEmpty() && changesOnlyAdditions(initialTables, changes, found)) {
      found = List.of();
    }
    found.forEach(change -> breakingChanges.add(change.description()));
    BreakingChanges.forEachAffected(
        tables, changes, (table, column) -> affected.add(new UsageSubject(table, column)));
    return !found.isEmpty();
  }

  private void addMysqlEffects(
      DdlStatement.AlterTable alter,
      Map<String, TableVersion> tables,
      StorageTracker storage,
      List<TableChange> changes) {
    String table = alter.table().name();
    TableDefinition source = requireNonNull(tables.get(table)).definition();
    TableDefinition target = source;
    for (TableChange change : changes) {
      if (change instanceof TableChange.Alter resolved) {
        target = resolved.definition();
      }
    }
    for (TableClause clause : alter.clauses()) {
      if (clause instanceof TableClause.ReplaceRows replace && replace.canAffect(source)) {
        breakingChanges.add(
            "removes or replaces rows of table %s without events, by %s"
                .formatted(table, replace.operation()));
      }
    }
    breakingChanges.addAll(
        AlterCost.describeSessionEffects(table, alter.clauses(), source, target));
    AlterCost cost = AlterCost.predict(alter.clauses(), source, target, storage.findScheme(table));
    if (cost.blocksWrites()) {
      writeBlockers.put(cost.describe(table), table);
    } else if (cost.algorithm() == AlterAlgorithm.REBUILD) {
      rebuilds.add(cost.describe(table));
    }
  }

  private void addRollbacks(Map<String, TableVersion> tables, List<TableChange> changes) {
    for (TableChange change : changes) {
      if (change instanceof TableChange.Alter alter
          && rollsBack(requireNonNull(tables.get(alter.sourceName())).definition(), alter)) {
        rollbacks.add(
            "rolls back the open transactions that have used table %s, with error 9001"
                .formatted(alter.name()));
      }
    }
  }

  /**
   * Returns whether {@code found} are only changed effects of what the script itself has added,
   * which no existing statement uses. No table may have been renamed since {@code initialTables}.
   */
  private static boolean changesOnlyAdditions(
      Map<String, TableVersion> initialTables,
      List<TableChange> changes,
      List<BreakingChange> found) {
    return !found.isEmpty()
        && found.stream().allMatch(change -> change.kind() == BreakingChange.Kind.CHANGED_EFFECT)
        && BreakingChanges.find(
                initialTables,
                changes.stream()
                    .filter(change -> initialTables.containsKey(change.name()))
                    .toList())
            .isEmpty();
  }

  /** A table without a primary key exists only outside a cluster. */
  private static boolean rollsBack(TableDefinition source, TableChange.Alter alter) {
    TableDefinition target = alter.definition();
    return source.findPrimaryKey() != null
        && target.findPrimaryKey() != null
        && !new AlterEffects(
                source, target, RowConverter.between(source, target, alter.fillValues()))
            .preservesTransactions();
  }

  private static void addNotes(
      String label, Set<String> changes, int maxCount, List<String> notes) {
    changes.stream().limit(maxCount).forEach(change -> notes.add(label + ": " + change));
    if (changes.size() > maxCount) {
      notes.add("and " + (changes.size() - maxCount) + " more " + label + " changes");
    }
  }
}
