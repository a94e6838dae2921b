package io.schemalog.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recognizes the plans that can multiply the time or the memory that one stored value takes. */
public final class PlanCost {
  /** Far more than an application's statement has. */
  private static final int MAX_ORDINARY_TERM_COUNT = 32;

  private PlanCost() {}

  /** Returns whether the plan has over 32 aggregates, sort keys, LIKEs and operands of CONCAT. */
  public static boolean isExpensive(Plan plan) {
    int termCount =
        switch (plan) {
          case Plan.Select select ->
              countTerms(select.selection())
                  + select.aggregates().stream()
                      .mapToInt(item -> 1 + countTerms(item.argument()))
                      .sum()
                  + select.outputs().stream().mapToInt(item -> countTerms(item.expression())).sum();
          case Plan.Update update ->
              countTerms(update.selection()) + countTerms(update.assignments());
          case Plan.Delete delete -> countTerms(delete.selection());
          case Plan.Insert insert -> countTerms(insert.onDuplicateKey());
        };
    return termCount > MAX_ORDINARY_TERM_COUNT;
  }

  private static int countTerms(Plan.Selection selection) {
    return selection.conditions().stream().mapToInt(PlanCost::countTerms).sum()
        + selection.order().stream().mapToInt(key -> 1 + countTerms(key.expression())).sum();
  }

  private static int countTerms(List<Plan.Assignment> assignments) {
    return assignments.stream().mapToInt(assignment -> countTerms(assignment.value())).sum();
  }

  private static int countTerms(@Nullable Expression expression) {
    if (!(expression instanceof Expression.Call call)) {
      return 0;
    }
    int ownCount =
        switch (call.operator()) {
          case CONCAT -> call.operands().size();
          case LIKE -> 1;
          default -> 0;
        };
    return ownCount + call.operands().stream().mapToInt(PlanCost::countTerms).sum();
  }
}
