package io.schemalog.sql.routing;

import io.schemalog.sql.dml.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement about the value of a sharding column. */
sealed interface KeyBound {
  /** It equals a literal or a parameter. */
  record Constant(Expression value) implements KeyBound {}

  /** It equals one of the literals and parameters of a list, which MySQL gives a common type. */
  record Listed(List<Expression> values) implements KeyBound {}

  /** It is within literals or parameters, each of which is null if that end is open. */
  record Between(@Nullable Expression low, @Nullable Expression high, boolean isInclusive)
      implements KeyBound {}

  /** It equals the key of a row of {@code source}, whose table is co-located. */
  record KeyOf(TableUse source) implements KeyBound {}

  /** Each of {@code bounds} holds. */
  record AllOf(List<KeyBound> bounds) implements KeyBound {}

  /** At least one of {@code bounds} holds. */
  record AnyOf(List<KeyBound> bounds) implements KeyBound {}
}
