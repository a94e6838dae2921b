package io.schemalog.router.session.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.server.ColumnPackets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first column names that a connection got from MySQL for each {@code SELECT *}. An emulated
 * PDO statement keeps them until a result has another number of columns, although shards can
 * differ. Owned by the connection's event loop.
 */
final class SentColumnNames {
  private static final int MAX_STATEMENT_COUNT = 1024;

  private final Map<Long, Long> namesByStatement = new HashMap<>(0);

  /** Returns an error if the client could mislabel {@code columns}, or they cannot be recorded. */
  @Nullable SqlException checkColumns(
      @Nullable String shape, List<String> tables, ColumnPackets columns) {
    if (shape == null) {
      return null;
    }
    List<String> names = columns.listColumnNames();
    long digest = computeDigest(String.join("\0", names));
    long first =
        namesByStatement.computeIfAbsent(computeDigest(shape + tables + names.size()), _ -> digest);
    return first == digest && namesByStatement.size() <= MAX_STATEMENT_COUNT
        ? null
        : new SqlException(
            SqlError.SCHEMA_MISMATCH,
            "The columns of %s are %s, but PDO may keep former names; connect again"
                .formatted(tables, columns.listNames()));
  }

  private static long computeDigest(String text) {
    return Fingerprint.digest(text.getBytes(UTF_8)).low();
  }
}
