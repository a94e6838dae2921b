package io.schemalog.sql.ddl;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;

/**
 * Whether DDL is resolved for a cluster, which refuses what it cannot enforce, or offline.
 *
 * @param databaseCollation the collation of a table that declares none
 */
public record DdlRules(boolean isOffline, int shardCount, Collation databaseCollation) {
  private static final Collation MYSQL_DEFAULT_COLLATION = new Collation("utf8mb4_0900_ai_ci");

  /** Accepts all table DDL, with the defaults of a MySQL 8.4 server. */
  public static final DdlRules OFFLINE = new DdlRules(true, 1, MYSQL_DEFAULT_COLLATION);

  public static DdlRules forCluster(int shardCount) {
    return new DdlRules(false, shardCount, Collation.DEFAULT);
  }

  /** The collation that {@code CHARACTER SET utf8mb4} selects. */
  Collation getUtf8mb4Collation() {
    return isOffline ? MYSQL_DEFAULT_COLLATION : Collation.DEFAULT;
  }

  /** Refuses {@code feature}, a noun phrase, unless the rules are offline. */
  void refuseOnCluster(String feature) {
    if (!isOffline) {
      throw DdlErrors.create(SqlError.NOT_SUPPORTED, "Schemalog does not support %s", feature);
    }
  }
}
