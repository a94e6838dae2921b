package io.schemalog.sql.ddl.syntax;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.sql.ddl.syntax.DdlStatement.CreateTableAsSelect;
import io.schemalog.sql.ddl.syntax.DdlStatement.CreateTableAsSelect.SelectedColumn;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.TokenCursor;
import java.util.List;

/** The queries of {@code CREATE TABLE ... SELECT} whose column types need no inference. */
final class SelectParser {
  private SelectParser() {}

  static boolean isAtQuery(TokenCursor cursor) {
    return cursor.isAtAny("AS", "SELECT", "IGNORE", "REPLACE", "WITH", "TABLE")
        || cursor.isAt("(", "SELECT");
  }

  static CreateTableAsSelect readQuery(TokenCursor cursor, DdlStatement.CreateTable create) {
    cursor.acceptAny("IGNORE", "REPLACE");
    cursor.accept("AS");
    cursor.accept("(");
    List<SelectedColumn> columns = List.of();
    if (!cursor.accept("TABLE")) {
      checkSupported(cursor.accept("SELECT"));
      cursor.accept("DISTINCT");
      columns = cursor.accept("*") ? List.of() : cursor.readList(() -> readColumn(cursor));
      checkSupported(cursor.accept("FROM") && cursor.isAtIdentifier());
    }
    TableName source = cursor.readTableName();
    checkSupported(cursor.isAtEnd() || cursor.isAtAny("WHERE", "GROUP", "ORDER", "LIMIT", ")"));
    while (!cursor.isAtEnd()) {
      checkSupported(!cursor.readToken().matches("UNION"));
    }
    return new CreateTableAsSelect(create, source, columns);
  }

  private static SelectedColumn readColumn(TokenCursor cursor) {
    checkSupported(cursor.isAtIdentifier());
    String name = cursor.readIdentifier();
    return new SelectedColumn(
        name, cursor.accept("AS") || cursor.isAtIdentifier() ? cursor.readIdentifier() : name);
  }

  private static void checkSupported(boolean isSupported) {
    if (!isSupported) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          "Schemalog does not support CREATE TABLE ... SELECT with expressions or several tables");
    }
  }
}
