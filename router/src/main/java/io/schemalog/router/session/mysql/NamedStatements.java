package io.schemalog.router.session.mysql;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.router.forwarding.ClientStatement;
import io.schemalog.router.forwarding.ForwardingParser;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The statements of a session's SQL-level PREPARE. Each execution is routed and guarded like that
 * of any prepared statement, and MySQL prepares the text anew for it.
 */
final class NamedStatements {
  private static final int MAX_TOTAL_BYTES = 1 << 20;
  private static final int OVERHEAD_BYTES = 256;

  /** {@code numberTypes} has the type of each parameter that has had a number, or null. */
  private record Entry(
      ForwardingParser parser, byte[] sql, UserValue.@Nullable Type[] numberTypes) {}

  /** The text of a statement with the arguments of one execution. */
  record Bound(byte[] sql, @Nullable Object[] arguments) {}

  private final Map<String, Entry> entries = new HashMap<>(0);
  private final UserVariables variables;

  NamedStatements(UserVariables variables) {
    this.variables = variables;
  }

  /** Removes the statement that {@code prepare} replaces even if it fails, and returns its text. */
  byte[] beginPrepare(ClientStatement.Prepare prepare, ForwardingParser parser) {
    entries.remove(prepare.name());
    if (prepare.sql() != null) {
      return prepare.sql();
    }
    UserValue value = variables.getValue(requireNonNull(prepare.variable()));
    if (value.bytes() == null) {
      throw new SqlException(SqlError.SYNTAX_ERROR, "The text of the statement is NULL");
    }
    if (!value.isReadableBy(parser) && !value.collation().equals("binary")) {
      throw ForwardingParser.createRefusal("PREPARE from a variable in another character set");
    }
    return value.bytes();
  }

  void add(String name, ForwardingParser parser, byte[] sql, int parameterCount) {
    long byteCount =
        entries.values().stream().mapToLong(entry -> entry.sql().length + OVERHEAD_BYTES).sum();
    if (byteCount + sql.length > MAX_TOTAL_BYTES) {
      throw new SqlException(
          SqlError.TOO_MANY_PREPARED_STATEMENTS,
          "A session can hold " + MAX_TOTAL_BYTES + " bytes of statements of PREPARE");
    }
    entries.put(name, new Entry(parser, sql, new UserValue.Type[parameterCount]));
  }

  Bound bindArguments(ClientStatement.Execute execute, ForwardingParser parser) {
    Entry entry = getEntry(execute.name(), "EXECUTE");
    ForwardingSession.checkSameSyntax(entry.parser(), parser);
    if (execute.variables().size() != entry.numberTypes().length) {
      throw new SqlException(SqlError.WRONG_ARGUMENTS, "Incorrect arguments to EXECUTE");
    }
    List<UserValue> values = execute.variables().stream().map(variables::getValue).toList();
    @Nullable Object[] arguments = new Object[values.size()];
    UserValue.@Nullable Type[] types = entry.numberTypes().clone();
    for (int index = 0; index < arguments.length; index++) {
      UserValue value = values.get(index);
      arguments[index] = value.toArgument(parser);
      if (value.bytes() != null && types[index] != null && types[index] != value.type()) {
        throw new SqlException(
            SqlError.NOT_SUPPORTED,
            "Argument %d of %s has had the type %s, to which MySQL may convert this %s, and a router cannot; PREPARE the statement again"
                .formatted(index + 1, execute.name(), types[index], value.type()));
      }
      if (value.bytes() != null && value.type() != UserValue.Type.STRING) {
        types[index] = value.type();
      }
    }
    entries.put(execute.name(), new Entry(parser, entry.sql(), types));
    return new Bound(entry.sql(), arguments);
  }

  void remove(String name) {
    var _ = getEntry(name, "DEALLOCATE PREPARE");
    entries.remove(name);
  }

  private Entry getEntry(String name, String command) {
    Entry entry = entries.get(name);
    if (entry == null) {
      throw new SqlException(
          SqlError.UNKNOWN_STATEMENT_HANDLER,
          "Unknown prepared statement handler (%s) given to %s".formatted(name, command));
    }
    return entry;
  }
}
