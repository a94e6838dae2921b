package io.schemalog.router.routing.standin;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.router.routing.shard.RoutingContext;
import io.schemalog.sql.query.OperandWidening;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.Route;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Routes, plans and encodes a large query on the worker thread. The query retains the results, so
 * the event loop then finds them computed, unless a definition has changed meanwhile.
 *
 * @param routedWith the definition that will choose the shards, or null if the target does
 * @param definitions the table's distinct definitions on the target's shards
 */
record QueryPreparation(
    RoutingContext context,
    Query query,
    boolean countFoundRows,
    @Nullable TableDefinition routedWith,
    List<TableDefinition> definitions)
    implements Runnable {
  @Override
  public void run() {
    try {
      boolean partial = false;
      if (routedWith != null
          && query.route(routedWith, context.settings().shardCount())
              instanceof Route.ManyShards many) {
        partial = !query.getKind().isWrite();
        many.parts().forEach(part -> part.query().encodeParameters(countFoundRows));
      } else {
        query.encodeParameters(countFoundRows);
      }
      for (TableDefinition definition : definitions) {
        var _ =
            partial
                ? context
                    .plans()
                    .getPartialPlan(
                        query, definition, OperandWidening.find(query, definition, definitions))
                : context.plans().getPlan(query, definition);
      }
    } catch (SqlException _) {
      // The event loop gets the same error, and reports it once it has confirmed its view.
    }
  }
}
