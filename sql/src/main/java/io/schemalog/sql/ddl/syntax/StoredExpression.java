package io.schemalog.sql.ddl.syntax;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnDefault;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind.Family;
import io.schemalog.sql.parser.ReservedWords;
import io.schemalog.sql.parser.SqlLexer;
import io.schemalog.sql.parser.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The tokens of the SQL that a definition has for a generated column, default, key part or check.
 */
public record StoredExpression(List<Token> tokens) {
  private static final Pattern NUMERIC_SYNTAX =
      Pattern.compile(
          "(?i)[-+*/%<>=!(),]+|AND|OR|XOR|NOT|IS|NULL|TRUE|FALSE|BETWEEN|IN|DIV|MOD|CHECK|ENFORCED|GENERATED|ALWAYS|AS|VIRTUAL|STORED");
  private static final Set<Family> NUMERIC_FAMILIES =
      Set.of(Family.INTEGER, Family.DECIMAL, Family.FLOAT, Family.DOUBLE);

  public static StoredExpression parse(String sql) {
    return new StoredExpression(
        Stream.generate(new SqlLexer(sql)::readToken)
            .takeWhile(token -> token.kind() != Token.Kind.END)
            .toList());
  }

  /** Returns the SQL of each expression of {@code table}. */
  public static List<String> listSql(TableDefinition table) {
    List<String> texts = new ArrayList<>();
    table.columns().forEach(column -> texts.addAll(listSql(column)));
    table.indexes().stream()
        .flatMap(index -> index.parts().stream())
        .flatMap(part -> Stream.ofNullable(part.expression()))
        .forEach(texts::add);
    table.constraints().stream()
        .filter(constraint -> constraint.kind() == Constraint.Kind.CHECK)
        .forEach(check -> texts.add(check.sql()));
    return texts;
  }

  /** Returns the SQL of the generation or default expression of {@code column}, if it has one. */
  public static List<String> listSql(Column column) {
    String generation = column.generation();
    return column.defaultValue() instanceof ColumnDefault.Expression expression
        ? List.of(ExpressionText.toSql(expression.sql()))
        : generation == null ? List.of() : List.of(generation);
  }

  /**
   * Returns whether the tables share an expression that is not purely numeric, and only one has a
   * default character set that is no superset of ASCII. MySQL converts the numbers in string
   * functions to such a character set, and keeps that conversion in the expression.
   */
  public static boolean isRewrittenByCharset(TableDefinition from, TableDefinition to) {
    return !from.collation().charset().equals(to.collation().charset())
        && Stream.of(from, to).anyMatch(table -> forcesConversion(table.collation()))
        && listSql(from).stream()
            .filter(listSql(to)::contains)
            .map(StoredExpression::parse)
            .anyMatch(expression -> !expression.isNumeric(from) || !expression.isNumeric(to));
  }

  /**
   * Returns whether this has only numbers, numeric columns of {@code table} and their operators.
   */
  private boolean isNumeric(TableDefinition table) {
    return tokens.stream()
        .allMatch(token ->
            switch (token.kind()) {
              case NUMBER -> true;
              case WORD, SYMBOL -> NUMERIC_SYNTAX.matcher(token.value()).matches();
              case QUOTED_IDENTIFIER ->
                  Stream.ofNullable(table.findColumn(token.value()))
                      .anyMatch(column -> NUMERIC_FAMILIES.contains(column.type().family()));
              default -> false;
            });
  }

  /** Returns the expression of a {@code GENERATED ALWAYS AS} clause, in its parentheses. */
  public static String getGeneratedSql(String generation) {
    return generation.substring(generation.indexOf('('), generation.lastIndexOf(')') + 1);
  }

  /** MySQL wraps other operands in CONVERT for a character set that is no superset of ASCII. */
  private static boolean forcesConversion(Collation collation) {
    return collation.charset().matches("ucs2|utf16.*|utf32|sjis|swe7");
  }

  /** Returns the columns that the expression may read. Release 0.4.0 left some names unquoted. */
  public List<Column> listColumns(TableDefinition table) {
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      Column column =
          token.kind() == Token.Kind.QUOTED_IDENTIFIER
                  || (token.kind() == Token.Kind.WORD && !isCall(index))
              ? table.findColumn(token.value())
              : null;
      if (column != null) {
        columns.add(column);
      }
    }
    return columns;
  }

  /** Returns the names, in lower case, of the called functions that are not reserved words. */
  public List<String> listFunctions() {
    return IntStream.range(0, tokens.size())
        .filter(this::isCall)
        .mapToObj(index -> tokens.get(index).value().toLowerCase(Locale.ROOT))
        .filter(name -> !ReservedWords.isReserved(name))
        .toList();
  }

  /** Returns whether the expression has the keyword or one-character symbol {@code operator}. */
  public boolean hasOperator(String operator) {
    return tokens.stream().anyMatch(token -> token.matches(operator));
  }

  private boolean isCall(int index) {
    return tokens.get(index).kind() == Token.Kind.WORD
        && index + 1 < tokens.size()
        && tokens.get(index + 1).matches("(");
  }
}
