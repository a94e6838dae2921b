package io.schemalog.router.session.mysql;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.UnknownDefinitions;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.plan.PlanKind;
import io.schemalog.router.forwarding.ClientStatement;
import io.schemalog.router.forwarding.ForwardedSql;
import io.schemalog.router.forwarding.ForwardingParser;
import io.schemalog.router.forwarding.PlacementRouter;
import io.schemalog.router.forwarding.ReplayedSettings;
import io.schemalog.router.forwarding.ServerDefaults;
import io.schemalog.router.forwarding.SessionValue;
import io.schemalog.router.forwarding.SetStatement;
import io.schemalog.router.forwarding.ShapeCache;
import io.schemalog.router.forwarding.SpanRules;
import io.schemalog.router.forwarding.StateUse;
import io.schemalog.router.forwarding.StatefulSql;
import io.schemalog.router.forwarding.TableDdl;
import io.schemalog.router.forwarding.TemporaryTable;
import io.schemalog.router.forwarding.TextTemplate;
import io.schemalog.router.forwarding.WriteLocator;
import io.schemalog.router.routing.shard.RoutingErrors;
import io.schemalog.router.session.local.SessionStatement;
import io.schemalog.router.session.local.SessionStatementParser;
import io.schemalog.sql.routing.Destination;
import io.schemalog.sql.routing.RoutineBody;
import io.schemalog.sql.routing.ShardLookup;
import io.schemalog.tracker.ClusterView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells what a router would do with each statement of a session, and runs none. It passes them to
 * the parsers, planners and rules that {@link ForwardingSession} uses. Confined to one thread.
 */
public final class RoutingPreview {
  /** Where an accepted statement runs. */
  public enum Route {
    ONE_SHARD,
    /** A query whose results the router merges. */
    MERGED,
    /** A write on several shards. */
    SPREAD,
    /** DDL on tables. */
    ROLLOUT,
    /** The router itself answers it, as it does BEGIN and SET. */
    SESSION
  }

  /** What a router learns from the shards. */
  public interface Schema extends ShardLookup {
    ServerDefaults getDefaults();

    /** Returns the distinct definitions that the shards have. */
    List<TableDefinition> listDefinitions(String table);

    boolean isView(String name);

    RoutineBody getFunctionBody(String name);

    /**
     * Returns why a write that uses {@code tables} is refused for their engines, triggers or
     * cascades, or null.
     */
    @Nullable String findWriteRefusal(List<String> tables, BooleanSupplier onlyAddsRows);
  }

  /** Values are not known without MySQL, and an integer can select a shard. */
  private static final TextTemplate.Source INTEGER_VALUES =
      new TextTemplate.Source() {
        @Override
        public @Nullable String formatValue(SessionValue value) {
          return null;
        }

        @Override
        public @Nullable String formatVariable(String name, boolean allowsLiteral) {
          return allowsLiteral ? "0" : null;
        }

        @Override
        public @Nullable String findAlias(String name) {
          return null;
        }
      };

  private final String database;
  private final int shardCount;
  private final boolean isMultiMode;
  private final Schema schema;
  private final PlacementRouter placement;
  private final ReplayedSettings initialSettings;
  private final ShapeCache shapes = new ShapeCache();

  /** {@code isMultiMode} is whether the transaction mode is {@code multi}. */
  public RoutingPreview(String database, Placement placement, boolean isMultiMode, Schema schema) {
    this.database = database;
    this.shardCount = placement.shardCount();
    this.isMultiMode = isMultiMode;
    this.schema = schema;
    this.placement = new PlacementRouter(database, placement, ClusterView.createEmpty(shardCount));
    this.initialSettings =
        ReplayedSettings.create(
            new ReplayedSettings.Login(database, "", false, Collation.SERVER_DEFAULT),
            schema.getDefaults());
  }

  /** One client's connection to the database. */
  public final class Connection {
    private final Map<String, TemporaryTable> temporaryTables = new HashMap<>();
    private ReplayedSettings settings = initialSettings;
    private boolean isAutocommit = true;
    private boolean hasBegun;
    private int lockedShard = -1;

    public ForwardingParser getParser() {
      return settings.getParser();
    }

    /** Does what {@code COM_RESET_CONNECTION} does. */
    public void reset() {
      temporaryTables.clear();
      settings = initialSettings;
      isAutocommit = true;
      endTransaction();
    }

    /** Throws the error that the client would get from the router. */
    public Route previewStatement(byte[] sql) {
      StatefulSql change =
          temporaryTables.isEmpty() || getParser().listChangedTables(sql).isEmpty()
              ? null
              : getParser().parseTemporaryChange(sql, temporaryTables.keySet());
      return switch (change != null ? change : shapes.parseStatement(getParser(), sql)) {
        case ForwardedSql forwarded -> previewSql(forwarded, sql, null, /* hasKnownKeys= */ true);
        case StatefulSql stateful -> previewStateful(stateful);
        case SetStatement set -> previewSet(set);
        case TableDdl _ -> {
          endTransaction();
          yield Route.ROLLOUT;
        }
        case ClientStatement.BeginSnapshot _ -> applyControl(new SessionStatement.Begin(null));
        case ClientStatement.Control(String text) ->
            applyControl(new SessionStatementParser(text, database).parseStatement());
        default -> Route.SESSION;
      };
    }

    private Route applyControl(SessionStatement statement) {
      switch (statement) {
        case SessionStatement.Begin _ -> {
          endTransaction();
          hasBegun = true;
        }
        case SessionStatement.Commit _, SessionStatement.Rollback _ -> endTransaction();
        case SessionStatement.Use _,
            SessionStatement.KillQuery _,
            SessionStatement.ShowDatabases _,
            SessionStatement.ShowShardVersions _ -> {}
        default -> throw ForwardingParser.createRefusal("This form of the statement");
      }
      return Route.SESSION;
    }

    private void endTransaction() {
      hasBegun = false;
      lockedShard = -1;
    }

    private Route previewSet(SetStatement set) {
      StatefulSql evaluation = set.evaluation();
      Route route =
          evaluation == null
                  || (evaluation.sql().getTables().isEmpty() && evaluation.routines().isEmpty())
              ? Route.SESSION
              : previewStateful(evaluation);
      settings =
          settings.apply(
              set.assignments().stream().filter(assignment -> !assignment.isExpression()).toList());
      SetStatement.Assignment autocommit = set.findAssignment(ReplayedSettings.AUTOCOMMIT);
      if (autocommit != null && !autocommit.isExpression()) {
        if (autocommit.getFlag(true) && !isAutocommit) {
          endTransaction();
        }
        isAutocommit = autocommit.getFlag(true);
      }
      return route;
    }

    private Route previewStateful(StatefulSql statement) {
      if (statement.kind() == StatefulSql.Kind.LOCK_TABLES) {
        requireOneShard("LOCK TABLES");
      }
      for (String routine : statement.routines()) {
        RoutineBody body =
            statement.kind() == StatefulSql.Kind.CALL
                ? RoutineBody.UNKNOWN
                : schema.getFunctionBody(routine);
        if (body.usesTables() || body.leavesState()) {
          requireOneShard("The stored routine " + routine);
        }
      }
      StateUse use = statement.use();
      byte[] text = use.template() == null ? statement.text() : use.template().fill(INTEGER_VALUES);
      ForwardedSql sql = statement.sql();
      if (statement.kind() == StatefulSql.Kind.PLAIN && use.template() != null) {
        sql = getParser().analyze(text);
      } else if (use.queryTemplate() != null) {
        sql = getParser().analyze(use.queryTemplate().fill(INTEGER_VALUES)).withKind(sql.getKind());
      }
      String confinement =
          use.has(StateUse.Trait.USES_NAMED_LOCKS)
              ? "a named lock"
              : !statement.temporaryTables().isEmpty()
                  ? "a temporary table"
                  : use.has(StateUse.Trait.CHANGES_VALUES)
                          || statement.kind() != StatefulSql.Kind.PLAIN
                      ? "an assignment, DO or SQL_CALC_FOUND_ROWS"
                      : null;
      // A later statement is judged by itself, also if this one is refused.
      statement.temporaryTables().stream()
          .filter(table -> schema.listDefinitions(table).isEmpty())
          .forEach(table ->
              temporaryTables.putIfAbsent(
                  table, new TemporaryTable(0, UnknownDefinitions.PLACEHOLDER)));
      return previewSql(sql, text, confinement, /* hasKnownKeys= */ use.variables().isEmpty());
    }

    /** {@code confinement} is what keeps the statement on one shard, if anything does. */
    private Route previewSql(
        ForwardedSql sql, byte[] text, @Nullable String confinement, boolean hasKnownKeys) {
      if (sql.getTables().stream().anyMatch(temporaryTables::containsKey)) {
        return previewTemporaryUse(sql);
      }
      List<List<TableDefinition>> definitions = listDefinitions(sql);
      if (shardCount == 1 || definitions == null) {
        checkWrite(sql);
        return Route.ONE_SHARD;
      } else if (definitions.isEmpty()) {
        var _ = placement.findDescribingShard(sql);
        return Route.ONE_SHARD;
      }
      PlacementRouter.Route route =
          placement.findRoute(sql, ForwardedExecution.NO_ARGUMENTS, definitions, schema);
      Route result = Route.ONE_SHARD;
      if (route.destination() instanceof Destination.ManyShards many) {
        if (confinement != null) {
          throw SpanRules.createConfined(many.reason(), confinement);
        } else if (!sql.isExplanation()
            && (isMultiMode
                || WriteLocator.find(placement, sql, text, ForwardedExecution.NO_ARGUMENTS, route)
                    == null)) {
          SpanRules.checkStatement(sql.getKind(), many, isMultiMode, database);
          result = planSeveralShards(sql, text, route);
        }
      }
      checkWrite(sql);
      if (route.destination() instanceof Destination.OneShard(int shard)
          && hasKnownKeys
          && sql.getKind() != PlanKind.SELECT
          && (hasBegun || !isAutocommit)) {
        SpanRules.checkTransaction(sql.getKind(), shard, lockedShard, isMultiMode);
        lockedShard = shard;
      }
      return result;
    }

    private void checkWrite(ForwardedSql sql) {
      String refusal =
          sql.getKind().isWrite()
              ? schema.findWriteRefusal(sql.getTables(), sql::onlyAddsRows)
              : null;
      if (refusal != null) {
        throw new SqlException(SqlError.NOT_SUPPORTED, refusal);
      }
    }

    /** The shard of a temporary table is taken to be the one that the statement needs. */
    private Route previewTemporaryUse(ForwardedSql sql) {
      ForwardedSql shared = sql.withTemporaryTables(temporaryTables);
      List<List<TableDefinition>> definitions = listDefinitions(shared);
      if (shardCount == 1 || definitions == null || definitions.isEmpty()) {
        return Route.ONE_SHARD;
      }
      String reason = "";
      for (int shard = 0; shard < shardCount; shard++) {
        TemporaryTable table = new TemporaryTable(shard, UnknownDefinitions.PLACEHOLDER);
        temporaryTables.replaceAll((_, _) -> table);
        if (!(placement
                .findRoute(
                    sql.withTemporaryTables(temporaryTables),
                    ForwardedExecution.NO_ARGUMENTS,
                    definitions,
                    schema)
                .destination()
            instanceof Destination.ManyShards many)) {
          return Route.ONE_SHARD;
        }
        reason = many.reason();
      }
      throw SpanRules.createConfined(reason, "a temporary table");
    }

    /** Returns null for a view on the only shard. */
    private @Nullable List<List<TableDefinition>> listDefinitions(ForwardedSql sql) {
      List<List<TableDefinition>> definitions = new ArrayList<>(sql.getTables().size());
      for (String table : sql.getTables()) {
        definitions.add(schema.listDefinitions(table));
        if (definitions.getLast().isEmpty()) {
          if (!schema.isView(table)) {
            throw RoutingErrors.createNoSuchTable(database, table);
          }
          requireOneShard("The view '" + table + "'");
          return null;
        }
      }
      return definitions;
    }

    private Route planSeveralShards(ForwardedSql sql, byte[] text, PlacementRouter.Route route) {
      Map<String, TableDefinition> versions = new HashMap<>();
      for (int index = 0; index < sql.getTables().size(); index++) {
        versions.put(sql.getTables().get(index), route.definitions().get(index).getFirst());
      }
      if (sql.getKind().isWrite()) {
        var _ =
            placement
                .createWritePlanner(sql, text, ForwardedExecution.NO_ARGUMENTS, route)
                .createPlan(versions);
        return Route.SPREAD;
      }
      var _ = placement.getMergePlanner(sql, text).getPlan(versions);
      return Route.MERGED;
    }

    private void requireOneShard(String subject) {
      if (shardCount > 1) {
        throw SpanRules.createShardRequired(subject, database);
      }
    }
  }
}
