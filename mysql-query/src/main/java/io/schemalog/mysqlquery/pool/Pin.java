package io.schemalog.mysqlquery.pool;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.sql.ddl.render.SqlText;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sentinel: a prepared statement on one table, whose text parses only under {@link #SQL_MODE}.
 * After DDL on the table MySQL prepares it again under the session's own mode, which fails with
 * error 1064. So a successful execution proves that the table has not changed since it was pinned,
 * and in a transaction it also takes the metadata lock. See journal/mysql-guard.md.
 *
 * @param fingerprint of the definition that was read after the sentinel was prepared
 * @param isTransactional whether a rollback undoes writes to the table
 * @param unreadSet null once the DDL log is known to have read the set, which has the table's last
 *     change because it was queried after the sentinel was prepared
 * @param version null until a statement needs it; see {@link PlannedTable#version}
 * @param sideEffects the sentinel also covers the tables that these reach
 * @param ruleVersion that of the placement rules from before its side effects were checked, or
 *     {@link #NO_RULES}
 */
public record Pin(
    int statementId,
    Fingerprint fingerprint,
    boolean isTransactional,
    @Nullable ExecutedSet unreadSet,
    @Nullable Fingerprint version,
    SideEffects sideEffects,
    int ruleVersion) {
  static final String SQL_MODE = "'HIGH_NOT_PRECEDENCE'";

  static final int NO_RULES = -1;

  /** What a connection pins. */
  public record Key(String table, Purpose purpose) {}

  /** What a pin must ensure. */
  public enum Purpose {
    READ,
    /** It takes the lock of a write, whose later upgrade would deadlock with waiting DDL. */
    WRITE,
    /** As {@link #WRITE}, and its {@link SideEffects} are known. */
    PLACED_WRITE;

    public static Purpose of(StatementPayload.Kind kind) {
      return switch (kind) {
        case READ, DESCRIBE -> READ;
        case LOCKING_READ, WRITE -> WRITE;
        case PLACED_WRITE, PLACED_INSERT -> PLACED_WRITE;
      };
    }
  }

  public static String describeEngineRefusal(String table) {
    return "Writes through routers need InnoDB tables, and '" + table + "' is not one";
  }

  Pin withVersion(Fingerprint resolved) {
    return new Pin(
        statementId, fingerprint, isTransactional, unreadSet, resolved, sideEffects, ruleVersion);
  }

  Pin withoutUnreadSet() {
    return new Pin(
        statementId, fingerprint, isTransactional, null, version, sideEffects, ruleVersion);
  }

  /** {@code DO} is answered without a result set. */
  static String formatSentinel(String table, List<String> reachedTables, boolean locksForWrite) {
    String condition = locksForWrite ? " WHERE 1 = NOT 1 FOR UPDATE)" : " WHERE 1 = NOT 1)";
    String sql = "DO (SELECT 1 FROM " + SqlText.quoteIdentifier(table) + condition;
    for (String name : reachedTables) {
      sql += ", (SELECT 1 FROM " + SqlText.quoteIdentifier(name) + condition;
    }
    return sql;
  }
}
