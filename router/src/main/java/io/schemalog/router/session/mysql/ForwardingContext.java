package io.schemalog.router.session.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.rollout.SchemaChangeService;
import io.schemalog.router.forwarding.ForwardedSql;
import io.schemalog.router.forwarding.ForwardingParser;
import io.schemalog.router.forwarding.PlacementRouter;
import io.schemalog.router.forwarding.ReplayedSettings;
import io.schemalog.router.forwarding.RoutingRules;
import io.schemalog.router.forwarding.ServerDefaults;
import io.schemalog.router.forwarding.ShapeCache;
import io.schemalog.router.routing.QueryOptions;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.Target;
import io.schemalog.router.routing.mysql.ForwardedQuery;
import io.schemalog.router.routing.mysql.ForwardedStatement;
import io.schemalog.router.session.local.SessionRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the sessions of MySQL accounts on one event loop share. Owned by that loop. */
public final class ForwardingContext {
  /** A session that starts later reads MySQL's global settings again. */
  private static final long MAX_DEFAULTS_AGE_NANOS = Duration.ofSeconds(10).toNanos();

  private record PreparedKey(ForwardingParser parser, Target target, String bytes) {}

  /** A name that is no longer a view then only lacks a guard that its statement does not need. */
  private static final Duration MAX_VIEW_AGE = Duration.ofMinutes(1);

  final RoutineLookup routines = new RoutineLookup();
  private final QueryRouter router;
  private final SessionRegistry sessions;
  final DescriptionCache descriptions = new DescriptionCache();
  final ShapeCache shapes = new ShapeCache();
  private final SchemaChangeService schemaChanges;
  private PlacementRouter placement;
  private @Nullable ServerDefaults defaults;
  private long defaultsNanos;

  /** Pooled connections prepare the same statements, and share one copy of each. */
  private final Cache<PreparedKey, ForwardingSession.Prepared> preparedStatements =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  /** The names of views, each after the number of its target's shard and a colon. */
  private final Cache<String, Boolean> views =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterWrite(MAX_VIEW_AGE).build();

  public ForwardingContext(
      QueryRouter router,
      SessionRegistry sessions,
      Placement placement,
      SchemaChangeService schemaChanges) {
    this.schemaChanges = schemaChanges;
    this.router = router;
    this.sessions = sessions;
    this.placement =
        new PlacementRouter(
            router.getContext().settings().database(),
            placement,
            router.getContext().tracker().view());
  }

  /** See {@link QueryRouter#applyRules}. */
  public void applyRules(RoutingRules rules, int keptCount, int joinedCount) {
    router.applyRules(rules, placement.getRules().lease(), keptCount, joinedCount);
    if (!rules.equals(placement.getRules())) {
      placement = placement.replaceRules(rules);
    }
  }

  QueryRouter getRouter() {
    return router;
  }

  SchemaChangeService getSchemaChanges() {
    return schemaChanges;
  }

  SessionRegistry getSessions() {
    return sessions;
  }

  /** See {@link ForwardedStatement#forward}. */
  Runnable forward(ForwardedQuery query, QueryOptions options, ForwardedQuery.Receiver receiver) {
    return ForwardedStatement.forward(router, placement, query, options, receiver);
  }

  /** Returns whether the history of any shard has {@code table}. */
  boolean hasTable(String table) {
    return !router.listDefinitions(table, Target.DEFAULT).isEmpty();
  }

  DescriptionCache.Key createKey(
      ForwardedSql sql, byte[] text, ReplayedSettings settings, Target target) {
    return new DescriptionCache.Key(
        ByteBuffer.wrap(text),
        ByteBuffer.wrap(settings.getEncoding()),
        target,
        sql.getTables().stream().map(table -> router.listDefinitions(table, target)).toList());
  }

  boolean isView(int shard, String name) {
    return views.getIfPresent(shard + ":" + name) != null;
  }

  void addView(int shard, String name) {
    views.put(shard + ":" + name, true);
  }

  /** See {@link PlacementRouter#checkStoredRows}. */
  void checkStoredRows(ForwardedSql sql, @Nullable Object[] arguments, int shard) {
    List<List<TableDefinition>> definitions =
        sql.getTables().stream()
            .map(table -> router.listDefinitions(table, Target.DEFAULT))
            .toList();
    if (definitions.stream().noneMatch(List::isEmpty)) {
      placement.checkStoredRows(sql, arguments, shard, definitions);
    }
  }

  @Nullable ServerDefaults findRecentDefaults() {
    return router.getContext().loop().nanoTime() - defaultsNanos < MAX_DEFAULTS_AGE_NANOS
        ? defaults
        : null;
  }

  void setDefaults(ServerDefaults current) {
    defaults = current;
    defaultsNanos = router.getContext().loop().nanoTime();
  }

  /** Returns the statement {@code sql} if another connection has prepared it. */
  ForwardingSession.@Nullable Prepared findStatement(
      ForwardingParser parser, Target target, byte[] sql) {
    return preparedStatements.getIfPresent(
        new PreparedKey(parser, target, new String(sql, ISO_8859_1)));
  }

  /** Returns an equal statement that another connection has prepared, or else {@code parsed}. */
  ForwardingSession.Prepared shareStatement(ForwardingSession.Prepared parsed) {
    PreparedKey key =
        new PreparedKey(parsed.parser, parsed.target, new String(parsed.sql, ISO_8859_1));
    return preparedStatements.get(key, _ -> parsed);
  }
}
