package io.schemalog.sql.ddl.syntax;

import io.schemalog.sql.ddl.syntax.TableClause.SetAutoIncrement;
import io.schemalog.sql.ddl.syntax.TableClause.SetCharacterSet;
import io.schemalog.sql.ddl.syntax.TableClause.SetComment;
import io.schemalog.sql.ddl.syntax.TableClause.SetEngine;
import io.schemalog.sql.ddl.syntax.TableClause.StorageOption;
import io.schemalog.sql.ddl.syntax.TableClause.Unenforceable;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.List;
import java.util.Locale;

/** The grammar of table options. */
final class TableOptionParser {
  /** Options that tune InnoDB's storage or statistics and cannot change any result. */
  private static final String[] TUNING_OPTIONS =
      """
      AUTOEXTEND_SIZE AVG_ROW_LENGTH CHECKSUM COMPRESSION DELAY_KEY_WRITE KEY_BLOCK_SIZE MAX_ROWS
      MIN_ROWS PACK_KEYS ROW_FORMAT STATS_AUTO_RECALC STATS_PERSISTENT STATS_SAMPLE_PAGES
      TABLE_CHECKSUM\
      """
          .split("\\s+");

  private static final String[] UNENFORCEABLE_OPTIONS =
      """
      CONNECTION ENCRYPTION ENGINE_ATTRIBUTE INSERT_METHOD PASSWORD SECONDARY_ENGINE
      SECONDARY_ENGINE_ATTRIBUTE STORAGE TABLESPACE UNION\
      """
          .split("\\s+");

  private TableOptionParser() {}

  static boolean acceptOption(TokenCursor cursor, List<TableClause> clauses) {
    boolean hasDefaultKeyword = cursor.accept("DEFAULT");
    if (cursor.acceptCharacterSetKeyword()) {
      clauses.add(new SetCharacterSet(skipEquals(cursor).readOptionName(), null, false));
    } else if (cursor.accept("COLLATE")) {
      clauses.add(new SetCharacterSet(null, skipEquals(cursor).readOptionName(), false));
    } else if (hasDefaultKeyword) {
      throw cursor.createError("expected CHARACTER SET or COLLATE");
    } else if (cursor.accept("COMMENT")) {
      clauses.add(new SetComment(skipEquals(cursor).readString()));
    } else if (cursor.accept("AUTO_INCREMENT")) {
      clauses.add(new SetAutoIncrement(skipEquals(cursor).readInteger()));
    } else if (cursor.accept("ENGINE")) {
      clauses.add(new SetEngine(skipEquals(cursor).readOptionName()));
    } else if (cursor.isAtAny(TUNING_OPTIONS)) {
      clauses.add(new StorageOption(cursor.readToken(), skipEquals(cursor).readToken()));
    } else if (cursor.accept("START", "TRANSACTION")) {
      // The binary log has this suffix in place of the query of CREATE TABLE ... SELECT.
      clauses.add(new Unenforceable("CREATE TABLE ... START TRANSACTION"));
    } else if (cursor.accept("DATA", "DIRECTORY") || cursor.accept("INDEX", "DIRECTORY")) {
      skipEquals(cursor).readString();
      clauses.add(new Unenforceable("the table option DIRECTORY"));
    } else if (cursor.isAtAny(UNENFORCEABLE_OPTIONS)) {
      Token name = cursor.readToken();
      clauses.add(new Unenforceable("the table option " + name.value()));
      if (!skipEquals(cursor).isAt("(")) {
        clauses.add(new StorageOption(name, cursor.readToken()));
      } else if (!cursor.accept("(", ")")) {
        for (TableName member : cursor.readParenthesizedList(cursor::readTableName)) {
          clauses.add(new TableClause.ReplaceRows("the UNION of a MERGE table", member));
        }
      }
    } else {
      return false;
    }
    return true;
  }

  /**
   * MySQL allows nothing after an operation on partitions, and a query after {@code PARTITION BY}.
   */
  static boolean acceptPartitioning(TokenCursor cursor, List<TableClause> clauses) {
    boolean found =
        cursor.isAt("PARTITION", "BY")
            || cursor.isAt("REMOVE", "PARTITIONING")
            || (cursor.peekToken(1).matches("PARTITION")
                && cursor.isAtAny(
                    "ADD",
                    "DROP",
                    "DISCARD",
                    "IMPORT",
                    "TRUNCATE",
                    "COALESCE",
                    "REORGANIZE",
                    "EXCHANGE",
                    "ANALYZE",
                    "CHECK",
                    "OPTIMIZE",
                    "REBUILD",
                    "REPAIR"));
    if (found) {
      clauses.add(new StorageOption(cursor.peekToken(0), cursor.peekToken(1)));
      if (cursor.accept("PARTITION", "BY")) {
        clauses.add(PartitionParser.readScheme(cursor));
      } else {
        clauses.add(PartitionParser.peekOperation(cursor));
        readPartitionOperation(cursor, clauses);
      }
      clauses.add(new Unenforceable("partitioning"));
    }
    return found;
  }

  private static void readPartitionOperation(TokenCursor cursor, List<TableClause> clauses) {
    boolean isReorganization = cursor.isAt("REORGANIZE");
    boolean keepsRows =
        cursor.isAtAny(
            "ADD", "ANALYZE", "CHECK", "COALESCE", "OPTIMIZE", "REBUILD", "REMOVE", "REORGANIZE");
    String operation = cursor.readToken().value().toUpperCase(Locale.ROOT) + " PARTITION";
    TableName otherTable = null;
    boolean hasNumericLastBound = false;
    while (!cursor.isAtEnd()) {
      // MySQL deletes the rows whose value no new list has.
      keepsRows &= !(isReorganization && cursor.isAt("VALUES", "IN"));
      if (cursor.accept("WITH", "TABLE")) {
        otherTable = cursor.readTableName();
      } else if (cursor.accept("LESS", "THAN")) {
        cursor.accept("(");
        hasNumericLastBound =
            !cursor.isAt("MAXVALUE") && cursor.peekToken(0).kind() != Token.Kind.STRING;
      } else {
        cursor.readToken();
      }
    }
    if (!keepsRows) {
      clauses.add(new TableClause.ReplaceRows(operation, otherTable));
    } else if (isReorganization && hasNumericLastBound) {
      clauses.add(TableClause.ReplaceRows.REORGANIZE_RANGE);
    }
  }

  static boolean acceptAlgorithmOrLock(TokenCursor cursor, List<TableClause> clauses) {
    if (!cursor.isAtAny("ALGORITHM", "LOCK")) {
      return false;
    }
    Token name = cursor.readToken();
    clauses.add(new StorageOption(name, skipEquals(cursor).peekToken(0)));
    if (name.matches("ALGORITHM")) {
      cursor.expectAny("DEFAULT", "INSTANT", "INPLACE", "COPY");
    } else {
      cursor.expectAny("DEFAULT", "NONE", "SHARED", "EXCLUSIVE");
    }
    return true;
  }

  static TokenCursor skipEquals(TokenCursor cursor) {
    cursor.accept("=");
    return cursor;
  }
}
