package io.schemalog.binlog.schema;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.UnknownDefinitions;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.sql.ddl.DdlErrors;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.TokenCursor;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * MySQL logs {@code CREATE TABLE IF NOT EXISTS} although a table or view has the name. Such an
 * event has no XID, but neither has the creation of a table outside InnoDB.
 */
record ConditionalCreation(
    LoggedStatement statement, SchemaHistory history, LogLookahead lookahead) {
  /**
   * Returns whether the statement, which has no XID, is a creation without effect. The server and
   * the later statements take precedence, since they also reveal a view that was never logged.
   *
   * @param viewNames the views before the statement, or null if they are unknown
   */
  boolean isSkipped(@Nullable Set<String> viewNames) {
    TokenCursor cursor = statement.createCursor();
    if (!cursor.accept("CREATE", "TABLE", "IF", "NOT", "EXISTS")) {
      return false;
    }
    TableName table = statement.getTableNames().normalizeName(cursor.readTableName());
    if (table.database() != null) {
      return false;
    }
    Boolean isInnodb = findInnodbDeclaration();
    if (history.findCurrent(table.name()) != null || Boolean.TRUE.equals(isInnodb)) {
      return true;
    }
    ShownTable shown = lookahead.readTable(table.name());

    Boolean isView = findViewEvidence(table);
    if (isView != null || shown != null) {
      return isView != null ? isView : requireNonNull(shown).isView();
    }
    // DROP TABLE IF EXISTS and DROP DATABASE are logged alike for a view and for such a table.
    if (viewNames != null) {
      return viewNames.contains(table.name());
    } else if (lookahead.mayHaveBeenView(table.name())) {
      throw DdlErrors.create(
          SqlError.NOT_SUPPORTED,
          "'%s' may have been a view, and no views are recorded for this position",
          table.name());
    }
    return false;
  }

  /** Returns null if the statement leaves the engine to its session, or to an untracked table. */
  private @Nullable Boolean findInnodbDeclaration() {
    return switch (statement.findParsedDdl()) {
      case DdlStatement.CreateTable create ->
          create.clauses().reversed().stream()
              .filter(TableClause.SetEngine.class::isInstance)
              .map(clause -> ((TableClause.SetEngine) clause).engine().equalsIgnoreCase("InnoDB"))
              .findFirst()
              .orElse(null);
      case DdlStatement.CreateTableLike create -> {
        TableDefinition source =
            history.catalog().find(statement.getTableNames().mapName(create.source()).name());
        yield (source == null || UnknownDefinitions.isPlaceholder(source))
            ? null
            : isInnodb(source);
      }
      case null, default -> null;
    };
  }

  /** Returns what the first later statement that depends on the kind of {@code table} shows. */
  private @Nullable Boolean findViewEvidence(TableName table) {
    TableName current = table;
    for (LoggedStatement later : lookahead.listStatements()) {
      TableNames names = later.getTableNames();
      TableName name = current;
      switch (later.findParsedDdl()) {
        case DdlStatement.RenameTables rename -> {
          for (DdlStatement.RenameTables.Step step : rename.steps()) {
            if (names.normalizeName(step.from()).equals(current)) {
              current = names.normalizeName(step.to());
            }
          }
        }
        case DdlStatement.AlterTable alter when names.normalizeName(alter.table()).equals(name) -> {
          return false;
        }
        case DdlStatement.DropTables drop
            when normalizeNames(drop.tables(), names).contains(name) -> {
          return drop.ifExists() ? null : false;
        }
        case null -> {
          TokenCursor cursor = later.createCursor();
          if (cursor.accept("DROP", "VIEW")) {
            var _ = cursor.accept("IF", "EXISTS");
            if (normalizeNames(cursor.readList(cursor::readTableName), names).contains(current)) {
              return true;
            }
          } else if (later.mayChangeTrackedTables()) {
            return null;
          }
        }
        default -> {}
      }
    }
    // MySQL moves no view to another database.
    return current.database() == null ? null : false;
  }

  private static Set<TableName> normalizeNames(List<TableName> tables, TableNames names) {
    return new HashSet<>(tables.stream().map(names::normalizeName).toList());
  }

  private static boolean isInnodb(TableDefinition table) {
    return table.constraints().stream().noneMatch(other -> other.kind() == Constraint.Kind.ENGINE);
  }
}
