package io.schemalog.sql.ddl;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.IndexDefinition.KeyPart;
import io.schemalog.catalog.IndexDefinition.Kind;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.ComparedConstants;
import io.schemalog.sql.ddl.syntax.IndexSpec;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.ddl.syntax.TableClause.SetCharacterSet;
import io.schemalog.sql.ddl.syntax.TableClause.SetComment;
import io.schemalog.sql.ddl.syntax.TableClause.SetEngine;
import io.schemalog.sql.ddl.syntax.TableClause.Unenforceable;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Computes the definition that a statement's clauses give a table. Confined to one thread. */
public final class DefinitionBuilder {
  private final String table;
  private final DdlRules rules;
  private final PendingClauses clauses;

  public DefinitionBuilder(String table, List<TableClause> clauses, DdlRules rules) {
    if (clauses.size() > DdlLimits.MAX_CLAUSE_COUNT) {
      throw DdlErrors.create(
          SqlError.LIMIT_EXCEEDED,
          "The statement has %d clauses; the limit is %d",
          clauses.size(),
          DdlLimits.MAX_CLAUSE_COUNT);
    }
    this.table = table;
    this.rules = rules;
    this.clauses = new PendingClauses(clauses);
  }

  /** What {@code CREATE TABLE} starts from. */
  public static TableDefinition createEmptyDefinition(DdlRules rules) {
    return TableDefinition.of(List.of(), List.of(), List.of(), rules.databaseCollation(), "");
  }

  public TableDefinition buildDefinition(TableDefinition old, int nextColumnId) {
    TableDefinition definition = applyClauses(old, nextColumnId);
    if (!rules.isOffline() || StoredExpression.listSql(old).isEmpty()) {
      return definition;
    }
    TableDefinition converted = ComparedConstants.convertBeforeTypeChange(old, definition);
    return converted.equals(old)
        ? definition
        : new DefinitionBuilder(table, clauses.getAll(), rules)
            .applyClauses(converted, nextColumnId);
  }

  private TableDefinition applyClauses(TableDefinition old, int nextColumnId) {
    refuseUnenforceableClauses();
    ColumnResolver columnResolver = createColumnResolver(old);
    ColumnListBuilder columnBuilder =
        new ColumnListBuilder(table, columnResolver, clauses, nextColumnId);
    List<Column> columns =
        columnResolver.promoteFirstTimestamp(columnBuilder.buildColumns(old), old);
    List<IndexSpec> specs = new IndexListBuilder(table, rules, clauses, old, columns).buildSpecs();
    List<Constraint> constraints =
        new ConstraintListBuilder(table, old, columns, rules).buildConstraints(clauses.getAll());
    boolean isMyIsam =
        constraints.stream().anyMatch(constraint -> constraint.sql().equals("ENGINE=MYISAM"));
    List<IndexDefinition> indexes =
        new IndexResolver(
                mapColumnsByName(columns),
                rules,
                isMyIsam ? DdlLimits.MAX_MYISAM_KEY_BYTES : DdlLimits.MAX_KEY_BYTES)
            .resolveIndexes(specs);
    List<Column> finalColumns =
        columns.stream()
            .map(column ->
                applyPrimaryKey(column, indexes, columnBuilder.getExplicitlyNullableIds()))
            .toList();
    checkAutoIncrement(finalColumns, indexes);
    if (rules.session() == null) {
      DdlLimits.checkColumns(finalColumns);
    }
    TableDefinition definition =
        TableDefinition.of(
            finalColumns,
            sortIndexes(indexes, columns, finalColumns),
            constraints,
            columnResolver.tableCollation(),
            resolveComment(old));
    ClusterConstraints.checkDefinition(table, old, definition, rules);
    return definition;
  }

  private void refuseUnenforceableClauses() {
    for (Unenforceable clause : clauses.takeAll(Unenforceable.class)) {
      rules.refuseOnCluster(clause.feature());
    }
    if (!clauses.takeAll(TableClause.AddCheck.class).isEmpty()) {
      rules.refuseOnCluster("a CHECK constraint");
    }
    for (SetEngine clause : clauses.takeAll(SetEngine.class)) {
      if (!clause.engine().equalsIgnoreCase("InnoDB")) {
        rules.refuseOnCluster("the storage engine " + clause.engine());
      }
    }
  }

  private ColumnResolver createColumnResolver(TableDefinition old) {
    String characterSet = null;
    String collationName = null;
    Collation convertedCollation = null;
    Collation collation = old.collation();
    for (SetCharacterSet clause : clauses.takeAll(SetCharacterSet.class)) {
      boolean isDeclared = characterSet != null || collationName != null;
      characterSet = clause.characterSet() == null ? characterSet : clause.characterSet();
      collationName =
          clause.collation() == null && !clause.convertsColumns()
              ? collationName
              : clause.collation();

      Collation declared =
          Collations.resolveCollation(
              characterSet, collationName, rules.databaseCollation(), rules);
      if (isDeclared && !declared.charset().equals(collation.charset())) {
        throw DdlErrors.create(
            SqlError.CONFLICTING_DECLARATIONS,
            "Conflicting declarations: 'CHARACTER SET %s' and 'CHARACTER SET %s'",
            collation.charset(),
            declared.charset());
      }
      collation = declared;
      convertedCollation = clause.convertsColumns() ? declared : convertedCollation;
    }
    return new ColumnResolver(rules, collation, convertedCollation);
  }

  private String resolveComment(TableDefinition old) {
    List<SetComment> comments = clauses.takeAll(SetComment.class);
    String comment = comments.isEmpty() ? old.comment() : comments.getLast().comment();
    return rules.resolveComment(
        comment, table, DdlLimits.MAX_TABLE_COMMENT_LENGTH, SqlError.TABLE_COMMENT_TOO_LONG);
  }

  private static Map<String, Column> mapColumnsByName(List<Column> columns) {
    Map<String, Column> columnsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Column column : columns) {
      if (columnsByName.put(column.name(), column) != null) {
        throw DdlErrors.createDuplicateColumn(column.name());
      }
    }
    return columnsByName;
  }

  /** A primary-key column is NOT NULL whether or not its definition says so. */
  private Column applyPrimaryKey(
      Column column, List<IndexDefinition> indexes, Set<Integer> explicitlyNullableIds) {
    if (!column.nullable()
        || indexes.stream()
            .noneMatch(index -> index.kind() == Kind.PRIMARY && containsColumn(index, column))) {
      return column;
    }
    if (rules.session() == null && explicitlyNullableIds.contains(column.id())) {
      throw DdlErrors.create(
          SqlError.PRIMARY_KEY_CANNOT_BE_NULL,
          "All parts of a PRIMARY KEY must be NOT NULL, but '%s' is declared NULL",
          column.name());
    }
    boolean hasNullDefault = column.defaultValue().equals(ColumnDefault.NULL);
    return column
        .withNullable(false)
        .withDefault(hasNullDefault ? ColumnDefault.NONE : column.defaultValue());
  }

  /** InnoDB needs the column first in a key. Offline the engine may be MyISAM, which does not. */
  private void checkAutoIncrement(List<Column> columns, List<IndexDefinition> indexes) {
    List<Column> automatic = columns.stream().filter(Column::autoIncrement).toList();
    if (automatic.isEmpty()) {
      return;
    }
    Column column = automatic.getFirst();
    boolean isKey =
        indexes.stream()
            .anyMatch(index ->
                rules.isOffline()
                    ? containsColumn(index, column)
                    : index.parts().getFirst().columnId() == column.id());
    if (automatic.size() > 1 || !isKey) {
      throw new SqlException(
          SqlError.WRONG_AUTO_KEY,
          "Incorrect table definition; there can be only one auto column and it must be defined"
              + " as a key");
    }
  }

  /**
   * MySQL's order: primary, unique over NOT NULL columns, other unique, plain, full-text. A primary
   * key makes its columns NOT NULL only for the indexes written after it.
   */
  private static List<IndexDefinition> sortIndexes(
      List<IndexDefinition> indexes, List<Column> declaredColumns, List<Column> finalColumns) {
    List<IndexDefinition> beforePrimaryKey =
        indexes.stream().takeWhile(index -> index.kind() != Kind.PRIMARY).toList();
    Predicate<IndexDefinition> hasNullablePart =
        index ->
            (beforePrimaryKey.contains(index) ? declaredColumns : finalColumns)
                .stream().anyMatch(column -> column.nullable() && containsColumn(index, column));
    Predicate<IndexDefinition> hasPrefix =
        index -> index.parts().stream().mapToInt(KeyPart::prefixLength).sum() > 0;
    return indexes.stream()
        .sorted(
            Comparator.comparingInt(index ->
                switch (index.kind()) {
                  case PRIMARY -> 0;
                  case UNIQUE ->
                      1 + (hasNullablePart.test(index) ? 2 : 0) + (hasPrefix.test(index) ? 1 : 0);
                  case NON_UNIQUE, SPATIAL -> 5;
                  case FULLTEXT -> 6;
                }))
        .toList();
  }

  static boolean containsColumn(IndexDefinition index, Column column) {
    return index.parts().stream().anyMatch(part -> part.columnId() == column.id());
  }
}
