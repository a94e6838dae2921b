package io.schemalog.binlog.schema;

import static java.util.stream.Collectors.joining;

import io.schemalog.binlog.source.ScannedTables;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.TypeKind;
import io.schemalog.innodb.AlterCost;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.sql.breaking.GeneratedValues;
import io.schemalog.sql.breaking.GeneratedValues.Dependency;
import io.schemalog.sql.ddl.LoggedSession;
import io.schemalog.sql.ddl.render.SqlText;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.ddl.syntax.TableClause.StorageOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A statement that copies a table computes its stored generated columns again, and sets dates such
 * as 2021-02-31 to zero unless strict mode refuses it. Any statement copies under {@code
 * old_alter_table}, which MySQL does not log. See journal/unlogged-rows.md.
 *
 * @param gtid the statement's
 * @param isRollout whether {@code old_alter_table} is known to be off
 * @param scannedTableIds gets each table that may have been copied, and has no zero date now
 */
record TableCopies(
    Gtid gtid,
    LoggedSession session,
    LogLookahead lookahead,
    CopyEvidence evidence,
    boolean isRollout,
    Set<Long> scannedTableIds) {
  /** The clauses of {@code OPTIMIZE TABLE}, which ignores strict mode. */
  static final List<TableClause> OPTIMIZE = List.of(new StorageOption("OPTIMIZE", "PARTITION"));

  /** Returns {@code change}, marked as unlogged if a copy may have changed values. */
  TableChange.Alter markCopy(
      List<TableClause> clauses, TableVersion source, TableChange.Alter change) {
    if (AlterCost.excludesCopy(clauses)
        || FillValue.findUnloggedCause(change.fillValues()) != null
        || (isRollout && !AlterCost.mayCopy(clauses, source.definition(), change.definition()))) {
      return change;
    }
    List<Column> recomputed = listRecomputedColumns(source.definition(), change.definition());
    List<Column> dates =
        session.isStrict() && !clauses.containsAll(OPTIMIZE)
            ? List.of()
            : listDates(source.definition(), change.definition());
    if ((recomputed.isEmpty() && dates.isEmpty())
        || evidence.excludesCopy(gtid, change, lookahead, !recomputed.isEmpty())) {
      return change;
    } else if (recomputed.isEmpty() && !mayHaveZeroDate(change.name(), dates)) {
      scannedTableIds.add(source.tableId());
      return change;
    }
    String cause =
        recomputed.isEmpty()
            ? ScannedTables.UNLOGGED_CAUSE
            : "a possible table copy, which computes column "
                + recomputed.stream().map(Column::name).collect(joining(", "));
    return change.markUnlogged(
        evidence.lacksPrivilege()
            ? cause + " (without GRANT PROCESS ON *.*, any ALTER TABLE can be one)"
            : cause);
  }

  /**
   * Returns the stored columns to which a copy in the statement's session can give other values.
   */
  private List<Column> listRecomputedColumns(TableDefinition source, TableDefinition target) {
    if (session.padsChars() || session.truncatesFractions()) {
      return GeneratedValues.listDependentColumns(source, target, Dependency.NONE);
    }
    List<Column> columns =
        new ArrayList<>(GeneratedValues.listDependentColumns(source, target, Dependency.SETTING));
    // MySQL logs the time zone of every statement that reads it.
    if (!session.server().usesTimeZone()) {
      columns.removeIf(column -> GeneratedValues.readsOnlyTimeZone(column, target));
    }
    return columns;
  }

  /** Returns the columns of {@code target} that can have had invalid dates in {@code source}. */
  private static List<Column> listDates(TableDefinition source, TableDefinition target) {
    return source.columns().stream()
        .filter(old -> old.type().kind() == TypeKind.DATE || old.type().kind() == TypeKind.DATETIME)
        .flatMap(old -> Stream.ofNullable(target.findColumnById(old.id())))
        .toList();
  }

  /** Scans the whole table under its current name. What is dropped has no rows to differ. */
  private boolean mayHaveZeroDate(String table, List<Column> dates) {
    Boolean mayMatch =
        lookahead.queryTable(
            table,
            trace -> formatZeroTest(dates, trace),
            (name, condition) ->
                !condition.isEmpty() && session.server().mayHaveRow(name, condition));
    return mayMatch == null ? !lookahead.isComplete() : mayMatch;
  }

  private static String formatZeroTest(List<Column> dates, TableTrace trace) {
    return dates.stream()
        .flatMap(date ->
            Stream.ofNullable(trace.findColumnName(date.name(), /* requiresDefinition= */ false)))
        .map(name -> SqlText.quoteIdentifier(name) + " = 0")
        .collect(joining(" OR "));
  }
}
