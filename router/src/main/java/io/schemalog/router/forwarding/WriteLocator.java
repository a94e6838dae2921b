package io.schemalog.router.forwarding;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.plan.PlanKind;
import io.schemalog.sql.merge.Sql;
import io.schemalog.sql.merge.WritePlanner;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The plan for finding the one shard of a write that the placement cannot confine, in the
 * transaction mode {@code single}. See journal/writes-by-primary-key.md.
 *
 * @param query has a row on each shard where the write may match one
 * @param versions the definitions for which {@code plan} was made
 */
public record WriteLocator(
    WritePlanner planner,
    WritePlanner.Plan plan,
    Sql query,
    Map<String, TableDefinition> versions) {
  /** The statement is parsed again on the event loop. */
  private static final int MAX_STATEMENT_LENGTH = 64 << 10;

  /** Returns null unless the rows of {@code sql}, whose text is {@code text}, can be located. */
  public static @Nullable WriteLocator find(
      PlacementRouter placement,
      ForwardedSql sql,
      byte[] text,
      @Nullable Object[] arguments,
      PlacementRouter.Route route) {
    if ((sql.getKind() != PlanKind.UPDATE && sql.getKind() != PlanKind.DELETE)
        || !sql.getStatement().isWrite()
        || sql.getTables().size() != 1
        || text.length > MAX_STATEMENT_LENGTH) {
      return null;
    }
    Map<String, TableDefinition> versions =
        Map.of(sql.getTables().getFirst(), route.definitions().getFirst().getFirst());
    WritePlanner planner = placement.createWritePlanner(sql, text, arguments, route);
    Sql query = planner.createLocatingQuery(versions);
    return query == null
        ? null
        : new WriteLocator(planner, planner.createPlan(versions), query, versions);
  }
}
