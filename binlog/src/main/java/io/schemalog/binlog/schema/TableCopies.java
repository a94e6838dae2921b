package io.schemalog.binlog.schema;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.schemalog.binlog.source.ScannedTables;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.FillValue;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.TypeKind;
import io.schemalog.innodb.AlterCost;
import io.schemalog.sql.breaking.GeneratedValues;
import io.schemalog.sql.breaking.GeneratedValues.Dependency;
import io.schemalog.sql.ddl.LoggedSession;
import io.schemalog.sql.ddl.LoggedSession.RowScan;
import io.schemalog.sql.ddl.render.SqlText;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.ddl.syntax.TableClause.StorageOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A statement that copies a table computes its stored generated columns again, and sets dates such
 * as 2021-02-31 to zero unless strict mode refuses it. MySQL logs neither the algorithm nor {@code
 * old_alter_table}, which makes every statement copy. See journal/mysql-definitions.md.
 *
 * @param isRollout whether {@code old_alter_table} is known to be off
 * @param scannedTableIds gets each table that may have been copied, and has no zero date now
 */
record TableCopies(
    LoggedSession session, LogLookahead lookahead, boolean isRollout, Set<Long> scannedTableIds) {
  /** The clauses of {@code OPTIMIZE TABLE}, which ignores strict mode. */
  static final List<TableClause> OPTIMIZE = List.of(new StorageOption("OPTIMIZE", "PARTITION"));

  /** The margin of the scan's row limit covers these inserts. */
  private static final long MAX_UNCOUNTED_ROWS = 200_000;

  /** A replica may not have copied the table, and then has the former values. */
  private record Conditions(String primary, String replica) {}

  /** Returns {@code change}, marked as unlogged if a copy may have changed values. */
  TableChange.Alter markCopy(
      List<TableClause> clauses, TableVersion source, TableChange.Alter change) {
    if (AlterCost.excludesCopy(clauses)
        || FillValue.findUnloggedCause(change.fillValues()) != null) {
      return change;
    }
    List<Column> recomputed =
        listRecomputedColumns(clauses, source.definition(), change.definition());
    String cause =
        recomputed.isEmpty()
                || keepsGeneratedValues(
                    clauses,
                    ExistingRows.copySpellings(source.definition(), change.definition(), session),
                    change,
                    recomputed)
            ? findDateChange(clauses, source, change)
            : "computing column " + recomputed.stream().map(Column::name).collect(joining(", "));
    return cause == null ? change : change.markUnlogged(cause);
  }

  private List<Column> listRecomputedColumns(
      List<TableClause> clauses, TableDefinition source, TableDefinition target) {
    if (GeneratedValues.listDependentColumns(source, target, Dependency.NONE).isEmpty()) {
      return List.of();
    }
    List<Column> zoned = GeneratedValues.listDependentColumns(source, target, Dependency.TIME_ZONE);
    boolean usesTimeZone = session.server().usesTimeZone();
    if (isRollout && !AlterCost.mayCopy(clauses, source, target)) {
      return List.of();
    }
    boolean affectsAnyExpression = session.padsChars() || session.truncatesFractions();
    return GeneratedValues.listDependentColumns(
            source, target, affectsAnyExpression ? Dependency.NONE : Dependency.SETTING)
        .stream()
        .filter(column -> usesTimeZone || !zoned.contains(column))
        .toList();
  }

  /**
   * Returns whether only the session's own {@code old_alter_table} could have copied the table, and
   * no row shows that {@code columns} were computed with other settings than the server's.
   */
  private boolean keepsGeneratedValues(
      List<TableClause> clauses,
      TableDefinition source,
      TableChange.Alter change,
      List<Column> columns) {
    if (session.server().usesTimeZone()
        || session.padsChars()
        || session.truncatesFractions()
        || (clauses.containsAll(OPTIMIZE)
            ? limitsInPlaceChanges(source)
            : AlterCost.mayCopy(clauses, source, change.definition()))
        || session.server().copiesByDefault()) {
      return false;
    }
    String condition = columns.stream().map(TableCopies::formatMismatch).collect(joining(" OR "));
    List<Column> inputs = StoredExpression.parse(condition).listColumns(change.definition());
    return scanRows(
            change,
            trace ->
                inputs.stream()
                        .map(Column::name)
                        .allMatch(name ->
                            name.equals(trace.findColumnName(name, /* requiresDefinition= */ true)))
                    ? new Conditions(condition, "")
                    : new Conditions("TRUE", ""))
        != RowScan.MAY_MATCH;
  }

  /** Returns the condition that the stored value of {@code column} is not its expression's. */
  private static String formatMismatch(Column column) {
    String generation = requireNonNull(column.generation());
    String conversion =
        switch (column.type().family()) {
          case INTEGER, DECIMAL -> "CAST(%s AS DECIMAL(65, " + column.type().scale() + "))";
          case FLOAT, DOUBLE -> "CAST(%s AS " + column.type().family() + ")";
          case STRING -> "CAST(CONVERT(%s USING utf8mb4) AS BINARY)";
          default -> "%s";
        };
    return "NOT (%s <=> %s)"
        .formatted(
            conversion.formatted(SqlText.quoteIdentifier(column.name())),
            conversion.formatted(StoredExpression.getGeneratedSql(generation)));
  }

  /**
   * Returns the conditions that one of {@code dates} is zero, and that it is invalid. They are
   * empty if all are dropped.
   */
  private static Conditions formatZeroTest(List<Column> dates, TableTrace trace) {
    List<String> names =
        dates.stream()
            .flatMap(date ->
                Stream.ofNullable(
                    trace.findColumnName(date.name(), /* requiresDefinition= */ false)))
            .map(SqlText::quoteIdentifier)
            .toList();
    return new Conditions(
        names.stream().map(name -> name + " = 0").collect(joining(" OR ")),
        names.stream().map(SqlText::formatInvalidDate).collect(joining(" OR ")));
  }

  /** Returns why the rows of {@code change} may have other dates than {@code source}'s, or null. */
  private @Nullable String findDateChange(
      List<TableClause> clauses, TableVersion version, TableChange.Alter change) {
    TableDefinition source = version.definition();
    TableDefinition target = change.definition();
    List<Column> dates = new ArrayList<>();
    boolean changesType = false;
    for (Column old : source.columns()) {
      Column column = target.findColumnById(old.id());
      if (column != null) {
        changesType |= !old.type().equals(column.type());
        if (old.type().kind() == TypeKind.DATE || old.type().kind() == TypeKind.DATETIME) {
          dates.add(column);
        }
      }
    }
    if (dates.isEmpty()) {
      return null;
    }
    if (!clauses.containsAll(OPTIMIZE)) {
      if (session.isStrict()) {
        return null;
      }
      if (changesType
          || clauses.stream().anyMatch(TableCopies::mayCopy)
          || Stream.of(source, target).anyMatch(TableCopies::limitsInPlaceChanges)) {
        return "copying dates outside strict mode";
      }
    }
    RowScan scan = scanRows(change, trace -> formatZeroTest(dates, trace));
    if (scan == RowScan.NO_MATCH) {
      scannedTableIds.add(version.tableId());
    }
    return scan == RowScan.MAY_MATCH ? ScannedTables.UNLOGGED_CAUSE : null;
  }

  /** Scans the table under its current name. A table that is gone has no rows to differ. */
  private RowScan scanRows(
      TableChange.Alter change, Function<TableTrace, Conditions> conditionMapper) {
    long insertedRowCount = 0;
    while (true) {
      long assumedRowCount = insertedRowCount;
      RowScan scan =
          lookahead.queryTable(
              change.name(),
              conditionMapper,
              (table, conditions) ->
                  conditions.primary().isEmpty()
                      ? RowScan.NO_MATCH
                      : session
                          .server()
                          .scanRows(
                              table, conditions.primary(), conditions.replica(), assumedRowCount));
      if (scan == RowScan.NOT_COPIED) {
        // An inserted row has at least one byte.
        insertedRowCount = lookahead.countInsertedBytes(lookahead.traceTable(change.name()));
      }
      if (!lookahead.isComplete()) {
        return RowScan.MAY_MATCH;
      } else if (insertedRowCount <= assumedRowCount + MAX_UNCOUNTED_ROWS) {
        return scan == null ? RowScan.NO_MATCH : scan;
      }
      insertedRowCount *= 2;
    }
  }

  private static boolean mayCopy(TableClause clause) {
    return switch (clause) {
      case TableClause.DropIndex(String name) ->
          name.equalsIgnoreCase(IndexDefinition.PRIMARY_NAME);
      case StorageOption(String name, String value) ->
          name.equals("ALGORITHM") && value.equals("COPY");
      case TableClause.Unenforceable(String feature) -> feature.equals("partitioning");
      case TableClause.AddForeignKey _, TableClause.AddCheck _, TableClause.EnforceCheck _ -> true;
      default -> false;
    };
  }

  private static boolean limitsInPlaceChanges(TableDefinition table) {
    return table.constraints().stream().anyMatch(other -> other.kind() == Constraint.Kind.ENGINE)
        || table.indexes().stream()
            .anyMatch(index -> index.kind() == IndexDefinition.Kind.FULLTEXT);
  }
}
