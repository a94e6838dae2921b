package io.schemalog.router.session.local;

import io.schemalog.router.routing.Target;
import org.jspecify.annotations.Nullable;

/** An expression without columns, as drivers use in SET and in a SELECT without a table. */
public interface ScalarExpression {
  /** What an expression can refer to. */
  record Scope(SessionState session, Target defaultTarget, @Nullable Object[] arguments) {}

  /** Returns the value in the representation of {@link io.schemalog.catalog.Values}. */
  @Nullable Object evaluate(Scope scope);

  static ScalarExpression ofConstant(@Nullable Object value) {
    return _ -> value;
  }
}
