package io.schemalog.mysqlquery.pool;

import io.schemalog.mysqlquery.connection.Reply;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that a server had executed when a table was pinned.
 *
 * @param readOnlyUuid the server's UUID, or null if it was writable
 */
public record ExecutedSet(String gtids, @Nullable String readOnlyUuid) {
  static final String QUERY =
      "SELECT @@global.gtid_executed AS gtids, IF(@@read_only, @@server_uuid, NULL) AS uuid LIMIT 1";

  static ExecutedSet decode(Reply reply) {
    Map<String, String> row = reply.decodeRows().getFirst();
    return new ExecutedSet(row.getOrDefault("gtids", ""), row.get("uuid"));
  }
}
