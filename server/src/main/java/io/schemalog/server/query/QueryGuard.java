package io.schemalog.server.query;

import io.schemalog.agent.fault.FaultHooks;
import io.schemalog.catalog.TableVersion;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import org.jspecify.annotations.Nullable;

/**
 * Lets a statement run only on the structure that it was planned against. The caller executes in
 * the same event as the check, or on a snapshot taken in it.
 */
final class QueryGuard {
  private QueryGuard() {}

  /**
   * Returns the refusal that says who is behind, or null if the statement may run.
   *
   * @param version the server's current version of the table, or null if it has none
   * @param schemaIndex the last schema change that the server has applied
   */
  static @Nullable QueryResponse findRefusal(
      QueryRequest.Execute request, @Nullable TableVersion version, long schemaIndex) {
    if (FaultHooks.INSTANCE.skipsQueryGuard() && version != null) {
      return null;
    }
    long correlationId = request.correlationId();
    if (schemaIndex < request.minimumSchemaIndex()) {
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
    return version.fingerprint().equals(request.fingerprint())
        ? null
        : new QueryResponse.ServerBehind(correlationId, schemaIndex, version.fingerprint());
  }
}
