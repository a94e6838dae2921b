package io.schemalog.sql.ddl.syntax;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.sql.ddl.syntax.DdlStatement.AlterTable;
import io.schemalog.sql.ddl.syntax.DdlStatement.CreateTable;
import io.schemalog.sql.ddl.syntax.DdlStatement.CreateTableLike;
import io.schemalog.sql.ddl.syntax.DdlStatement.DropTables;
import io.schemalog.sql.ddl.syntax.DdlStatement.RenameTables;
import io.schemalog.sql.ddl.syntax.DdlStatement.Temporary;
import io.schemalog.sql.ddl.syntax.DdlStatement.TruncateTable;
import io.schemalog.sql.ddl.syntax.TableClause.AddColumn;
import io.schemalog.sql.ddl.syntax.TableClause.DropIndex;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.TokenCursor;
import io.schemalog.sql.script.StatementClassifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A recursive-descent parser for table DDL. Every token must be consumed by a rule, so no attribute
 * is dropped unnoticed. journal/sql-parser.md says why it is not a library. Thread-safe.
 */
public final class DdlParser {
  private DdlParser() {}

  /**
   * Parses one statement.
   *
   * @throws SqlException 1064 for invalid syntax; 1235 naming a statement that is not table DDL
   */
  public static DdlStatement parseStatement(String sql) {
    Optional<String> other = StatementClassifier.findOtherStatementName(sql);
    if (other.isPresent()) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          "Schemalog does not support " + other.get() + " as a schema change");
    }
    return parseStatement(new TokenCursor(sql));
  }

  /** Parses the table DDL statement at {@code cursor}. */
  public static DdlStatement parseStatement(TokenCursor cursor) {
    DdlStatement statement;
    if (cursor.accept("ALTER", "TABLE")) {
      statement = new AlterTableParser(cursor).readStatement();
    } else if (cursor.accept("CREATE", "TABLE")) {
      statement = readCreateTable(cursor);
    } else if (cursor.accept("CREATE", "TEMPORARY", "TABLE")) {
      statement = new Temporary(readCreateTable(cursor));
    } else if (cursor.accept("DROP", "TABLE") || cursor.accept("DROP", "TABLES")) {
      statement = readDropTables(cursor);
    } else if (cursor.accept("DROP", "TEMPORARY")) {
      cursor.expectAny("TABLE", "TABLES");
      statement = new Temporary(readDropTables(cursor));
    } else if (cursor.accept("RENAME", "TABLE") || cursor.accept("RENAME", "TABLES")) {
      statement = new RenameTables(cursor.readList(() -> readRenameStep(cursor)));
    } else if (cursor.accept("TRUNCATE", "TABLE") || cursor.accept("TRUNCATE")) {
      statement = new TruncateTable(cursor.readTableName());
    } else if (cursor.accept("DROP", "INDEX")) {
      statement = readDropIndex(cursor);
    } else if (cursor.isAt("CREATE", "INDEX")
        || (cursor.isAt("CREATE") && cursor.peekToken(2).matches("INDEX"))) {
      statement = readCreateIndex(cursor);
    } else {
      throw cursor.createError("expected table DDL");
    }
    if (!cursor.isAtEnd()) {
      throw cursor.createError("expected the end of the statement");
    }
    return statement;
  }

  /**
   * The character set and collation that {@code CREATE DATABASE} or {@code ALTER DATABASE} sets.
   */
  public static TableClause.SetCharacterSet parseDatabaseOptions(TokenCursor cursor) {
    String characterSet = null;
    String collation = null;
    while (!cursor.isAtEnd()) {
      if (cursor.acceptCharacterSetKeyword()) {
        characterSet = TableOptionParser.skipEquals(cursor).readOptionName();
      } else if (cursor.readToken().matches("COLLATE")) {
        collation = TableOptionParser.skipEquals(cursor).readOptionName();
      }
    }
    return new TableClause.SetCharacterSet(characterSet, collation, false);
  }

  /** Returns the constant that the text of a default expression consists of, or null. */
  public static @Nullable DefaultSpec parseDefaultExpression(String text) {
    TokenCursor cursor = new TokenCursor("(" + ExpressionText.toSql(text) + ")");
    return ((DefaultSpec.Expression) DefaultParser.readDefault(cursor)).constant();
  }

  static void readTableElements(TokenCursor cursor, List<TableClause> clauses) {
    cursor.expect("(");
    do {
      if (KeyParser.isAtKeyOrConstraint(cursor)) {
        KeyParser.readKeyOrConstraint(cursor, clauses);
      } else {
        ColumnSpec column = ColumnParser.readColumn(cursor, clauses);
        clauses.add(new AddColumn(column, null));
      }
    } while (cursor.accept(","));
    if (!cursor.accept(")")) {
      throw cursor.createError("expected a comma or a closing parenthesis");
    }
  }

  private static DdlStatement readCreateTable(TokenCursor cursor) {
    boolean ifNotExists = cursor.accept("IF", "NOT", "EXISTS");
    TableName table = cursor.readTableName();
    boolean isParenthesized = cursor.accept("(", "LIKE");
    if (isParenthesized || cursor.accept("LIKE")) {
      TableName source = cursor.readTableName();
      if (isParenthesized) {
        cursor.expect(")");
      }
      return new CreateTableLike(table, ifNotExists, source);
    }
    List<TableClause> clauses = new ArrayList<>();
    if (cursor.isAt("(") && !cursor.isAt("(", "SELECT")) {
      readTableElements(cursor, clauses);
    }
    while (TableOptionParser.acceptOption(cursor, clauses)) {
      cursor.accept(",");
    }
    TableOptionParser.acceptPartitioning(cursor, clauses);
    CreateTable create = new CreateTable(table, ifNotExists, List.copyOf(clauses));
    return SelectParser.isAtQuery(cursor) ? SelectParser.readQuery(cursor, create) : create;
  }

  private static DropTables readDropTables(TokenCursor cursor) {
    boolean ifExists = cursor.accept("IF", "EXISTS");
    List<TableName> tables = cursor.readList(cursor::readTableName);
    cursor.acceptAny("RESTRICT", "CASCADE");
    return new DropTables(tables, ifExists);
  }

  private static RenameTables.Step readRenameStep(TokenCursor cursor) {
    TableName from = cursor.readTableName();
    cursor.expect("TO");
    return new RenameTables.Step(from, cursor.readTableName());
  }

  private static AlterTable readCreateIndex(TokenCursor cursor) {
    cursor.expect("CREATE");
    IndexDefinition.Kind kind = KeyParser.readIndexKind(cursor);
    cursor.expect("INDEX");
    String name = cursor.readIdentifier();
    KeyParser.acceptIndexType(cursor);
    cursor.expect("ON");
    TableName table = cursor.readTableName();
    List<TableClause> clauses = new ArrayList<>();
    KeyParser.readIndexBody(cursor, name, kind, clauses);
    return finishIndexStatement(cursor, table, clauses);
  }

  private static AlterTable readDropIndex(TokenCursor cursor) {
    DropIndex drop = new DropIndex(cursor.readIdentifier());
    cursor.expect("ON");
    return finishIndexStatement(cursor, cursor.readTableName(), new ArrayList<>(List.of(drop)));
  }

  private static AlterTable finishIndexStatement(
      TokenCursor cursor, TableName table, List<TableClause> clauses) {
    while (TableOptionParser.acceptAlgorithmOrLock(cursor, clauses)) {
      // ALGORITHM and LOCK come in either order.
    }
    return new AlterTable(table, table, List.copyOf(clauses));
  }
}
