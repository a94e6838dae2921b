package io.schemalog.binlog.schema;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.ServerFacts;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.value.TypeConversion;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.DefaultSpec;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.parser.TableName;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A statement that only one of two servers has logged: it is errant, or the other has skipped it.
 *
 * @param tables gives the tracked tables of the server that lacks the statement, by name
 */
public record UnreplicatedStatement(
    LoggedStatement statement, Function<String, @Nullable TableDefinition> tables) {
  private static final Pattern VOLATILE_CALL =
      Pattern.compile(
          "(?i)\\b(now|sysdate|curtime|utc_time(stamp)?|unix_timestamp|uuid(_short)?|rand|random_bytes)\\(");

  /** Returns the statement that {@code server} has skipped, with that server's current tables. */
  public static UnreplicatedStatement forServer(
      LoggedStatement statement, ServerFacts server, String database) {
    return new UnreplicatedStatement(
        statement,
        name -> {
          ShownTable shown =
              TableNames.isForeignName(name)
                  ? null
                  : ShownTable.read(server, database, name, TableTrace.UNKNOWN);
          return (shown == null || shown.isView()) ? null : shown.definition();
        });
  }

  /** Returns whether executing the statement on {@link #tables} may change a value. */
  public boolean mayChangeRows() {
    return switch (statement.findParsedDdl()) {
      case null -> statement.changesExistingTables() && statement.mayChangeTrackedTables();
      case DdlStatement.CreateTable _, DdlStatement.CreateTableLike _ -> false;
      case DdlStatement.AlterTable alter when alter.table().equals(alter.newName()) -> {
        TableDefinition table = findTable(alter.table());
        yield isTracked(alter.table())
            && alter.clauses().stream()
                .anyMatch(clause ->
                    table == null ? mayChangeAnyValues(clause) : mayChangeValues(clause, table));
      }
      case DdlStatement.TruncateTable truncate -> isTracked(truncate.table());
      case DdlStatement.AlterTable alter -> findTable(alter.table()) != null;
      case DdlStatement.RenameTables rename ->
          rename.steps().stream().anyMatch(step -> findTable(step.from()) != null);
      case DdlStatement other ->
          other.listTables().stream().anyMatch(table -> findTable(table) != null);
    };
  }

  /** Returns whether the statement alters a table, and deletes or exchanges no rows. */
  public boolean isRedefinition() {
    return statement.findParsedDdl() instanceof DdlStatement.AlterTable alter
        && alter.clauses().stream().noneMatch(TableClause.ReplaceRows.class::isInstance);
  }

  /** Returns whether the two servers have equal definitions of the statement's tracked tables. */
  public boolean hasSameDefinitions(String database, ServerFacts first, ServerFacts second) {
    DdlStatement ddl = statement.findParsedDdl();
    return ddl == null
        || ddl.listTables().stream()
            .map(statement.getTableNames()::normalizeName)
            .filter(table -> table.database() == null)
            .allMatch(table ->
                first
                    .query(session -> queryDefinition(session, database, table.name()))
                    .equals(
                        second.query(session -> queryDefinition(session, database, table.name()))));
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

  private @Nullable TableDefinition findTable(TableName table) {
    return tables.apply(statement.getTableNames().mapName(table).name());
  }

  private boolean isTracked(TableName table) {
    return statement.getTableNames().normalizeName(table).database() == null;
  }

  /** For a table that is absent, since a later statement may have renamed it. */
  private static boolean mayChangeAnyValues(TableClause clause) {
    return switch (clause) {
      case TableClause.AddColumn add ->
          add.column().defaultValue() instanceof DefaultSpec.CurrentTimestamp
              || (add.column().defaultValue() instanceof DefaultSpec.Expression expression
                  && VOLATILE_CALL.matcher(expression.text()).find());
      case TableClause.SetEngine(String engine) -> !engine.equalsIgnoreCase("InnoDB");
      case TableClause.DropColumn _,
          TableClause.RenameColumn _,
          TableClause.ReplaceRows _,
          TableClause.ChangeColumn _,
          TableClause.SetCharacterSet _ ->
          true;
      default -> false;
    };
  }

  private boolean mayChangeValues(TableClause clause, TableDefinition table) {
    return switch (clause) {
      case TableClause.DropColumn(String name) -> table.findColumn(name) != null;
      case TableClause.RenameColumn rename -> table.findColumn(rename.oldName()) != null;
      case TableClause.ReplaceRows replace -> replace.canAffect(table);
      case TableClause.ChangeColumn change ->
          table.findColumn(change.oldName()) != null && !isWidening(clause, table);
      case TableClause.SetCharacterSet _ -> !isWidening(clause, table);
      default -> mayChangeAnyValues(clause);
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
