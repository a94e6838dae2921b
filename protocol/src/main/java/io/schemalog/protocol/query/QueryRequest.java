package io.schemalog.protocol.query;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.cluster.NodeName;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request on a query connection. Responses carry its correlation id and arrive in any order. */
public sealed interface QueryRequest extends QueryMessage {
  /** The transaction id of an autocommit statement. */
  long AUTOCOMMIT = 0;

  /** The {@code session} of a statement that uses no state of its session. */
  byte[] NO_SESSION = {};

  /** A server rolls back a transaction that has had no statement for this long. */
  Duration TRANSACTION_IDLE_TIMEOUT = Duration.ofSeconds(60);

  /**
   * Runs one statement, if each of its tables has the planned version.
   *
   * @param tables every table that the statement names; exactly one for a stand-in
   * @param viewSchemaIndex the schema index of the view that the plan was built from. On MySQL it
   *     is 0 unless the tables' placement has chosen the shard.
   * @param requestId for a stand-in's autocommit write, otherwise null
   * @param transactionId {@link #AUTOCOMMIT}, or a number that is unique on this connection
   * @param beginsTransaction true for the first statement only, so that a lost transaction is never
   *     restarted unnoticed; if the guard refuses that statement, the transaction has not begun
   * @param plan the part of the executor's payload that executions can share; opaque
   * @param parameters the rest of the payload; opaque
   * @param reservedKeys each {@link QueryResponse.TableState#reservedKey} that the write relies on
   * @param session the state of the client's session that the statement uses; opaque
   */
  record Execute(
      long correlationId,
      List<PlannedTable> tables,
      long viewSchemaIndex,
      ReadMode readMode,
      @Nullable RequestId requestId,
      long transactionId,
      boolean beginsTransaction,
      byte[] plan,
      byte[] parameters,
      ShardKeyLimits reservedKeys,
      byte[] session)
      implements QueryRequest {
    /** Creates a request with {@link #NO_SESSION}. */
    public Execute(
        long correlationId,
        List<PlannedTable> tables,
        long viewSchemaIndex,
        ReadMode readMode,
        @Nullable RequestId requestId,
        long transactionId,
        boolean beginsTransaction,
        byte[] plan,
        byte[] parameters,
        ShardKeyLimits reservedKeys) {
      this(
          correlationId,
          tables,
          viewSchemaIndex,
          readMode,
          requestId,
          transactionId,
          beginsTransaction,
          plan,
          parameters,
          reservedKeys,
          NO_SESSION);
    }

    /** Returns the name of the first table. */
    public String table() {
      return tables.getFirst().name();
    }

    /** Returns the fingerprint of the first table. */
    public Fingerprint fingerprint() {
      return tables.getFirst().fingerprint();
    }

    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeVarInt(tables.size());
      for (int index = 0; index < tables.size(); index++) {
        tables.get(index).encode(writer);
      }
      writer.writeVarLong(viewSchemaIndex);
      readMode.encode(writer);
      writer.writeNullable(requestId, RequestId::encode);
      writer.writeVarLong(transactionId);
      writer.writeBoolean(beginsTransaction);
      writer.writeBytes(plan);
      writer.writeBytes(parameters);
      writer.writeNullable(
          reservedKeys.valuesByShard().isEmpty() ? null : reservedKeys, ShardKeyLimits::encode);
      writer.writeBoolean(session.length > 0);
      if (session.length > 0) {
        writer.writeBytes(session);
      }
    }

    static Execute decode(ByteReader reader) {
      return new Execute(
          reader.readVarLong(),
          reader.readList(PlannedTable::decode),
          reader.readVarLong(),
          ReadMode.decode(reader),
          reader.readNullable(RequestId::decode),
          reader.readVarLong(),
          reader.readBoolean(),
          reader.readBytes(),
          reader.readBytes(),
          reader.readBoolean() ? ShardKeyLimits.decode(reader) : ShardKeyLimits.NONE,
          reader.readBoolean() ? reader.readBytes() : NO_SESSION);
    }
  }

  /**
   * Lets the server send {@code byteCount} more bytes of {@link QueryResponse.Chunk}s for a
   * request. It has no response.
   */
  record Credit(long correlationId, int byteCount) implements QueryRequest {
    /** The credit with which each request starts. */
    public static final int INITIAL_BYTES = 128 << 10;

    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeVarInt(byteCount);
    }

    static Credit decode(ByteReader reader) {
      return new Credit(reader.readVarLong(), reader.readVarInt());
    }
  }

  /**
   * Commits a transaction. With a {@code requestId}, it may be sent again on any connection, also
   * to a new leader, which answers {@link QueryResponse.Written} if it was committed and {@link
   * QueryResponse.RolledBack} if it never will be.
   */
  record Commit(long correlationId, long transactionId, @Nullable RequestId requestId)
      implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeVarLong(transactionId);
      writer.writeNullable(requestId, RequestId::encode);
    }

    static Commit decode(ByteReader reader) {
      return new Commit(
          reader.readVarLong(), reader.readVarLong(), reader.readNullable(RequestId::decode));
    }
  }

  /**
   * Discards a transaction, if it exists, and cancels its unfinished statement. It has no response.
   * Closing the connection has the same effect on all its transactions.
   */
  record Rollback(long transactionId) implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeVarLong(transactionId);
    }

    static Rollback decode(ByteReader reader) {
      return new Rollback(reader.readVarLong());
    }
  }

  /**
   * The client got an error instead of a locking read's rows, so it still has their older values.
   * It has no response.
   */
  record ResultLost(long transactionId) implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeVarLong(transactionId);
    }

    static ResultLost decode(ByteReader reader) {
      return new ResultLost(reader.readVarLong());
    }
  }

  /** Asks a server for its term, as a ping. */
  record GetTerm(long correlationId) implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
    }

    static GetTerm decode(ByteReader reader) {
      return new GetTerm(reader.readVarLong());
    }
  }

  /** Asks a server for a {@link QueryResponse.Clock}. */
  record GetClock(long correlationId) implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
    }

    static GetClock decode(ByteReader reader) {
      return new GetClock(reader.readVarLong());
    }
  }

  /** Asks the leader for a {@link QueryResponse.TableState}. */
  record GetTableState(long correlationId, String table) implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeString(table);
    }

    static GetTableState decode(ByteReader reader) {
      return new GetTableState(reader.readVarLong(), reader.readString());
    }
  }

  /** Asks which {@link QueryResponse.Version} of a table a MySQL server has. */
  record ResolveVersion(long correlationId, String table, String serverUuid, String executedGtids)
      implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeString(table);
      writer.writeString(serverUuid);
      writer.writeString(executedGtids);
    }

    static ResolveVersion decode(ByteReader reader) {
      return new ResolveVersion(
          reader.readVarLong(), reader.readString(), reader.readString(), reader.readString());
    }
  }

  /** Asks what a member has {@link QueryResponse.Saved} of MySQL's binary log. */
  record GetSavedSet(long correlationId) implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
    }

    static GetSavedSet decode(ByteReader reader) {
      return new GetSavedSet(reader.readVarLong());
    }
  }

  /** Gives an executor whose member may have no history a start for its log. It has no response. */
  record OfferSavedSet(SavedSet set) implements QueryRequest {
    void encode(ByteWriter writer) {
      set.encode(writer);
    }

    static OfferSavedSet decode(ByteReader reader) {
      return new OfferSavedSet(SavedSet.decode(reader));
    }
  }

  /** Asks to end an unfinished statement, which still gets its response. It has none of its own. */
  record Cancel(long correlationId) implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
    }

    static Cancel decode(ByteReader reader) {
      return new Cancel(reader.readVarLong());
    }
  }

  /**
   * Sent at {@link #INTERVAL} while the connection may have transactions. A server rolls those back
   * if the router falls silent. It has no response.
   */
  record KeepAlive() implements QueryRequest {
    public static final Duration INTERVAL = Duration.ofSeconds(2);
  }

  /**
   * Lets an executor send commits to MySQL for this connection until its {@link
   * QueryResponse.Clock} reads {@code endNanos}. Without a lease, it answers an autocommit write or
   * a {@link Commit} with that clock. It has no response. See journal/late-writes.md.
   */
  record CommitLease(long endNanos) implements QueryRequest {
    public static final Duration DURATION = Duration.ofSeconds(4);

    /** MySQL closes the connections of an executor that has sent nothing for this long. */
    public static final Duration MYSQL_IDLE_TIMEOUT = Duration.ofSeconds(5);

    void encode(ByteWriter writer) {
      writer.writeLong(endNanos);
    }

    static CommitLease decode(ByteReader reader) {
      return new CommitLease(reader.readLong());
    }
  }

  /** Acknowledges one {@link QueryResponse.CommitConnections}. It has no response. */
  record AllowCommits() implements QueryRequest {}

  /** Asks whether the shard's primary has none of another executor's {@code connections} left. */
  record CheckConnections(long correlationId, MysqlConnections connections)
      implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      connections.encode(writer);
    }

    static CheckConnections decode(ByteReader reader) {
      return new CheckConnections(reader.readVarLong(), MysqlConnections.decode(reader));
    }
  }

  /** Tells a replica that a statement is waiting for the leader. It has no response. */
  record CheckPrimary() implements QueryRequest {}

  /** Tells a server on which connection to answer the {@link Relay}s of {@code sessionId}. */
  record Identify(long sessionId) implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeLong(sessionId);
    }

    static Identify decode(ByteReader reader) {
      return new Identify(reader.readLong());
    }
  }

  /**
   * Asks a replica to pass an autocommit SELECT to the leader as {@link Witnessed}. The leader
   * answers the router, under a correlation id of the router's connection to it. Any of the three
   * messages may be lost.
   */
  record Relay(long sessionId, int leaderMember, Execute read) implements QueryRequest {
    public Relay {
      if (leaderMember < 0 || leaderMember >= NodeName.MEMBER_COUNT) {
        throw new IllegalArgumentException("primaryMember " + leaderMember + " is not a member");
      }
    }

    void encode(ByteWriter writer) {
      writer.writeLong(sessionId);
      writer.writeByte(leaderMember);
      read.encode(writer);
    }

    static Relay decode(ByteReader reader) {
      return new Relay(reader.readLong(), reader.readByte(), Execute.decode(reader));
    }
  }

  /**
   * A read that another member received while it was in {@code term}, or with 0 if it attests none.
   * A leader that is still in that term may answer at once: two of three members were in it after
   * the read arrived, so no later term had a majority before.
   */
  record Witnessed(long sessionId, long term, Execute read) implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeLong(sessionId);
      writer.writeVarLong(term);
      read.encode(writer);
    }

    static Witnessed decode(ByteReader reader) {
      return new Witnessed(reader.readLong(), reader.readVarLong(), Execute.decode(reader));
    }
  }
}
