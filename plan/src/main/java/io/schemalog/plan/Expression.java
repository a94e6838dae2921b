package io.schemalog.plan;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scalar expression; see {@link Evaluator}. */
public sealed interface Expression {
  /** The deepest tree that is built or decoded, which bounds the recursion of every traversal. */
  int MAX_DEPTH = 256;

  /** A value that is part of the statement's shape. */
  record Constant(@Nullable Object value) implements Expression {}

  /** The value at {@code index} of {@link Parameters#values}. */
  record Parameter(int index) implements Expression {}

  /**
   * A value of a row.
   *
   * @param columnId 0 for the value of an aggregate
   */
  record Field(Source source, int columnId, int ordinal, ColumnType type) implements Expression {
    public static Field of(Source source, TableDefinition definition, int ordinal) {
      Column column = definition.columns().get(ordinal);
      return new Field(source, column.id(), ordinal, column.type());
    }
  }

  /** A column as a parsed statement names it. Planning replaces each with a {@link Field}. */
  record Name(Source source, String name) implements Expression {}

  /** The rows that a field can belong to. */
  enum Source {
    TABLE,
    /** The row that an INSERT proposed, which ON DUPLICATE KEY UPDATE reads with VALUES(). */
    INSERTED,
    AGGREGATES
  }

  /**
   * An operator or a function, applied to its operands.
   *
   * @param collation in which it compares or returns strings; see {@link CollationRules}
   */
  record Call(Operator operator, List<Expression> operands, Collation collation)
      implements Expression {
    public Call(Operator operator, List<Expression> operands) {
      this(operator, operands, CollationRules.deriveCollation(operator, operands));
    }

    public Call {
      if (!operator.acceptsOperandCount(operands.size())) {
        throw new IllegalArgumentException(
            operator + " cannot have " + operands.size() + " operands");
      }
    }
  }

  /** Returns whether the value is the same for every row. */
  default boolean isConstant() {
    return switch (this) {
      case Constant _, Parameter _ -> true;
      case Field _, Name _ -> false;
      case Call call -> call.operands().stream().allMatch(Expression::isConstant);
    };
  }
}
