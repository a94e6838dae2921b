package io.schemalog.router.session;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.server.ResultLayout;
import io.schemalog.mysql.server.SessionHandler;
import io.schemalog.router.routing.Target;
import io.schemalog.sql.query.PlanCache;
import io.schemalog.sql.query.PreparedQuery;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.QueryPlan;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A prepared query, with the collation and the database that its session had at the prepare. The
 * connections of a loop share equal statements, which count once against the router's memory.
 */
final class QueryStatement implements SessionHandler.Statement {
  private final SessionContext context;

  /** Identifies the text, for as long as a statement refers to it. */
  private final PreparedQuery parsed;

  private final PreparedQuery query;
  private final int textLength;
  private final Collation collation;
  private final Target defaultTarget;

  QueryStatement(
      SessionContext context,
      PreparedQuery parsed,
      int textLength,
      Collation collation,
      Target defaultTarget) {
    this.context = context;
    this.parsed = parsed;
    this.query =
        parsed.withDefinitions(
            () -> context.getRouter().listDefinitions(parsed.tableName(), defaultTarget));
    this.textLength = textLength;
    this.collation = collation;
    this.defaultTarget = defaultTarget;
  }

  PreparedQuery getQuery() {
    return query;
  }

  Collation getCollation() {
    return collation;
  }

  Target getDefaultTarget() {
    return defaultTarget;
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof QueryStatement other
        && context.equals(other.context)
        && parsed.equals(other.parsed)
        && collation.equals(other.collation)
        && defaultTarget.equals(other.defaultTarget);
  }

  @Override
  public int hashCode() {
    return Objects.hash(parsed, collation, defaultTarget);
  }

  @Override
  public long estimateParsedBytes() {
    return (long) PlanCache.BYTES_PER_TEXT_BYTE * textLength;
  }

  @Override
  public int getParameterCount() {
    return query.parameterCount();
  }

  /** Predicts nothing while the shards would name the columns differently. */
  @Override
  public @Nullable ResultLayout predictColumns() {
    Query bound;
    try {
      bound = query.bind(new Object[query.parameterCount()]);
    } catch (SqlException e) {
      // Only an INSERT evaluates its arguments when they are bound, and it has no columns.
      return null;
    }
    ResultLayout predicted = null;
    Target target = defaultTarget.resolve(query.databaseName(), context.getSettings());
    for (QueryPlan plan : context.getRouter().listPlans(bound, target)) {
      ResultLayout layout = SessionContext.getLayout(plan);
      if (layout.getNames().isEmpty()
          || (predicted != null && !predicted.getNames().equals(layout.getNames()))) {
        return null;
      }
      predicted = layout;
    }
    return predicted;
  }

  @Override
  public BitSet findUnsignedParameters() {
    BitSet parameters = new BitSet();
    for (TableDefinition definition :
        context.getRouter().listDefinitions(query.tableName(), defaultTarget)) {
      parameters.or(query.findUnsignedParameters(definition));
    }
    return parameters;
  }

  @Override
  public BitSet findFractionalParameters() {
    return query.findFractionalParameters();
  }
}
