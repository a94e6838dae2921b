package io.schemalog.sql.ddl.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The SQL of a partition's values.
 *
 * @param tuples one for the bound of a range, one for each element of a list, and otherwise none
 */
public record PartitionValues(List<List<String>> tuples) {
  /** MySQL shows these as they were written, and of any other expression the result. */
  private static final Pattern CONSTANT =
      Pattern.compile("0|-?[1-9][0-9]{0,17}|NULL|'[-\\w :]*[-\\w]'");

  /**
   * Returns the SQL conditions under which {@code shown} has the same values, or null if the text
   * shows that it has not.
   */
  public @Nullable List<String> listEqualityConditions(PartitionValues shown) {
    List<String> expectedValues = listValuesExcept(shown);
    List<String> actualValues = shown.listValuesExcept(this);
    if (expectedValues.size() != actualValues.size()) {
      return null;
    }
    List<String> conditions = new ArrayList<>();
    for (int index = 0; index < expectedValues.size(); index++) {
      List<String> pair = List.of(expectedValues.get(index), actualValues.get(index));
      if (!pair.getFirst().equals(pair.getLast())) {
        if (pair.contains("MAXVALUE") || pair.stream().allMatch(CONSTANT.asMatchPredicate())) {
          return null;
        }
        // The connection's collation would ignore accents and case.
        conditions.add(
            "(%1$s) <=> (%2$s) AND ('binary' IN (CHARSET(%1$s), CHARSET(%2$s)) OR CONVERT(%1$s USING utf8mb4) <=> CONVERT(%2$s USING utf8mb4) COLLATE utf8mb4_bin)"
                .formatted(pair.getFirst(), pair.getLast()));
      }
    }
    return conditions;
  }

  private List<String> listValuesExcept(PartitionValues other) {
    Set<List<String>> excluded = Set.copyOf(other.tuples);
    return tuples.stream()
        .filter(tuple -> !excluded.contains(tuple))
        .flatMap(List::stream)
        .toList();
  }
}
