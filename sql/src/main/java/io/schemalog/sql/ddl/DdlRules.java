package io.schemalog.sql.ddl;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;

/**
 * Whether DDL is resolved for a cluster, which refuses what it cannot enforce, or offline.
 *
 * @param databaseCollation the collation of a table that declares none
 */
public record DdlRules(boolean isOffline, int shardCount, Collation databaseCollation) {

  /** Accepts all table DDL, with the defaults of a MySQL 8.4 server. */
  public static final DdlRules OFFLINE = new DdlRules(true, 1, Collation.SERVER_DEFAULT);

  public static DdlRules forCluster(int shardCount) {
    return forCluster(shardCount, Collation.SERVER_DEFAULT);
  }

  /** {@code defaultCollation} also is the one that {@code CHARACTER SET utf8mb4} selects. */
  public static DdlRules forCluster(int shardCount, Collation defaultCollation) {
    return new DdlRules(false, shardCount, defaultCollation);
  }

  /** The collation that {@code CHARACTER SET utf8mb4} selects. */
  Collation getUtf8mb4Collation() {
    return isOffline ? Collation.SERVER_DEFAULT : databaseCollation;
  }

  /** Refuses {@code feature}, a noun phrase, unless the rules are offline. */
  void refuseOnCluster(String feature) {
    if (!isOffline) {
      throw DdlErrors.create(SqlError.NOT_SUPPORTED, "Schemalog does not support %s", feature);
    }
  }
}
