package io.schemalog.sql.merge;

import static io.schemalog.sql.routing.SpreadQuery.createRefusal;

import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.SyntaxDetails.Modifier;
import io.schemalog.sql.merge.MergePlan.Aggregate;
import io.schemalog.sql.merge.MergePlan.Area;
import io.schemalog.sql.merge.MergePlan.Assignment;
import io.schemalog.sql.merge.MergePlan.Evaluation;
import io.schemalog.sql.merge.MergePlan.Field;
import io.schemalog.sql.merge.MergePlan.Function;
import io.schemalog.sql.merge.MergePlan.Operand;
import io.schemalog.sql.merge.MergePlan.RowKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans the aggregates of groups that span shards, and the expressions that use them. */
final class AggregatePlanner {
  private final BlockTerms terms;
  private final ColumnList hidden;
  private final ColumnList evaluated = new ColumnList(Area.EVALUATED, /* isGrouped= */ false);
  private final Map<Field, Aggregate> aggregates = new LinkedHashMap<>();
  private final List<Operand> operands = new ArrayList<>();
  private final List<Assignment> assignments = new ArrayList<>();

  /** The arguments of the aggregates with {@code DISTINCT}. */
  private final Set<Sql> distinctReferences = new LinkedHashSet<>();

  /** False if each DISTINCT has a sharding column, so that the shards' results simply add up. */
  private final boolean groupsByArguments;

  private @Nullable Field condition;
  private boolean hasRowOperand;

  /** {@code calls} are all the aggregates of the block. */
  AggregatePlanner(BlockTerms terms, ColumnList hidden, List<Expression> calls) {
    this.terms = terms;
    this.hidden = hidden;
    this.groupsByArguments =
        calls.stream()
            .filter(call -> terms.details().hasModifier(call, Modifier.DISTINCT))
            .anyMatch(call ->
                call.operands().stream()
                    .noneMatch(value -> terms.query().isShardingKey(terms.select(), value)));
  }

  List<Aggregate> getAggregates() {
    return List.copyOf(aggregates.values());
  }

  /** Returns what the shards must group by as well. */
  List<Sql> getDistinctReferences() {
    return List.copyOf(distinctReferences);
  }

  /** Returns whether an evaluated expression uses a value of one of the group's rows. */
  boolean hasRowOperand() {
    return hasRowOperand;
  }

  @Nullable Evaluation createEvaluation() {
    return evaluated.size() == 0
        ? null
        : new Evaluation(operands, evaluated.format(""), evaluated.size(), assignments, condition);
  }

  /** Makes the client's column {@code target} the value of {@code term} for the whole group. */
  void addItem(Term term, Field target) {
    if (isAggregate(term)) {
      var _ = addAggregate(term, target);
    } else {
      assignments.add(new Assignment(evaluated.add(renderForEvaluation(term)), target));
    }
  }

  void setCondition(Term having) {
    condition = evaluated.add(renderForEvaluation(having).insertInto("($) IS TRUE"));
  }

  /** Returns the key of {@code term}, which has an aggregate. */
  RowKey addKey(Term term) {
    if (!isAggregate(term)) {
      return evaluated.addKey(renderForEvaluation(term), terms.findType(term));
    }
    Aggregate aggregate = addAggregate(term, hidden.add(terms.render(term)));
    return aggregate.key() != null
        ? aggregate.key()
        : new RowKey(aggregate.value(), null, null, null, "");
  }

  private Aggregate addAggregate(Term term, Field value) {
    Expression.Call call = (Expression.Call) term.expression();
    Function function =
        Arrays.stream(Function.values())
            .filter(known -> known.name().equals(call.name()))
            .findFirst()
            .orElseThrow(() -> createRefusal(call.name() + " of the rows of several shards"));
    Aggregate aggregate =
        function == Function.AVG
            ? new Aggregate(
                function,
                value,
                null,
                null,
                List.of(createInput(Function.SUM, term), createInput(Function.COUNT, term)),
                addDistinctKeys(term))
            : createAggregate(function, term, terms.render(term), value);
    aggregates.putIfAbsent(value, aggregate);
    return aggregate;
  }

  /** Returns the sum or the count of the argument of {@code average}. */
  private Aggregate createInput(Function function, Term average) {
    Sql sql =
        Sql.concatenate(
            function,
            isDistinct(average) ? "(DISTINCT " : "(",
            Sql.join("", terms.listOperands(average).stream().map(terms::render).toList()),
            ")");
    Aggregate input = createAggregate(function, average, sql, hidden.add(sql));
    aggregates.putIfAbsent(input.value(), input);
    return input;
  }

  private Aggregate createAggregate(Function function, Term term, Sql sql, Field value) {
    if (terms.listOperands(term).isEmpty() && function != Function.COUNT) {
      throw createRefusal(function + " without an argument");
    }
    ValueType type = function == Function.COUNT ? ValueType.PLAIN : terms.findType(term);
    boolean isExtremum = function == Function.MIN || function == Function.MAX;
    return new Aggregate(
        function,
        value,
        hidden.addPrecise(sql, type),
        isExtremum ? hidden.addKey(sql, type) : null,
        List.of(),
        isExtremum ? List.of() : addDistinctKeys(term));
  }

  private List<RowKey> addDistinctKeys(Term term) {
    List<Term> arguments = terms.listOperands(term).stream().map(terms::resolveAlias).toList();
    if (!isDistinct(term) || !groupsByArguments) {
      return List.of();
    }
    List<RowKey> keys = new ArrayList<>();
    for (Term argument : arguments) {
      Sql sql = terms.render(argument);
      distinctReferences.add(hidden.addReference(sql));
      distinctReferences.addAll(hidden.addNullReferences(sql, terms.findType(argument)));
      keys.add(hidden.addKey(sql, terms.findType(argument).toTemporaryKey()));
    }
    return keys;
  }

  private Sql renderForEvaluation(Term root) {
    return terms.render(root, this::findOperand);
  }

  /** Returns null unless {@code term} is an aggregate, or a value of a row without one. */
  private @Nullable Sql findOperand(Term term) {
    if (isAggregate(term)) {
      Aggregate aggregate = addAggregate(term, hidden.add(terms.render(term)));
      if (aggregate.function() == Function.AVG) {
        // A quotient has the digits that MySQL keeps of an average.
        return Sql.concatenate(
            "(",
            addOperand(aggregate.inputs().getFirst(), null),
            " / NULLIF(",
            addOperand(aggregate.inputs().getLast(), null),
            ", 0))");
      }
      return addOperand(aggregate, addCollation(term));
    }
    boolean isLeaf =
        term.expression() instanceof Expression.ColumnReference
            || term.expression() instanceof Expression.Subquery;
    if (!isLeaf
        && (!terms.isSelectable(term) || terms.hasAggregate(term) || !terms.usesRows(term))) {
      return null;
    } else if (!terms.isSelectable(term)) {
      throw createRefusal("this use of a column or a subquery beside an aggregate");
    }
    hasRowOperand = true;
    Sql sql = terms.render(term);
    return addOperand(
        new Operand(
            hidden.addValue(sql),
            hidden.addPrecise(sql, terms.findType(term)),
            addCollation(term)));
  }

  private @Nullable Field addCollation(Term term) {
    return terms.findType(term).mayBeText() ? hidden.addCollation(terms.render(term)) : null;
  }

  private Sql addOperand(Aggregate aggregate, @Nullable Field collation) {
    return addOperand(new Operand(aggregate.value(), aggregate.precise(), collation));
  }

  private Sql addOperand(Operand operand) {
    if (!operands.contains(operand)) {
      operands.add(operand);
    }
    return Sql.concatenate(" ", MergePlan.OPERAND_PREFIX, operands.indexOf(operand), " ");
  }

  private boolean isAggregate(Term term) {
    return terms.details().isAggregate(term.expression());
  }

  private boolean isDistinct(Term term) {
    return terms.details().hasModifier(term.expression(), Modifier.DISTINCT);
  }
}
