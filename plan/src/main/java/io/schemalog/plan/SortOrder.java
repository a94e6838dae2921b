package io.schemalog.plan;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.Values;
import io.schemalog.catalog.value.ValueCoercion;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The order that ORDER BY defines: NULL first, ENUM and SET by their numbers, and a computed
 * DECIMAL by its value at its declared scale.
 */
public record SortOrder(List<Plan.SortKey> keys, Evaluator evaluator)
    implements Comparator<@Nullable Object[]> {
  /** Returns the values by which {@link #compare} orders {@code row}. */
  public @Nullable Object[] evaluateKeys(FieldValues row) {
    @Nullable Object[] values = new Object[keys.size()];
    for (int index = 0; index < values.length; index++) {
      Expression expression = keys.get(index).expression();
      Object value = evaluator.evaluate(expression, row);
      if (expression instanceof Expression.Call && value instanceof BigDecimal decimal) {
        value =
            decimal.setScale(evaluator.inferScale(expression).digitCount(), RoundingMode.HALF_UP);
      }
      ColumnType type = Evaluator.findType(expression);
      values[index] =
          value instanceof String labels && type != null && !type.labels().isEmpty()
              ? Values.fromUnsignedBits(ValueCoercion.toLabelNumber(labels, type))
              : value;
    }
    return values;
  }

  @Override
  public int compare(@Nullable Object[] left, @Nullable Object[] right) {
    for (int index = 0; index < left.length; index++) {
      Object first = left[index];
      Object second = right[index];
      int order =
          first == null || second == null
              ? Boolean.compare(first != null, second != null)
              : Comparisons.compare(
                  first, null, second, null, evaluator.getCollation(keys.get(index).expression()));
      if (order != 0) {
        return keys.get(index).descending() ? -order : order;
      }
    }
    return 0;
  }
}
