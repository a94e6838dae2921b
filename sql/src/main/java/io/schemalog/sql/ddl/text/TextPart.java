package io.schemalog.sql.ddl.text;

import static io.schemalog.sql.ddl.render.SqlText.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.render.AlterClauses;
import io.schemalog.sql.ddl.render.DefinitionParts;
import io.schemalog.sql.ddl.render.SqlText;
import io.schemalog.sql.parser.Token;
import io.schemalog.sql.parser.TokenCursor;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The line of {@code table} that defines one column, index or constraint.
 *
 * @param name as {@link DefinitionParts} has it
 */
public record TextPart(TableText table, String name, String sql) {
  /**
   * Returns whether the two lines define the same, whatever their columns and tables are named, and
   * whether or not an index is visible. Equal parts can have different lines: MySQL shows a
   * character set once a statement has named it, and converts some literals in any later ALTER.
   */
  public boolean hasSameContent(TextPart other) {
    return equals(other) || listContent().equals(other.listContent());
  }

  /** Returns the SQL of the expressions in this line, with MySQL's literals. */
  public List<String> listExpressions() {
    return DefinitionParts.listExpressions(table.getDefinition(), name);
  }

  /** Returns this column's line for a column {@code newName} in a table of {@code collation}. */
  String formatColumn(String newName, Collation collation) {
    TokenCursor cursor = new TokenCursor(sql);
    int typeStart = cursor.readToken().end();
    Token typeEnd = cursor.readToken();
    if (cursor.isAt("(")) {
      typeEnd = cursor.readTerm().getLast();
    }
    Collation own =
        requireNonNull(table.getDefinition().findColumn(getOwnName())).type().collation();
    if (own == null || cursor.isAt("CHARACTER", "SET")) {
      return quoteIdentifier(newName) + sql.substring(typeStart);
    }
    // The column has inherited its collation, and does so again if the table still has it.
    int attributesStart = (cursor.accept("COLLATE") ? cursor.readToken() : typeEnd).end();
    return quoteIdentifier(newName)
        + sql.substring(typeStart, typeEnd.end())
        + (own.equals(collation)
            ? ""
            : " CHARACTER SET " + own.charset() + " COLLATE " + own.name())
        + sql.substring(attributesStart);
  }

  /** Returns this index's line with the names that its columns have in {@code target}. */
  String formatIndex(IndexDefinition index, TableDefinition target) {
    Iterator<Column> columns =
        index.parts().stream()
            .flatMap(part -> Stream.ofNullable(target.findColumnById(part.columnId())))
            .iterator();
    StringBuilder text = new StringBuilder();
    TokenCursor cursor = new TokenCursor(sql);
    int offset = 0;
    for (int depth = 0; !cursor.isAtEnd(); ) {
      Token token = cursor.readToken();
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
      if (depth == 1 && token.kind() == Token.Kind.QUOTED_IDENTIFIER) {
        text.append(sql, offset, token.start()).append(quoteIdentifier(columns.next().name()));
        offset = token.end();
      }
    }
    return text + sql.substring(offset);
  }

  String formatConstraint(String newName) {
    return "CONSTRAINT "
        + quoteIdentifier(newName)
        + sql.substring(new TokenCursor(sql).peekToken(1).end());
  }

  private String getOwnName() {
    return name.replaceFirst("^(foreign key|\\w+) ", "");
  }

  /** Returns what the parser reads from the line, and its words outside parentheses. */
  private List<Object> listContent() {
    TableDefinition parsed = table.getNormalizedDefinition();
    Column column = DefinitionParts.findColumn(parsed, name);
    IndexDefinition index = DefinitionParts.findIndex(parsed, name);
    List<Object> content = new ArrayList<>(listClauses(column != null));
    if (column != null) {
      content.add(
          SqlText.formatColumnAttributes(
              AlterClauses.withExactDefault(column), Collation.SERVER_DEFAULT));
    } else if (index != null) {
      content.add(index.kind());
      index
          .parts()
          .forEach(part ->
              content.add(
                  new IndexDefinition.KeyPart(
                      0, part.prefixLength(), part.descending(), part.expression())));
    } else {
      parsed.constraints().stream()
          .filter(check -> check.kind() == Constraint.Kind.CHECK)
          .filter(check -> check.name().equals(getOwnName()))
          .forEach(check -> content.add(check.sql()));
    }
    return content;
  }

  /** Returns the tokens after a column's name, or after the last list of another part. */
  private List<String> listClauses(boolean isColumn) {
    TokenCursor cursor = new TokenCursor(sql);
    cursor.readToken();
    List<String> clauses = new ArrayList<>();
    while (!cursor.isAtEnd()) {
      if (cursor.accept("CHARACTER", "SET") || cursor.accept("COLLATE")) {
        cursor.readToken();
      } else if (!cursor.accept("INVISIBLE") && !cursor.accept("DEFAULT", "NULL")) {
        List<Token> term = cursor.readTerm();
        if (term.size() == 1) {
          clauses.add(term.getFirst().value());
        } else if (!isColumn) {
          clauses.clear();
        }
      }
    }
    return clauses;
  }
}
