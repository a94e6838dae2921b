package io.schemalog.rollout.script;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.PlannedStatement;
import io.schemalog.rollout.context.ResolutionLock;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.revert.Revert;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Asks one MySQL shard which statements need an online copy, and whether it can make them. */
final class OnlineCopyCheck {
  /** {@code resolver} gives the effect on the tables that precede the statement. */
  record Statement(
      String sql,
      DdlStatement parsed,
      Map<String, String> variables,
      Function<Map<String, TableVersion>, List<TableChange>> resolver) {
    private List<TableClause> listClauses() {
      return switch (parsed) {
        case DdlStatement.CreateTable create -> create.clauses();
        case DdlStatement.AlterTable alter -> alter.clauses();
        default -> List.of();
      };
    }

    private List<String> listTablesAndParents() {
      return Stream.concat(
              parsed.listTableNames().stream(),
              listClauses().stream()
                  .filter(TableClause.AddForeignKey.class::isInstance)
                  .map(clause -> ((TableClause.AddForeignKey) clause).key().parent().name()))
          .toList();
    }

    private boolean mayDropForeignKey() {
      return parsed instanceof DdlStatement.DropTables
          || listClauses().stream().anyMatch(TableClause.DropConstraint.class::isInstance);
    }

    /** An empty table has no tablespace to import, and no rows to exchange. */
    private boolean replacesRows() {
      return listClauses().stream()
          .anyMatch(clause ->
              clause instanceof TableClause.ReplaceRows replace
                  && !replace.operation().matches("(REORGANIZE|DROP).*"));
    }
  }

  private OnlineCopyCheck() {}

  static List<Statement> listStatements(ParsedScript script) {
    List<Statement> statements = new ArrayList<>();
    for (ParsedScript.Step step : script.steps()) {
      if (step.resolver() instanceof DdlResolver ddl) {
        statements.add(
            new Statement(
                step.statement().sql(),
                ddl.getStatement(),
                step.getSettings().mapSessionVariables(),
                tables -> step.resolve(tables, Instant.EPOCH)));
      }
    }
    return statements;
  }

  static List<Statement> listStatements(Revert revert) {
    return revert.changes().stream()
        .flatMap(change ->
            change.statements().stream()
                .limit(1)
                .map(sql ->
                    new Statement(
                        sql, DdlParser.parseStatement(sql), Map.of(), _ -> change.tables())))
        .toList();
  }

  /**
   * Returns the response to {@link ControlRequest.PlanCopies}, or throws an {@link
   * io.schemalog.catalog.SqlException} with the refusal of a statement that would block writes.
   *
   * @param tables the shard's, before the first of {@code statements}
   */
  static Map<String, String> planCopies(
      MysqlTexts mysql, List<Statement> statements, Map<String, TableVersion> tables) {
    List<String> candidates =
        statements.stream()
            .filter(statement ->
                statement.parsed() instanceof DdlStatement.AlterTable
                    || statement.parsed() instanceof DdlStatement.RenameTables)
            .flatMap(statement -> statement.parsed().listTableNames().stream())
            .filter(tables::containsKey)
            .distinct()
            .toList();
    Set<String> largeTables = mysql.findLargeTables(candidates);
    if (largeTables.isEmpty()) {
      return Map.of();
    }
    List<PlannedStatement> planned =
        ResolutionLock.callExclusively(
            () -> resolveStatements(selectRelated(statements, largeTables), tables, largeTables));
    return planned.stream().allMatch(statement -> statement.largeTable() == null)
        ? Map.of()
        : mysql.tryStatements(new ControlRequest.PlanCopies(planned));
  }

  /** Returns the statements on which those of {@code largeTables} can depend. */
  private static List<Statement> selectRelated(
      List<Statement> statements, Set<String> largeTables) {
    Set<String> names = new HashSet<>(largeTables);
    while (true) {
      List<Statement> related =
          statements.stream()
              .filter(statement ->
                  statement.mayDropForeignKey()
                      || statement.listTablesAndParents().stream().anyMatch(names::contains))
              .toList();
      if (!names.addAll(
          related.stream().flatMap(each -> each.listTablesAndParents().stream()).toList())) {
        return related;
      }
    }
  }

  private static List<PlannedStatement> resolveStatements(
      List<Statement> statements, Map<String, TableVersion> tables, Set<String> largeTables) {
    InMemorySchema schema = new InMemorySchema(tables);
    // By the name that a large table has before the next statement.
    Map<String, String> currentNames = new HashMap<>();
    largeTables.forEach(name -> currentNames.put(name, name));
    List<PlannedStatement> planned = new ArrayList<>();
    for (Statement statement : statements) {
      Map<String, String> namesBefore = Map.copyOf(currentNames);
      List<TableChange> changes = statement.resolver().apply(schema.getTables());
      PlannedStatement.LargeTable large = null;
      if (statement.parsed() instanceof DdlStatement.AlterTable alter
          && namesBefore.containsKey(alter.table().name())) {
        String name = alter.table().name();
        TableDefinition source = requireNonNull(schema.getTables().get(name)).definition();
        TableDefinition target = source;
        for (TableChange change : changes) {
          if (change instanceof TableChange.Alter altered && altered.sourceName().equals(name)) {
            target = altered.definition();
          }
        }
        large =
            new PlannedStatement.LargeTable(
                requireNonNull(namesBefore.get(name)),
                name,
                alter.newName().name(),
                source,
                target);
      }
      for (TableChange change : changes) {
        currentNames.compute(
            change.name(),
            (_, _) ->
                change instanceof TableChange.Alter alter
                    ? namesBefore.get(alter.sourceName())
                    : null);
      }
      schema.applyChanges(changes);
      if (!statement.replacesRows()) {
        planned.add(new PlannedStatement(statement.sql(), statement.variables(), large));
      }
    }
    return planned;
  }
}
