package io.schemalog.router.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.identity.TableIdentity;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.tracker.Heartbeat;
import io.schemalog.tracker.PublisherHost;
import io.schemalog.tracker.SchemaPublisher;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;

/** A server with a real schema publisher, whose answers to queries the test gives one by one. */
final class ScriptedQueryServer implements PublisherHost, ConnectionHandler<QueryMessage> {
  /** How far its clock is ahead of the router's. */
  private static final Duration CLOCK_OFFSET = Duration.ofDays(3);

  final SchemaPublisher publisher;
  final Deque<QueryRequest> requests = new ArrayDeque<>();
  final Deque<QueryRequest.Execute> quorumReads = new ArrayDeque<>();
  SchemaHistory history;
  ServerRole role;
  long term = 1;

  /** A term whose entries a rollback of the disks has replaced with others. */
  long lostTerm = -1;

  long lagMillis;
  int termRequestCount;
  int datagramCount;
  int primaryCheckCount;
  int confirmationCount;
  int keepAliveCount;
  long leaseEndNanos;
  TableIdentity identity;
  long reservedKey;
  Duration confirmationDelay = Duration.ZERO;
  Duration termResponseDelay = Duration.ZERO;

  /** Whether it ignores requests for its term, as a paused process does. */
  boolean silent;

  private final InMemoryLoop loop;
  private Connection<QueryMessage> connection;

  ScriptedQueryServer(InMemoryLoop loop, NodeName name) {
    this.loop = loop;
    this.history = SchemaHistory.empty(name.shard());
    this.role = name.member() == 0 ? ServerRole.PRIMARY : ServerRole.REPLICA;
    this.publisher = new SchemaPublisher(loop, this);
  }

  <R extends QueryRequest> R takeRequest(Class<R> expectedType) {
    loop.runFor(Duration.ZERO);
    assertThat(requests).isNotEmpty();
    return expectedType.cast(requests.remove());
  }

  QueryRequest.Execute takeExecute() {
    return takeRequest(QueryRequest.Execute.class);
  }

  void respond(QueryResponse response) {
    connection.send(response);
    loop.runFor(Duration.ZERO);
  }

  void respondWithNoRows(QueryRequest.Execute request) {
    respond(new QueryResponse.Rows(request.correlationId(), term, 0, new byte[0]));
  }

  /** Answers the oldest request, which is a write. */
  void respondWithWritten(long affectedRows) {
    respond(new QueryResponse.Written(takeExecute().correlationId(), affectedRows, 0));
  }

  long readClockNanos() {
    return loop.nanoTime() + CLOCK_OFFSET.toNanos();
  }

  void closeQueryConnection() {
    loop.runFor(Duration.ZERO);
    connection.close();
  }

  void promote(long newTerm) {
    role = ServerRole.PRIMARY;
    term = newTerm;
    publisher.onRoleChanged();
    loop.runFor(Duration.ZERO);
  }

  @Override
  public SchemaHistory getHistory() {
    return history;
  }

  @Override
  public Optional<Boolean> containsPosition(LogPosition position) {
    return position.index() <= history.knownIndex()
        ? Optional.of(position.term() != lostTerm)
        : Optional.empty();
  }

  @Override
  public Heartbeat getHeartbeat() {
    long schemaIndex = history.schemaPosition().index();
    return new Heartbeat(term, role, schemaIndex, schemaIndex, lagMillis);
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    confirmationCount++;
    if (confirmationDelay.isZero()) {
      callback.accept(role == ServerRole.PRIMARY);
    } else {
      loop.schedule(confirmationDelay, () -> callback.accept(role == ServerRole.PRIMARY));
    }
  }

  @Override
  public void onOpen(Connection<QueryMessage> opened) {
    connection = opened;
  }

  @Override
  public void onMessage(Connection<QueryMessage> source, QueryMessage message) {
    if (message instanceof QueryRequest.Identify) {
      return;
    }
    if (message instanceof QueryRequest.Execute read && read.readMode() == ReadMode.QUORUM) {
      quorumReads.add(read);
      return;
    }
    if (message instanceof QueryRequest.GetSavedSet(long correlationId)) {
      if (!silent) {
        source.send(new QueryResponse.Saved(correlationId, null));
      }
      return;
    }
    if (message instanceof QueryRequest.GetClock(long correlationId)) {
      if (!silent) {
        source.send(new QueryResponse.Clock(correlationId, readClockNanos()));
      }
      return;
    }
    if (message instanceof QueryRequest.GetTableState get) {
      if (!silent) {
        source.send(new QueryResponse.TableState(get.correlationId(), identity, reservedKey));
      }
      return;
    }
    if (message instanceof QueryRequest.KeepAlive) {
      keepAliveCount++;
      return;
    }
    if (message instanceof QueryRequest.CommitLease lease) {
      leaseEndNanos = lease.endNanos();
      return;
    }
    if (message instanceof QueryRequest.CheckPrimary) {
      primaryCheckCount++;
      return;
    }
    if (!(message instanceof QueryRequest.GetTerm probe)) {
      requests.add((QueryRequest) message);
      return;
    }
    termRequestCount++;
    if (!silent) {
      QueryResponse response = new QueryResponse.Term(probe.correlationId(), term);
      loop.schedule(termResponseDelay, () -> source.send(response));
    }
  }

  @Override
  public void onDatagram(Connection<QueryMessage> source, QueryMessage message) {
    datagramCount++;
    onMessage(source, message);
  }

  @Override
  public void onClose(Connection<QueryMessage> closed, Throwable cause) {}
}
