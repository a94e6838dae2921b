package io.schemalog.protocol.query;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.cluster.NodeName;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A request on a query connection. Responses carry its correlation id and arrive in any order. */
public sealed interface QueryRequest extends QueryMessage {
  /** The transaction id of an autocommit statement. */
  long AUTOCOMMIT = 0;

  /** A server rolls back a transaction that has had no statement for this long. */
  Duration TRANSACTION_IDLE_TIMEOUT = Duration.ofSeconds(60);

  /**
   * Runs one planned statement.
   *
   * @param fingerprint the definition that the plan is valid for
   * @param viewSchemaIndex the schema index of the view that the plan was built from
   * @param minimumSchemaIndex the schema index that the server must have applied
   * @param requestId required for an autocommit write, otherwise null
   * @param transactionId {@link #AUTOCOMMIT}, or a number that is unique on this connection
   * @param beginsTransaction true for the first statement only, so that a lost transaction is never
   *     restarted unnoticed; if the guard refuses that statement, the transaction has not begun
   * @param reservedKeys each {@link QueryResponse.TableState#reservedKey} that the write relies on
   */
  record Execute(
      long correlationId,
      String table,
      Fingerprint fingerprint,
      long viewSchemaIndex,
      long minimumSchemaIndex,
      ReadMode readMode,
      @Nullable RequestId requestId,
      long transactionId,
      boolean beginsTransaction,
      byte[] plan,
      byte[] parameters,
      ShardKeyLimits reservedKeys)
      implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeString(table);
      fingerprint.encode(writer);
      writer.writeVarLong(viewSchemaIndex);
      writer.writeVarLong(minimumSchemaIndex);
      readMode.encode(writer);
      writer.writeNullable(requestId, RequestId::encode);
      writer.writeVarLong(transactionId);
      writer.writeBoolean(beginsTransaction);
      writer.writeBytes(plan);
      writer.writeBytes(parameters);
      if (requestId != null) {
        requestId.encodeDeadline(writer);
      }
      if (mayWrite(requestId, transactionId) && !reservedKeys.valuesByShard().isEmpty()) {
        if (requestId != null && requestId.deadlineNanos() == RequestId.NO_DEADLINE) {
          writer.writeLong(RequestId.NO_DEADLINE);
        }
        reservedKeys.encode(writer);
      }
    }

    /** Only such a request has optional fields: in a datagram, the next message follows a read. */
    private static boolean mayWrite(@Nullable RequestId requestId, long transactionId) {
      return requestId != null || transactionId != AUTOCOMMIT;
    }

    static Execute decode(ByteReader reader) {
      long correlationId = reader.readVarLong();
      String table = reader.readString();
      Fingerprint fingerprint = Fingerprint.decode(reader);
      long viewSchemaIndex = reader.readVarLong();
      long minimumSchemaIndex = reader.readVarLong();
      ReadMode readMode = ReadMode.decode(reader);
      RequestId requestId = reader.readNullable(RequestId::decode);
      long transactionId = reader.readVarLong();
      boolean beginsTransaction = reader.readBoolean();
      byte[] plan = reader.readBytes();
      byte[] parameters = reader.readBytes();

      return new Execute(
          correlationId,
          table,
          fingerprint,
          viewSchemaIndex,
          minimumSchemaIndex,
          readMode,
          requestId == null ? null : requestId.decodeDeadline(reader),
          transactionId,
          beginsTransaction,
          plan,
          parameters,
          mayWrite(requestId, transactionId) && reader.remaining() > 0
              ? ShardKeyLimits.decode(reader)
              : ShardKeyLimits.NONE);
    }
  }

  /**
   * Commits a transaction. It may be sent again on any connection, also to a new primary, which
   * answers {@link QueryResponse.Written} if it was committed and {@link QueryResponse.RolledBack}
   * if it never will be.
   */
  record Commit(long correlationId, long transactionId, RequestId requestId)
      implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeVarLong(transactionId);
      requestId.encode(writer);
      requestId.encodeDeadline(writer);
    }

    static Commit decode(ByteReader reader) {
      return new Commit(
          reader.readVarLong(),
          reader.readVarLong(),
          RequestId.decode(reader).decodeDeadline(reader));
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
   * It has no response. Since revision 2.
   */
  record ResultLost(long transactionId) implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeVarLong(transactionId);
    }

    static ResultLost decode(ByteReader reader) {
      return new ResultLost(reader.readVarLong());
    }
  }

  /** Asks a server for its term: a ping, or the witness of a {@link ReadMode#TERM_WITNESS} read. */
  record GetTerm(long correlationId) implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
    }

    static GetTerm decode(ByteReader reader) {
      return new GetTerm(reader.readVarLong());
    }
  }

  /** Asks a server for a {@link QueryResponse.Clock}. Since revision 2. */
  record GetClock(long correlationId) implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
    }

    static GetClock decode(ByteReader reader) {
      return new GetClock(reader.readVarLong());
    }
  }

  /** Asks the primary for a {@link QueryResponse.TableState}. Since revision 2. */
  record GetTableState(long correlationId, String table) implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeString(table);
    }

    static GetTableState decode(ByteReader reader) {
      return new GetTableState(reader.readVarLong(), reader.readString());
    }
  }

  /**
   * Ends an unfinished autocommit SELECT, and from revision 2 any statement that scans or waits for
   * a lock. It has no response of its own. Since revision 1.
   */
  record Cancel(long correlationId) implements QueryRequest {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
    }

    static Cancel decode(ByteReader reader) {
      return new Cancel(reader.readVarLong());
    }
  }

  /**
   * Sent at {@link #INTERVAL} while the connection may have transactions. After the first, a server
   * rolls those back if the router falls silent. It has no response. Since revision 2.
   */
  record KeepAlive() implements QueryRequest {
    public static final Duration INTERVAL = Duration.ofSeconds(2);
  }

  /** Tells a replica that a statement is waiting for the primary. It has no response. */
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
   * Asks a replica to pass an autocommit SELECT to the primary as {@link Witnessed}. The primary
   * answers the router, under a correlation id of the router's connection to it. Any of the three
   * messages may be lost.
   */
  record Relay(long sessionId, int primaryMember, Execute read) implements QueryRequest {
    public Relay {
      if (primaryMember < 0 || primaryMember >= NodeName.MEMBER_COUNT) {
        throw new IllegalArgumentException("primaryMember " + primaryMember + " is not a member");
      }
    }

    void encode(ByteWriter writer) {
      writer.writeLong(sessionId);
      writer.writeByte(primaryMember);
      read.encode(writer);
    }

    static Relay decode(ByteReader reader) {
      return new Relay(reader.readLong(), reader.readByte(), Execute.decode(reader));
    }
  }

  /**
   * A read that another member received while it was in {@code term}, or with 0 if it vouches for
   * none. A primary that is still in that term may answer at once: two of three members were in it
   * after the read arrived, so no later term had a majority before.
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
