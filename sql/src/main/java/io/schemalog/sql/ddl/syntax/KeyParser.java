package io.schemalog.sql.ddl.syntax;

import io.schemalog.catalog.IndexDefinition.Kind;
import io.schemalog.catalog.IndexDefinition.Origin;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.sql.ddl.syntax.IndexSpec.Part;
import io.schemalog.sql.ddl.syntax.TableClause.AddForeignKey;
import io.schemalog.sql.ddl.syntax.TableClause.AddIndex;
import io.schemalog.sql.ddl.syntax.TableClause.Unenforceable;
import io.schemalog.sql.parser.TableName;
import io.schemalog.sql.parser.TokenCursor;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The grammar of indexes, keys and constraints. */
final class KeyParser {
  private KeyParser() {}

  static boolean isAtKeyOrConstraint(TokenCursor cursor) {
    return cursor.isAtAny(
        "CONSTRAINT",
        "PRIMARY",
        "UNIQUE",
        "FOREIGN",
        "CHECK",
        "KEY",
        "INDEX",
        "FULLTEXT",
        "SPATIAL");
  }

  static void readKeyOrConstraint(TokenCursor cursor, List<TableClause> clauses) {
    boolean isConstraint = cursor.isAt("CONSTRAINT");
    String constraintName = readConstraintName(cursor);
    if (cursor.isAt("CHECK")) {
      clauses.add(readCheck(cursor, constraintName));
      return;
    }
    if (cursor.accept("FOREIGN", "KEY")) {
      String indexName = readOptionalName(cursor, null);
      List<String> columns = cursor.readParenthesizedList(cursor::readIdentifier);
      clauses.add(
          new AddForeignKey(
              constraintName,
              constraintName == null ? indexName : constraintName,
              readReferences(cursor, columns)));
      return;
    }
    if (isConstraint && !cursor.isAtAny("PRIMARY", "UNIQUE")) {
      throw cursor.createError("expected PRIMARY KEY, UNIQUE, FOREIGN KEY or CHECK");
    }
    Kind kind = cursor.accept("PRIMARY", "KEY") ? Kind.PRIMARY : readIndexKind(cursor);
    if (kind != Kind.PRIMARY) {
      cursor.acceptAny("KEY", "INDEX");
    }
    String name = readOptionalName(cursor, constraintName);
    readIndexBody(cursor, kind == Kind.PRIMARY ? null : name, kind, clauses);
  }

  static Kind readIndexKind(TokenCursor cursor) {
    for (Kind kind : List.of(Kind.UNIQUE, Kind.FULLTEXT, Kind.SPATIAL)) {
      if (cursor.accept(kind.name())) {
        return kind;
      }
    }
    return Kind.NON_UNIQUE;
  }

  /** Reads the key parts and the options around them. */
  static void readIndexBody(
      TokenCursor cursor, @Nullable String name, Kind kind, List<TableClause> clauses) {
    acceptIndexType(cursor);
    List<Part> parts = cursor.readParenthesizedList(() -> readPart(cursor));
    String comment = "";
    boolean visible = true;
    String parser = "";
    while (true) {
      if (cursor.accept("COMMENT")) {
        comment = cursor.readString();
      } else if (cursor.accept("INVISIBLE")) {
        visible = false;
        clauses.add(new Unenforceable("an invisible index"));
      } else if (cursor.accept("VISIBLE")) {
        visible = true;
      } else if (kind == Kind.FULLTEXT && cursor.accept("WITH", "PARSER")) {
        parser = cursor.readIdentifier().toLowerCase(Locale.ROOT);
      } else if (cursor.acceptAny(
          "KEY_BLOCK_SIZE", "ENGINE_ATTRIBUTE", "SECONDARY_ENGINE_ATTRIBUTE")) {
        cursor.accept("=");
        cursor.readToken();
      } else if (!acceptIndexType(cursor)) {
        break;
      }
    }
    clauses.add(
        new AddIndex(new IndexSpec(name, kind, parts, comment, visible, Origin.USER, parser)));
  }

  /** InnoDB builds a B-tree for either type. */
  static boolean acceptIndexType(TokenCursor cursor) {
    boolean found = cursor.acceptAny("USING", "TYPE");
    if (found) {
      cursor.expectAny("BTREE", "HASH", "RTREE");
    }
    return found;
  }

  static @Nullable String readConstraintName(TokenCursor cursor) {
    return cursor.accept("CONSTRAINT") ? readOptionalName(cursor, null) : null;
  }

  static TableClause readCheck(TokenCursor cursor, @Nullable String name) {
    cursor.expect("CHECK");
    String expression = ExpressionText.readSql(cursor);
    return new TableClause.AddCheck(
        name, expression, cursor.accept("ENFORCED") || !cursor.accept("NOT", "ENFORCED"));
  }

  static ForeignKeySpec readReferences(TokenCursor cursor, List<String> columns) {
    cursor.expect("REFERENCES");
    TableName parent = cursor.readTableName();
    List<String> parentColumns =
        cursor.isAt("(") ? cursor.readParenthesizedList(cursor::readIdentifier) : List.of();
    if (cursor.accept("MATCH")) {
      cursor.expectAny("FULL", "PARTIAL", "SIMPLE");
    }
    Set<String> actions = new TreeSet<>();
    while (cursor.accept("ON")) {
      String event = cursor.isAt("DELETE") ? " ON DELETE " : " ON UPDATE ";
      cursor.expectAny("DELETE", "UPDATE");
      if (cursor.accept("CASCADE")) {
        actions.add(event + "CASCADE");
      } else if (cursor.accept("SET", "NULL")) {
        actions.add(event + "SET NULL");
      } else if (!cursor.accept("NO", "ACTION") && !cursor.accept("SET", "DEFAULT")) {
        cursor.expect("RESTRICT");
      }
    }
    return new ForeignKeySpec(columns, parent, parentColumns, String.join("", actions));
  }

  private static Part readPart(TokenCursor cursor) {
    String column = null;
    String expression = null;
    int prefixLength = 0;
    if (cursor.isAt("(")) {
      expression = ExpressionText.readSql(cursor);
    } else {
      column = cursor.readIdentifier();
      if (cursor.accept("(")) {
        prefixLength = cursor.readSmallInteger();
        cursor.expect(")");
        if (prefixLength == 0) {
          throw new SqlException(
              SqlError.KEY_PART_ZERO, "Key part '" + column + "' length cannot be 0");
        }
      }
    }
    return new Part(
        column, prefixLength, !cursor.accept("ASC") && cursor.accept("DESC"), expression);
  }

  private static @Nullable String readOptionalName(TokenCursor cursor, @Nullable String fallback) {
    return cursor.isAtIdentifier() ? cursor.readIdentifier() : fallback;
  }
}
