package io.schemalog.binlog.source;

import io.schemalog.catalog.Collation;
import io.schemalog.codec.MalformedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a shard's servers know and the binary log does not say, fetched on first use. Any method may
 * block, and throw {@link UncheckedIOException}. Confined to one thread, except for {@link #query}
 * and {@link #queryRows}.
 */
public final class ServerFacts {
  /**
   * A syntax error or a wrong argument count. MySQL looks for a stored function only after these.
   */
  private static final Set<Integer> PARSER_ERRORS = Set.of(1064, 1582);

  private final MysqlConnector connector;

  private final Map<String, Boolean> builtInCalls = new HashMap<>();
  private final Map<Integer, Collation> collations = new HashMap<>();
  private final Map<String, TextDecoder> textDecoders = new HashMap<>();
  private boolean foldsNames;

  public ServerFacts(MysqlConnector connector) {
    this.connector = connector;
  }

  public Collation getCollation(int id) {
    loadSettings();
    Collation collation = collations.get(id);
    if (collation == null) {
      throw new MalformedDataException("unknown collation id " + id);
    }
    return collation;
  }

  /** Returns whether {@code lower_case_table_names} is set. */
  public boolean foldsNames() {
    loadSettings();
    return foldsNames;
  }

  /** Compares two names of databases as the server does. */
  public boolean isSameName(String first, String second) {
    return foldsNames() ? first.equalsIgnoreCase(second) : first.equals(second);
  }

  public TextDecoder getTextDecoder(Collation collation) {
    return textDecoders.computeIfAbsent(
        collation.charset(), charset -> TextDecoder.create(charset, this));
  }

  /** Returns whether {@code call}, a word and empty parentheses, cannot mean a stored function. */
  public boolean isBuiltInCall(String call) {
    return builtInCalls.computeIfAbsent(
        call,
        _ ->
            query(session -> {
              try {
                session.execute("PREPARE probe FROM 'SELECT " + call + "'");
                return true;
              } catch (SQLException failure) {
                if (session.getConnection().isClosed()) {
                  throw failure;
                }
                return PARSER_ERRORS.contains(failure.getErrorCode());
              }
            }));
  }

  /** Runs one query in a new session. */
  public List<List<String>> queryRows(String sql, String... parameters) {
    return query(session -> session.queryRows(sql, parameters));
  }

  /** Queries in one session. */
  @FunctionalInterface
  public interface Query<T> {
    T run(MysqlSession session) throws SQLException;
  }

  public <T> T query(Query<T> query) {
    try (MysqlSession session = new MysqlSession(connector)) {
      return query.run(session);
    } catch (SQLException failure) {
      throw new UncheckedIOException(new IOException(failure.getMessage(), failure));
    }
  }

  private void loadSettings() {
    if (collations.isEmpty()) {
      for (List<String> row :
          queryRows(
              "SELECT id, collation_name, @@lower_case_table_names"
                  + " FROM information_schema.collations")) {
        collations.put(Integer.valueOf(row.get(0)), new Collation(row.get(1)));
        foldsNames = !row.get(2).equals("0");
      }
    }
  }
}
