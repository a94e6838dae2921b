package io.schemalog.router.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.rollout.SchemaChangeService;
import io.schemalog.router.forwarding.ForwardingParser;
import io.schemalog.router.forwarding.PlacementRouter;
import io.schemalog.router.forwarding.ServerDefaults;
import io.schemalog.router.routing.ForwardedQuery;
import io.schemalog.router.routing.QueryOptions;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.Target;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What the sessions of MySQL accounts on one event loop share. Owned by that loop. */
final class ForwardingContext {
  /** A session that starts later reads MySQL's global settings again. */
  private static final long MAX_DEFAULTS_AGE_NANOS = Duration.ofSeconds(10).toNanos();

  private record PreparedKey(ForwardingParser parser, Target target, String bytes) {}

  private final QueryRouter router;
  private final SessionRegistry sessions;
  private final SchemaChangeService schemaChanges;
  private final PlacementRouter placement;
  private @Nullable ServerDefaults defaults;
  private long defaultsNanos;

  /** Pooled connections prepare the same statements, and share one copy of each. */
  private final Cache<PreparedKey, ForwardingSession.Prepared> preparedStatements =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  ForwardingContext(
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

  QueryRouter getRouter() {
    return router;
  }

  SchemaChangeService getSchemaChanges() {
    return schemaChanges;
  }

  SessionRegistry getSessions() {
    return sessions;
  }

  /** See {@link QueryRouter#forward}. */
  Runnable forward(ForwardedQuery query, QueryOptions options, ForwardedQuery.Receiver receiver) {
    return router.forward(placement, query, options, receiver);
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

  /** Returns an equal statement that another connection has prepared, or else {@code parsed}. */
  ForwardingSession.Prepared shareStatement(ForwardingSession.Prepared parsed) {
    PreparedKey key =
        new PreparedKey(parsed.parser, parsed.target, new String(parsed.sql, ISO_8859_1));
    return preparedStatements.get(key, _ -> parsed);
  }
}
