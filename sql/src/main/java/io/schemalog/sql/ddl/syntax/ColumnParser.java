package io.schemalog.sql.ddl.syntax;

import io.schemalog.catalog.IndexDefinition;
import io.schemalog.sql.ddl.syntax.DefaultSpec.CurrentTimestamp;
import io.schemalog.sql.ddl.syntax.TableClause.AddIndex;
import io.schemalog.sql.ddl.syntax.TableClause.Unenforceable;
import io.schemalog.sql.parser.TokenCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The grammar of one column definition. Confined to one thread. */
final class ColumnParser {
  private final TokenCursor cursor;
  private final List<TableClause> clauses;
  private @Nullable Boolean nullable;
  private @Nullable DefaultSpec defaultValue;
  private @Nullable Integer onUpdatePrecision;
  private @Nullable String collation;
  private @Nullable String generation;
  private @Nullable Integer srid;
  private @Nullable ForeignKeySpec references;
  private boolean invisible;
  private boolean autoIncrement;
  private boolean primaryKey;
  private boolean uniqueKey;
  private String comment = "";

  private ColumnParser(TokenCursor cursor, List<TableClause> clauses) {
    this.cursor = cursor;
    this.clauses = clauses;
  }

  /** Reads a column, and appends the keys and constraints written on it to {@code clauses}. */
  static ColumnSpec readColumn(TokenCursor cursor, List<TableClause> clauses) {
    return new ColumnParser(cursor, clauses).readDefinition();
  }

  private ColumnSpec readDefinition() {
    String name = cursor.readIdentifier();
    if (cursor.isAt("SERIAL")) {
      applySerial();
    }
    TypeSpec type = TypeParser.readType(cursor);
    while (acceptAttribute() || acceptUnenforceableAttribute(name)) {
      // Attributes come in any order, and the last of a kind wins.
    }
    if (primaryKey) {
      nullable = nullable != null && nullable;
      addKey(IndexDefinition.Kind.PRIMARY, name);
    }
    if (uniqueKey) {
      addKey(IndexDefinition.Kind.UNIQUE, name);
    }
    if (references != null && cursor.getDialect().version().enforcesColumnReferences()) {
      clauses.add(new TableClause.AddForeignKey(null, null, references));
    }
    return new ColumnSpec(
        name,
        collation == null ? type : type.withCollation(collation),
        nullable,
        defaultValue,
        onUpdatePrecision,
        autoIncrement,
        comment,
        generation,
        invisible,
        srid);
  }

  private boolean acceptAttribute() {
    if (cursor.accept("NOT", "NULL")) {
      nullable = false;
    } else if (cursor.accept("NULL")) {
      nullable = true;
    } else if (cursor.accept("DEFAULT")) {
      defaultValue = DefaultParser.readDefault(cursor);
    } else if (cursor.accept("ON", "UPDATE")) {
      CurrentTimestamp timestamp = DefaultParser.acceptCurrentTimestamp(cursor);
      if (timestamp == null) {
        throw cursor.createError("expected CURRENT_TIMESTAMP");
      }
      onUpdatePrecision = timestamp.precision();
    } else if (cursor.accept("AUTO_INCREMENT")) {
      autoIncrement = true;
      nullable = false;
    } else if (cursor.accept("SERIAL", "DEFAULT", "VALUE")) {
      applySerial();
    } else if (cursor.accept("PRIMARY", "KEY") || cursor.accept("KEY")) {
      primaryKey = true;
    } else if (cursor.accept("UNIQUE", "KEY") || cursor.accept("UNIQUE")) {
      uniqueKey = true;
    } else if (cursor.accept("COMMENT")) {
      comment = cursor.readString();
    } else if (cursor.accept("COLLATE")) {
      collation = cursor.readOptionName();
    } else if (cursor.accept("VISIBLE")) {
      invisible = false;
    } else {
      return false;
    }
    return true;
  }

  private boolean acceptUnenforceableAttribute(String name) {
    String feature;
    if (cursor.accept("GENERATED", "ALWAYS", "AS") || cursor.accept("AS")) {
      String expression = ExpressionText.readSql(cursor);
      boolean isStored = !cursor.accept("VIRTUAL") && cursor.accept("STORED");
      generation = "GENERATED ALWAYS AS (" + expression + (isStored ? ") STORED" : ") VIRTUAL");
      feature = "a generated column";
    } else if (cursor.isAtAny("CONSTRAINT", "CHECK")) {
      clauses.add(KeyParser.readCheck(cursor, KeyParser.readConstraintName(cursor)));
      return true;
    } else if (cursor.isAt("REFERENCES")) {
      references = KeyParser.readReferences(cursor, List.of(name));
      feature = "a foreign key";
    } else if (cursor.accept("INVISIBLE")) {
      invisible = true;
      feature = "an invisible column";
    } else if (cursor.accept("SRID")) {
      srid = cursor.readSmallInteger();
      feature = "the column attribute SRID";
    } else if (cursor.accept("NOT", "SECONDARY")) {
      feature = "NOT SECONDARY";
    } else if (cursor.isAtAny(
        "COLUMN_FORMAT", "STORAGE", "ENGINE_ATTRIBUTE", "SECONDARY_ENGINE_ATTRIBUTE")) {
      feature = "the column attribute " + cursor.readToken().value();
      cursor.accept("=");
      cursor.readToken();
    } else {
      return false;
    }
    clauses.add(new Unenforceable(feature));
    return true;
  }

  private void applySerial() {
    nullable = false;
    autoIncrement = true;
    uniqueKey = true;
  }

  private void addKey(IndexDefinition.Kind kind, String column) {
    List<IndexSpec.Part> parts = List.of(IndexSpec.Part.of(column));
    clauses.add(
        new AddIndex(new IndexSpec(null, kind, parts, "", true, IndexDefinition.Origin.USER)));
  }
}
