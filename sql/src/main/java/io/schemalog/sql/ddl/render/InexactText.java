package io.schemalog.sql.ddl.render;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.syntax.ShownLabels;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import io.schemalog.sql.parser.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds recorded text that may differ from MySQL's own definition, and so must not be written into
 * MySQL. {@code SHOW CREATE TABLE} has "?" for what utf8mb3 lacks, and release 0.4.0 recorded some
 * expressions in a form that means something else.
 */
public final class InexactText {
  /** Words after which a quoted identifier is no column. */
  private static final List<String> NAME_KEYWORDS =
      List.of("COLLATE", "USING", "CHARSET", "SET", "{");

  private InexactText() {}

  /**
   * Returns why DDL from {@code from} to {@code to} may not give MySQL the meant definition, or
   * null.
   *
   * @param from null if the DDL creates the table
   */
  public static @Nullable String findProblem(@Nullable TableDefinition from, TableDefinition to) {
    if (from != null && StoredExpression.isRewrittenByCharset(from, to)) {
      return "MySQL rewrites expressions for a default character set of ucs2, utf16, utf32, sjis or swe7";
    }
    List<String> expressions = new ArrayList<>(StoredExpression.listSql(to));
    expressions.removeAll(from == null ? List.of() : StoredExpression.listSql(from));
    for (Column column :
        from == null ? to.columns() : AlterClauses.listRedefinedColumns(from, to)) {
      if (ShownLabels.mayBeLossy(column.type())) {
        return "a \"?\" in a label of column %s may stand for a character that MySQL does not show"
            .formatted(column.name());
      }
      if (from != null && convertsConstants(from, to, column)) {
        return "MySQL has converted the constants of an expression to the current type of column "
            + column.name();
      }
      expressions.addAll(StoredExpression.listSql(column));
    }
    for (String sql : expressions) {
      List<Token> tokens = StoredExpression.parse("(" + sql + ")").tokens();
      for (int index = 1; index + 1 < tokens.size(); index++) {
        String problem =
            findProblem(tokens.get(index - 1), tokens.get(index), tokens.get(index + 1), to);
        if (problem != null) {
          return "in the recorded expression " + sql + ", " + problem;
        }
      }
    }
    return null;
  }

  private static @Nullable String findProblem(
      Token previous, Token token, Token next, TableDefinition table) {
    if (token.matches("|") && next.matches("|")) {
      return "|| may be OR or a concatenation";
    } else if (token.matches("&") && next.matches("&")) {
      return "release 0.4.0 may have regrouped the operands of &&";
    } else if (next.kind() == Token.Kind.STRING
        && token.value().startsWith("_")
        && NAME_KEYWORDS.stream().anyMatch(previous::matches)) {
      return "the name " + next.value() + " is recorded as a literal";
    } else if (token.kind() == Token.Kind.STRING && mayBeLossy(previous.value(), token.value())) {
      return "\"?\" may stand for a character that MySQL does not show";
    } else if (token.kind() == Token.Kind.QUOTED_IDENTIFIER
        && !next.matches("(")
        && NAME_KEYWORDS.stream().noneMatch(previous::matches)
        && table.findColumn(token.value()) == null) {
      return token.value() + " is not a column";
    }
    return null;
  }

  /**
   * An expression that stays keeps {@code n <> 1977} for {@code n <> 77} once {@code n} is no
   * longer a YEAR, and {@code CONCAT(n, _latin1'x')} once it is no longer text.
   */
  private static boolean convertsConstants(
      TableDefinition from, TableDefinition to, Column column) {
    Column old = from.findColumnById(column.id());
    if (old == null) {
      return false;
    }
    Set<Token.Kind> kinds = listConvertedKinds(old.type(), column.type());
    return StoredExpression.listSql(to).stream()
        .filter(StoredExpression.listSql(from)::contains)
        .map(StoredExpression::parse)
        .anyMatch(expression ->
            expression.listColumns(to).contains(column)
                && expression.tokens().stream().map(Token::kind).anyMatch(kinds::contains));
  }

  /** Returns the operands that a column of type {@code from} has permanently converted. */
  private static Set<Token.Kind> listConvertedKinds(ColumnType from, ColumnType to) {
    Collation collation = from.collation();
    Collation target = to.collation();
    if (collation == null) {
      return switch (from.family()) {
        case YEAR, DATE, TIME, DATETIME ->
            from.family() == to.family() ? Set.of() : Set.of(Token.Kind.NUMBER, Token.Kind.STRING);
        default -> Set.of();
      };
    } else if (collation.charset().equals(target == null ? "utf8mb4" : target.charset())) {
      return Set.of();
    }
    return StoredExpression.forcesConversion(collation)
        ? Set.of(Token.Kind.values())
        : target == null ? Set.of(Token.Kind.STRING) : Set.of();
  }

  /** MySQL shows "?" for each byte of a literal that is not part of a utf8mb3 character. */
  private static boolean mayBeLossy(String introducer, String text) {
    return switch (introducer) {
      case "_ascii", "_utf8", "_utf8mb3" -> false;
      case "_utf8mb4" -> text.contains("????");
      default -> text.contains("?");
    };
  }
}
