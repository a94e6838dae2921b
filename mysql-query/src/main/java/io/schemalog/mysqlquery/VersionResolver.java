package io.schemalog.mysqlquery;

import io.schemalog.protocol.query.ResolvedVersion;
import io.schemalog.protocol.query.SavedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds in a shard's saved and pending changes which version of a table a MySQL server has. */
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

  /** Calls {@code listener} in the same way, with null if no saved set is known. */
  void readSavedSet(Consumer<@Nullable SavedSet> listener);
}
