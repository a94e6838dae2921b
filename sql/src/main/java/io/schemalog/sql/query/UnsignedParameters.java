package io.schemalog.sql.query;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Operator;
import io.schemalog.sql.query.syntax.ScannedStatement;
import java.util.BitSet;

/**
 * Finds the placeholders that are stored in, compared with or computed with a BIGINT UNSIGNED
 * column, which is how MySQL infers that a parameter is unsigned.
 */
final class UnsignedParameters {
  private final TableDefinition definition;

  /** Indexed like {@link Expression.Parameter}, so one bit serves all rows of a template. */
  private final BitSet unsignedSlots = new BitSet();

  private UnsignedParameters(TableDefinition definition) {
    this.definition = definition;
  }

  /** Returns the indexes of those placeholders. */
  static BitSet find(Shape shape, ScannedStatement scanned, TableDefinition definition) {
    UnsignedParameters finder = new UnsignedParameters(definition);
    new ParameterWalker(
            definition,
            (expression, column) ->
                finder.visitExpression(
                    expression, column != null && finder.isUnsignedColumn(column)))
        .visitStatement(shape.getStatement());
    int[] slots = ParameterWalker.listSlots(shape, scanned);
    BitSet placeholders = new BitSet();
    int placeholderIndex = 0;
    for (int index = 0; index < slots.length; index++) {
      if (ScannedStatement.PLACEHOLDER.equals(scanned.values()[index])) {
        placeholders.set(placeholderIndex++, finder.unsignedSlots.get(slots[index]));
      }
    }
    return placeholders;
  }

  private void visitExpression(Expression expression, boolean expectsUnsigned) {
    if (expression instanceof Expression.Parameter(int index)) {
      unsignedSlots.set(index, expectsUnsigned);
    } else if (expression instanceof Expression.Call call) {
      boolean operandsUnsigned =
          (call.operator() == Operator.COALESCE && expectsUnsigned)
              || ((call.operator().isComparison() || keepsType(call.operator()))
                  && call.operands().stream().anyMatch(this::isUnsigned));
      call.operands().forEach(operand -> visitExpression(operand, operandsUnsigned));
    }
  }

  private boolean isUnsigned(Expression expression) {
    return switch (expression) {
      case Expression.Name name -> isUnsignedColumn(name.name());
      case Expression.Call call ->
          keepsType(call.operator()) && call.operands().stream().anyMatch(this::isUnsigned);
      case Expression.Constant _, Expression.Parameter _, Expression.Field _ -> false;
    };
  }

  private static boolean keepsType(Operator operator) {
    return operator == Operator.COALESCE
        || (operator.isArithmetic() && operator != Operator.NEGATE && operator != Operator.DIVIDE);
  }

  private boolean isUnsignedColumn(String name) {
    int ordinal = definition.resolveOrdinal(name);
    Column column = ordinal < 0 ? null : definition.columns().get(ordinal);
    return column != null && column.type().kind() == TypeKind.BIGINT && column.type().unsigned();
  }
}
