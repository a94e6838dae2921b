package io.schemalog.sql.ddl.syntax;

import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.sql.ddl.syntax.DdlStatement.AlterTable;
import io.schemalog.sql.ddl.syntax.TableClause.AddColumn;
import io.schemalog.sql.ddl.syntax.TableClause.AlterDefault;
import io.schemalog.sql.ddl.syntax.TableClause.ChangeColumn;
import io.schemalog.sql.ddl.syntax.TableClause.DropColumn;
import io.schemalog.sql.ddl.syntax.TableClause.DropConstraint;
import io.schemalog.sql.ddl.syntax.TableClause.DropIndex;
import io.schemalog.sql.ddl.syntax.TableClause.Position;
import io.schemalog.sql.ddl.syntax.TableClause.RenameColumn;
import io.schemalog.sql.ddl.syntax.TableClause.RenameIndex;
import io.schemalog.sql.ddl.syntax.TableClause.SetCharacterSet;
import io.schemalog.sql.ddl.syntax.TableClause.Unenforceable;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The grammar of {@code ALTER TABLE}, after those two keywords. Confined to one thread. */
final class AlterTableParser {
  private final TokenCursor cursor;
  private final List<TableClause> clauses = new ArrayList<>();
  private final TableName table;
  private TableName newName;

  AlterTableParser(TokenCursor cursor) {
    this.cursor = cursor;
    this.table = cursor.readTableName();
    this.newName = table;
  }

  AlterTable readStatement() {
    if (!cursor.isAtEnd()) {
      do {
        readClause();
      } while (cursor.accept(","));
      TableOptionParser.acceptPartitioning(cursor, clauses);
    }
    return new AlterTable(table, newName, List.copyOf(clauses));
  }

  private void readClause() {
    if (TableOptionParser.acceptPartitioning(cursor, clauses) || acceptClauseWithoutEffect()) {
      return;
    }
    if (cursor.accept("ADD")) {
      readAdd();
    } else if (cursor.accept("DROP")) {
      clauses.add(readDrop());
    } else if (cursor.isAtAny("MODIFY", "CHANGE")) {
      readChange();
    } else if (cursor.accept("ALTER")) {
      clauses.add(readAlter());
    } else if (cursor.accept("RENAME")) {
      readRename();
    } else if (cursor.accept("CONVERT", "TO")) {
      if (!cursor.acceptCharacterSetKeyword()) {
        throw cursor.createError("expected CHARACTER SET");
      }
      String characterSet = cursor.accept("DEFAULT") ? null : cursor.readOptionName();
      String collation = cursor.accept("COLLATE") ? cursor.readOptionName() : null;
      clauses.add(new SetCharacterSet(characterSet, collation, true));
    } else if (cursor.accept("DISCARD", "TABLESPACE") || cursor.accept("IMPORT", "TABLESPACE")) {
      clauses.add(new TableClause.ReplaceRows("DISCARD or IMPORT TABLESPACE", null));
      clauses.add(new Unenforceable("a tablespace"));
    } else if (cursor.accept("ORDER", "BY")) {
      // Only columns and partitioning can follow, and the table is copied in any case.
      cursor.skipToEnd();
      clauses.add(new TableClause.StorageOption("ORDER", "BY"));
      clauses.add(new Unenforceable("ALTER TABLE ... ORDER BY"));
    } else if (TableOptionParser.acceptOption(cursor, clauses)) {
      while (TableOptionParser.acceptOption(cursor, clauses)) {
        // Table options need no comma between them.
      }
    } else {
      throw cursor.createError("expected an ALTER TABLE clause");
    }
  }

  private boolean acceptClauseWithoutEffect() {
    if (cursor.accept("FORCE")) {
      return clauses.add(new TableClause.StorageOption("FORCE", ""));
    }
    return TableOptionParser.acceptAlgorithmOrLock(cursor, clauses)
        || cursor.accept("DISABLE", "KEYS")
        || cursor.accept("ENABLE", "KEYS")
        || cursor.accept("WITH", "VALIDATION")
        || cursor.accept("WITHOUT", "VALIDATION");
  }

  private void readAdd() {
    if (KeyParser.isAtKeyOrConstraint(cursor)) {
      KeyParser.readKeyOrConstraint(cursor, clauses);
      return;
    }
    cursor.accept("COLUMN");
    if (cursor.isAt("(")) {
      DdlParser.readTableElements(cursor, clauses);
    } else {
      ColumnSpec column = ColumnParser.readColumn(cursor, clauses);
      clauses.add(new AddColumn(column, readPosition()));
    }
  }

  private TableClause readDrop() {
    if (cursor.accept("PRIMARY", "KEY")) {
      return new DropIndex(IndexDefinition.PRIMARY_NAME);
    }
    if (cursor.acceptAny("INDEX", "KEY")) {
      return new DropIndex(cursor.readIdentifier());
    }
    if (cursor.accept("CONSTRAINT")) {
      return new DropConstraint(cursor.readIdentifier(), null);
    }
    if (cursor.accept("FOREIGN", "KEY")) {
      return new DropConstraint(
          readUnenforceableName("the foreign key "), Constraint.Kind.FOREIGN_KEY);
    }
    if (cursor.accept("CHECK")) {
      return new DropConstraint(
          readUnenforceableName("the CHECK constraint "), Constraint.Kind.CHECK);
    }
    cursor.accept("COLUMN");
    DropColumn drop = new DropColumn(cursor.readIdentifier());
    cursor.acceptAny("RESTRICT", "CASCADE");
    return drop;
  }

  private void readChange() {
    boolean hasOldName = cursor.readToken().matches("CHANGE");
    cursor.accept("COLUMN");
    String oldName = hasOldName ? cursor.readIdentifier() : cursor.peekToken(0).value();
    ColumnSpec column = ColumnParser.readColumn(cursor, clauses);
    clauses.add(new ChangeColumn(oldName, column, readPosition()));
  }

  private TableClause readAlter() {
    if (cursor.accept("INDEX")) {
      return new TableClause.SetIndexVisible(
          readUnenforceableName("the visibility of index "), readVisibility());
    }
    if (cursor.acceptAny("CHECK", "CONSTRAINT")) {
      String constraint = readUnenforceableName("the CHECK constraint ");
      boolean isEnforced = !cursor.accept("NOT");
      cursor.expect("ENFORCED");
      return new TableClause.EnforceCheck(constraint, isEnforced);
    }
    cursor.accept("COLUMN");
    String column = cursor.readIdentifier();
    if (cursor.accept("DROP", "DEFAULT")) {
      return new AlterDefault(column, null);
    }
    cursor.expect("SET");
    if (cursor.isAtAny("VISIBLE", "INVISIBLE")) {
      clauses.add(new Unenforceable("the visibility of column " + column));
      return new TableClause.SetColumnVisible(column, readVisibility());
    }
    cursor.expect("DEFAULT");
    if (cursor.isAtAny("CURRENT_TIMESTAMP", "NOW", "LOCALTIME", "LOCALTIMESTAMP")) {
      throw cursor.createError("SET DEFAULT takes a literal; use MODIFY COLUMN");
    }
    return new AlterDefault(column, DefaultParser.readDefault(cursor));
  }

  private String readUnenforceableName(String featurePrefix) {
    String name = cursor.readIdentifier();
    clauses.add(new Unenforceable(featurePrefix + name));
    return name;
  }

  private boolean readVisibility() {
    boolean visible = cursor.isAt("VISIBLE");
    cursor.expectAny("VISIBLE", "INVISIBLE");
    return visible;
  }

  private void readRename() {
    if (cursor.isAtAny("COLUMN", "INDEX", "KEY")) {
      boolean isColumn = cursor.readToken().matches("COLUMN");
      String from = cursor.readIdentifier();
      cursor.expect("TO");
      String to = cursor.readIdentifier();
      clauses.add(isColumn ? new RenameColumn(from, to) : new RenameIndex(from, to));
    } else {
      cursor.acceptAny("TO", "AS", "=");
      newName = cursor.readTableName();
    }
  }

  private @Nullable Position readPosition() {
    if (cursor.accept("FIRST")) {
      return new Position(null);
    }
    return cursor.accept("AFTER") ? new Position(cursor.readIdentifier()) : null;
  }
}
