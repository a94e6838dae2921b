package io.schemalog.router.forwarding;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A SET of system and user variables.
 *
 * @param isForNextTransaction whether it sets characteristics of the next transaction only
 * @param evaluation assigns the user variables, and the expressions of {@code assignments} to other
 *     ones; null if there are neither
 */
public record SetStatement(
    List<Assignment> assignments, boolean isForNextTransaction, @Nullable StatefulSql evaluation)
    implements ClientStatement {
  /**
   * One assignment to a system variable.
   *
   * @param name in lower case
   * @param value a string, a number or a word, or with {@code isExpression} the user variable that
   *     the evaluation gives the value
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

    public SqlException createValueError() {
      return new SqlException(
          SqlError.WRONG_VALUE_FOR_VARIABLE,
          "Variable '%s' can't be set to the value of %s".formatted(name, value));
    }
  }

  @Override
  public int getParameterCount() {
    return evaluation == null ? 0 : evaluation.getParameterCount();
  }

  /** Replaces the expressions with the text of their variables' {@code values}. */
  public SetStatement withValues(Function<String, @Nullable String> values) {
    List<Assignment> literals = new ArrayList<>();
    for (Assignment assignment : assignments) {
      literals.add(
          assignment.isExpression()
              ? new Assignment(
                  assignment.name(),
                  ReplayedSettings.formatValue(values.apply(assignment.value())),
                  false)
              : assignment);
    }
    return new SetStatement(literals, isForNextTransaction, null);
  }

  /** Returns the last assignment to {@code name}. */
  public @Nullable Assignment findAssignment(String name) {
    return assignments.reversed().stream()
        .filter(assignment -> assignment.name().equals(name))
        .findFirst()
        .orElse(null);
  }
}
