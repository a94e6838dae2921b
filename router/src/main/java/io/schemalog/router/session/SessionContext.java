package io.schemalog.router.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.mysql.server.ResultField;
import io.schemalog.mysql.server.ResultLayout;
import io.schemalog.mysql.server.SessionHandler;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.rollout.SchemaChangeService;
import io.schemalog.router.forwarding.RoutingRules;
import io.schemalog.router.metadata.MetadataService;
import io.schemalog.router.routing.QueryRouter;
import io.schemalog.router.routing.shard.RoutingSettings;
import io.schemalog.router.session.local.SessionRegistry;
import io.schemalog.router.session.mysql.ForwardingContext;
import io.schemalog.router.session.mysql.ForwardingSession;
import io.schemalog.router.statistics.StatementRecorder;
import io.schemalog.router.usage.UsageRecorder;
import io.schemalog.sql.query.PreparedQuery;
import io.schemalog.sql.query.QueryParser;
import io.schemalog.sql.query.QueryPlan;
import io.schemalog.sql.query.ResultColumn;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the sessions of one event loop share. Owned by that loop. */
public final class SessionContext {

  private final QueryRouter router;
  private final QueryParser parser;
  private final SchemaChangeService schemaChanges;
  private final MetadataService metadata;
  private final UsageRecorder usage;
  private final StatementRecorder statistics;
  private @Nullable MysqlSources mysql;
  private final @Nullable ForwardingContext forwarding;
  private final SessionRegistry sessions;
  private NameListIds nameListIds = new NameListIds();

  /** Pooled connections prepare the same statements; one copy of each stays in the CPU's caches. */
  private final Cache<String, PreparedQuery> preparedQueries =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  public SessionContext(
      QueryRouter router,
      SchemaChangeService schemaChanges,
      MetadataService metadata,
      UsageRecorder usage,
      StatementRecorder statistics,
      SessionRegistry sessions,
      @Nullable MysqlSources mysql) {
    this.sessions = sessions;
    this.mysql = mysql;
    this.forwarding =
        mysql == null
            ? null
            : new ForwardingContext(router, sessions, mysql.placement(), schemaChanges);
    this.usage = usage;
    this.statistics = statistics;
    this.router = router;
    this.parser = new QueryParser(router.getContext().plans(), InstantSource.system());
    this.schemaChanges = schemaChanges;
    this.metadata = metadata;
  }

  /** Returns a context whose sessions record neither the use of columns nor statistics. */
  public SessionContext withoutUsage() {
    return new SessionContext(
        router,
        schemaChanges,
        metadata,
        new UsageRecorder(0, 0),
        statistics.withoutStatistics(),
        new SessionRegistry(_ -> List.of()),
        mysql);
  }

  /** Follows a change of the cluster's MySQL shards; see {@link QueryRouter#applyRules}. */
  public void applyRules(MysqlSources sources, RoutingRules rules, int keptCount, int joinedCount) {
    mysql = sources;
    requireNonNull(forwarding).applyRules(rules, keptCount, joinedCount);
    if (!sources.accounts().isEmpty()) {
      router.start();
    }
  }

  public SessionHandler createSession(ClientConnection connection) {
    String user = connection.getUser();
    // The login may know of an account before this loop does.
    return mysql != null
            && (mysql.accounts().contains(user) || !user.equals(ClusterDirectory.APPLICATION_USER))
        ? new ForwardingSession(requireNonNull(forwarding), statistics, usage, connection)
        : new Session(this, statistics, connection);
  }

  /** Refuses {@code feature}, a plural, if the shards are MySQL's. */
  void requireStandIns(String feature) {
    if (mysql != null) {
      throw new SqlException(
          SqlError.NOT_SUPPORTED,
          MysqlSources.describeRefusal(feature + " of user " + ClusterDirectory.APPLICATION_USER)
              + ", or one of the accounts in mysql.yaml");
    }
  }

  public QueryRouter getRouter() {
    return router;
  }

  SessionRegistry getSessions() {
    return sessions;
  }

  QueryParser getParser() {
    return parser;
  }

  /**
   * Returns null if the statement is not a query on a table. Callable on the thread that owns
   * {@code textParser}.
   */
  @Nullable PreparedQuery prepareQuery(QueryParser textParser, byte[] sql, int offset, int length) {
    return preparedQueries
        .asMap()
        .computeIfAbsent(
            createKey(sql, offset, length), _ -> textParser.prepare(sql, offset, length));
  }

  /** One character per byte, so that the key is lossless even where the text is not valid UTF-8. */
  private static String createKey(byte[] sql, int offset, int length) {
    return new String(sql, offset, length, ISO_8859_1);
  }

  SchemaChangeService getSchemaChanges() {
    return schemaChanges;
  }

  MetadataService getMetadata() {
    return metadata;
  }

  UsageRecorder getUsage() {
    return usage;
  }

  RoutingSettings getSettings() {
    return router.getContext().settings();
  }

  int getShardCount() {
    return getSettings().shardCount();
  }

  static ResultLayout getLayout(QueryPlan plan) {
    return plan.getDerivedLayout(ResultLayout.class, SessionContext::createPlanLayout);
  }

  private static ResultLayout createPlanLayout(QueryPlan plan) {
    TableDefinition table = plan.definition();
    return createLayout(
        plan.columns(),
        column -> table.primaryKeyOrdinals().contains(table.findOrdinalById(column.id())));
  }

  static ResultLayout createLayout(List<ResultColumn> columns, Predicate<Column> isPrimaryKey) {
    List<ResultField> fields = new ArrayList<>();
    for (ResultColumn column : columns) {
      Column source = column.source();
      boolean primaryKey = source != null && isPrimaryKey.test(source);
      fields.add(
          new ResultField(column.name(), column.type(), column.nullable(), source, primaryKey));
    }
    return new ResultLayout(fields);
  }

  /** A full instance is freed once the connections that use it have closed. */
  NameListIds getNameListIds() {
    if (nameListIds.isFull()) {
      nameListIds = new NameListIds();
    }
    return nameListIds;
  }
}
