package io.schemalog.acceptance.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LocalCluster;
import io.schemalog.mysql.query.ConnectionSettings;
import io.schemalog.mysql.query.GuardFingerprint;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.MysqlFile;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.MysqlSslMode;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.protocol.cluster.Zones;
import io.schemalog.protocol.datagram.DatagramEndpoint;
import io.schemalog.protocol.query.MysqlConnections;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.protocol.query.ShardKeyLimits;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.InMemorySchema;
import io.schemalog.workload.mysql.ReplicaSet;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** One MySQL shard with its cluster, and a connection to one executor in the place of a router. */
final class ExecutorFixture implements AutoCloseable, ConnectionHandler<QueryMessage> {
  static final ConnectionSettings SETTINGS =
      new ConnectionSettings("shop", false, List.of(), Set.of());
  private static final NodeName EXECUTOR = NodeName.server(0, 1);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** A statement, which by default is a text statement in autocommit on the primary. */
  static final class Request {
    StatementPayload.Kind kind;
    final String sql;
    final List<PlannedTable> tables;
    ConnectionSettings settings = SETTINGS;
    ReadMode readMode = ReadMode.READ_INDEX;
    byte[] arguments;
    long transactionId = QueryRequest.AUTOCOMMIT;
    boolean beginsTransaction;

    Request(String sql, PlannedTable... tables) {
      this.kind =
          sql.startsWith("SELECT") || tables.length == 0
              ? StatementPayload.Kind.READ
              : StatementPayload.Kind.WRITE;
      this.sql = sql;
      this.tables = List.of(tables);
    }

    Request withSettings(ConnectionSettings newSettings) {
      settings = newSettings;
      return this;
    }

    Request asPlacedWrite() {
      kind = StatementPayload.Kind.PLACED_WRITE;
      return this;
    }

    Request onReplica() {
      readMode = ReadMode.REPLICA;
      return this;
    }

    Request asPrepared() {
      arguments = new byte[0];
      return this;
    }

    Request inTransaction(long id, boolean isFirst) {
      transactionId = id;
      beginsTransaction = isFirst;
      return this;
    }
  }

  /** A request that has been sent. */
  record Call(long id, ByteArrayOutputStream content, CompletableFuture<QueryResponse> response) {
    ExecutorReply await() {
      QueryResponse last = response.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
      return new ExecutorReply(last, content.toByteArray());
    }
  }

  final ReplicaSet mysql;
  volatile boolean grantsCredit = true;
  volatile CompletableFuture<?> commitApproval = CompletableFuture.completedFuture(null);
  volatile CompletableFuture<MysqlConnections> announcedConnections = new CompletableFuture<>();
  private final LocalCluster nodes;
  private final NettyEventLoop loop;
  private final AtomicLong ids = new AtomicLong();
  private final Map<Long, Call> calls = new ConcurrentHashMap<>();
  private Connection<QueryMessage> connection;

  ExecutorFixture(Path directory, MysqlSslMode sslMode, Settings settings) throws Exception {
    this(directory, sslMode, settings, UnaryOperator.identity());
  }

  /** The cluster reaches the primary at the address that {@code primaryRoute} maps its own to. */
  ExecutorFixture(
      Path directory, MysqlSslMode sslMode, Settings settings, UnaryOperator<Address> primaryRoute)
      throws Exception {
    mysql =
        new ReplicaSet(
            directory,
            "--max-connections=500",
            "--character-set-server=utf8mb4",
            "--collation-server=utf8mb4_0900_ai_ci");
    mysql.start("orders");
    executeDirectly("CREATE USER shop IDENTIFIED BY 'secret'", "GRANT ALL ON orders.* TO shop");
    mysql.waitForReplicas();
    List<Address> addresses = new ArrayList<>(mysql.getAddresses());
    addresses.set(0, primaryRoute.apply(addresses.getFirst()));
    MysqlSources sources =
        new MysqlSources(
            "orders",
            ReplicaSet.USER,
            List.of(new MysqlSources.Shard(addresses, "orders")),
            new Placement(List.of(), 1),
            List.of("shop"),
            1,
            List.of(),
            Zones.NONE);
    ClusterDirectory cluster =
        ClusterInitializer.create(
            directory.resolve("cluster"),
            FreePorts.createLayout(1, 1, settings),
            new MysqlFile.Content(
                sources, ReplicaSet.PASSWORD, null, sslMode, Map.of("shop", "secret")));
    nodes = new LocalCluster(cluster);
    nodes.startAll();
    nodes.waitUntilServing(TIMEOUT);
    loop = NettyEventLoop.start(cluster, Credential.NODE, "router0");
    DatagramEndpoint endpoint = DatagramEndpoint.open(loop, NodeName.router(0));
    loop.execute(() -> connection = endpoint.connect(EXECUTOR, QueryMessage.PROTOCOL, this));
    loop.execute(this::sendKeepAlive);
    sendMessage(new QueryRequest.CommitLease(Long.MAX_VALUE));
    waitUntilServing();
  }

  /** Returns the version that {@code CREATE TABLE name (columns)} has. */
  static PlannedTable planTable(String name, String columns) {
    InMemorySchema schema = new InMemorySchema(Map.of());
    schema.applyChanges(
        DdlResolver.parse("CREATE TABLE t (" + columns + ")", DdlRules.OFFLINE)
            .resolve(Map.of(), Instant.EPOCH));
    return new PlannedTable(
        name, GuardFingerprint.compute(schema.getTables().get("t").definition()), 0);
  }

  PlannedTable createTable(String name, String columns) throws SQLException {
    executeDirectly("CREATE TABLE `%s` (%s)".formatted(name, columns));
    return planTable(name, columns);
  }

  void executeDirectly(String... statements) throws SQLException {
    executeOn(mysql.getPrimary(), statements);
  }

  static void executeOn(LocalMysql server, String... statements) throws SQLException {
    server.execute(
        Stream.concat(Stream.of("USE orders"), Stream.of(statements)).toArray(String[]::new));
  }

  void waitUntilServing() {
    execute(new Request("SELECT 1")).getValues();
  }

  /** Repeats the request while no server may run it, as a router does. */
  ExecutorReply execute(Request request) {
    long startNanos = System.nanoTime();
    ExecutorReply reply;
    do {
      reply = send(request).await();
    } while (reply.response() instanceof QueryResponse.Unavailable
        && System.nanoTime() - startNanos < TIMEOUT.toNanos());
    return reply;
  }

  Call send(Request request) {
    long id = createId();
    return call(
        id,
        new QueryRequest.Execute(
            id,
            request.tables,
            0,
            request.readMode,
            null,
            request.transactionId,
            request.beginsTransaction,
            request.settings.encode(),
            new StatementPayload(request.kind, request.sql.getBytes(UTF_8), request.arguments)
                .encode(),
            ShardKeyLimits.NONE));
  }

  QueryResponse commit(long transactionId) {
    long id = createId();
    return call(id, new QueryRequest.Commit(id, transactionId, null)).await().response();
  }

  boolean haveEnded(MysqlConnections connections) {
    long id = createId();
    return call(id, new QueryRequest.CheckConnections(id, connections))
        .await()
        .response()
        .equals(new QueryResponse.ConnectionsChecked(id, true));
  }

  void setPaused(boolean isPaused) {
    if (isPaused) {
      nodes.pause(EXECUTOR);
    } else {
      nodes.resume(EXECUTOR);
    }
  }

  void sendMessage(QueryRequest request) {
    loop.execute(() -> connection.send(request));
  }

  long createId() {
    return ids.incrementAndGet();
  }

  @Override
  public void onMessage(Connection<QueryMessage> source, QueryMessage message) {
    QueryResponse response = (QueryResponse) message;
    if (response instanceof QueryResponse.CommitConnections announcement) {
      var _ = commitApproval.thenRunAsync(() -> source.send(new QueryRequest.AllowCommits()), loop);
      announcedConnections.complete(announcement.connections());
      return;
    }
    if (response instanceof QueryResponse.Colocation) {
      return;
    }
    Call call = calls.get(response.correlationId());
    if (response instanceof QueryResponse.Chunk chunk) {
      call.content.writeBytes(chunk.content());
      if (grantsCredit) {
        source.send(new QueryRequest.Credit(call.id, chunk.content().length));
      }
      return;
    }
    if (response instanceof QueryResponse.LastChunk last) {
      call.content.writeBytes(last.content());
    }
    calls.remove(call.id).response.complete(response);
  }

  @Override
  public void onClose(Connection<QueryMessage> source, Throwable cause) {
    calls
        .values()
        .forEach(call ->
            call.response.completeExceptionally(
                new AssertionError("the executor closed the connection", cause)));
  }

  @Override
  public void close() {
    loop.close();
    nodes.stopAll();
    mysql.close();
  }

  private Call call(long id, QueryRequest request) {
    Call call = new Call(id, new ByteArrayOutputStream(), new CompletableFuture<>());
    calls.put(id, call);
    sendMessage(request);
    return call;
  }

  private void sendKeepAlive() {
    connection.send(new QueryRequest.KeepAlive());
    loop.schedule(Duration.ofMillis(200), this::sendKeepAlive);
  }
}
