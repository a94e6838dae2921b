package io.schemalog.rollout.script;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.sql.ddl.AliasChange;
import io.schemalog.sql.ddl.ChangeResolver;
import io.schemalog.sql.ddl.ColumnRename;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.MysqlSettings;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.parser.DatabaseReferences;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * Parsed statements, grouped into batches. A batch is a run of statements on disjoint tables, which
 * a shard can take in one request. Every driver derives the same batches from the same text.
 *
 * @param aliasStepCount the number of leading steps that change aliases; no batch mixes both kinds
 */
public record ParsedScript(List<Step> steps, List<List<Step>> batches, int aliasStepCount) {
  private static final int MAX_BATCH_STEPS = 256;
  private static final int MAX_BATCH_CHARACTERS = 1 << 20;

  /** One statement, and its index in the script. */
  public record Step(int index, RolloutSpec.Statement statement, ChangeResolver resolver) {
    public List<TableChange> resolve(Map<String, TableVersion> tables, Instant now) {
      return resolver.resolve(tables, now);
    }

    /** Returns the same id on every shard and in every attempt, which makes the step idempotent. */
    public String getChangeId(String prefix) {
      return prefix + "." + index;
    }

    MysqlSettings getSettings() {
      return resolver instanceof DdlResolver ddl
          ? ddl.getRules().settings()
          : MysqlSettings.DEFAULT;
    }

    List<ColumnRename> listColumnRenames() {
      return resolver instanceof DdlResolver ddl ? ddl.listColumnRenames() : List.of();
    }

    public List<TableClause> listAlterClauses() {
      return resolver instanceof DdlResolver ddl
              && ddl.getStatement() instanceof DdlStatement.AlterTable alter
          ? alter.clauses()
          : List.of();
    }

    SqlException addLineTo(SqlException failure) {
      return ParsedScript.addLine(statement, failure);
    }
  }

  public List<String> listChangeIds(String prefix) {
    return steps.stream().map(step -> step.getChangeId(prefix)).toList();
  }

  public static ParsedScript parse(List<RolloutSpec.Statement> statements, DdlRules rules) {
    List<Step> steps = new ArrayList<>();
    for (RolloutSpec.Statement statement : statements) {
      try {
        steps.add(new Step(steps.size(), statement, DdlResolver.parse(statement.sql(), rules)));
      } catch (SqlException e) {
        throw addLine(statement, e);
      }
    }
    return groupSteps(steps, 0);
  }

  /**
   * Each MySQL shard runs them in its own database, which can have another name than {@code
   * database}.
   */
  static List<RolloutSpec.Statement> removeQualifiers(
      List<RolloutSpec.Statement> statements, String database) {
    List<RolloutSpec.Statement> unqualified = new ArrayList<>();
    for (RolloutSpec.Statement statement : statements) {
      try {
        unqualified.add(
            !statement.sql().contains(".")
                ? statement
                : new RolloutSpec.Statement(
                    statement.line(),
                    DatabaseReferences.removeQualifiers(statement.sql(), database)));
      } catch (SqlException e) {
        throw addLine(statement, e);
      }
    }
    return unqualified;
  }

  /** Returns this script preceded by the steps that add or remove {@code aliases}. */
  ParsedScript withAliases(RolloutAliases aliases) {
    List<Step> allSteps = new ArrayList<>();
    for (AliasChange change : AliasChange.groupByTable(aliases.renames(), aliases.isRemoval())) {
      allSteps.add(
          new Step(allSteps.size(), new RolloutSpec.Statement(0, change.formatSql()), change));
    }
    int aliasCount = allSteps.size();
    steps.forEach(
        step -> allSteps.add(new Step(allSteps.size(), step.statement(), step.resolver())));
    return groupSteps(allSteps, aliasCount);
  }

  /** Returns this script with rollout {@code id} as the owner of the aliases that it adds. */
  public ParsedScript withRolloutId(String id) {
    return aliasStepCount == 0
        ? this
        : groupSteps(
            steps.stream()
                .map(step ->
                    step.resolver() instanceof AliasChange change
                        ? new Step(step.index(), step.statement(), change.withRolloutId(id))
                        : step)
                .toList(),
            aliasStepCount);
  }

  /** Returns this script with its tables resolved under their names in lower case. */
  ParsedScript withFoldedNames() {
    return mapResolvers(
        (_, ddl) -> ddl.withStatement(NameFolding.foldStatement(ddl.getStatement())));
  }

  /** Replaces the resolver of each DDL statement; {@code mapper} also gets the step's index. */
  ParsedScript mapResolvers(BiFunction<Integer, DdlResolver, DdlResolver> mapper) {
    return groupSteps(
        steps.stream()
            .map(step ->
                step.resolver() instanceof DdlResolver ddl
                    ? new Step(step.index(), step.statement(), mapper.apply(step.index(), ddl))
                    : step)
            .toList(),
        aliasStepCount);
  }

  /** Returns the script that consists of this one's alias steps. */
  public ParsedScript getAliasScript() {
    return groupSteps(steps.subList(0, aliasStepCount), aliasStepCount);
  }

  /** Returns the renames that aliases must cover, or throws if a table is renamed too. */
  List<ColumnRename> listAliasedRenames() {
    for (Step step : steps) {
      if (step.resolver() instanceof DdlResolver ddl && ddl.renamesTable()) {
        throw step.addLineTo(
            new SqlException(
                SqlError.NOT_SUPPORTED,
                "--keep-old-names cannot keep the old name of a table; rename it in a rollout of its own, with --allow-breaking"));
      }
    }
    return steps.stream().flatMap(step -> step.listColumnRenames().stream()).toList();
  }

  /** Throws for a statement that a rollout cannot run on MySQL's {@code database}. */
  void requireMysqlRollout(String database) {
    for (Step step : steps) {
      if (step.resolver() instanceof DdlResolver ddl) {
        ddl.findUntrackedFeature(database)
            .ifPresent(feature -> {
              throw step.addLineTo(
                  new SqlException(SqlError.NOT_SUPPORTED, "a rollout cannot include " + feature));
            });
      }
    }
  }

  private static ParsedScript groupSteps(List<Step> steps, int aliasStepCount) {
    List<List<Step>> batches = new ArrayList<>();
    Set<String> batchTables = new HashSet<>();
    int batchCharacters = 0;
    for (Step step : steps) {
      List<String> tables = step.resolver().listTableNames();
      if (batches.isEmpty()
          || step.index() == aliasStepCount
          || batches.getLast().size() == MAX_BATCH_STEPS
          || batchCharacters > MAX_BATCH_CHARACTERS
          || tables.stream().anyMatch(batchTables::contains)) {
        batches.add(new ArrayList<>());
        batchTables.clear();
        batchCharacters = 0;
      }

      batches.getLast().add(step);
      batchTables.addAll(tables);
      batchCharacters += step.statement().sql().length();
    }
    return new ParsedScript(steps, batches, aliasStepCount);
  }

  public static List<String> listTableNames(List<Step> steps) {
    return steps.stream()
        .flatMap(step -> step.resolver().listTableNames().stream())
        .distinct()
        .toList();
  }

  private static SqlException addLine(RolloutSpec.Statement statement, SqlException failure) {
    return statement.line() == 0
        ? failure
        : new SqlException(
            failure.error(), "line " + statement.line() + ": " + failure.getMessage(), failure);
  }
}
