package io.schemalog.rollout.context;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ConfigRevision;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.CopyOptions;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.control.VersionReference;
import io.schemalog.sql.ddl.DdlRules;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Everything outside the router that its rollout code depends on.
 *
 * @param serverStatuses blocks, and gives the statuses of those servers of a shard that answer
 * @param knownDefinitions gives a definition if the router has it
 * @param mysqlDatabase the database that the shards follow, or null if they are stand-ins
 */
public record RolloutContext(
    LeaderCaller control,
    IntFunction<Map<NodeName, ControlResponse.Status>> serverStatuses,
    Function<Fingerprint, @Nullable TableDefinition> knownDefinitions,
    Scheduler scheduler,
    @Nullable String mysqlDatabase,
    Supplier<Layout> layout) {

  /**
   * The cluster's shards at one time, which can change if they are MySQL's.
   *
   * @param hasOwnNames whether a shard's database has another name than clients use
   */
  public record Layout(
      int shardCount, Placement placement, ConfigRevision revision, boolean hasOwnNames) {
    public static Layout of(ClusterConfig config) {
      MysqlSources mysql = config.findMysql();
      return new Layout(
          config.getJoinedShardCount(),
          config.getPlacement(),
          config.revision(),
          mysql != null
              && mysql.shards().stream()
                  .anyMatch(shard -> !shard.database().equals(mysql.database())));
    }
  }

  /** Creates the context of a cluster whose shards and placement never change. */
  public RolloutContext(
      LeaderCaller control,
      IntFunction<Map<NodeName, ControlResponse.Status>> serverStatuses,
      Function<Fingerprint, @Nullable TableDefinition> knownDefinitions,
      Scheduler scheduler,
      int shardCount,
      @Nullable String mysqlDatabase,
      Placement placement) {
    this(
        control,
        serverStatuses,
        knownDefinitions,
        scheduler,
        mysqlDatabase,
        () -> new Layout(shardCount, placement, ConfigRevision.NONE, /* hasOwnNames= */ false));
  }

  private static final Duration WAIT_POLL_INTERVAL = Duration.ofMillis(200);

  public int shardCount() {
    return layout.get().shardCount();
  }

  public Placement placement() {
    return layout.get().placement();
  }

  /**
   * A table's shards are in doubt during a transition, and the rows' check needs its definitions to
   * stay.
   */
  public void requireNoTransition() {
    if (layout.get().revision().transition() != null) {
      throw new SqlException(
          SqlError.SCHEMA_MISMATCH,
          "The placement is being changed; retry when 'cluster up --mysql' has finished that");
    }
  }

  public boolean followsMysql() {
    return mysqlDatabase != null;
  }

  public DdlRules createRules(Collation defaultCollation) {
    return followsMysql()
        ? DdlRules.forMysql(defaultCollation)
        : DdlRules.forCluster(shardCount(), defaultCollation);
  }

  public SourceStatus fetchSourceStatus(int shard) {
    return control
        .callLeader(shard, new ControlRequest.GetSourceStatus(), ControlResponse.Source.class)
        .status();
  }

  /** Ends the online copy that the fenced rollout may have on {@code shard}. */
  public void discardCopy(int shard, String rolloutId) {
    if (followsMysql()) {
      control.callLeader(shard, new ControlRequest.DiscardCopy(rolloutId));
    }
  }

  /** Returns a context whose statements run on MySQL with the session {@code variables}. */
  public RolloutContext withSessionVariables(Map<String, String> variables) {
    return mapChangeRequests(request -> request.withSessionVariables(variables));
  }

  public RolloutContext withCopyOptions(CopyOptions options) {
    return mapChangeRequests(request -> request.withCopyOptions(options));
  }

  private RolloutContext mapChangeRequests(
      UnaryOperator<ControlRequest.ApplySchemaChanges> mapper) {
    LeaderCaller caller =
        (shard, request) ->
            control.callLeader(
                shard,
                request instanceof ControlRequest.ApplySchemaChanges changes
                    ? mapper.apply(changes)
                    : request);
    return new RolloutContext(
        caller, serverStatuses, knownDefinitions, scheduler, mysqlDatabase, layout);
  }

  /**
   * Returns a context that repeats a request while it gets {@link ChangeOutcome.Waiting}, and
   * passes each reason to {@code onWaiting}, which may throw.
   */
  public RolloutContext withWaiting(Consumer<String> onWaiting) {
    LeaderCaller repeating =
        (shard, request) -> {
          while (true) {
            ControlResponse response = control.callLeader(shard, request);
            if (!(response instanceof ControlResponse.ChangeOutcomes(List<ChangeOutcome> outcomes)
                && outcomes.size() == 1
                && outcomes.getFirst() instanceof ChangeOutcome.Waiting(String reason))) {
              return response;
            }
            onWaiting.accept(reason);
            scheduler.sleep(WAIT_POLL_INTERVAL);
          }
        };
    return new RolloutContext(
        repeating, serverStatuses, knownDefinitions, scheduler, mysqlDatabase, layout);
  }

  /** Runs the changes of {@code request} in order, up to the first that is refused. */
  public List<ChangeOutcome> applyChanges(int shard, ControlRequest.ApplySchemaChanges request) {
    return control.callLeader(shard, request, ControlResponse.ChangeOutcomes.class).outcomes();
  }

  /**
   * Returns the current versions of those of {@code tables} that exist. Their definitions are
   * transferred only if the router lacks one.
   */
  public ControlResponse.Tables describeTables(int shard, List<String> tables) {
    ControlResponse.Tables resolved = null;
    try {
      resolved =
          resolveVersions(
              tables,
              control.callLeader(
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
        : control.callLeader(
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
