package io.schemalog.router.session;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.router.forwarding.ClientStatement;
import io.schemalog.router.forwarding.ForwardingParser;
import io.schemalog.router.forwarding.SessionValue;
import io.schemalog.router.forwarding.TextTemplate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The statements of a session's SQL-level PREPARE. Each execution is a text statement with its
 * arguments as literals, so it is routed and guarded like any other.
 */
final class NamedStatements {
  private static final int MAX_TOTAL_BYTES = 1 << 20;
  private static final int OVERHEAD_BYTES = 256;

  private record Entry(ForwardingParser parser, byte[] sql, int parameterCount) {}

  private record Arguments(List<String> literals) implements TextTemplate.Source {
    @Override
    public @Nullable String formatValue(SessionValue value) {
      return null;
    }

    @Override
    public @Nullable String formatVariable(String name, boolean allowsLiteral) {
      return null;
    }

    @Override
    public String formatArgument(int index) {
      return literals.get(index);
    }
  }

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
    entries.put(name, new Entry(parser, sql, parameterCount));
  }

  /** Returns the text that {@code execute} stands for. */
  byte[] bindArguments(ClientStatement.Execute execute, ForwardingParser parser) {
    Entry entry = getEntry(execute.name(), "EXECUTE");
    ForwardingSession.checkSameSyntax(entry.parser(), parser);
    if (execute.variables().size() != entry.parameterCount()) {
      throw new SqlException(SqlError.WRONG_ARGUMENTS, "Incorrect arguments to EXECUTE");
    }
    List<String> literals =
        execute.variables().stream()
            .map(name -> variables.getValue(name).formatLiteral(parser))
            .toList();
    return TextTemplate.ofPlaceholders(entry.sql(), parser.dialect()).fill(new Arguments(literals));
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
