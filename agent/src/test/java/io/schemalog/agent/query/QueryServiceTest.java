package io.schemalog.agent.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.agent.memory.MemoryLimits;
import io.schemalog.protocol.query.QueryMessage;
import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ReadMode;
import io.schemalog.protocol.query.ShardKeyLimits;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.SteppedLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryServiceTest implements StatementExecutor {
  private final SteppedLoop loop = new SteppedLoop();
  private final QueryService service =
      new QueryService(
          loop,
          new MemoryBudget(MemoryLimits.forHeap(512 << 20)),
          Duration.ofSeconds(10),
          () -> 0,
          this);
  private final List<QueryMessage> responses = new ArrayList<>();
  private final List<Long> resumedIds = new ArrayList<>();
  private final ConnectionHandler<QueryMessage> handler = service.newConnectionHandler();
  private final Connection<QueryMessage> router =
      new Connection<>() {
        @Override
        public void send(QueryMessage message) {
          responses.add(message);
        }

        @Override
        public boolean isWritable() {
          return true;
        }

        @Override
        public void setReading(boolean reading) {}

        @Override
        public void close() {}

        @Override
        public String getPeerName() {
          return "router0";
        }
      };
  private RouterChannel channel;
  private boolean hasOpenTransactions;
  private boolean isDrained;

  @Test
  void replyPausesWithoutCreditAndDelaysNoOther() {
    send(createRequest(1, QueryRequest.AUTOCOMMIT));
    send(createRequest(2, QueryRequest.AUTOCOMMIT));
    byte[] half = new byte[QueryRequest.Credit.INITIAL_BYTES / 2];
    assertThat(channel.sendChunk(1, half)).isTrue();
    assertThat(channel.sendChunk(1, half)).isFalse();

    assertThat(channel.sendChunk(2, half)).isTrue();
    send(new QueryRequest.Credit(2, half.length));
    assertThat(resumedIds).isEmpty();
    send(new QueryRequest.Credit(1, half.length));
    assertThat(resumedIds).containsExactly(1L);
  }

  @Test
  void drainRefusesNewStatementsAndAwaitsTheOthers() {
    send(createRequest(1, QueryRequest.AUTOCOMMIT));
    hasOpenTransactions = true;
    service.drain(() -> isDrained = true);
    send(createRequest(2, QueryRequest.AUTOCOMMIT));
    send(createRequest(3, 7));
    assertThat(responses)
        .singleElement()
        .isInstanceOfSatisfying(
            QueryResponse.Unavailable.class,
            refusal -> assertThat(refusal.correlationId()).isEqualTo(2));

    channel.respond(new QueryResponse.Written(3, 0, 0));
    hasOpenTransactions = false;
    loop.runFor(Duration.ofSeconds(1));
    assertThat(isDrained).isFalse();
    channel.respond(new QueryResponse.Written(1, 0, 0));
    hasOpenTransactions = true;
    loop.runFor(Duration.ofSeconds(1));
    assertThat(isDrained).isFalse();
    hasOpenTransactions = false;
    loop.runFor(Duration.ofSeconds(1));
    assertThat(isDrained).isTrue();
  }

  private void send(QueryRequest request) {
    if (channel == null) {
      handler.onOpen(router);
    }
    handler.onMessage(router, request);
  }

  private static QueryRequest createRequest(long correlationId, long transactionId) {
    return new QueryRequest.Execute(
        correlationId,
        List.of(),
        0,
        ReadMode.READ_INDEX,
        null,
        transactionId,
        false,
        new byte[0],
        new byte[0],
        ShardKeyLimits.NONE);
  }

  @Override
  public Session openSession(RouterChannel opened) {
    channel = opened;
    return new ScriptedSession();
  }

  @Override
  public boolean hasOpenTransactions() {
    return hasOpenTransactions;
  }

  private final class ScriptedSession implements Session {
    @Override
    public void resumeReply(long correlationId) {
      resumedIds.add(correlationId);
    }

    @Override
    public void execute(QueryRequest.Execute request) {}

    @Override
    public void commit(QueryRequest.Commit request) {}

    @Override
    public void rollBack(long transactionId) {}

    @Override
    public void rollBackAll() {}

    @Override
    public void cancel(long correlationId) {}

    @Override
    public void close() {}
  }
}
