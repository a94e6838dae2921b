package io.schemalog.protocol.query;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.TableIdentity;
import io.schemalog.codec.ByteChunks;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a {@link QueryRequest}. Only {@link Written} and {@link LastChunk} report an
 * effect. An open transaction survives every outcome except {@link RolledBack} and {@link
 * NotPrimary}.
 */
public sealed interface QueryResponse extends QueryMessage {
  long correlationId();

  /** Reads the correlation id, which follows the tag, from the start of an encoded response. */
  static long readCorrelationId(ByteReader prefix) {
    prefix.skip(1);
    return prefix.readVarLong();
  }

  /**
   * The result of a SELECT.
   *
   * @param term the server's term when it read the rows
   * @param content {@code rowCount} length-prefixed rows in the row codec
   * @param table the table that was read, if the plan is a part of a merge
   */
  record Rows(
      long correlationId,
      long term,
      int rowCount,
      ByteChunks content,
      @Nullable TableIdentity table)
      implements QueryResponse {

    public Rows(long correlationId, long term, int rowCount, byte[] rows) {
      this(correlationId, term, rowCount, ByteChunks.wrap(rows), null);
    }

    /** Returns the content in one array, which is no copy in a decoded response. */
    public byte[] rows() {
      return content.toByteArray();
    }

    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeVarLong(term);
      writer.writeNullable(table, TableIdentity::encode);
      writer.writeVarInt(rowCount);
      writer.writeTrailer(content);
    }

    static Rows decode(ByteReader reader) {
      long correlationId = reader.readVarLong();
      long term = reader.readVarLong();
      TableIdentity table = reader.readNullable(TableIdentity::decode);
      int rowCount = reader.readVarInt();
      return new Rows(correlationId, term, rowCount, ByteChunks.wrap(reader.readBytes()), table);
    }
  }

  /**
   * The result of a write or a commit. Outside a transaction, the write survives a failover.
   *
   * @param lastInsertId for an UPDATE, 1 plus the count of matched rows that did not change. The
   *     log keeps this field, so the count survives a failover.
   * @param isMatchOnly {@code affectedRows} is positive, but no row has changed
   */
  record Written(long correlationId, long affectedRows, long lastInsertId, boolean isMatchOnly)
      implements QueryResponse {
    public Written(long correlationId, long affectedRows, long lastInsertId) {
      this(correlationId, affectedRows, lastInsertId, false);
    }

    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeVarLong(affectedRows);
      writer.writeVarLong(lastInsertId);
      writer.writeBoolean(isMatchOnly);
    }

    static Written decode(ByteReader reader) {
      return new Written(
          reader.readVarLong(), reader.readVarLong(), reader.readVarLong(), reader.readBoolean());
    }
  }

  /**
   * A part of a reply in the executor's own format, and the only response that others follow.
   *
   * <p>MySQL's format is the packets, with their headers, that answer the client's statement under
   * {@code CLIENT_DEPRECATE_EOF} and without session tracking: an OK packet, an error, or one
   * result set. A chunk may end at any byte. The router rewrites sequence ids and status flags.
   */
  record Chunk(long correlationId, byte[] content) implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeBytes(content);
    }

    static Chunk decode(ByteReader reader) {
      return new Chunk(reader.readVarLong(), reader.readBytes());
    }
  }

  /**
   * Ends a reply, which may be the database's own error, and is all of a short one. It needs no
   * credit, and contains the whole last packet.
   *
   * @param isTransactionOpen whether the request's transaction exists after the statement
   * @param report the state that the statement has left for its session; opaque, and mostly empty
   */
  record LastChunk(long correlationId, byte[] content, boolean isTransactionOpen, byte[] report)
      implements QueryResponse {
    /** Creates a chunk without a report. */
    public LastChunk(long correlationId, byte[] content, boolean isTransactionOpen) {
      this(correlationId, content, isTransactionOpen, QueryRequest.NO_SESSION);
    }

    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeBytes(content);
      writer.writeBoolean(isTransactionOpen);
      writer.writeBytes(report);
    }

    static LastChunk decode(ByteReader reader) {
      return new LastChunk(
          reader.readVarLong(), reader.readBytes(), reader.readBoolean(), reader.readBytes());
    }
  }

  /**
   * The database has another version of {@code table} than the planned one. The statement had no
   * effect, and a transaction that it was to begin has not begun.
   *
   * @param definition what the executor found, or null if the table does not exist
   * @param provenance null unless {@code definition} is a {@link ResolvedVersion}'s
   */
  record DefinitionDiffers(
      long correlationId,
      String table,
      @Nullable TableDefinition definition,
      @Nullable TableProvenance provenance)
      implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeString(table);
      writer.writeNullable(definition, TableDefinition::encode);
      writer.writeNullable(provenance, TableProvenance::encode);
    }

    static DefinitionDiffers decode(ByteReader reader) {
      return new DefinitionDiffers(
          reader.readVarLong(),
          reader.readString(),
          reader.readNullable(TableDefinition::decode),
          reader.readNullable(TableProvenance::decode));
    }
  }

  /**
   * The executor has no database server that may run the statement now. The statement had no
   * effect, and a transaction that it was to begin has not begun. The router tries the shard's
   * other executors, and repeats that until {@code query_timeout}.
   */
  record Unavailable(long correlationId, String reason) implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeString(reason);
    }

    static Unavailable decode(ByteReader reader) {
      return new Unavailable(reader.readVarLong(), reader.readString());
    }
  }

  /** The statement failed with an error for the client, such as a duplicate key. */
  record Failed(long correlationId, SqlException error) implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      error.encode(writer);
    }

    static Failed decode(ByteReader reader) {
      return new Failed(reader.readVarLong(), SqlException.decode(reader));
    }
  }

  /**
   * A conflict, deadlock, lock timeout or schema change ended the statement and its transaction.
   *
   * @param error a retryable error that names the cause
   */
  record RolledBack(long correlationId, SqlException error) implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      error.encode(writer);
    }

    static RolledBack decode(ByteReader reader) {
      return new RolledBack(reader.readVarLong(), SqlException.decode(reader));
    }
  }

  /** The table changed after the router's view. The router replans at {@code schemaIndex}. */
  record RouterBehind(long correlationId, long schemaIndex) implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeVarLong(schemaIndex);
    }

    static RouterBehind decode(ByteReader reader) {
      return new RouterBehind(reader.readVarLong(), reader.readVarLong());
    }
  }

  /**
   * This server cannot answer yet: it is recovering, or has not applied the table's version.
   *
   * @param fingerprint an older version of the same table that it can read now, if it has one
   */
  record ServerBehind(long correlationId, long schemaIndex, @Nullable Fingerprint fingerprint)
      implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeVarLong(schemaIndex);
      writer.writeNullable(fingerprint, Fingerprint::encode);
    }

    static ServerBehind decode(ByteReader reader) {
      return new ServerBehind(
          reader.readVarLong(), reader.readVarLong(), reader.readNullable(Fingerprint::decode));
    }
  }

  /**
   * This server is not the primary, or not in the request's term; then it names itself.
   *
   * @param primaryMember the member (0 to 2) that it believes to be the primary, or -1
   * @param outcomeUnknown true if the write was logged and may still commit, so that it must be
   *     sent again with {@link RequestId#firstTerm} set
   */
  record NotPrimary(long correlationId, long term, int primaryMember, boolean outcomeUnknown)
      implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeVarLong(term);
      writer.writeVarInt(primaryMember + 1);
      writer.writeBoolean(outcomeUnknown);
    }

    static NotPrimary decode(ByteReader reader) {
      return new NotPrimary(
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarInt() - 1,
          reader.readBoolean());
    }
  }

  /**
   * The write had no effect, because it stores AUTO_INCREMENT values that other shards might
   * generate. The router repeats it with {@link QueryRequest.Execute#reservedKeys}.
   */
  record UnconfirmedKeys(long correlationId, ShardKeyLimits highestKeys) implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      highestKeys.encode(writer);
    }

    static UnconfirmedKeys decode(ByteReader reader) {
      return new UnconfirmedKeys(reader.readVarLong(), ShardKeyLimits.decode(reader));
    }
  }

  /**
   * Answers {@link QueryRequest.GetTableState}.
   *
   * @param identity null if the table does not exist, or its creation is not known
   * @param reservedKey the unsigned value through which this shard generates no AUTO_INCREMENT
   *     value
   */
  record TableState(long correlationId, @Nullable TableIdentity identity, long reservedKey)
      implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeNullable(identity, TableIdentity::encode);
      writer.writeLong(reservedKey);
    }

    static TableState decode(ByteReader reader) {
      return new TableState(
          reader.readVarLong(), reader.readNullable(TableIdentity::decode), reader.readLong());
    }
  }

  /** The server shed this attempt. It says nothing about an earlier attempt of the same write. */
  record Overloaded(long correlationId) implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
    }

    static Overloaded decode(ByteReader reader) {
      return new Overloaded(reader.readVarLong());
    }
  }

  /** The server no longer remembers whether this write was applied, and did not execute it. */
  record RequestTooOld(long correlationId) implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
    }

    static RequestTooOld decode(ByteReader reader) {
      return new RequestTooOld(reader.readVarLong());
    }
  }

  /**
   * Lists the connections on which an executor will commit, once the router has answered with
   * {@link QueryRequest.AllowCommits}. It answers no request, and replaces the previous list. See
   * journal/late-writes.md.
   */
  record CommitConnections(long correlationId, MysqlConnections connections)
      implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      connections.encode(writer);
    }

    static CommitConnections decode(ByteReader reader) {
      return new CommitConnections(reader.readVarLong(), MysqlConnections.decode(reader));
    }
  }

  /** Answers {@link QueryRequest.CheckConnections}, with false if MySQL could not be asked. */
  record ConnectionsChecked(long correlationId, boolean haveEnded) implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeBoolean(haveEnded);
    }

    static ConnectionsChecked decode(ByteReader reader) {
      return new ConnectionsChecked(reader.readVarLong(), reader.readBoolean());
    }
  }

  /**
   * Names the members that share a machine with the shard's MySQL servers. It answers no request,
   * and precedes an executor's first response under each MySQL primary.
   *
   * @param primaryMembers a bit for each member on the primary's machine
   * @param replicaMembers a bit for each other member on a listed server's machine
   */
  record Colocation(long correlationId, int primaryMembers, int replicaMembers)
      implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeVarInt(primaryMembers);
      writer.writeVarInt(replicaMembers);
    }

    static Colocation decode(ByteReader reader) {
      return new Colocation(reader.readVarLong(), reader.readVarInt(), reader.readVarInt());
    }
  }

  /** Answers {@link QueryRequest.GetSavedSet}, with null if nothing is saved yet. */
  record Saved(long correlationId, @Nullable SavedSet set) implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeNullable(set, SavedSet::encode);
    }

    static Saved decode(ByteReader reader) {
      return new Saved(reader.readVarLong(), reader.readNullable(SavedSet::decode));
    }
  }

  /**
   * The executor cannot rule out that DDL beyond the request's view has given the name of {@code
   * table}, or of one of its columns, to another. The statement had no effect, and a transaction
   * that it was to begin has not begun.
   */
  record VersionRequired(long correlationId, String table) implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeString(table);
    }

    static VersionRequired decode(ByteReader reader) {
      return new VersionRequired(reader.readVarLong(), reader.readString());
    }
  }

  /** Answers {@link QueryRequest.ResolveVersion}, with null if the server cannot tell. */
  record Version(long correlationId, @Nullable ResolvedVersion version) implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeNullable(version, ResolvedVersion::encode);
    }

    static Version decode(ByteReader reader) {
      return new Version(reader.readVarLong(), reader.readNullable(ResolvedVersion::decode));
    }
  }

  /**
   * A reading of the server's monotonic clock. It answers {@link QueryRequest.GetClock}, and a
   * write that is past its {@link RequestId#deadlineNanos} and of which no attempt was applied.
   */
  record Clock(long correlationId, long nanos) implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeLong(nanos);
    }

    static Clock decode(ByteReader reader) {
      return new Clock(reader.readVarLong(), reader.readLong());
    }
  }

  /** Answers {@link QueryRequest.GetTerm}. A recovering server reports 0, which matches no read. */
  record Term(long correlationId, long term) implements QueryResponse {
    void encode(ByteWriter writer) {
      writer.writeVarLong(correlationId);
      writer.writeVarLong(term);
    }

    static Term decode(ByteReader reader) {
      return new Term(reader.readVarLong(), reader.readVarLong());
    }
  }
}
