package io.schemalog.router.session.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.schemalog.mysql.query.ProgramState;
import io.schemalog.mysql.query.SessionReport;
import io.schemalog.mysql.query.VariableSql;
import io.schemalog.mysql.server.TextResult;
import io.schemalog.router.forwarding.SessionValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The SQL that copies a session's values to a connection for one statement, and back. */
final class ValueTransfer {
  private final SessionValues values;
  private final List<String> assignments = new ArrayList<>();
  private final List<String> resets = new ArrayList<>();
  private final List<String> names = new ArrayList<>();
  private final Map<String, String> aliases = new HashMap<>(0);

  ValueTransfer(SessionValues values) {
    this.values = values;
    addSetting("last_insert_id", Long.toUnsignedString(values.getLastInsertId()), "0");
  }

  /** Copies the user variables {@code added}, with NULL for those that the session lacks. */
  void addVariables(Collection<String> added) {
    for (String name : added) {
      if (!names.contains(name)) {
        names.add(name);
        String variable = VariableSql.quote(name);
        assignments.add(values.variables.getValue(name).formatAssignments(variable));
        resets.add(VariableSql.formatReset(name));
      }
    }
  }

  /**
   * Gives the unset variable {@code name} a name that no connection has had. MySQL takes the type
   * of an unset variable from its context, and no statement can unset one.
   */
  void addAlias(String name) {
    String alias = "schemalog_" + UUID.randomUUID();
    names.add(name);
    aliases.put(name, alias);
    resets.add(VariableSql.formatReset(alias));
  }

  Map<String, String> getAliases() {
    return aliases;
  }

  /** Returns the names that the variables have on the connection. */
  List<String> listCopiedNames() {
    return names.stream().map(name -> aliases.getOrDefault(name, name)).toList();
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

  byte[] formatPrologue() {
    return ("SET " + String.join(", ", assignments)).getBytes(ISO_8859_1);
  }

  byte[] formatCleanup() {
    return ("SET " + String.join(", ", resets)).getBytes(ISO_8859_1);
  }

  byte[] formatQuery() {
    return VariableSql.formatQuery(listCopiedNames()).getBytes(ISO_8859_1);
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
      // The executor's own query of a program's variables has found one row since.
      ProgramState earlier = report.programState();
      TextResult first =
          earlier == null || earlier.variables().isEmpty()
              ? null
              : TextResult.decode(earlier.values());
      values.setFoundRows(
          Long.parseLong(requireNonNull((first == null ? result : first).getText(0))));
    }
    // The executor has reset the value if it has read it.
    values.setLastInsertId(
        report.lastInsertId() != null
            ? report.lastInsertId()
            : Long.parseUnsignedLong(requireNonNull(result.getText(1))));
    return UserValue.readAll(result, names);
  }

  private void addSetting(String variable, String value, String formerValue) {
    assignments.add(variable + " = " + value);
    resets.add(variable + " = " + formerValue);
  }
}
