package io.schemalog.binlog.change;

import static java.util.stream.Collectors.joining;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.innodb.AlterAlgorithm;
import io.schemalog.innodb.AlterCost;
import io.schemalog.sql.ddl.render.ReusedColumnNames;
import io.schemalog.sql.ddl.render.SqlText;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.sql.SQLException;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Refuses the column renames by which MySQL 8.4.2 corrupts a table, and then crashes. See
 * journal/bugs/instant-rename-crashes-mysql.md and journal/bugs/exchanged-column-names.md.
 */
public final class RenameCheck {
  private static final String CHILD_QUERY =
      "SELECT table_schema = DATABASE() FROM information_schema.key_column_usage WHERE referenced_table_schema = DATABASE() AND referenced_table_name = ? AND referenced_column_name = ?";
  private static final String OWN_KEY_QUERY =
      "SELECT constraint_name FROM information_schema.key_column_usage WHERE table_schema = DATABASE() AND table_name = ? AND column_name = ? AND referenced_table_name IS NOT NULL";

  private RenameCheck() {}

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
    if (!(DdlParser.parseStatement(change.ddl()) instanceof DdlStatement.AlterTable statement)) {
      return;
    }
    String table = statement.table().name();
    Map<String, String> newNames = mapNewNames(statement);
    TableDefinition recorded = history.catalog().find(table);
    boolean reusesName =
        newNames.values().stream().anyMatch(newNames::containsKey)
            && (recorded == null || ReusedColumnNames.mayHaveRowVersions(recorded));
    boolean addsOrDropsColumn = addsOrDropsColumn(statement);
    if (newNames.isEmpty() || !(reusesName || addsOrDropsColumn)) {
      return;
    }
    Set<AlterAlgorithm> algorithms = listPossibleAlgorithms(statement, history, change);
    boolean mayBeInPlace = algorithms.contains(AlterAlgorithm.IN_PLACE);
    for (String column :
        algorithms.contains(AlterAlgorithm.INSTANT) ? newNames.keySet() : Set.<String>of()) {
      List<List<String>> children = session.queryRows(CHILD_QUERY, table, column);
      boolean isReferenced =
          children.isEmpty()
              ? hasHiddenChild(session, table, column)
              : (includesTrackedChildren || children.contains(List.of("0")));
      if (isReferenced && addsOrDropsColumn) {
        throw new SqlException(
            SqlError.ROLLOUT_STOPPED,
            "MySQL breaks the foreign key that references %s.%s, and can crash, if one instant statement renames that column and adds or drops another; rename it in a statement of its own"
                .formatted(table, column));
      }
      mayBeInPlace |= isReferenced;
    }
    if (reusesName && mayBeInPlace) {
      throw new SqlException(
          SqlError.ROLLOUT_STOPPED,
          "MySQL can exchange values or corrupt table %s if a column takes another's name in place; use a statement for each rename, or add FORCE"
              .formatted(table));
    }
  }

  /**
   * Finds a child that the account cannot see. No statement can have both of these options, and
   * MySQL objects to the algorithm, instead of the lock, only for a column of a foreign key.
   */
  private static boolean hasHiddenChild(MysqlSession session, String table, String column)
      throws SQLException {
    String ownKeys =
        session.queryRows(OWN_KEY_QUERY, table, column).stream()
            .map(row -> "DROP FOREIGN KEY " + SqlText.quoteIdentifier(row.getFirst()) + ", ")
            .collect(joining());
    try {
      session.execute(
          "ALTER TABLE %s %sRENAME COLUMN %s TO _schemalog_probe, ALGORITHM=COPY, LOCK=NONE"
              .formatted(SqlText.quoteIdentifier(table), ownKeys, SqlText.quoteIdentifier(column)));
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

  /** Returns whether some table and algorithm make {@code statement} one of those renames. */
  static boolean mayBeHarmful(DdlStatement.AlterTable statement) {
    Map<String, String> newNames = mapNewNames(statement);
    return newNames.values().stream().anyMatch(newNames::containsKey)
        || (!newNames.isEmpty() && addsOrDropsColumn(statement));
  }

  static boolean addsOrDropsColumn(DdlStatement.AlterTable statement) {
    return statement.clauses().stream()
        .anyMatch(clause ->
            clause instanceof TableClause.AddColumn || clause instanceof TableClause.DropColumn);
  }

  /**
   * {@code history} lacks the table's definition if an earlier statement of the script changes it.
   */
  private static Set<AlterAlgorithm> listPossibleAlgorithms(
      DdlStatement.AlterTable statement, SchemaHistory history, SchemaChange change) {
    List<TableClause> clauses = statement.clauses();
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Alter alter) {
        TableVersion source = history.findCurrent(alter.sourceName());
        if (source != null && source.index() == alter.expectedIndex()) {
          AlterCost cost =
              AlterCost.predict(clauses, source.definition(), alter.definition(), null);
          return cost.cause().equals(AlterCost.VIRTUAL_ORDER_CAUSE)
              ? EnumSet.of(AlterAlgorithm.INSTANT, cost.algorithm())
              : Set.of(cost.algorithm());
        }
      }
    }
    Set<AlterAlgorithm> algorithms = EnumSet.allOf(AlterAlgorithm.class);
    if (addsOrDropsColumn(statement)
        || clauses.stream().allMatch(TableClause.RenameColumn.class::isInstance)) {
      algorithms.remove(AlterAlgorithm.IN_PLACE);
    }
    for (TableClause clause : clauses) {
      if (clause instanceof TableClause.StorageOption option && option.name().equals("FORCE")) {
        return Set.of(AlterAlgorithm.REBUILD, AlterAlgorithm.COPY);
      } else if (clause instanceof TableClause.AddIndex
          || clause.equals(new TableClause.StorageOption("ALGORITHM", "INPLACE"))) {
        algorithms.remove(AlterAlgorithm.INSTANT);
      }
    }
    return algorithms;
  }

  /** Returns the new name of each renamed column, by its old name in any case. */
  private static Map<String, String> mapNewNames(DdlStatement.AlterTable statement) {
    Map<String, String> names = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (TableClause clause : statement.clauses()) {
      if (clause instanceof TableClause.RenameColumn rename) {
        names.put(rename.oldName(), rename.newName());
      } else if (clause instanceof TableClause.ChangeColumn change) {
        names.put(change.oldName(), change.column().name());
      }
    }
    names.entrySet().removeIf(entry -> entry.getKey().equalsIgnoreCase(entry.getValue()));
    return names;
  }
}
