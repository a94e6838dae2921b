package io.schemalog.binlog.schema;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.DefaultSpec;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.parser.TableName;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A statement that only one of two servers has logged: it is errant, or the other has skipped it.
 */
public record UnreplicatedStatement(LoggedStatement statement, SchemaHistory history) {
  private static final Pattern VOLATILE_CALL =
      Pattern.compile(
          "(?i)\\b(now|sysdate|curtime|utc_time(stamp)?|unix_timestamp|uuid(_short)?|rand|random_bytes)\\(");

  /** Returns whether the statement may change a value of the current tables of {@link #history}. */
  public boolean mayChangeRows() {
    return switch (statement.findParsedDdl()) {
      case null -> statement.changesExistingTables() && statement.mayChangeTrackedTables();
      case DdlStatement.CreateTable _, DdlStatement.CreateTableLike _ -> false;
      case DdlStatement.AlterTable alter when alter.table().equals(alter.newName()) -> {
        TableDefinition table = findTable(alter.table());
        yield table != null
            && alter.clauses().stream().anyMatch(clause -> mayChangeValues(clause, table));
      }
      case DdlStatement other ->
          other.listTables().stream().anyMatch(table -> findTable(table) != null);
    };
  }

  /**
   * Returns the tracked table whose columns or labels the statement may add, move or convert, or
   * null.
   */
  public @Nullable String findRearrangedTable() {
    if (statement.findParsedDdl() instanceof DdlStatement.AlterTable alter
        && alter.clauses().stream()
            .anyMatch(clause ->
                clause instanceof TableClause.AddColumn
                    || clause instanceof TableClause.ChangeColumn
                    || clause instanceof TableClause.SetCharacterSet
                    || clause instanceof TableClause.DropColumn)) {
      TableName table = statement.getTableNames().normalizeName(alter.newName());
      return table.database() == null ? table.name() : null;
    }
    return null;
  }

  /** Returns whether the statement fills a new column with values that differ in each execution. */
  public boolean addsVolatileColumn() {
    return statement.findParsedDdl() instanceof DdlStatement.AlterTable alter
        && findTable(alter.table()) != null
        && alter.clauses().stream()
            .anyMatch(clause ->
                clause instanceof TableClause.AddColumn add
                    && (add.column().defaultValue() instanceof DefaultSpec.CurrentTimestamp
                        || (add.column().defaultValue() instanceof DefaultSpec.Expression expression
                            && VOLATILE_CALL.matcher(expression.text()).find())));
  }

  /**
   * Returns whether {@code replica}, which has skipped the statement, has its effect on {@code
   * source} anyway.
   *
   * @param isDeliberate whether an operator has skipped it, and not a filter
   */
  public boolean isAppliedSeparately(
      String database, MysqlSession source, MysqlSession replica, boolean isDeliberate)
      throws SQLException {
    DdlStatement ddl = statement.findParsedDdl();
    if (ddl == null) {
      return statement.isDdl() && !mayChangeRows();
    }
    boolean isDrop = ddl instanceof DdlStatement.DropTables;
    boolean isRedefinition =
        isDeliberate
            && ddl instanceof DdlStatement.AlterTable alter
            && alter.clauses().stream().noneMatch(TableClause.ReplaceRows.class::isInstance);
    if (!isDrop && !isRedefinition && mayChangeRows()) {
      return false;
    }
    for (TableName written : ddl.listTables()) {
      TableName table = statement.getTableNames().normalizeName(written);
      if (table.database() == null) {
        List<String> lines = queryDefinition(replica, database, table.name());
        if (!lines.equals(isDrop ? List.of() : queryDefinition(source, database, table.name()))) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Returns the stored columns of {@code replica} that the statement drops or renames, if it drops
   * one of them.
   */
  public List<String> listRemovedColumns(String database, MysqlSession replica)
      throws SQLException {
    if (!(statement.findParsedDdl() instanceof DdlStatement.AlterTable alter)
        || statement.getTableNames().normalizeName(alter.newName()).database() != null) {
      return List.of();
    }
    List<String> removed =
        replica
            .queryRows(
                "SELECT column_name FROM information_schema.columns WHERE table_schema = ? AND table_name = ? AND generation_expression = ''",
                database,
                alter.newName().name())
            .stream()
            .map(List::getFirst)
            .filter(column -> removesName(alter, column))
            .toList();
    boolean dropsExistingColumn =
        alter.clauses().stream()
            .anyMatch(clause ->
                clause instanceof TableClause.DropColumn(String name)
                    && removed.stream().anyMatch(name::equalsIgnoreCase));
    return dropsExistingColumn ? removed : List.of();
  }

  /**
   * Returns the clause that names {@code column} again after {@code removal}, which may be this
   * statement; or null.
   */
  public @Nullable TableClause findNameReuse(UnreplicatedStatement removal, String column) {
    if (!(statement.findParsedDdl() instanceof DdlStatement.AlterTable alter)
        || !(removal.statement.findParsedDdl() instanceof DdlStatement.AlterTable earlier)
        || !statement
            .getTableNames()
            .normalizeName(alter.newName())
            .equals(removal.statement.getTableNames().normalizeName(earlier.newName()))) {
      return null;
    }
    return alter.clauses().stream()
        .filter(clause ->
            switch (clause) {
              case TableClause.AddColumn add -> add.column().name().equalsIgnoreCase(column);
              case TableClause.ChangeColumn change ->
                  change.column().name().equalsIgnoreCase(column);
              case TableClause.RenameColumn rename -> rename.newName().equalsIgnoreCase(column);
              default -> false;
            })
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the lines of the definition, with only the columns in their order; none if {@code
   * table} is absent.
   */
  private static List<String> queryDefinition(MysqlSession session, String database, String table)
      throws SQLException {
    return SessionServer.queryIfPresent(
            session, "SHOW CREATE TABLE " + SessionServer.quoteTable(database, table))
        .stream()
        .flatMap(row -> row.get(1).lines())
        .map(line -> line.replaceFirst(",$| AUTO_INCREMENT=\\d+", ""))
        .sorted(Comparator.comparing(line -> line.startsWith("  `") ? "" : line))
        .toList();
  }

  private boolean removesName(DdlStatement.AlterTable alter, String column) {
    TableTrace.Alteration alteration =
        new TableTrace.Alteration(alter.clauses(), statement.createRules(Collation.SERVER_DEFAULT));
    return !column.equalsIgnoreCase(
        new TableTrace(null, Set.of(), List.of(alteration))
            .findColumnName(column, /* requiresDefinition= */ false));
  }

  private @Nullable TableDefinition findTable(TableName table) {
    return history.catalog().find(statement.getTableNames().mapName(table).name());
  }

  private boolean mayChangeValues(TableClause clause, TableDefinition table) {
    return switch (clause) {
      case TableClause.DropColumn(String name) -> table.findColumn(name) != null;
      case TableClause.RenameColumn _ -> true;
      case TableClause.ReplaceRows replace -> replace.canAffect(table);
      case TableClause.SetEngine(String engine) -> !engine.equalsIgnoreCase("InnoDB");
      case TableClause.ChangeColumn _, TableClause.SetCharacterSet _ -> !isWidening(clause, table);
      default -> false;
    };
  }

  private boolean isWidening(TableClause clause, TableDefinition table) {
    try {
      TableDefinition target =
          new TableTrace.Alteration(List.of(clause), statement.createRules(table.collation()))
              .applyTo("", table);
      return table.columns().stream()
          .allMatch(old -> {
            Column column = target.findColumn(old.name());
            return column != null
                && (column.nullable() || !old.nullable())
                && Objects.equals(old.generation(), column.generation())
                && (old.type().equals(column.type())
                    || TypeConversion.isWidening(old.type(), column.type()));
          });
    } catch (SqlException _) {
      return false;
    }
  }
}
