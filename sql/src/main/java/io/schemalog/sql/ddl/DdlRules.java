package io.schemalog.sql.ddl;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;
import org.jspecify.annotations.Nullable;

/**
 * Whether DDL is resolved for a cluster, which refuses what it cannot enforce, or offline.
 *
 * @param databaseCollation the collation of a table that declares none
 * @param session the MySQL session that has executed the statement, if there is one
 * @param settings those of the MySQL session that will execute it, if {@code session} is null
 */
public record DdlRules(
    boolean isOffline,
    int shardCount,
    Collation databaseCollation,
    @Nullable LoggedSession session,
    MysqlSettings settings) {

  /** Accepts all table DDL, with the defaults of a MySQL 8.4 server. */
  public static final DdlRules OFFLINE = forMysql(Collation.SERVER_DEFAULT);

  public DdlRules(
      boolean isOffline,
      int shardCount,
      Collation databaseCollation,
      @Nullable LoggedSession session) {
    this(isOffline, shardCount, databaseCollation, session, MysqlSettings.DEFAULT);
  }

  public static DdlRules forMysql(Collation databaseCollation, MysqlSettings settings) {
    return new DdlRules(true, 1, databaseCollation, null, settings);
  }

  public static DdlRules forMysql(Collation databaseCollation) {
    return new DdlRules(true, 1, databaseCollation, null);
  }

  public static DdlRules forCluster(int shardCount) {
    return forCluster(shardCount, Collation.SERVER_DEFAULT);
  }

  /** {@code defaultCollation} also is the one that {@code CHARACTER SET utf8mb4} selects. */
  public static DdlRules forCluster(int shardCount, Collation defaultCollation) {
    return new DdlRules(false, shardCount, defaultCollation, null);
  }

  /** The collation that {@code CHARACTER SET utf8mb4} selects. */
  Collation getUtf8mb4Collation() {
    if (session != null) {
      return session.utf8mb4Collation();
    }
    return isOffline ? settings.getUtf8mb4Collation() : databaseCollation;
  }

  /** Whether MySQL shortens or converts what is too long, where strict mode refuses it. */
  boolean truncates() {
    return session != null && !session.isStrict();
  }

  /** Whether TIMESTAMP columns get the implicit attributes of MySQL 5.5. */
  boolean hasImplicitTimestampDefaults() {
    return session == null
        ? !settings.hasExplicitTimestampDefaults()
        : !session.hasExplicitTimestampDefaults();
  }

  /** Returns {@code comment} as it is stored for the table, column or index {@code owner}. */
  String resolveComment(String comment, String owner, int maxLength, SqlError error) {
    if (comment.codePointCount(0, comment.length()) <= maxLength) {
      return comment;
    }
    if (!truncates()) {
      throw DdlErrors.create(error, "Comment for '%s' is too long (max = %d)", owner, maxLength);
    }
    return comment.substring(0, comment.offsetByCodePoints(0, maxLength));
  }

  /** Refuses {@code feature}, a noun phrase, unless the rules are offline. */
  void refuseOnCluster(String feature) {
    if (!isOffline) {
      throw DdlErrors.create(SqlError.NOT_SUPPORTED, "Schemalog does not support %s", feature);
    }
  }
}
