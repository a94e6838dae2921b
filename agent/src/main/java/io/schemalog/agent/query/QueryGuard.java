package io.schemalog.agent.query;

import io.schemalog.agent.fault.FaultHooks;
import io.schemalog.catalog.TableVersion;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import org.jspecify.annotations.Nullable;

/**
 * Checks a planned table against the schema history. The caller executes in the same event as the
 * check, or on a snapshot taken in it.
 */
public final class QueryGuard {
  private QueryGuard() {}

  /**
   * Returns the refusal that says who is behind, or null if the statement may run.
   *
   * @param version the server's current version of the table, or null if it has none
   * @param schemaIndex the last schema change that the server has applied
   */
  public static @Nullable QueryResponse findRefusal(
      QueryRequest.Execute request,
      PlannedTable planned,
      @Nullable TableVersion version,
      long schemaIndex) {
    if (FaultHooks.INSTANCE.skipsQueryGuard() && version != null) {
      return null;
    }
    long correlationId = request.correlationId();
    if (schemaIndex < planned.minimumSchemaIndex()) {
      // The name may still belong to the table that was replaced.
      return new QueryResponse.ServerBehind(correlationId, schemaIndex, null);
    }
    if (version == null) {
      return schemaIndex > request.viewSchemaIndex()
          ? new QueryResponse.RouterBehind(correlationId, schemaIndex)
          : new QueryResponse.ServerBehind(correlationId, schemaIndex, null);
    }
    if (version.index() > request.viewSchemaIndex()) {
      // Even with an equal fingerprint: the router must learn of a change before its effects.
      return new QueryResponse.RouterBehind(correlationId, version.index());
    }
    return version.fingerprint().equals(planned.fingerprint())
        ? null
        : new QueryResponse.ServerBehind(correlationId, schemaIndex, version.fingerprint());
  }
}
