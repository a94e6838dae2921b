package io.schemalog.sql.dml;

import io.schemalog.sql.parser.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression. A chain of operators nests without a limit, so walk it without recursion. */
public sealed interface Expression {
  /** Returns the direct operands. A subquery has none. */
  default List<Expression> operands() {
    return List.of();
  }

  /**
   * A constant without an introducer or a type.
   *
   * @param value null, a {@code Long}, a {@code BigDecimal} integer, a {@code String}, or the
   *     {@code byte[]} of a hexadecimal literal
   */
  record Literal(@Nullable Object value) implements Expression {}

  /** The placeholder with {@code index} others before it. */
  record Parameter(int index) implements Expression {}

  /** A column, or a name of the select list. */
  record ColumnReference(@Nullable TableName table, String name) implements Expression {}

  /** {@code *} or {@code table.*} in a select list. */
  record Star(@Nullable TableName table) implements Expression {}

  /** A row constructor, or the list of an {@code IN}. */
  record Row(List<Expression> operands) implements Expression {}

  /** A query in parentheses. */
  record Subquery(Query query) implements Expression {}

  /**
   * A call, whose operands include the expressions of its {@code ORDER BY} and its window.
   *
   * @param name in upper case
   */
  record Call(String name, List<Expression> operands) implements Expression {}

  /**
   * Any other construct. {@code AND} and {@code OR} have two or more operands.
   *
   * @param operator in upper case, such as {@code =}, {@code NOT IN} or {@code CASE}
   */
  record Operation(String operator, List<Expression> operands) implements Expression {
    Operation(String operator, Expression... operands) {
      this(operator, List.of(operands));
    }
  }
}
