package io.schemalog.mysql.server;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import org.jspecify.annotations.Nullable;

/**
 * The column names that a client holds for one prepared statement. libmysqlclient, libmariadb, PDO
 * and sqlx keep the first names they receive and refresh only the types, so rows with other names
 * would be mislabelled without any error. An unknown client is assumed to do the same.
 */
final class CachedColumnNames {
  private @Nullable ResultLayout layout;

  /** {@code declared} is what the reply to the prepare declared, if anything. */
  CachedColumnNames(@Nullable ResultLayout declared) {
    this.layout = declared;
  }

  /** Throws a retryable error unless the client would label {@code result} correctly. */
  void checkResult(ResultLayout result) {
    if (result.equals(layout)) {
      return;
    }
    if (layout != null && !layout.getNames().equals(result.getNames())) {
      throw new SqlException(
          SqlError.SCHEMA_MISMATCH,
          "The result's columns changed from %s to %s; prepare the statement again"
              .formatted(layout.getNames(), result.getNames()));
    }
    if (layout == null) {
      layout = result;
    }
  }
}
