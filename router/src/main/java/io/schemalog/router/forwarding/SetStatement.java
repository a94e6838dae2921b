package io.schemalog.router.forwarding;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A SET of session variables.
 *
 * @param isForNextTransaction whether it sets characteristics of the next transaction only
 */
public record SetStatement(List<Assignment> assignments, boolean isForNextTransaction)
    implements ClientStatement {
  /**
   * One assignment.
   *
   * @param name in lower case
   * @param value SQL, which is a string, a number or a word unless {@code isExpression}
   */
  public record Assignment(String name, String value, boolean isExpression) {
    /** Returns the value in upper case and without quotes. */
    public String getWord() {
      return value.replace("'", "").toUpperCase(Locale.ROOT);
    }

    /** Returns the value of a variable that is ON or OFF, or throws error 1231. */
    public boolean getFlag(boolean defaultValue) {
      return switch (getWord()) {
        case "1", "ON", "TRUE" -> true;
        case "0", "OFF", "FALSE" -> false;
        case "DEFAULT" -> defaultValue;
        default -> throw createValueError();
      };
    }

    SqlException createValueError() {
      return new SqlException(
          SqlError.WRONG_VALUE_FOR_VARIABLE,
          "Variable '%s' can't be set to the value of %s".formatted(name, value));
    }
  }

  /** Returns a SELECT of the expressions' values, or null if there are only literals. */
  public @Nullable String createEvaluation() {
    List<String> expressions =
        assignments.stream().filter(Assignment::isExpression).map(Assignment::value).toList();
    return expressions.isEmpty() ? null : "SELECT " + String.join(", ", expressions) + " LIMIT 1";
  }

  /** Replaces the expressions with the {@code values} that {@link #createEvaluation} has given. */
  public SetStatement withValues(List<@Nullable String> values) {
    List<Assignment> literals = new ArrayList<>();
    int index = 0;
    for (Assignment assignment : assignments) {
      literals.add(
          assignment.isExpression()
              ? new Assignment(
                  assignment.name(), ReplayedSettings.formatValue(values.get(index++)), false)
              : assignment);
    }
    return new SetStatement(literals, isForNextTransaction);
  }

  /** Returns the last assignment to {@code name}. */
  public @Nullable Assignment findAssignment(String name) {
    return assignments.reversed().stream()
        .filter(assignment -> assignment.name().equals(name))
        .findFirst()
        .orElse(null);
  }
}
