package io.schemalog.binlog.change;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.innodb.AlterAlgorithm;
import io.schemalog.innodb.AlterCost;
import io.schemalog.sql.ddl.render.SqlText;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an instant ALTER TABLE that adds or drops a column, and renames one that a foreign key
 * references. MySQL 8.4.2 applies it, reports error 1146, and then fails all writes to the child
 * table. It crashes at the next UNLOCK TABLES, or at DDL for that child.
 */
public final class InstantRenameCheck {
  private static final String ROLE_QUERY =
      """
      SELECT IF(table_schema = DATABASE(), 'tracked child', 'untracked child') FROM information_schema.key_column_usage
      WHERE referenced_table_schema = DATABASE() AND referenced_table_name = ? AND referenced_column_name = ?
      UNION SELECT 'parent' FROM information_schema.key_column_usage
      WHERE table_schema = DATABASE() AND table_name = ? AND column_name = ? AND referenced_table_name IS NOT NULL
      """;

  private InstantRenameCheck() {}

  /**
   * Throws an {@link SqlException} if {@code change} is such a statement in {@code session}'s
   * database.
   */
  public static void checkChange(MysqlSession session, SchemaHistory history, SchemaChange change)
      throws SQLException {
    checkChange(session, history, change, /* includesTrackedChildren= */ true);
  }

  static void checkChange(
      MysqlSession session,
      SchemaHistory history,
      SchemaChange change,
      boolean includesTrackedChildren)
      throws SQLException {
    if (!(DdlParser.parseStatement(change.ddl()) instanceof DdlStatement.AlterTable statement)
        || !addsOrDropsColumn(statement)
        || !mayBeInstant(statement.clauses(), history, change)) {
      return;
    }
    String table = statement.table().name();
    for (String column :
        statement.clauses().stream()
            .flatMap(clause -> Stream.ofNullable(findRenamedColumn(clause)))
            .toList()) {
      List<String> roles =
          session.queryRows(ROLE_QUERY, table, column, table, column).stream()
              .map(List::getFirst)
              .toList();
      if (roles.isEmpty()
          ? isInForeignKey(session, table, column)
          : roles.contains("untracked child")
              || (includesTrackedChildren && roles.contains("tracked child"))) {
        throw new SqlException(
            SqlError.ROLLOUT_STOPPED,
            "MySQL breaks the foreign key that references %s.%s, and can crash, if one instant statement renames that column and adds or drops another; rename it in a statement of its own"
                .formatted(table, column));
      }
    }
  }

  /**
   * Also finds a child that the account cannot see. No statement can have both of these options,
   * and MySQL objects to the algorithm, instead of the lock, only for a column of a foreign key.
   */
  private static boolean isInForeignKey(MysqlSession session, String table, String column)
      throws SQLException {
    try {
      session.execute(
          "ALTER TABLE %s RENAME COLUMN %s TO _schemalog_probe, ALGORITHM=COPY, LOCK=NONE"
              .formatted(SqlText.quoteIdentifier(table), SqlText.quoteIdentifier(column)));
      throw new IllegalStateException(
          "MySQL has accepted ALGORITHM=COPY with LOCK=NONE for table " + table);
    } catch (SQLException failure) {
      if (failure.getErrorCode() == BatchRun.LOCK_WAIT_TIMEOUT_ERROR
          || session.getConnection().isClosed()) {
        throw failure;
      }
      return String.valueOf(failure.getMessage()).contains("ALGORITHM=INPLACE");
    }
  }

  static boolean addsOrDropsColumn(DdlStatement.AlterTable statement) {
    return statement.clauses().stream()
        .anyMatch(clause ->
            clause instanceof TableClause.AddColumn || clause instanceof TableClause.DropColumn);
  }

  /**
   * {@code history} lacks the table's definition if an earlier statement of the script changes it.
   */
  private static boolean mayBeInstant(
      List<TableClause> clauses, SchemaHistory history, SchemaChange change) {
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Alter alter) {
        TableVersion source = history.findCurrent(alter.sourceName());
        if (source != null && source.index() == alter.expectedIndex()) {
          return AlterCost.predict(clauses, source.definition(), alter.definition(), null)
                  .algorithm()
              == AlterAlgorithm.INSTANT;
        }
      }
    }
    return clauses.stream()
        .noneMatch(clause ->
            clause instanceof TableClause.AddIndex
                || (clause instanceof TableClause.StorageOption(String name, String value)
                    && (name.equals("FORCE") || value.equals("INPLACE"))));
  }

  private static @Nullable String findRenamedColumn(TableClause clause) {
    return switch (clause) {
      case TableClause.RenameColumn rename
          when !rename.oldName().equalsIgnoreCase(rename.newName()) ->
          rename.oldName();
      case TableClause.ChangeColumn change
          when !change.oldName().equalsIgnoreCase(change.column().name()) ->
          change.oldName();
      default -> null;
    };
  }
}
