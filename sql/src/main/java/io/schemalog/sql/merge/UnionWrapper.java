package io.schemalog.sql.merge;

import static io.schemalog.sql.routing.SpreadQuery.createRefusal;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.schemalog.sql.dml.DmlParser;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Query;
import io.schemalog.sql.dml.SyntaxDetails;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A union as the derived table of a block that has its {@code ORDER BY} and removes its duplicates,
 * which is then merged as any other block.
 */
record UnionWrapper(DmlStatement statement, byte[] encoded) {
  /** Returns null unless {@code query} is a union whose rows cannot simply be concatenated. */
  static @Nullable UnionWrapper create(
      Query query, SyntaxDetails details, DmlStatement.Source source, SourceText text) {
    SyntaxDetails.QueryClauses clauses = details.getClauses(query);
    boolean isDistinct = clauses.isUnionDistinct();
    if (query.terms().size() == 1
        || !(isDistinct || (clauses.isUnionAll() && !query.orderBy().isEmpty()))
        || clauses.locking() != null
        || source.sql().contains("/*!")) {
      return null;
    }
    String prefix = "SELECT " + formatSelectList(query, isDistinct) + " FROM (";
    String suffix = ") AS " + MergePlan.HIDDEN_PREFIX + "union ";
    String sql = source.sql();
    int end = clauses.body().end();
    return new UnionWrapper(
        requireNonNull(
            DmlParser.parse(
                prefix + sql.substring(0, end) + suffix + sql.substring(end),
                source.dialect(),
                source.foldsTableNames())),
        Sql.concatenate(prefix, text.copy(0, end), suffix, text.copy(end, sql.length()))
            .text()
            .getBytes(ISO_8859_1));
  }

  private static String formatSelectList(Query query, boolean isDistinct) {
    Query.Term first = query.terms().getFirst();
    if (first instanceof Query.Nested(Query nested)) {
      return formatSelectList(nested, isDistinct);
    } else if (!(first instanceof Query.Select)) {
      throw createRefusal("a UNION of VALUES");
    }
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    StringJoiner list = new StringJoiner(", ");
    for (Query.Item item : ((Query.Select) first).items()) {
      String name =
          item.alias() == null && item.value() instanceof Expression.ColumnReference column
              ? column.name()
              : item.alias();
      if (name != null && !names.add(name)) {
        throw createRefusal("a UNION with two columns named '" + name + "'");
      } else if (isDistinct && (name == null || !name.matches("[ -_a-~]+"))) {
        throw createRefusal("a UNION with * or an expression without an alias in its first block");
      }
      list.add("`" + name + "`");
    }
    return isDistinct ? "DISTINCT " + list : "*";
  }
}
