package io.schemalog.router.forwarding;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.catalog.placement.ShardFunction;
import io.schemalog.plan.PlanKind;
import io.schemalog.protocol.cluster.ConfigRevision;
import io.schemalog.sql.dml.Statement;
import io.schemalog.sql.merge.MergePlanner;
import io.schemalog.sql.merge.WritePlanner;
import io.schemalog.sql.routing.Destination;
import io.schemalog.sql.routing.RoutingPlan;
import io.schemalog.sql.routing.ShardLookup;
import io.schemalog.tracker.ClusterView;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the shard of a statement under the user's placement. Owned by one event loop. */
public final class PlacementRouter {
  /** Bounds the combinations of its tables' versions under which one statement is analysed. */
  private static final int MAX_PLAN_COUNT = 64;

  /** A plan for each combination of {@code definitions}, which lists the versions of each table. */
  record Plans(
      Placement placement, List<List<TableDefinition>> definitions, List<RoutingPlan> plans) {}

  /** Where a statement runs, if each of its tables has one of its {@code definitions}. */
  public record Route(
      Destination destination, List<List<TableDefinition>> definitions, ShardLookup lookup) {}

  private final String database;
  private final Placement placement;
  private final ClusterView view;
  private final List<ShardFunction.Lookup> lookups;

  /** The shards that have tables which no other has. */
  private final List<Integer> homeShards;

  private final RoutingRules rules;

  /** Routes by the target of a transition, or is null. */
  private final @Nullable PlacementRouter target;

  private @Nullable PlacementRouter successor;

  public PlacementRouter(String database, Placement placement, ClusterView view) {
    this(database, RoutingRules.ofFixed(placement), placement, view);
  }

  private PlacementRouter(
      String database, RoutingRules rules, Placement placement, ClusterView view) {
    ConfigRevision.Transition transition = rules.transition();
    this.rules = rules;
    this.target =
        transition == null || transition.target().equals(placement)
            ? null
            : new PlacementRouter(database, rules, transition.target(), view);
    this.database = database;
    this.placement = placement;
    this.view = view;
    this.lookups = placement.listLookups();
    this.homeShards =
        placement.entries().stream()
            .flatMap(entry ->
                entry.rule() instanceof PlacementRule.OnShard(int shard)
                    ? Stream.of(shard)
                    : Stream.empty())
            .distinct()
            .toList();
  }

  /** Returns the router of {@code newRules}, to which {@link #getLatest} leads from now on. */
  public PlacementRouter replaceRules(RoutingRules newRules) {
    successor = new PlacementRouter(database, newRules, newRules.placement(), view);
    return successor;
  }

  public PlacementRouter getLatest() {
    return successor == null ? this : successor.getLatest();
  }

  public RoutingRules getRules() {
    return rules;
  }

  /**
   * Returns the router by which the statement is right also after the transition, if there is one.
   * Returns null if it must wait for the transition's end. {@code route} is this router's.
   */
  public @Nullable PlacementRouter findTransitionRouter(
      ForwardedSql sql, @Nullable Object[] arguments, Route route) {
    if (target == null
        || sql.getTables().stream()
            .allMatch(table -> placement.placesAlike(table, target.placement))) {
      return this;
    }
    Destination other;
    try {
      other = target.findRoute(sql, arguments, route.definitions(), route.lookup()).destination();
    } catch (SqlException _) {
      return null;
    }
    if (!(route.destination() instanceof Destination.ManyShards own)) {
      return other.equals(route.destination())
              && !(other instanceof Destination.OneShard(int shard)
                  && shard >= rules.getMinShardCount())
          ? this
          : null;
    }
    // No row is being moved, so a query only has to reach the shards of both placements.
    if (other instanceof Destination.ManyShards many
        && sql.getKind() == PlanKind.SELECT
        && requireNonNull(rules.transition()).phase() == ConfigRevision.Phase.CHECKING
        && sql.getTables().stream()
            .allMatch(table ->
                Objects.equals(placement.findRule(table), target.placement.findRule(table)))) {
      return own.shards().containsAll(many.shards())
          ? this
          : many.shards().containsAll(own.shards()) ? target : null;
    }
    return null;
  }

  /**
   * Returns the route on which all versions of the statement's tables agree.
   *
   * @throws SqlException 9001 if they do not, or why the statement cannot be placed
   */
  public Route findRoute(
      ForwardedSql sql,
      @Nullable Object[] arguments,
      List<List<TableDefinition>> definitions,
      ShardLookup lookup) {
    if (sql.instance != null && lookups.isEmpty()) {
      try {
        Route route =
            findRoute(sql.instance.template(), sql.instance.arguments(), definitions, lookup);
        if (route.destination() instanceof Destination.OneShard) {
          return route;
        }
      } catch (SqlException _) {
        // The statement's own text decides.
      }
    }
    Plans cached = getPlans(sql, definitions);
    if (cached.plans().size() == 1) {
      return new Route(
          cached.plans().getFirst().findDestination(arguments, lookup), definitions, lookup);
    }
    List<Destination> destinations =
        requireAgreement(sql, cached.plans(), plan -> plan.findDestination(arguments, lookup));
    if (destinations.stream().distinct().count() > 1
        && !destinations.stream().allMatch(Destination.ManyShards.class::isInstance)) {
      throw createMismatch(sql);
    }
    return new Route(destinations.getFirst(), definitions, lookup);
  }

  /** Throws error 9001 unless {@code route} also holds for one version of each table. */
  public void confirmRoute(
      ForwardedSql sql, @Nullable Object[] arguments, Route route, List<TableDefinition> versions) {
    checkFormerNames(sql);
    for (int index = 0; index < versions.size(); index++) {
      if (!route.definitions().get(index).contains(versions.get(index))) {
        try {
          if (createPlan(sql, versions)
              .findDestination(arguments, route.lookup())
              .equals(route.destination())) {
            return;
          }
        } catch (SqlException _) {
          // A retry reports it, if all versions then have it.
        }
        throw createMismatch(sql);
      }
    }
  }

  private boolean isPlacedByColumn(String table) {
    return placement.findRule(table) instanceof PlacementRule.ByColumn;
  }

  /** Returns the planner of the query {@code sql}, whose bytes are {@code text}. */
  public MergePlanner getMergePlanner(ForwardedSql sql, byte[] text) {
    if (sql.mergePlanner == null || !placement.equals(sql.mergePlacement)) {
      sql.mergePlacement = placement;
      sql.mergePlanner = new MergePlanner(sql.getStatement(), text, database, placement);
    }
    return sql.mergePlanner;
  }

  /** Returns the planner of one execution of the write {@code sql}. Called on any thread. */
  public WritePlanner createWritePlanner(
      ForwardedSql sql, byte[] text, @Nullable Object[] arguments, Route route) {
    return new WritePlanner(
        sql.getStatement(), text, arguments, route.lookup(), database, placement);
  }

  public List<ShardFunction.Lookup> listLookups() {
    return lookups;
  }

  /**
   * Returns the lookup functions whose moves would change the result of {@code sql} on several
   * shards. Each shard of a split insert gets only its own rows.
   */
  public List<ShardFunction.Lookup> listSpreadLookups(ForwardedSql sql) {
    Statement.Insert insert = sql.findInsert();
    if (lookups.isEmpty() || (insert != null && insert.query() == null)) {
      return List.of();
    }
    return sql.getTables().stream()
        .flatMap(table ->
            placement.findRule(table)
                    instanceof PlacementRule.ByColumn(_, ShardFunction.Lookup lookup)
                ? Stream.of(lookup)
                : Stream.empty())
        .toList();
  }

  /** Returns the keys whose entries in lookup tables {@link #findRoute} needs. */
  public Set<ShardLookup.Key> listLookupKeys(
      ForwardedSql sql, @Nullable Object[] arguments, List<List<TableDefinition>> definitions) {
    Set<ShardLookup.Key> keys = new HashSet<>();
    var _ =
        requireAgreement(
            sql,
            getPlans(sql, definitions).plans(),
            plan -> keys.addAll(plan.listLookupKeys(arguments)));
    return keys;
  }

  /** Returns the only shard that has {@code table}, or -1. */
  public int findHomeShard(String table) {
    return placement.findHomeShard(table);
  }

  /**
   * Returns the shard that answers a statement which reads no rows, or -1 if any does.
   *
   * @throws SqlException 9006 if no shard has all the tables that it may describe
   */
  public int findDescribingShard(ForwardedSql sql) {
    String described = sql.findDescribedTable();
    if (described != null) {
      return Math.max(0, findHomeShard(described));
    }
    if (!sql.readsMetadata()) {
      return sql.getTables().stream().mapToInt(this::findHomeShard).max().orElse(-1);
    }
    if (homeShards.size() > 1) {
      throw new SqlException(
          SqlError.CROSS_SHARD_WRITE,
          "The shards %s have tables of their own, so no shard has all metadata; name one, as in '%s:0'"
              .formatted(homeShards, database));
    }
    return homeShards.isEmpty() ? 0 : homeShards.getFirst();
  }

  /**
   * Throws error 9006 if a statement for the target {@code shard} stores a row of another shard.
   */
  public void checkStoredRows(
      ForwardedSql sql,
      @Nullable Object[] arguments,
      int shard,
      List<List<TableDefinition>> definitions) {
    if (misplacesRows(sql, arguments, shard, definitions)
        && (target == null || target.misplacesRows(sql, arguments, shard, definitions))) {
      throw new SqlException(
          SqlError.CROSS_SHARD_WRITE,
          "The statement stores a row of table '%s' that does not belong on shard %d"
              .formatted(sql.getTables().getFirst(), shard));
    }
  }

  private boolean misplacesRows(
      ForwardedSql sql,
      @Nullable Object[] arguments,
      int shard,
      List<List<TableDefinition>> definitions) {
    Statement.Insert insert = sql.findInsert();
    if (insert == null
        || insert.query() != null
        || sql.getTables().size() > 1
        || !isPlacedByColumn(sql.getTables().getFirst())) {
      return false;
    }
    try {
      return !findRoute(sql, arguments, definitions, ShardLookup.UNREAD)
          .destination()
          .equals(new Destination.OneShard(shard));
    } catch (SqlException _) {
      return false; // Naming a shard is the way to store a row whose placement is not evident.
    }
  }

  private Plans getPlans(ForwardedSql sql, List<List<TableDefinition>> definitions) {
    checkFormerNames(sql);
    boolean isTarget = target == null && rules.transition() != null;
    Plans cached = isTarget ? sql.targetPlans : sql.plans;
    if (cached == null
        || !placement.equals(cached.placement())
        || !cached.definitions().equals(definitions)) {
      cached =
          new Plans(
              placement,
              definitions,
              requireAgreement(
                  sql, listCombinations(sql, definitions), versions -> createPlan(sql, versions)));
      if (isTarget) {
        sql.targetPlans = cached;
      } else {
        sql.plans = cached;
      }
    }
    return cached;
  }

  private void checkFormerNames(ForwardedSql sql) {
    for (String table : sql.getTables()) {
      String formerName = view.findMisplacingName(table);
      if (formerName != null) {
        throw createMisplaced(table, formerName);
      }
    }
  }

  /** Throws error 1235 if a rename that no view has yet has moved {@code table} to another rule. */
  public void checkFormerNames(String table, List<String> formerNames) {
    String formerName = placement.findConflictingName(table, formerNames);
    if (formerName != null) {
      throw createMisplaced(table, formerName);
    }
  }

  private SqlException createMisplaced(String table, String formerName) {
    return new SqlException(
        SqlError.NOT_SUPPORTED,
        "Table '%s' was renamed from '%s', whose placement rule puts rows on other shards; give both names one rule, rename it back, or name a shard as in '%s:0'"
            .formatted(table, formerName, database));
  }

  private RoutingPlan createPlan(ForwardedSql sql, List<TableDefinition> versions) {
    return RoutingPlan.create(
        sql.getStatement(),
        database,
        TemporaryTable.addRules(sql.temporaryTables, placement),
        table ->
            sql.temporaryTables.containsKey(table)
                ? sql.temporaryTables.get(table).getDefinition(table)
                : versions.get(sql.getTables().indexOf(table)));
  }

  private static List<List<TableDefinition>> listCombinations(
      ForwardedSql sql, List<List<TableDefinition>> definitions) {
    List<List<TableDefinition>> combinations = List.of(List.of());
    for (List<TableDefinition> versions : definitions) {
      List<List<TableDefinition>> extended = new ArrayList<>();
      for (List<TableDefinition> combination : combinations) {
        for (TableDefinition version : versions) {
          List<TableDefinition> longer = new ArrayList<>(combination);
          longer.add(version);
          extended.add(longer);
        }
      }
      if (extended.size() > MAX_PLAN_COUNT) {
        throw createMismatch(sql);
      }
      combinations = extended;
    }
    return combinations;
  }

  /** Maps each of {@code inputs}. An error is the statement's own only if every input has one. */
  private static <T, R> List<R> requireAgreement(
      ForwardedSql sql, List<T> inputs, Function<T, R> mapper) {
    List<R> results = new ArrayList<>(inputs.size());
    SqlException failure = null;
    for (T input : inputs) {
      try {
        results.add(mapper.apply(input));
      } catch (SqlException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw results.isEmpty() ? failure : createMismatch(sql);
    }
    return results;
  }

  private static SqlException createMismatch(ForwardedSql sql) {
    return new SqlException(
        SqlError.SCHEMA_MISMATCH,
        "The statement's shard depends on the version of %s, which is being changed; retry when the change has reached all shards"
            .formatted(sql.getTables()));
  }
}
