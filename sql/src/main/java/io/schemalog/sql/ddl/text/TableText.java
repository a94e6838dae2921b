package io.schemalog.sql.ddl.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.ComparedConstants;
import io.schemalog.sql.ddl.ColumnResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.DefinitionBuilder;
import io.schemalog.sql.ddl.render.DefinitionParts;
import io.schemalog.sql.ddl.render.SqlText;
import io.schemalog.sql.ddl.syntax.DdlParser;
import io.schemalog.sql.ddl.syntax.DdlStatement.CreateTable;
import io.schemalog.sql.ddl.syntax.ShownLabels;
import io.schemalog.sql.ddl.syntax.TableClause;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One result of MySQL's {@code SHOW CREATE TABLE}, split into its columns, indexes and constraints.
 * Unlike a recorded definition, it has every clause, and MySQL's own form of each expression. See
 * journal/definition-text.md. Immutable.
 */
public final class TableText {
  private final String sql;
  private final TableDefinition definition;
  private final TableDefinition normalized;
  private final Map<String, TextPart> parts = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final String storageOptions;

  /** Throws an {@link io.schemalog.catalog.SqlException} if {@code sql} is unreadable. */
  public TableText(String sql) {
    this.sql = sql;
    definition = resolveDefinition(sql, ShownTextServer.RULES);
    normalized = ComparedConstants.normalizeSpellings(definition);
    TokenCursor cursor = new TokenCursor(sql);
    cursor.expect("CREATE", "TABLE");
    cursor.readTableName();
    for (Token separator = cursor.readToken(); !separator.matches(")"); ) {
      String name = readPartName(cursor);
      while (!cursor.isAtAny(",", ")")) {
        cursor.readTerm();
      }
      // The text between two separators includes the ends of its versioned comments.
      String line = sql.substring(separator.end(), cursor.peekToken(0).start()).strip();
      parts.put(name, new TextPart(this, name, line));
      separator = cursor.readToken();
    }
    storageOptions = readStorageOptions(cursor);
  }

  /** Returns the definition in a result of {@code SHOW CREATE TABLE}. */
  public static TableDefinition resolveDefinition(String sql, DdlRules rules) {
    CreateTable create = (CreateTable) DdlParser.parseStatement(new TokenCursor(sql));
    TableDefinition definition =
        new DefinitionBuilder(create.table().name(), create.clauses(), rules)
            .buildDefinition(DefinitionBuilder.createEmptyDefinition(rules), 1);
    List<Column> columns = new ArrayList<>();
    for (TableClause clause : create.clauses()) {
      if (clause instanceof TableClause.AddColumn add) {
        Column column = definition.columns().get(columns.size());
        boolean hasDroppedDefault =
            add.column().defaultValue() == null && ColumnResolver.showsNullDefault(column);
        columns.add(hasDroppedDefault ? column.withDefault(ColumnDefault.NONE) : column);
      }
    }
    return definition.withColumns(columns);
  }

  /** Returns the {@link #getStorageOptions} of any CREATE TABLE with columns, as it spells them. */
  public static String readStorageOptions(String createSql) {
    TokenCursor cursor = new TokenCursor(createSql);
    while (!cursor.isAt("(")) {
      cursor.readToken();
    }
    cursor.readTerm();
    return readStorageOptions(cursor);
  }

  /** Lets equal texts of many shards be sent once. */
  public static String computeHash(String sql) {
    return UUID.nameUUIDFromBytes(sql.getBytes(UTF_8)).toString();
  }

  public String getSql() {
    return sql;
  }

  /** Its column ids are ordinals, and it has no lineages. */
  public TableDefinition getDefinition() {
    return definition;
  }

  /** Has one spelling for the literals that MySQL converts. */
  TableDefinition getNormalizedDefinition() {
    return normalized;
  }

  /** Returns the partitions and the options other than engine, collation, comment and counter. */
  public String getStorageOptions() {
    return storageOptions;
  }

  /** Also finds a generated constraint name that MySQL has renamed with its table. */
  public @Nullable TextPart findPart(String name) {
    TextPart part = parts.get(name);
    return part != null || name.matches("(?s)(column|index) .*")
        ? part
        : parts.values().stream()
            .filter(other -> DefinitionParts.isSamePart(other.name(), name))
            .findFirst()
            .orElse(null);
  }

  /**
   * Returns whether this text and {@code recorded} agree on whether part {@code name} exists, and
   * on its type or key columns. If they do not, the history has missed DDL, and later DDL for that
   * part would not apply to it.
   */
  public boolean agreesOnPart(String name, TableDefinition recorded) {
    return name.matches("(?s)(column|index) .*")
        ? Objects.equals(findStructure(name, definition), findStructure(name, recorded))
        : (findPart(name) != null) == DefinitionParts.listNames(recorded).contains(name);
  }

  /** Returns the first part for which {@link #agreesOnPart} is false, or null. */
  public @Nullable String findDisagreement(TableDefinition recorded) {
    List<String> names = new ArrayList<>(DefinitionParts.listNames(recorded));
    if (parts.size() != names.size()) {
      names.addAll(parts.keySet());
    }
    return names.stream()
        .filter(name -> !agreesOnPart(name, recorded))
        .findFirst()
        .orElse(
            listColumnNames(definition).equals(listColumnNames(recorded))
                ? null
                : DefinitionParts.COLUMN_ORDER);
  }

  /** Returns the first of collation, comment and engine in which {@code other} differs, or null. */
  public @Nullable String findOtherOption(TableDefinition other) {
    if (!definition.collation().equals(other.collation())) {
      return "the collation";
    } else if (!definition.comment().equals(ShownLabels.formatLabel(other.comment()))) {
      return "the comment";
    }
    return SqlText.formatEngine(definition).equals(SqlText.formatEngine(other))
        ? null
        : "the engine";
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TableText text && sql.equals(text.sql);
  }

  @Override
  public int hashCode() {
    return sql.hashCode();
  }

  private static @Nullable Object findStructure(String name, TableDefinition table) {
    Column column = DefinitionParts.findColumn(table, name);
    IndexDefinition index = DefinitionParts.findIndex(table, name);
    if (column != null) {
      return ShownLabels.formatLabel(column.type().toSql()) + " " + column.type().collation();
    }
    return index == null
        ? null
        : index.parts().stream()
            .map(part -> table.findColumnById(part.columnId()))
            .map(keyColumn -> keyColumn == null ? "" : keyColumn.name())
            .toList();
  }

  private static List<String> listColumnNames(TableDefinition table) {
    return table.columns().stream().map(Column::name).toList();
  }

  private static String readPartName(TokenCursor cursor) {
    cursor.acceptAny("UNIQUE", "FULLTEXT", "SPATIAL");
    if (cursor.accept("PRIMARY", "KEY")) {
      return "index " + IndexDefinition.PRIMARY_NAME;
    } else if (cursor.accept("KEY")) {
      return "index " + cursor.readIdentifier();
    } else if (cursor.accept("CONSTRAINT")) {
      String name = cursor.readIdentifier();
      return DefinitionParts.formatName(
          new Constraint(
              name,
              cursor.isAt("FOREIGN") ? Constraint.Kind.FOREIGN_KEY : Constraint.Kind.CHECK,
              ""));
    }
    return "column " + cursor.readIdentifier();
  }

  private static String readStorageOptions(TokenCursor cursor) {
    List<Token> tokens = new ArrayList<>();
    while (!cursor.isAtEnd()) {
      if (cursor.accept("DEFAULT", "CHARSET")
          || cursor.acceptAny("COLLATE", "ENGINE", "AUTO_INCREMENT", "COMMENT")) {
        cursor.accept("=");
        cursor.readToken();
      } else {
        tokens.addAll(cursor.readTerm());
      }
    }
    return cursor.formatTokens(tokens);
  }
}
