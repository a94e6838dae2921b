package io.schemalog.sql.dml;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query expression.
 *
 * @param terms one, or the operands of {@code UNION}, {@code EXCEPT} and {@code INTERSECT}
 */
public record Query(List<CommonTable> commonTables, List<Term> terms, List<Expression> orderBy)
    implements Statement {
  /** One definition of a {@code WITH} clause. {@code columnNames} is empty if it has no list. */
  public record CommonTable(String name, List<String> columnNames, Query query) {}

  /** An operand of a set operation. */
  public sealed interface Term {}

  /** A query in parentheses. */
  public record Nested(Query query) implements Term {}

  /** A table value constructor. */
  public record Values(List<Expression> rows) implements Term {}

  /**
   * A query block.
   *
   * @param laterExpressions those of {@code HAVING} and {@code WINDOW}
   */
  public record Select(
      List<Item> items,
      @Nullable TableReference from,
      @Nullable Expression where,
      List<Expression> groupBy,
      List<Expression> laterExpressions)
      implements Term {}

  /** An element of a select list. */
  public record Item(Expression value, @Nullable String alias) {}
}
