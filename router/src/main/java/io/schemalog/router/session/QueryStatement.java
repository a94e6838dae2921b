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
import org.jspecify.annotations.Nullable;

/** A prepared query, with the collation and the database that its session had at the prepare. */
record QueryStatement(
    SessionContext context,
    PreparedQuery query,
    int textLength,
    Collation collation,
    Target defaultTarget)
    implements SessionHandler.Statement {
  QueryStatement {
    String table = query.tableName();
    query = query.withDefinitions(() -> context.getRouter().listDefinitions(table, defaultTarget));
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
