package io.schemalog.binlog.change;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.history.DataLoss;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.innodb.AlterCost;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.parser.TableName;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored values that a revert would discard or round. MySQL can make that atomic with the
 * statement only under a table lock, which therefore has a time limit.
 */
public final class ValueCheck {
  static final Duration LOCK_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(2);

  /** A row of {@code table} that satisfies {@code sql} would lose {@code subject}. */
  private record Condition(String table, String sql, String subject) {}

  private final List<Condition> conditions = new ArrayList<>();

  /** MySQL requires a lock on the parent of each foreign key that is added under a lock. */
  private final Set<TableName> parents = new LinkedHashSet<>();

  /** {@code change} must apply to {@code history}. */
  public ValueCheck(SchemaHistory history, RolloutArchive archive, SchemaChange change) {
    for (String table : DataLoss.listDiscardedTables(change.tables())) {
      conditions.add(new Condition(table, "TRUE", "The rows of table " + table));
    }
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Alter alter) {
        TableDefinition source = requireNonNull(history.catalog().find(alter.sourceName()));
        if (alter.definition().constraints().stream()
            .filter(other ->
                other.kind() == Constraint.Kind.ENGINE && !source.constraints().contains(other))
            .anyMatch(engine -> !engine.sql().equals("ENGINE=MYISAM"))) {
          // Only InnoDB and MyISAM are known to keep every row.
          conditions.add(
              new Condition(alter.sourceName(), "TRUE", "The rows of table " + alter.sourceName()));
        }

        if (DdlParser.parseStatement(change.ddl()) instanceof DdlStatement.AlterTable statement) {
          for (String effect :
              AlterCost.describeSessionEffects(
                  alter.sourceName(), statement.clauses(), source, alter.definition())) {
            conditions.add(
                new Condition(
                    alter.sourceName(), "TRUE", "MySQL " + effect + ". The current values"));
          }
          statement.clauses().stream()
              .filter(TableClause.AddForeignKey.class::isInstance)
              .map(clause -> ((TableClause.AddForeignKey) clause).key().parent())
              .filter(parent ->
                  parent.database() != null
                      || !List.of(alter.sourceName(), alter.name()).contains(parent.name()))
              .forEach(parents::add);
        }
        for (Column column : source.columns()) {
          Column restored = alter.definition().findColumnById(column.id());
          if (column.generation() == null || (restored != null && restored.generation() == null)) {
            addColumn(history, archive, alter, column);
          }
        }
      }
    }
  }

  public boolean needsLock() {
    return !conditions.isEmpty();
  }

  /** Returns the SQL of each condition under which a row of {@code table} loses a value. */
  List<String> listConditions(String table) {
    return conditions.stream()
        .filter(condition -> condition.table().equals(table))
        .map(Condition::sql)
        .toList();
  }

  /** The tables stay locked until {@code session} ends. */
  public void lockAndCheck(MysqlSession session) throws SQLException {
    session.execute(
        Stream.concat(
                conditions.stream().map(condition -> quoteIdentifier(condition.table()) + " WRITE"),
                parents.stream().map(parent -> formatName(parent) + " READ"))
            .distinct()
            .collect(joining(", ", "LOCK TABLES ", "")));
    checkRows(session);
  }

  /** Throws an {@link SqlException} unless the rows show in time that they lose no value. */
  public void checkRows(MysqlSession session) throws SQLException {
    try {
      String subject = findMatch(session, conditions);
      if (subject != null) {
        throw DataLoss.createError(subject);
      }
    } catch (SQLException failure) {
      if (RowScan.isTimeout(failure)) {
        throw createTimeoutError();
      }
      throw failure;
    }
  }

  /** Returns the subject of a condition that a row satisfies. */
  private static @Nullable String findMatch(MysqlSession session, List<Condition> conditions)
      throws SQLException {
    for (String table : conditions.stream().map(Condition::table).distinct().toList()) {
      List<Condition> own =
          conditions.stream().filter(condition -> condition.table().equals(table)).toList();
      int index =
          RowScan.findMatch(
              session,
              quoteIdentifier(table),
              own.stream().map(Condition::sql).toList(),
              SCAN_TIMEOUT);
      if (index >= 0) {
        return own.get(index).subject();
      }
    }
    return null;
  }

  static SqlException createTimeoutError() {
    return new SqlException(
        SqlError.ROLLOUT_STOPPED,
        "MySQL would have to lock the table for more than %d s to show that no value is discarded; that needs --allow-breaking"
            .formatted(SCAN_TIMEOUT.toSeconds()));
  }

  private void addColumn(
      SchemaHistory history, RolloutArchive archive, TableChange.Alter alter, Column column) {
    String table = alter.sourceName();
    String name = table + "." + column.name();
    Column target = alter.definition().findColumnById(column.id());
    String condition =
        target == null
            ? ValueConditions.formatDifference(
                column,
                DataLoss.findUnwrittenValue(
                    history, archive, requireNonNull(history.findCurrent(table)), column))
            : ValueConditions.findRoundingCondition(column, target);
    if (condition != null) {
      conditions.add(new Condition(table, "(" + condition + ")", "The values of column " + name));
    }
  }

  static String formatName(TableName table) {
    String database = table.database();
    return (database == null ? "" : quoteIdentifier(database) + ".")
        + quoteIdentifier(table.name());
  }
}
