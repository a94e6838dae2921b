package io.schemalog.rollout;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.VersionReference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Everything outside the router that its rollout code depends on.
 *
 * @param serverStatuses blocks, and gives the statuses of those servers of a shard that answer
 * @param knownDefinitions gives a definition if the router has it
 */
record RolloutContext(
    PrimaryCaller control,
    IntFunction<Map<NodeName, ControlResponse.Status>> serverStatuses,
    Function<Fingerprint, @Nullable TableDefinition> knownDefinitions,
    Scheduler scheduler,
    int shardCount) {
  /**
   * Returns the current versions of those of {@code tables} that exist. Their definitions are
   * transferred only if the router lacks one.
   */
  ControlResponse.Tables describeTables(int shard, List<String> tables) {
    ControlResponse.Tables resolved = null;
    try {
      resolved =
          resolveVersions(
              tables,
              control.callPrimary(
                  shard,
                  new ControlRequest.DescribeVersions(tables),
                  ControlResponse.Versions.class));
    } catch (SqlException e) {
      if (e.error() != SqlError.NOT_SUPPORTED) {
        throw e;
      }
    }
    return resolved != null
        ? resolved
        : control.callPrimary(
            shard, new ControlRequest.DescribeTables(tables), ControlResponse.Tables.class);
  }

  private ControlResponse.@Nullable Tables resolveVersions(
      List<String> tables, ControlResponse.Versions response) {
    Map<String, TableVersion> versions = LinkedHashMap.newLinkedHashMap(tables.size());
    for (int index = 0; index < tables.size(); index++) {
      VersionReference reference = response.versions().get(index);
      if (reference != null) {
        TableDefinition definition = knownDefinitions.apply(reference.fingerprint());
        if (definition == null) {
          return null;
        }
        versions.put(tables.get(index), reference.toVersion(definition));
      }
    }
    return new ControlResponse.Tables(response.position(), versions);
  }
}
