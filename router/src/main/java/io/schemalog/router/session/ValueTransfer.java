package io.schemalog.router.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.schemalog.mysql.query.SessionReport;
import io.schemalog.mysql.server.TextResult;
import io.schemalog.router.forwarding.SessionValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The SQL that copies a session's values to a connection for one statement, and back. */
final class ValueTransfer {
  /** The columns of {@link #formatQuery} before those of the variables. */
  private static final int FIXED_COLUMN_COUNT = 2;

  private final SessionValues values;
  private final List<String> assignments = new ArrayList<>();
  private final List<String> resets = new ArrayList<>();
  private final List<String> names = new ArrayList<>();

  ValueTransfer(SessionValues values) {
    this.values = values;
    addSetting("last_insert_id", Long.toUnsignedString(values.getLastInsertId()), "0");
  }

  /** Copies the user variables {@code added}, with NULL for those that the session lacks. */
  void addVariables(Collection<String> added) {
    for (String name : added) {
      if (!names.contains(name)) {
        names.add(name);
        String variable = UserVariables.quote(name);
        assignments.add(values.variables.getValue(name).formatAssignments(variable));
        resets.add(UserValue.UNSET.formatAssignments(variable));
      }
    }
  }

  /** Reads the user variables {@code added}, which a reserved connection may have by itself. */
  void addUnknownVariables(Collection<String> added) {
    names.addAll(added);
  }

  /** Evaluates {@code check}, which is NULL or fails, after the statement and before its commit. */
  void addCheck(String check) {
    resets.add("@schemalog = " + check);
  }

  /** Copies the system variables that only the router has, for a statement outside transactions. */
  void addSystemVariables() {
    addSetting("autocommit", values.formatValue(SessionValue.AUTOCOMMIT), "1");
    addSetting("@schemalog_timeout", "@@wait_timeout", "NULL");
    addSetting("@schemalog_read_only", "@@transaction_read_only", "NULL");
    addSetting("wait_timeout", values.formatValue(SessionValue.WAIT_TIMEOUT), "@schemalog_timeout");
    addSetting(
        "@@SESSION.transaction_read_only",
        values.formatValue(SessionValue.READ_ONLY),
        "@schemalog_read_only");
  }

  /**
   * Returns a comment that names the variables' types. MySQL fixes those when it prepares a
   * statement, so sessions may share one only if they agree.
   */
  String formatTypeComment() {
    return names.stream()
        .map(values.variables::getValue)
        .map(value -> value.type() + " " + value.collation())
        .collect(joining(",", "/* ", " */"));
  }

  boolean hasVariables() {
    return !names.isEmpty();
  }

  byte[] formatPrologue() {
    return ("SET " + String.join(", ", assignments)).getBytes(ISO_8859_1);
  }

  byte[] formatCleanup() {
    return ("SET " + String.join(", ", resets)).getBytes(ISO_8859_1);
  }

  byte[] formatQuery() {
    return names.stream()
        .map(name ->
            ", "
                + UserValue.formatColumns(
                    UserVariables.quote(name), UserVariables.MAX_TOTAL_BYTES + 1))
        .collect(joining("", "SELECT FOUND_ROWS(), LAST_INSERT_ID()", " LIMIT 1"))
        .getBytes(ISO_8859_1);
  }

  /**
   * Stores the insert id, and the found rows if {@code countsRows}.
   *
   * @param report whose first result answers {@link #formatQuery}
   * @return the variables' values, or null if MySQL has not given them
   */
  @Nullable Map<String, UserValue> readResult(SessionReport report, boolean countsRows) {
    TextResult result = TextResult.decode(report.results().getFirst());
    if (result == null) {
      return null;
    }
    if (countsRows) {
      values.setFoundRows(Long.parseLong(requireNonNull(result.getText(0))));
    }
    // The executor has reset the value if it has read it.
    values.setLastInsertId(
        report.lastInsertId() != null
            ? report.lastInsertId()
            : Long.parseUnsignedLong(requireNonNull(result.getText(1))));
    Map<String, UserValue> changes = new HashMap<>();
    for (int index = 0; index < names.size(); index++) {
      changes.put(
          names.get(index),
          UserValue.read(result, FIXED_COLUMN_COUNT + index * UserValue.COLUMN_COUNT));
    }
    return changes;
  }

  private void addSetting(String variable, String value, String formerValue) {
    assignments.add(variable + " = " + value);
    resets.add(variable + " = " + formerValue);
  }
}
