package io.schemalog.binlog.schema;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.sql.ddl.LoggedSession;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import io.schemalog.sql.ddl.syntax.TableClause;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks the server for the parts of a definition that the logged statement does not determine. */
final class UnloggedSettings {
  /** MySQL converts a constant that is compared with such a column, and stores the result. */
  private static final Set<TypeKind> CONVERTING_KINDS =
      Set.of(
          TypeKind.YEAR,
          TypeKind.DATE,
          TypeKind.TIME,
          TypeKind.DATETIME,
          TypeKind.TIMESTAMP,
          TypeKind.BIGINT);

  private UnloggedSettings() {}

  /**
   * Returns the clauses of {@code CREATE TABLE} with its {@code default_storage_engine}. A later
   * statement may have changed the table's engine, so that counts only where InnoDB is not the
   * global default, or where it decides whether a foreign key exists.
   */
  static List<TableClause> addDefaultEngine(
      String table, List<TableClause> clauses, LoggedSession.Server server) {
    if (clauses.stream().anyMatch(TableClause.SetEngine.class::isInstance)) {
      return clauses;
    }
    String engine = server.getDefaultEngine();
    if (!engine.equalsIgnoreCase("InnoDB")
        || clauses.stream().anyMatch(TableClause.AddForeignKey.class::isInstance)) {
      String actual = server.findEngine(table);
      engine = actual == null || actual.isEmpty() ? engine : actual;
    }
    return Stream.concat(clauses.stream(), Stream.of(new TableClause.SetEngine(engine))).toList();
  }

  /**
   * Without {@code explicit_defaults_for_timestamp}, any {@code ALTER TABLE} gives {@code ON
   * UPDATE} to the first TIMESTAMP column if that is NOT NULL and has no default. MySQL logs the
   * setting only if the statement defines a TIMESTAMP column.
   */
  static TableDefinition addImplicitOnUpdate(
      String table, TableDefinition source, TableDefinition target, LoggedSession.Server server) {
    List<Column> columns = new ArrayList<>(target.columns());
    Column first =
        columns.stream()
            .filter(column -> column.type().kind() == TypeKind.TIMESTAMP)
            .findFirst()
            .orElse(null);
    Column old = first == null ? null : source.findColumnById(first.id());
    if (first == null
        || old == null
        || !isPromotable(old)
        || !isPromotable(first)
        || !server.hasOnlyOnUpdate(table, first.name())) {
      return target;
    }
    columns.set(columns.indexOf(first), first.withOnUpdateCurrentTimestamp());
    return target.withColumns(columns);
  }

  /**
   * MySQL stores {@code made <> 77} as {@code made <> 1977} for a YEAR column. The two mean the
   * same until the column gets another kind of type, and then MySQL's text is taken.
   *
   * @param shownReader gives the table as the server has it now, or null
   */
  static TableDefinition copyConvertedConstants(
      TableDefinition source,
      TableDefinition target,
      Supplier<@Nullable TableDefinition> shownReader) {
    Predicate<@Nullable String> isAffected =
        sql ->
            sql != null
                && StoredExpression.parse(sql).listColumns(target).stream()
                    .anyMatch(column -> {
                      Column old = source.findColumnById(column.id());
                      return old != null
                          && CONVERTING_KINDS.contains(old.type().kind())
                          && old.type().family() != column.type().family();
                    });
    TableDefinition shown =
        StoredExpression.listSql(target).stream().anyMatch(isAffected) ? shownReader.get() : null;
    if (shown == null) {
      return target;
    }
    List<Column> columns = new ArrayList<>(target.columns());
    columns.replaceAll(column -> {
      Column other = shown.findColumn(column.name());
      return other != null
              && isAffected.test(column.generation())
              && isAffected.test(other.generation())
          ? column.withGeneration(other.generation())
          : column;
    });
    List<Constraint> constraints = new ArrayList<>(target.constraints());
    for (Constraint other : shown.constraints()) {
      if (other.kind() == Constraint.Kind.CHECK && isAffected.test(other.sql())) {
        constraints.replaceAll(check ->
            check.kind() == other.kind() && check.name().equals(other.name()) ? other : check);
      }
    }
    return target.withColumns(columns).withConstraints(constraints);
  }

  private static boolean isPromotable(Column column) {
    return !column.nullable()
        && column.generation() == null
        && !column.onUpdateCurrentTimestamp()
        && column.defaultValue().equals(ColumnDefault.NONE);
  }
}
