package io.schemalog.server.execution;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Plan;
import java.util.List;

/**
 * The ranges of one index that contain all the rows a statement selects.
 *
 * @param ranges disjoint and ascending
 * @param fixedPartCount how many leading key parts each range fixes to one value
 * @param bounded whether the ranges also bound the key part after those
 * @param filter the conjuncts that the ranges do not already guarantee
 */
record AccessPath(
    IndexDefinition index,
    List<KeyRange> ranges,
    int fixedPartCount,
    boolean bounded,
    List<Expression> filter) {

  boolean isPrimary() {
    return index.kind() == IndexDefinition.Kind.PRIMARY;
  }

  boolean isWholeKey() {
    return fixedPartCount == index.parts().size();
  }

  /** Ranks paths without statistics: a unique look-up first, then by the key parts used. */
  int computeRank() {
    return index.isUnique() && isWholeKey()
        ? Integer.MAX_VALUE
        : 2 * fixedPartCount + (bounded ? 1 : 0);
  }

  /** Returns whether a scan in the direction of the first sort key needs no sort. */
  boolean isOrderedBy(List<Plan.SortKey> order) {
    return order.isEmpty()
        || (isPrimary()
            && (matchesParts(order, 0)
                || (ranges.size() == 1 && matchesParts(order, fixedPartCount))));
  }

  private boolean matchesParts(List<Plan.SortKey> order, int firstPart) {
    int count = Math.min(order.size(), index.parts().size() - firstPart);
    for (int position = 0; position < count; position++) {
      IndexDefinition.KeyPart part = index.parts().get(firstPart + position);
      Plan.SortKey key = order.get(position);
      // Keys hold ENUM and SET by label, whereas ORDER BY uses their numbers.
      if (!(key.expression() instanceof Expression.Field field
          && field.columnId() == part.columnId()
          && field.type().labels().isEmpty()
          && part.prefixLength() == 0
          && key.descending() == order.getFirst().descending())) {
        return false;
      }
    }
    return true;
  }
}
