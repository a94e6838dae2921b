package io.schemalog.server.warmup;

import static io.schemalog.protocol.query.QueryRequest.AUTOCOMMIT;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.plan.Plan;
import io.schemalog.plan.PlanCodec;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.query.PlannedTable;
import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.protocol.query.RequestId;
import io.schemalog.protocol.query.ShardKeyLimits;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.replication.Role;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Loads, links and compiles the code of a primary, which a replica would otherwise first run in a
 * failover: writes, reads, streams, schema changes and an election. It acts as a router of a {@link
 * ScratchShard}; see journal/cold-start.md.
 */
public final class WarmUp implements ConnectionHandler<QueryMessage> {
  /** Just over the number of calls after which a server compiles a method. */
  private static final int ROUND_COUNT = 70;

  private static final long SESSION_ID = 1;

  private final ScratchShard shard = new ScratchShard();
  private final Queue<Object> responses = new ArrayDeque<>();
  private final List<Connection<QueryMessage>> connections =
      NodeName.serversOf(0).stream()
          .map(name -> shard.connect(name, QueryMessage.PROTOCOL, this))
          .toList();
  private ScratchShard.Server primary = shard.awaitPrimary();
  private TableDefinition definition = ScratchTable.DEFINITION;
  private long schemaIndex = TableChange.ABSENT;
  private long sequence;

  /** Called before the process has a server, since it discards what is logged meanwhile. */
  public static void run() {
    PrintStream log = System.err;
    System.setErr(new PrintStream(OutputStream.nullOutputStream()));
    try {
      try {
        new WarmUp().runScenario();
      } finally {
        System.setErr(log);
      }
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(WarmUp.class).warn("starting without a complete warm-up", e);
    }
  }

  /** Throws unless every request succeeds. */
  void runScenario() {
    connections.forEach(connection -> connection.send(new QueryRequest.Identify(SESSION_ID)));
    changeSchema(new TableChange.Create(ScratchTable.NAME, schemaIndex, definition));
    readStream();
    // Until the server has recorded its readers.
    shard.runFor(Duration.ofMillis(1100));
    for (int key = 1; key < ROUND_COUNT; key++) {
      runStatements(key);
    }
    primary.replica().close();
    connections.forEach(connection -> connection.send(new QueryRequest.CheckPrimary()));
    primary = shard.awaitPrimary();
    Column added = Column.of(definition.maxColumnId() + 1, "added", ColumnType.INT, true);
    definition =
        definition.withColumns(
            Stream.concat(definition.columns().stream(), Stream.of(added)).toList());
    changeSchema(
        new TableChange.Alter(
            ScratchTable.NAME, schemaIndex, ScratchTable.NAME, definition, List.of()));
    runStatements(ROUND_COUNT);
    readStream();
  }

  /** Adds two readers, which share batches, and runs the shard until they have caught up. */
  private void readStream() {
    for (ScratchReader reader : List.of(new ScratchReader(), new ScratchReader())) {
      shard.connect(primary.name(), StreamMessage.PROTOCOL, reader);
      long endIndex = primary.replica().log().appliedIndex();
      shard.runUntil(() -> reader.getIndex() >= endIndex);
    }
  }

  private void changeSchema(TableChange table) {
    SchemaChange change = new SchemaChange("change" + schemaIndex, "", null, List.of(table));
    primary
        .machine()
        .getControl()
        .handleRequest(ControlRequest.ApplySchemaChanges.of(0, List.of(change)), responses::add);
    responses.addAll(awaitResponse(ControlResponse.ChangeOutcomes.class).outcomes());
    schemaIndex = awaitResponse(ChangeOutcome.Saved.class).position().index();
    shard.runFor(Duration.ofMillis(10));
  }

  private void runStatements(long key) {
    // The update finds the insert's row among the uncommitted writes.
    write(
        createRequest(ScratchTable.INSERT, key, ReadMode.READ_INDEX, createId(), AUTOCOMMIT),
        createRequest(ScratchTable.UPDATE, key, ReadMode.READ_INDEX, createId(), AUTOCOMMIT));
    int member = primary.name().member();
    read(member, createRead(key, ReadMode.READ_INDEX));
    read(member, createRead(key, ReadMode.QUORUM));
    for (ScratchShard.Server server : shard.servers) {
      if (server.replica().log().role() == Role.REPLICA) {
        read(
            server.name().member(),
            new QueryRequest.Relay(SESSION_ID, member, createRead(key, ReadMode.READ_INDEX)));
      }
    }
    write(createRequest(ScratchTable.DELETE, key, ReadMode.READ_INDEX, null, key));
    write(new QueryRequest.Commit(sequence, key, createId()));
  }

  private QueryRequest.Execute createRead(long key, ReadMode mode) {
    return createRequest(
        ScratchTable.createSelect(key, mode == ReadMode.QUORUM), key, mode, null, AUTOCOMMIT);
  }

  private QueryRequest.Execute createRequest(
      Plan plan, long key, ReadMode mode, @Nullable RequestId id, long transactionId) {
    return new QueryRequest.Execute(
        sequence,
        List.of(new PlannedTable(ScratchTable.NAME, definition.fingerprint(), schemaIndex)),
        schemaIndex,
        mode,
        id,
        transactionId,
        transactionId != AUTOCOMMIT,
        PlanCodec.encode(plan),
        ScratchTable.createParameters(plan, key).toBytes(),
        ShardKeyLimits.NONE);
  }

  private RequestId createId() {
    sequence++;
    return new RequestId(SESSION_ID, sequence, sequence - 1, primary.replica().log().term(), 0);
  }

  private void write(QueryRequest... requests) {
    Stream.of(requests).forEach(connections.get(primary.name().member())::send);
    Stream.of(requests).forEach(_ -> awaitResponse(QueryResponse.Written.class));
  }

  private void read(int member, QueryRequest request) {
    connections.get(member).send(request);
    var _ = awaitResponse(QueryResponse.Rows.class);
  }

  private <T> T awaitResponse(Class<T> expectedType) {
    shard.runUntil(() -> !responses.isEmpty());
    Object response = responses.remove();
    if (!expectedType.isInstance(response)) {
      throw new IllegalStateException("expected " + expectedType + ", received " + response);
    }
    return expectedType.cast(response);
  }

  @Override
  public void onMessage(Connection<QueryMessage> connection, QueryMessage message) {
    responses.add(message);
  }

  @Override
  public void onClose(Connection<QueryMessage> connection, @Nullable Throwable cause) {}
}
