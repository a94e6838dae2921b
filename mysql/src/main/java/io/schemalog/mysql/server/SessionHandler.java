package io.schemalog.mysql.server;

import io.schemalog.catalog.SqlError;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Executes the commands of one connection, one at a time, on the connection's event loop. Any
 * method may throw {@link io.schemalog.catalog.SqlException}, which becomes the reply. Statement
 * text is UTF-8, unless the session {@link #forwardsStatements}.
 */
public interface SessionHandler {
  /** A prepared statement. Connections share equal ones, so those must belong to one event loop. */
  interface Statement {
    int getParameterCount();

    /** Estimates the heap that this statement retains, besides its text. */
    default long estimateParsedBytes() {
      return 0;
    }

    /** Returns the parameters for which an integer argument is not computed as an integer. */
    default BitSet findFractionalParameters() {
      return new BitSet();
    }

    /** Returns the parameters that take a BIGINT UNSIGNED now, on any shard. */
    default BitSet findUnsignedParameters() {
      return new BitSet();
    }

    /** Returns the columns that an execution would have now, or null if none or unknown. */
    @Nullable ResultLayout predictColumns();
  }

  /**
   * Starts {@code statement}, which must end in one reply through {@link ClientConnection}.
   *
   * @param arguments represented as in {@link io.schemalog.catalog.Values}
   */
  void execute(Statement statement, @Nullable Object[] arguments);

  /** Starts a text statement, which must end in one reply through {@link ClientConnection}. */
  void execute(byte[] sql, int offset, int length);

  /** Passes the statement to {@code listener}, or sends an error, now or in a later event. */
  void startPrepare(byte[] sql, int offset, int length, Consumer<Statement> listener);

  /**
   * Returns whether MySQL interprets the statements. Their text then stays in the connection's
   * character set, and an execution has {@link ClientConnection#getEncodedArguments}, beside which
   * only numbers and short strings are decoded.
   */
  default boolean forwardsStatements() {
    return false;
  }

  void useDatabase(String name);

  /** Called before a retryable error is sent, which promises that no transaction is left. */
  void rollBackTransaction(SqlError cause);

  /** Called before any error that rolls nothing back is sent. */
  default void onStatementFailed() {}

  /** Called for every error that the client gets. */
  default void onErrorSent(int number, String message) {}

  /** Called as the end of the reply to a command, or to one of its statements, is sent. */
  default void onReplySent() {}

  /** Returns the session to its state after connecting, but keeps its database. */
  void reset();

  /** Returns the {@link io.schemalog.mysql.wire.ServerStatus} flags for the next reply. */
  int getStatusFlags();

  /** Called once the connection has closed. A statement may still be running. */
  void close();
}
