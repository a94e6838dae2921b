package io.schemalog.mysqlquery;

import io.schemalog.protocol.query.ResolvedVersion;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds in a shard's saved and pending changes which version of a table a MySQL server has. */
@FunctionalInterface
public interface VersionResolver {
  /**
   * Calls {@code listener} once, on the caller's event loop and within about a second. It gets null
   * if the version is not known, or is older than the latest saved one.
   *
   * @param executedGtids the {@code gtid_executed} of the server {@code serverUuid}
   */
  void resolveVersion(
      String table,
      String serverUuid,
      String executedGtids,
      Consumer<@Nullable ResolvedVersion> listener);
}
