package io.schemalog.plan;

import org.jspecify.annotations.Nullable;

/** The row that an expression is evaluated for. */
@FunctionalInterface
public interface FieldValues {
  /** For expressions that are {@link Expression#isConstant constant}. */
  FieldValues NONE =
      field -> {
        throw new IllegalStateException("a constant expression reads " + field);
      };

  @Nullable Object getValue(Expression.Field field);
}
