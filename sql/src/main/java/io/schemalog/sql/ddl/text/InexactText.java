package io.schemalog.sql.ddl.text;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.IndexDefinition.KeyPart;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.render.DefinitionParts;
import io.schemalog.sql.ddl.syntax.ShownLabels;
import io.schemalog.sql.ddl.syntax.StoredExpression;
import io.schemalog.sql.parser.Token;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * {@code SHOW CREATE TABLE} has "?" for what utf8mb3 lacks. Such a line defines something else,
 * which MySQL shows in the same way, so no comparison of texts can find the error.
 */
public final class InexactText {
  private InexactText() {}

  public static boolean isInexact(TableDefinition table) {
    return DefinitionParts.listNames(table).stream()
        .anyMatch(part -> findProblem(table, part) != null);
  }

  /** Returns {@code shown} with the labels and expressions that only {@code recorded} has whole. */
  public static TableDefinition addCharacters(TableDefinition shown, TableDefinition recorded) {
    Predicate<String> isKnown =
        part ->
            findProblem(shown, part) != null
                && DefinitionParts.listNames(recorded).contains(part)
                && findProblem(recorded, part) == null;
    List<Column> columns = new ArrayList<>(shown.columns());
    columns.replaceAll(column -> {
      Column exact = recorded.findColumn(column.name());
      return exact != null && isKnown.test("column " + column.name())
          ? addCharacters(column, exact)
          : column;
    });
    List<Constraint> constraints = new ArrayList<>(shown.constraints());
    for (Constraint exact : recorded.constraints()) {
      String part = DefinitionParts.formatName(exact);
      constraints.replaceAll(check ->
          DefinitionParts.formatName(check).equals(part) && isKnown.test(part) ? exact : check);
    }
    List<IndexDefinition> indexes = new ArrayList<>(shown.indexes());
    indexes.replaceAll(index -> {
      String part = "index " + index.name();
      Iterator<String> exact = DefinitionParts.listExpressions(recorded, part).iterator();
      return !isKnown.test(part)
          ? index
          : index.withParts(
              index.parts().stream()
                  .map(key ->
                      key.expression() != null && exact.hasNext()
                          ? new KeyPart(0, 0, key.descending(), exact.next())
                          : key)
                  .toList());
    });
    return shown.withColumns(columns).withIndexes(indexes).withConstraints(constraints);
  }

  private static Column addCharacters(Column shown, Column exact) {
    Column column = shown;
    if (ShownLabels.formatLabel(exact.type().toSql())
        .equals(ShownLabels.formatLabel(shown.type().toSql()))) {
      column = column.withType(shown.type().withLabels(exact.type().labels()));
    }
    if (shown.generation() != null && exact.generation() != null) {
      column = column.withGeneration(exact.generation());
    } else if (!StoredExpression.listSql(shown).isEmpty()
        && !StoredExpression.listSql(exact).isEmpty()) {
      column = column.withDefault(exact.defaultValue());
    }
    return column;
  }

  /** Returns why the SQL of {@code part} of {@code table} may lack a character, or null. */
  static @Nullable String findProblem(TableDefinition table, String part) {
    Column column = DefinitionParts.findColumn(table, part);
    if (column != null && ShownLabels.mayBeLossy(column.type())) {
      return "a \"?\" in a label of %s may stand for a character that MySQL does not show"
          .formatted(part);
    }
    for (String sql : DefinitionParts.listExpressions(table, part)) {
      List<Token> tokens = StoredExpression.parse("(" + sql + ")").tokens();
      for (int index = 1; index < tokens.size(); index++) {
        Token token = tokens.get(index);
        if (token.kind() == Token.Kind.STRING
            && mayBeLossy(tokens.get(index - 1).value(), token.value())) {
          return "in the expression %s, \"?\" may stand for a character that MySQL does not show"
              .formatted(sql);
        }
      }
    }
    return null;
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
