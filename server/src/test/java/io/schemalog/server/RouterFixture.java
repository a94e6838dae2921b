package io.schemalog.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.codec.ByteReader;
import io.schemalog.plan.PlanCodec;
import io.schemalog.plan.PlanKind;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryRequest.Execute;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.protocol.query.RequestId;
import io.schemalog.protocol.query.ShardKeyLimits;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.replication.Role;
import io.schemalog.sql.query.PlanCache;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.QueryParser;
import io.schemalog.sql.query.QueryPlan;
import io.schemalog.sql.query.ResultColumn;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One query connection to a {@link ServerFixture}, which plans SQL as a router does. */
final class RouterFixture implements Connection<QueryMessage> {
  private static final PlanCache PLANS = new PlanCache();
  private static final AtomicLong LAST_ID = new AtomicLong();

  ShardKeyLimits reservedKeys = ShardKeyLimits.NONE;

  private final ServerFixture server;
  private final ConnectionHandler<QueryMessage> handler;
  private final QueryParser parser = new QueryParser(PLANS, InstantSource.system());
  private final Map<Long, CompletableFuture<QueryResponse>> responses = new HashMap<>();
  private final Set<Long> relayedIds = new HashSet<>();
  private final long sessionId = LAST_ID.incrementAndGet();
  private long transactionId = QueryRequest.AUTOCOMMIT;
  private boolean beginsTransaction;
  private boolean closed;
  private boolean usesDatagrams;
  private long sendCapacity = Long.MAX_VALUE;
  private QueryPlan lastPlan;

  RouterFixture(ServerFixture server) {
    this.server = server;
    this.handler = server.backend.getQueryService().newConnectionHandler();
    handler.onOpen(this);
    server.disconnectActions.add(this::disconnect);
  }

  /** Plans against the server's schema. A primary gets an autocommit SELECT as a relayed read. */
  Execute plan(String sql) {
    boolean isPrimary = server.log.role() == Role.PRIMARY;
    Execute request = plan(sql, isPrimary ? ReadMode.READ_INDEX : ReadMode.REPLICA);
    if (isPrimary
        && transactionId == QueryRequest.AUTOCOMMIT
        && PlanCodec.peekKind(request.plan()) == PlanKind.SELECT) {
      relayedIds.add(request.correlationId());
    }
    return request;
  }

  Execute plan(String sql, ReadMode mode) {
    byte[] text = sql.getBytes(UTF_8);
    Query query = parser.parse(text, 0, text.length);
    SchemaHistory view = server.state.getHistory();
    lastPlan = PLANS.getPlan(query, view.catalog().find(query.getTableName()));
    boolean needsId = query.getKind().isWrite() && transactionId == QueryRequest.AUTOCOMMIT;
    Execute request =
        new Execute(
            LAST_ID.incrementAndGet(),
            List.of(
                new PlannedTable(
                    query.getTableName(),
                    lastPlan.definition().fingerprint(),
                    view.lastReplacedIndex())),
            view.schemaPosition().index(),
            mode,
            needsId ? createRequestId() : null,
            transactionId,
            beginsTransaction,
            lastPlan.encoded(),
            query.encodeParameters(false),
            reservedKeys);
    beginsTransaction = false;
    return request;
  }

  /** Returns {@code write} as it is sent again after an unknown outcome. */
  static Execute createRetry(Execute write, long term) {
    return copyWrite(write, createRetryId(write.requestId(), term));
  }

  static Execute copyWrite(Execute write, RequestId requestId) {
    return new Execute(
        LAST_ID.incrementAndGet(),
        write.tables(),
        write.viewSchemaIndex(),
        write.readMode(),
        requestId,
        write.transactionId(),
        false,
        write.plan(),
        write.parameters(),
        write.reservedKeys());
  }

  CompletableFuture<QueryResponse> submit(Execute request) {
    if (!relayedIds.remove(request.correlationId())) {
      return submit(request.correlationId(), request);
    }
    handler.onMessage(this, new QueryRequest.Identify(sessionId));
    return submit(
        request.correlationId(), new QueryRequest.Witnessed(sessionId, server.log.term(), request));
  }

  CompletableFuture<QueryResponse> submit(String sql) {
    return submit(plan(sql));
  }

  CompletableFuture<QueryResponse> submit(long correlationId, QueryRequest request) {
    CompletableFuture<QueryResponse> response = new CompletableFuture<>();
    responses.put(correlationId, response);
    handler.onMessage(this, QueryMessage.CODEC.fromBytes(QueryMessage.CODEC.toBytes(request)));
    return response;
  }

  /** Delivers {@code read} as another member does that received it in {@code witnessedTerm}. */
  CompletableFuture<QueryResponse> submitWitnessed(Execute read, long witnessedTerm) {
    handler.onMessage(this, new QueryRequest.Identify(sessionId));
    CompletableFuture<QueryResponse> response = new CompletableFuture<>();
    responses.put(read.correlationId(), response);
    RouterFixture witness = new RouterFixture(server);
    witness.handler.onDatagram(witness, new QueryRequest.Witnessed(sessionId, witnessedTerm, read));
    return response;
  }

  QueryResponse call(String sql) {
    return server.await(submit(sql));
  }

  void write(String... statements) {
    for (String sql : statements) {
      assertThat(call(sql)).as(sql).isInstanceOf(QueryResponse.Written.class);
    }
  }

  /**
   * Inserts one row for each id from 1 to {@code rowCount}; {@code %1$d} in the values is the id.
   */
  void insertRows(String table, int rowCount, String valuesFormat) {
    write(
        IntStream.rangeClosed(1, rowCount)
            .mapToObj(id -> "(" + String.format(Locale.ROOT, valuesFormat, id) + ")")
            .collect(Collectors.joining(",", "INSERT INTO " + table + " VALUES ", "")));
  }

  /** Runs a SELECT to its end, and returns each row as its values joined by '|'. */
  List<String> queryRows(String sql) {
    return decodeRows(call(sql));
  }

  /** Decodes the response to the statement that was planned last. */
  List<String> decodeRows(QueryResponse response) {
    assertThat(response).isInstanceOf(QueryResponse.Rows.class);
    List<ColumnType> types = lastPlan.columns().stream().map(ResultColumn::type).toList();
    List<String> rows = new ArrayList<>();
    for (ByteReader reader = new ByteReader(((QueryResponse.Rows) response).rows());
        reader.remaining() > 0; ) {
      rows.add(
          Arrays.stream(RowCodec.decode(types, reader.readBytes()))
              .map(String::valueOf)
              .collect(Collectors.joining("|")));
    }
    return rows;
  }

  RouterFixture begin() {
    transactionId = LAST_ID.incrementAndGet();
    beginsTransaction = true;
    return this;
  }

  QueryRequest.Commit planCommit() {
    QueryRequest.Commit commit =
        new QueryRequest.Commit(LAST_ID.incrementAndGet(), transactionId, createRequestId());
    transactionId = QueryRequest.AUTOCOMMIT;
    return commit;
  }

  CompletableFuture<QueryResponse> submitCommit() {
    QueryRequest.Commit commit = planCommit();
    return submit(commit.correlationId(), commit);
  }

  QueryResponse commit() {
    return server.await(submitCommit());
  }

  void rollBack() {
    handler.onMessage(this, new QueryRequest.Rollback(transactionId));
    transactionId = QueryRequest.AUTOCOMMIT;
  }

  void cancel(Execute read) {
    QueryRequest cancel = new QueryRequest.Cancel(read.correlationId());
    handler.onMessage(this, QueryMessage.CODEC.fromBytes(QueryMessage.CODEC.toBytes(cancel)));
  }

  void setUsesDatagrams() {
    usesDatagrams = true;
  }

  @Override
  public boolean usesDatagrams() {
    return usesDatagrams;
  }

  void disconnect() {
    handler.onClose(this, null);
  }

  /** Lets the connection take {@code messageCount} more messages before it is congested. */
  void setSendCapacity(long messageCount) {
    sendCapacity = messageCount;
    handler.onWritable(this);
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns the id for the attempt that follows one whose outcome is unknown. */
  static RequestId createRetryId(RequestId id, long term) {
    long firstTerm = id.firstTerm() == 0 ? id.term() : id.firstTerm();
    return new RequestId(id.sessionId(), id.sequence(), id.lowWatermark(), term, firstTerm);
  }

  private RequestId createRequestId() {
    return new RequestId(sessionId, LAST_ID.incrementAndGet(), 0, server.log.term(), 0);
  }

  @Override
  public void send(QueryMessage message) {
    QueryResponse response =
        (QueryResponse) QueryMessage.CODEC.fromBytes(QueryMessage.CODEC.toBytes(message));
    sendCapacity--;
    responses.remove(response.correlationId()).complete(response);
  }

  @Override
  public boolean isWritable() {
    return sendCapacity > 0;
  }

  @Override
  public void setReading(boolean reading) {}

  @Override
  public void close() {
    closed = true;
  }

  @Override
  public String getPeerName() {
    return "router0";
  }
}
