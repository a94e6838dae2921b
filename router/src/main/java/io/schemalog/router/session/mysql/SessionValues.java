package io.schemalog.router.session.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.mysql.query.SessionReport;
import io.schemalog.mysql.query.VariableSql;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.router.forwarding.ForwardingParser;
import io.schemalog.router.forwarding.SessionValue;
import io.schemalog.router.forwarding.TextTemplate;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The values of a session that any connection can be given, so that they need no reserved one.
 * Owned by its event loop.
 */
final class SessionValues {
  /** A longer query is examined at once, instead of being kept. */
  private static final int MAX_KEPT_QUERY_LENGTH = 1024;

  /** A variable that was never set takes its type from its context, and none can be removed. */
  private static final String UNSET_VARIABLE = "@schemalog_unset";

  final UserVariables variables = new UserVariables();
  final Diagnostics diagnostics = new Diagnostics();
  private final ForwardingState state;
  private final ClientConnection connection;
  private long lastInsertId;

  /** Negative if it is not known. */
  private long foundRows;

  /** The query that has returned {@link #foundRows} rows, unless MySQL has counted them. */
  private byte @Nullable [] countedQuery;

  SessionValues(ForwardingState state, ClientConnection connection) {
    this.state = state;
    this.connection = connection;
  }

  /** Returns the 64 bits of {@code value}, or null if only MySQL has it. */
  @Nullable Long findValue(SessionValue value) {
    return switch (value) {
      case AUTOCOMMIT -> state.isAutocommit() ? 1L : 0L;
      case CONNECTION_ID -> Integer.toUnsignedLong(connection.getId());
      case ERROR_COUNT -> diagnostics.getFormerErrorCount();
      case FOUND_ROWS -> getFoundRows();
      case LAST_INSERT_ID -> lastInsertId;
      case READ_ONLY -> state.isSessionReadOnly() ? 1L : 0L;
      case ROW_COUNT -> connection.getLastAffectedRows();
      case WAIT_TIMEOUT -> state.findWaitTimeout();
      case WARNING_COUNT -> diagnostics.getFormerWarningCount();
    };
  }

  String formatValue(SessionValue value) {
    Long bits = findValue(value);
    if (bits == null) {
      return "@@GLOBAL.wait_timeout";
    }
    return value.isUnsigned()
        ? "CAST(%s AS UNSIGNED)".formatted(Long.toUnsignedString(bits))
        : "CAST(%d AS SIGNED)".formatted(bits);
  }

  /** With {@code keepsVariables}, as for a routine that may assign them, it replaces none. */
  TextTemplate.Source createSource(
      boolean keepsVariables, boolean isWrite, Map<String, String> aliases) {
    return new TextTemplate.Source() {
      @Override
      public String formatValue(SessionValue value) {
        return SessionValues.this.formatValue(value);
      }

      @Override
      public @Nullable String formatVariable(String name, boolean allowsLiteral) {
        if (keepsVariables) {
          return null;
        }
        if (!variables.getNames().contains(name)) {
          // A write would create it.
          return isWrite ? null : UNSET_VARIABLE;
        }
        // A literal can confine a statement to a shard, and only a signed one has the same type.
        UserValue value = variables.getValue(name);
        return allowsLiteral && value.type() == UserValue.Type.SIGNED ? value.findText() : null;
      }

      @Override
      public @Nullable String findAlias(String name) {
        String alias = aliases.get(name);
        return alias == null ? null : VariableSql.quote(alias);
      }
    };
  }

  long getLastInsertId() {
    return lastInsertId;
  }

  void setLastInsertId(long id) {
    lastInsertId = id;
  }

  void setFoundRows(long count) {
    foundRows = count;
    countedQuery = null;
  }

  /** Records that {@code query} has returned {@code rowCount} rows. */
  void onRowsReturned(byte[] query, long rowCount) {
    foundRows = rowCount;
    countedQuery = query;
    if (query.length > MAX_KEPT_QUERY_LENGTH) {
      examineCountedQuery();
    }
  }

  /** Applies what the calls of one statement have reported. */
  void applyReports(List<SessionReport> reports, int warningCount) {
    List<byte[]> warnings = new ArrayList<>();
    boolean hasInsertId = false;
    for (SessionReport report : reports) {
      if (report.warnings() != null) {
        warnings.add(report.warnings());
      }
      if (!hasInsertId && report.lastInsertId() != null && report.lastInsertId() != 0) {
        lastInsertId = report.lastInsertId();
        hasInsertId = true;
      }
    }
    if (!warnings.isEmpty()) {
      diagnostics.setWarnings(warnings, warningCount, state.getSettings().getResultCharacterSet());
    }
  }

  private long getFoundRows() {
    examineCountedQuery();
    if (foundRows < 0) {
      throw ForwardingParser.createRefusal(
          "FOUND_ROWS() after a query with an offset and without SQL_CALC_FOUND_ROWS");
    }
    return foundRows;
  }

  /** MySQL also counts the rows that an offset skips, which no reply shows. */
  private void examineCountedQuery() {
    if (countedQuery != null && hasOffset(new String(countedQuery, ISO_8859_1))) {
      foundRows = -1;
    }
    countedQuery = null;
  }

  private boolean hasOffset(String query) {
    TokenCursor cursor = new TokenCursor(query, state.getSettings().getParser().dialect());
    while (!cursor.isAtEnd()) {
      if (cursor.readToken().matches("LIMIT")
          && (cursor.peekToken(1).matches(",") || cursor.peekToken(1).matches("OFFSET"))) {
        return true;
      }
    }
    return false;
  }
}
