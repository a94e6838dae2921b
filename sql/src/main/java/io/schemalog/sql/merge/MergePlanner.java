package io.schemalog.sql.merge;

import static io.schemalog.sql.routing.SpreadQuery.createRefusal;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.ColumnConflict;
import io.schemalog.catalog.identity.ColumnCorrespondence;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.sql.dml.DmlParser;
import io.schemalog.sql.dml.DmlStatement;
import io.schemalog.sql.dml.DmlStatement.Feature;
import io.schemalog.sql.dml.Expression;
import io.schemalog.sql.dml.Query;
import io.schemalog.sql.dml.SyntaxDetails;
import io.schemalog.sql.routing.SpreadQuery;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Plans one query for several shards, under any versions of its tables. Not thread-safe. */
public final class MergePlanner {
  private static final int MAX_CACHED_PLAN_COUNT = 8;

  /** {@code keyLabels} are those of each key that is ordered by its labels. */
  private record Planned(MergePlan plan, List<List<String>> keyLabels) {}

  private final SyntaxDetails details = new SyntaxDetails();
  private final Query query;
  private final SourceText text;
  private final boolean wrapsUnion;
  private final boolean usesStatementTime;
  private final String database;
  private final Placement placement;
  private final Map<Map<String, TableDefinition>, Planned> plans = new HashMap<>();

  /**
   * Creates the planner of the query {@code statement}.
   *
   * @param encoded its text as the client has sent it
   * @throws SqlException 9006 if it cannot be merged
   */
  public MergePlanner(
      DmlStatement statement, byte[] encoded, String database, Placement placement) {
    if (statement.hasFeature(Feature.ROLLUP)) {
      throw createRefusal("WITH ROLLUP");
    } else if (statement.hasFeature(Feature.CALC_FOUND_ROWS)) {
      throw createRefusal("SQL_CALC_FOUND_ROWS");
    } else if (statement.hasFeature(Feature.INTO)) {
      throw createRefusal("SELECT ... INTO");
    }
    Query written = (Query) DmlParser.parseAgain(statement, details);
    SourceText writtenText = new SourceText(statement.source(), encoded);
    UnionWrapper union = UnionWrapper.create(written, details, statement.source(), writtenText);
    this.query = union == null ? written : (Query) DmlParser.parseAgain(union.statement(), details);
    this.text =
        union == null ? writtenText : new SourceText(union.statement().source(), union.encoded());
    this.wrapsUnion = union != null;
    this.usesStatementTime = text.usesStatementTime();
    this.database = database;
    this.placement = placement;
    if (statement.hasFeature(Feature.USER_VARIABLE) && statement.source().sql().contains(":=")) {
      throw createRefusal("an assignment of a user variable");
    }
  }

  /** Returns the plan for one definition of each table, or throws error 9006. */
  public MergePlan getPlan(Map<String, TableDefinition> definitions) {
    return findOrCreatePlan(definitions).plan;
  }

  /**
   * Throws error 9001 unless the rows of shards with each of {@code actual} can be merged by the
   * plan for {@code planned}.
   */
  public void checkVersions(
      Map<String, TableDefinition> planned, Collection<Map<String, TableDefinition>> actual) {
    for (Map<String, TableDefinition> first : actual) {
      Planned firstPlan = findOrCreatePlan(planned);
      if (!first.equals(planned)) {
        firstPlan = replan(first);
        if (!firstPlan.plan.equals(getPlan(planned))) {
          throw createMismatch("they sort or group by other columns, types or collations");
        }
      }
      for (Map<String, TableDefinition> second : actual) {
        if (!first.equals(second)) {
          first.forEach((table, definition) ->
              checkColumns(definition, second.getOrDefault(table, definition)));
          checkLabels(firstPlan.keyLabels, replan(second).keyLabels);
        }
      }
    }
  }

  /** Returns whether the query may name a column that only some of {@code versions} have. */
  public boolean namesChangingColumn(List<TableDefinition> versions) {
    return text.namesChangingColumn(versions);
  }

  /** Returns whether shards run the query as a derived table, whose column names must differ. */
  public boolean wrapsUnion() {
    return wrapsUnion;
  }

  /** Returns whether the query may use the time at which it starts, as {@code NOW()} does. */
  public boolean usesStatementTime() {
    return usesStatementTime;
  }

  /** Returns error 9001 for shards that have {@code difference}. */
  public static SqlException createMismatch(String difference) {
    return new SqlException(
        SqlError.SCHEMA_MISMATCH,
        "The shards differ: " + difference + "; retry when the change has reached all of them");
  }

  static Sql copyLocking(SourceText text, SyntaxDetails.QueryClauses clauses) {
    SyntaxDetails.Span locking = clauses.locking();
    return locking == null ? Sql.of("") : Sql.concatenate(" ", text.copy(locking));
  }

  private Planned replan(Map<String, TableDefinition> definitions) {
    try {
      return findOrCreatePlan(definitions);
    } catch (SqlException refusal) {
      throw createMismatch("on some, " + refusal.getMessage());
    }
  }

  private void checkColumns(TableDefinition first, TableDefinition second) {
    List<ColumnConflict> conflicts = ColumnCorrespondence.between(first, second).getConflicts();
    for (ColumnConflict conflict : conflicts) {
      Column column = conflict.column();
      if (text.hasWildcard() || text.listWords().contains(column.name().toLowerCase(Locale.ROOT))) {
        throw createMismatch(conflict.describe());
      }
    }
  }

  /** Appended labels leave the numbers of the others. */
  private static void checkLabels(List<List<String>> first, List<List<String>> second) {
    for (int index = 0; index < Math.min(first.size(), second.size()); index++) {
      int count = Math.min(first.get(index).size(), second.get(index).size());
      if (!first.get(index).subList(0, count).equals(second.get(index).subList(0, count))) {
        throw createMismatch("they number the labels " + first.get(index) + " differently");
      }
    }
  }

  private Planned findOrCreatePlan(Map<String, TableDefinition> definitions) {
    if (plans.size() > MAX_CACHED_PLAN_COUNT) {
      plans.clear();
    }
    return plans.computeIfAbsent(definitions, this::createPlan);
  }

  private Planned createPlan(Map<String, TableDefinition> definitions) {
    try {
      return createPlan(query, 0, definitions);
    } catch (SqlException refusal) {
      SummarizedQuery summarized = SummarizedQuery.find(query, details, text);
      if (summarized == null) {
        throw refusal;
      }
      int start = details.getClauses(summarized.inner()).body().start();
      Planned inner = createPlan(summarized.inner(), start, definitions);
      return new Planned(inner.plan.withSummary(summarized.summary()), inner.keyLabels);
    }
  }

  private Planned createPlan(Query query, int start, Map<String, TableDefinition> definitions) {
    SpreadQuery spread = SpreadQuery.analyze(query, details, database, placement, definitions::get);
    if (query.terms().size() == 1 && query.terms().getFirst() instanceof Query.Select select) {
      SyntaxDetails.SelectClauses clauses = details.findClauses(select);
      if (clauses != null) {
        SelectPlanner planner =
            new SelectPlanner(new BlockTerms(select, details, text, spread), query, clauses, start);
        return new Planned(planner.createPlan(), planner.keyLabels);
      }
    }
    if (query.orderBy().stream().anyMatch(key -> !key.equals(new Expression.Literal(null)))) {
      throw createRefusal("ORDER BY after TABLE or parentheses");
    }
    SyntaxDetails.QueryClauses clauses = details.getClauses(query);
    if (query.terms().size() == 1
        && query.terms().getFirst() instanceof Query.Nested(Query nested)
        && (!nested.orderBy().isEmpty() || nested.terms().getFirst() instanceof Query.Nested)) {
      throw createRefusal("ORDER BY inside parentheses");
    }
    return new Planned(
        new MergePlan(
            text.copy(start, clauses.body().end()),
            copyLocking(text, clauses),
            0,
            List.of(),
            null,
            null,
            List.of(),
            List.of(),
            clauses.offset(),
            clauses.count(),
            false,
            null),
        List.of());
  }
}
