package io.schemalog.mysqlquery.pool;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.schemalog.mysql.query.ConnectionSettings;
import io.schemalog.mysql.query.StatementPayload;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The statements of one pool that a metadata lock would block together. It exists while one of them
 * waits or runs. Owned by the event loop.
 */
final class StatementQueue {
  private static final int MAX_METADATA_QUERY_LENGTH = 1 << 10;
  private static final Pattern METADATA_QUERY =
      Pattern.compile("(?is)(?:\\s|/\\*.*?\\*/)*+(?:SHOW|DESC|EXPLAIN)");

  /** {@code metadataQuery} is the text of a SHOW or DESCRIBE, which has no tables, or empty. */
  record Key(
      ShardDatabase database,
      ConnectionSettings settings,
      List<String> tables,
      String metadataQuery,
      Pin.Purpose purpose) {}

  /** One statement, from its arrival until it no longer counts as running. */
  record Ticket(StatementQueue queue, long startNanos, ServerPool.Borrower borrower) {}

  final Key key;

  /** The pin that a connection should have. */
  final Pin.@Nullable Key pinKey;

  final Queue<Ticket> waiters = new ArrayDeque<>(2);
  int runningCount;

  /** Whether MySQL has shown one of them waiting for a lock, and none has finished since. */
  boolean isBlocked;

  static Key createKey(
      ShardDatabase database,
      ConnectionSettings settings,
      List<String> tables,
      StatementPayload statement) {
    String text =
        tables.isEmpty() && statement.sql().length <= MAX_METADATA_QUERY_LENGTH
            ? new String(statement.sql(), ISO_8859_1)
            : "";
    return new Key(
        database,
        settings,
        tables,
        !text.isEmpty() && METADATA_QUERY.matcher(text).lookingAt() ? text : "",
        Pin.Purpose.of(statement.kind()));
  }

  StatementQueue(Key key) {
    this.key = key;
    this.pinKey = key.tables.isEmpty() ? null : new Pin.Key(key.tables.getFirst(), key.purpose);
  }
}
