package io.schemalog.sql.query;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnAlias;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.plan.Evaluator;
import io.schemalog.plan.Expression;
import io.schemalog.plan.OperandCheck;
import io.schemalog.plan.Parameters;
import io.schemalog.plan.Plan;
import io.schemalog.plan.Refusals;
import io.schemalog.sql.query.syntax.Statement;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans one statement against one table definition. */
final class QueryPlanner {
  private static final int MAX_RESULT_COLUMN_COUNT = 4096;
  private static final String FIELD_LIST = "field list";
  private static final String ORDER_CLAUSE = "order clause";

  private final TableDefinition definition;
  private final OperandWidening widening;
  private final ExpressionBinder binder;
  private final List<ResultColumn> columns = new ArrayList<>();
  private final List<Plan.Output> outputs = new ArrayList<>();

  QueryPlanner(TableDefinition definition, OperandWidening widening) {
    this.widening = widening;
    this.definition = definition;
    this.binder = new ExpressionBinder(definition, widening);
  }

  QueryPlan createPlan(Statement statement, boolean partial) {
    Plan plan =
        switch (statement) {
          case Statement.Select select -> planSelect(select, partial);
          case Statement.Insert insert -> planInsert(insert);
          case Statement.Update update ->
              new Plan.Update(
                  bindSelection(update.selection()), bindAssignments(update.assignments()));
          case Statement.Delete delete -> new Plan.Delete(bindSelection(delete.selection()));
        };
    return new QueryPlan(definition, widening, plan, columns, binder.getReadColumns());
  }

  private Plan planSelect(Statement.Select select, boolean partial) {
    List<Plan.Aggregate> aggregates = new ArrayList<>();
    for (Plan.Aggregate aggregate : select.aggregates()) {
      aggregates.add(binder.bindAggregate(aggregate, FIELD_LIST));
    }
    List<ColumnType> aggregateTypes = aggregates.stream().map(ResultTypes::inferType).toList();
    binder.setAggregates(aggregates, aggregateTypes);
    for (Statement.Item item : select.items()) {
      Expression expression = item.expression();
      if (expression != null) {
        String columnName = expression instanceof Expression.Name name ? name.name() : null;
        addOutput(item.name(), columnName, binder.bind(expression, FIELD_LIST), select);
        continue;
      }
      for (Column column : definition.columns()) {
        String name = column.visibleName();
        addOutput(name, name, binder.bindColumn(name, FIELD_LIST), select);
      }
    }
    aggregates.forEach(aggregate -> checkOperands(aggregate.argument()));
    outputs.forEach(output -> checkOperands(output.expression()));
    Plan.Selection selection = bindSelection(select.selection());
    if (select.distinct()) {
      checkDistinct(selection);
    }
    if (!aggregates.isEmpty()) {
      selection =
          partial
              ? new Plan.Selection(selection.conditions(), List.of(), null, null)
              : new Plan.Selection(
                  selection.conditions(), List.of(), selection.offset(), selection.limit());
    }
    if (partial) {
      addMergeOutputs(aggregates, selection);
    }
    boolean distinct = select.distinct() && aggregates.isEmpty();
    return new Plan.Select(selection, aggregates, outputs, distinct, partial, select.locking());
  }

  /**
   * {@code columnName} is how the statement refers to the column, unless the output is computed.
   */
  private void addOutput(
      String name, @Nullable String columnName, Expression expression, Statement.Select select) {
    if (!select.aggregates().isEmpty() && ExpressionBinder.readsColumn(expression)) {
      throw new SqlException(
          SqlError.MIXED_AGGREGATE_AND_COLUMNS,
          "In aggregated query without GROUP BY, expression #%d of SELECT list contains a nonaggregated column"
              .formatted(outputs.size() + 1));
    }
    if (outputs.size() == MAX_RESULT_COLUMN_COUNT) {
      throw new SqlException(
          SqlError.TOO_MANY_COLUMNS,
          "A result has at most " + MAX_RESULT_COLUMN_COUNT + " columns");
    }
    ColumnType type = ResultTypes.inferType(expression);
    Column source =
        expression instanceof Expression.Field field
            ? definition.findColumnById(field.columnId())
            : null;
    ColumnAlias alias = source == null ? null : source.alias();
    if (source != null && alias != null && alias.name().equalsIgnoreCase(columnName)) {
      // Drivers report the source's name, which must not depend on how far the rename is.
      source = source.withName(alias.name());
    }
    outputs.add(createOutput(expression, ResultTypes.removeFixedScale(type)));
    columns.add(new ResultColumn(name, type, source == null || source.nullable(), source));
  }

  /** Makes the shard return what {@link QueryPlan#rowTypes} describes. */
  private void addMergeOutputs(List<Plan.Aggregate> aggregates, Plan.Selection selection) {
    if (!aggregates.isEmpty()) {
      outputs.clear();
    }
    for (Plan.Aggregate aggregate : aggregates) {
      ColumnType type =
          ResultTypes.toMergeType(ResultTypes.inferType(aggregate), aggregate.argument());
      // A quotient has more digits than its type, and can have more than any DECIMAL.
      if (type.kind() == TypeKind.DECIMAL && aggregate.argument() instanceof Expression.Call) {
        type = ColumnType.of(TypeKind.TEXT);
      }
      outputs.add(
          new Plan.Output(
              new Expression.Field(Expression.Source.AGGREGATES, 0, outputs.size(), type), type));
    }
    for (Plan.SortKey key : selection.order()) {
      ColumnType type = ResultTypes.inferType(key.expression());
      outputs.add(createOutput(key.expression(), ResultTypes.toMergeType(type, key.expression())));
    }
  }

  /** A server encodes a field in the field's own type. */
  private static Plan.Output createOutput(Expression expression, ColumnType type) {
    if (!(expression instanceof Expression.Field field)) {
      return new Plan.Output(expression, type);
    }
    return field.source() == Expression.Source.AGGREGATES
        ? new Plan.Output(new Expression.Field(field.source(), 0, field.ordinal(), type), type)
        : new Plan.Output(field, field.type());
  }

  private void checkDistinct(Plan.Selection selection) {
    List<Expression> selected = outputs.stream().map(Plan.Output::expression).toList();
    selected.forEach(binder::checkComparable);
    if (!selection.order().stream().allMatch(key -> selected.contains(key.expression()))) {
      throw Refusals.create("SELECT DISTINCT ordered by an expression that is not selected");
    }
  }

  private Plan.Selection bindSelection(Statement.Selection selection) {
    List<Expression> conditions = new ArrayList<>();
    for (Expression condition : selection.conditions()) {
      conditions.add(binder.bind(condition, ExpressionBinder.WHERE_CLAUSE));
    }
    List<Plan.SortKey> order = new ArrayList<>();
    for (Statement.Ordering ordering : selection.order()) {
      Expression key =
          ordering.positional()
              ? findOutput((Expression.Constant) ordering.expression())
              : binder.bind(ordering.expression(), ORDER_CLAUSE);
      binder.checkComparable(key);
      checkOperands(key);
      String alias = ordering.columnAlias();
      if (alias != null
          && key instanceof Expression.Field field
          && definition.columns().stream()
              .anyMatch(column ->
                  column.id() != field.columnId()
                      && column.visibleName().equalsIgnoreCase(alias))) {
        throw StatementParser.createAmbiguousOrderError(alias);
      }
      order.add(new Plan.SortKey(key, ordering.descending()));
    }
    return new Plan.Selection(conditions, order, selection.offset(), selection.limit());
  }

  /** Checks an expression without parameters. The server checks conditions and assignments. */
  private static void checkOperands(Expression expression) {
    if (OperandCheck.appliesTo(expression)) {
      Parameters none = new Parameters(new Object[0], List.of(), 0, Collation.SERVER_DEFAULT);
      new OperandCheck(new Evaluator(none, false)).checkExpression(expression);
    }
  }

  private Expression findOutput(Expression.Constant position) {
    if (position.value() instanceof Long number && number >= 1 && number <= outputs.size()) {
      return outputs.get(number.intValue() - 1).expression();
    }
    throw ExpressionBinder.createUnknownColumnError(String.valueOf(position.value()), ORDER_CLAUSE);
  }

  private Plan planInsert(Statement.Insert insert) {
    List<String> names = insert.columns();
    if (names == null) {
      names =
          insert.rows().getFirst().values().isEmpty()
              ? List.of()
              : definition.columns().stream().map(Column::name).toList();
    }
    Set<Expression.Field> fields = new LinkedHashSet<>();
    for (String name : names) {
      if (!fields.add(binder.bindColumn(name, FIELD_LIST))) {
        throw new SqlException(
            SqlError.COLUMN_SPECIFIED_TWICE, "Column '" + name + "' specified twice");
      }
    }
    if (insert.rows().stream().anyMatch(row -> row.values().size() != fields.size())) {
      throw new SqlException(
          SqlError.WRONG_VALUE_COUNT,
          "Column count doesn't match value count: expected " + fields.size() + " values in a row");
    }
    for (String name : insert.rowAliasReferences()) {
      if (insert.columns() != null && !fields.contains(binder.bindColumn(name, FIELD_LIST))) {
        throw ExpressionBinder.createUnknownColumnError(name, FIELD_LIST);
      }
    }
    return new Plan.Insert(List.copyOf(fields), bindAssignments(insert.onDuplicateKey()));
  }

  private List<Plan.Assignment> bindAssignments(List<Statement.Assignment> assignments) {
    List<Plan.Assignment> bound = new ArrayList<>();
    for (Statement.Assignment assignment : assignments) {
      Expression.Field column = binder.bindColumn(assignment.column(), FIELD_LIST);
      Expression value = assignment.value();
      if (value != null) {
        value = binder.bind(value, FIELD_LIST);
        binder.checkAssignable(column, value);
      }
      bound.add(new Plan.Assignment(column, value));
    }
    return bound;
  }
}
