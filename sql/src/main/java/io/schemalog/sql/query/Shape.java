package io.schemalog.sql.query;

import io.schemalog.catalog.Column;
import io.schemalog.plan.ColumnCondition;
import io.schemalog.plan.Expression;
import io.schemalog.plan.OperandCheck;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.StatementDigest;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.query.syntax.ImpliedEqualities;
import io.schemalog.sql.query.syntax.NameScope;
import io.schemalog.sql.query.syntax.Statement;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A statement that queries differing only in their literals and their table have in common. Its
 * identity keys their plans.
 */
public final class Shape {
  /** A longer statement is parsed and planned every time, so that it cannot fill the caches. */
  private static final int MAX_CACHED_TEXT_BYTES = 16 * 1024;

  private static final Pattern PARAMETER_PRODUCT = Pattern.compile("\\?[ )]*+[*/]");

  private final Statement statement;
  private final StatementDigest digest;
  private final int textLength;
  private final boolean usesDoublePipe;
  private final boolean mayMultiplyOrDivide;
  private final int parameterCount;
  private final List<String> columnNames;
  private final ColumnReferences columnReferences;
  private final List<String> qualifiers;
  private final @Nullable String tableAlias;
  private final List<ColumnCondition> equalities;
  private final List<Expression> computedKeyValues;

  /** Null if the shape is cacheable. Otherwise its plans are kept here, and end with it. */
  private final @Nullable Map<PlanCache.PlanKey, QueryPlan> ownPlans;

  /** Any thread may compute it. */
  private @Nullable Shape limitedShape;

  /**
   * Creates a shape whose statement refers to the columns {@code columnNames}, and qualifies some
   * with the table names {@code qualifiers}.
   */
  Shape(
      Statement statement,
      String text,
      int parameterCount,
      Collection<String> columnNames,
      Collection<String> qualifiers,
      @Nullable String tableAlias) {
    this.tableAlias = tableAlias;
    this.statement = statement;
    this.digest = StatementDigest.ofTemplate(text);
    this.textLength = text.length();
    this.ownPlans = textLength <= MAX_CACHED_TEXT_BYTES ? null : new ConcurrentHashMap<>();
    this.usesDoublePipe = text.contains("||") && hasPipeToken(text);
    this.mayMultiplyOrDivide = PARAMETER_PRODUCT.matcher(text).find();
    this.parameterCount = parameterCount;
    this.columnNames = List.copyOf(columnNames);
    this.columnReferences = ColumnReferences.of(statement, columnNames);
    this.qualifiers = List.copyOf(qualifiers);
    this.equalities = findEqualities(statement);
    this.computedKeyValues = findComputedValues(equalities);
  }

  private Shape(Shape original, Statement statement, int parameterCount) {
    this.statement = statement;
    this.parameterCount = parameterCount;
    this.equalities = findEqualities(statement);
    this.computedKeyValues = findComputedValues(equalities);
    this.digest = original.digest;
    this.textLength = original.textLength;
    this.ownPlans = original.ownPlans;
    this.usesDoublePipe = original.usesDoublePipe;
    this.mayMultiplyOrDivide = original.mayMultiplyOrDivide;
    this.columnNames = original.columnNames;
    this.columnReferences = original.columnReferences;
    this.qualifiers = original.qualifiers;
    this.tableAlias = original.tableAlias;
  }

  private static List<Expression> findComputedValues(List<ColumnCondition> conditions) {
    return conditions.stream()
        .flatMap(condition -> condition.values().stream())
        .filter(OperandCheck::appliesTo)
        .toList();
  }

  private static List<ColumnCondition> findEqualities(Statement statement) {
    return ImpliedEqualities.findAll(
        switch (statement) {
          case Statement.Select select -> select.selection().conditions();
          case Statement.Update update -> update.selection().conditions();
          case Statement.Delete delete -> delete.selection().conditions();
          case Statement.Insert _ -> List.of();
        });
  }

  /** Returns the shape of {@code rewritten}, which has this one's columns and parameters. */
  Shape withStatement(Statement rewritten) {
    return new Shape(this, rewritten, parameterCount);
  }

  /** Returns this SELECT, which has no LIMIT, with one whose count is an added last parameter. */
  Shape getLimitedShape() {
    Shape limited = limitedShape;
    if (limited == null) {
      Statement.Select select = (Statement.Select) statement;
      Statement.Selection selection =
          new Statement.Selection(
              select.selection().conditions(),
              select.selection().order(),
              null,
              new Expression.Parameter(parameterCount));
      limited =
          new Shape(
              this,
              new Statement.Select(
                  select.items(),
                  select.aggregates(),
                  selection,
                  select.distinct(),
                  select.locking()),
              parameterCount + 1);
      limitedShape = limited;
    }
    return limited;
  }

  public Statement getStatement() {
    return statement;
  }

  @Nullable String getTableAlias() {
    return tableAlias;
  }

  StatementDigest getDigest() {
    return digest;
  }

  int getTextLength() {
    return textLength;
  }

  /** Returns whether the statement has the operator {@code ||}, which is read as OR. */
  boolean usesDoublePipe() {
    return usesDoublePipe;
  }

  /** Returns the values that may choose shards, and to which {@link OperandCheck} applies. */
  List<Expression> getComputedKeyValues() {
    return computedKeyValues;
  }

  boolean mayMultiplyOrDivide() {
    return mayMultiplyOrDivide;
  }

  int getParameterCount() {
    return parameterCount;
  }

  List<String> getColumnNames() {
    return columnNames;
  }

  ColumnReferences getColumnReferences() {
    return columnReferences;
  }

  boolean isCacheable() {
    return ownPlans == null;
  }

  @Nullable Map<PlanCache.PlanKey, QueryPlan> getOwnPlans() {
    return ownPlans;
  }

  /** Returns a condition that restricts {@code column} to a list of values. */
  @Nullable ColumnCondition findEquality(Column column) {
    for (int index = 0; index < equalities.size(); index++) {
      if (column.hasName(((Expression.Name) equalities.get(index).column()).name())) {
        return equalities.get(index);
      }
    }
    return null;
  }

  /** The table's name is not part of the shape, so each query checks the qualifiers against it. */
  void checkQualifiers(String tableName) {
    for (int index = 0; index < qualifiers.size(); index++) {
      NameScope.checkQualifier(qualifiers.get(index), tableName);
    }
  }

  private static boolean hasPipeToken(String text) {
    return Stream.generate(new SqlLexer(text)::readToken)
        .takeWhile(token -> token.kind() != Token.Kind.END)
        .anyMatch(token -> token.kind() == Token.Kind.SYMBOL && token.value().startsWith("|"));
  }
}
