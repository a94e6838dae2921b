package io.schemalog.mysql.server;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import org.jspecify.annotations.Nullable;

/**
 * The column names that a client holds for one prepared statement. libmysqlclient, libmariadb, PDO
 * and sqlx keep the first names they receive and refresh only the types, so rows with other names
 * would be mislabelled without any error. An unknown client is assumed to do the same.
 */
final class CachedColumnNames {
  /** A digest, so that a statement's memory does not depend on the width of its result. */
  private @Nullable Fingerprint namesDigest;

  /** {@code declared} is what the reply to the prepare declared, if anything. */
  CachedColumnNames(@Nullable ResultLayout declared) {
    this.namesDigest = declared == null ? null : declared.getNamesDigest();
  }

  /** Throws a retryable error unless the client would label {@code result} correctly. */
  void checkResult(ResultLayout result) {
    if (namesDigest == null) {
      namesDigest = result.getNamesDigest();
    } else if (!namesDigest.equals(result.getNamesDigest())) {
      throw new SqlException(
          SqlError.SCHEMA_MISMATCH,
          "The result's columns changed to %s; prepare the statement again"
              .formatted(result.getNames()));
    }
  }
}
