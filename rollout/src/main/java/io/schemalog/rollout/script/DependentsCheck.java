package io.schemalog.rollout.script;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableVersion;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.rollout.context.ResolutionLock;
import io.schemalog.rollout.context.RolloutContext;
import io.schemalog.sql.breaking.ObjectEffects;
import io.schemalog.sql.ddl.InMemorySchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/** Repeats, on one MySQL shard, a rollout's check of views, triggers, routines and events. */
final class DependentsCheck {
  private DependentsCheck() {}

  /**
   * Throws an {@link SqlException} if {@code steps} can break such an object, and an {@link
   * UncheckedIOException} while the shard's leader does not answer.
   */
  static void checkSteps(
      RolloutContext context, int shard, String rolloutId, List<ParsedScript.Step> steps) {
    Map<String, TableVersion> tables =
        context.describeTables(shard, ParsedScript.listTableNames(steps)).tables();
    if (tables.isEmpty()) {
      return;
    }
    InMemorySchema schema = new InMemorySchema(tables);
    try {
      for (ParsedScript.Step step : steps) {
        schema.applyChanges(
            ResolutionLock.callExclusively(
                () -> step.resolve(schema.getTables(), context.scheduler().now())));
      }
    } catch (SqlException _) {
      // The migration runs the steps before this one, and then reports the error with its line.
    }
    ObjectEffects effects = new ObjectEffects(tables, schema.getTables());
    ControlResponse.Dependents dependents = fetchDependents(context, shard, tables);
    List<String> found = effects.describeEffects(dependents.objects(), dependents.missingGrants());
    if (!found.isEmpty()) {
      throw new SqlException(
          SqlError.ROLLOUT_STOPPED,
          "the rollout %s; resolve that and resume, or cancel %s and start what remains with --allow-breaking"
              .formatted(String.join(", and ", found), rolloutId));
    }
  }

  private static ControlResponse.Dependents fetchDependents(
      RolloutContext context, int shard, Map<String, TableVersion> tables) {
    try {
      return context
          .control()
          .callLeader(
              shard,
              new ControlRequest.ListDependents(List.copyOf(tables.keySet())),
              ControlResponse.Dependents.class);
    } catch (SqlException e) {
      // A running rollout waits for a leader instead of failing.
      throw new UncheckedIOException("shard " + shard + ": " + e.getMessage(), new IOException(e));
    }
  }
}
