package io.schemalog.router.session.mysql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.server.PreparedDescription;
import io.schemalog.router.routing.Target;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The statements that MySQL has recently prepared without an error, so that the other connections
 * of a pool prepare them without a round trip. Each execution is still checked by MySQL. Owned by
 * one event loop.
 */
final class DescriptionCache {
  /** Bounds for how long a revoked privilege fails only the execution. */
  private static final Duration MAX_AGE = Duration.ofMinutes(1);

  private static final int MAX_BYTES = 2 << 20;
  private static final int ENTRY_BYTES = 300;
  private static final int PARAMETER_BYTES = 32;

  /**
   * All that a description depends on.
   *
   * @param settings include the account
   * @param definitions what the views have of each table
   */
  record Key(
      ByteBuffer sql,
      ByteBuffer settings,
      Target target,
      List<List<TableDefinition>> definitions) {}

  private record Entry(PreparedDescription withoutColumns, boolean hasColumns) {}

  private final Cache<Key, Entry> entries =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(MAX_AGE)
          .maximumWeight(MAX_BYTES)
          .weigher((Key key, Entry entry) ->
              ENTRY_BYTES
                  + key.sql.remaining()
                  + key.settings.remaining()
                  + PARAMETER_BYTES * entry.withoutColumns.parameterCount())
          .build();

  /** A client that {@code needsColumns} keeps their names, which only MySQL has up to date. */
  @Nullable PreparedDescription find(Key key, boolean needsColumns) {
    Entry entry = entries.getIfPresent(key);
    return entry == null || (needsColumns && entry.hasColumns) ? null : entry.withoutColumns;
  }

  void put(Key key, PreparedDescription description) {
    entries.put(key, new Entry(description.withoutColumns(), description.columnCount() > 0));
  }
}
