package io.schemalog.router.routing.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.query.ConnectionSettings;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.router.forwarding.ForwardedSql;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a statement on MySQL.
 *
 * @param arguments one for each parameter, as far as they are decoded
 * @param settings the encoded {@link ConnectionSettings}
 */
public record ForwardedQuery(
    ForwardedSql sql, @Nullable Object[] arguments, byte[] settings, StatementPayload payload) {
  /** Returns the router's own statement {@code text}, which names no table and changes no row. */
  public static ForwardedQuery ofInternalRead(String text, byte[] settings) {
    return new ForwardedQuery(
        ForwardedSql.ofInternalRead(),
        new Object[0],
        settings,
        new StatementPayload(StatementPayload.Kind.READ, text.getBytes(UTF_8), null));
  }

  /** Receives the chunks of the reply, and then one of the other two calls. */
  public interface Receiver {
    /** Runs {@code onConsumed} when the server may send as many bytes more. */
    void onChunk(byte[] content, Runnable onConsumed);

    /** The reply may be MySQL's own error, which may have ended the transaction. */
    void onLastChunk(byte[] content);

    /** A retryable {@code error} has rolled back the transaction. */
    void onFailure(SqlException error);
  }
}
