package io.schemalog.protocol.control;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a shard's leader follows MySQL.
 *
 * @param problem why the shard is waiting or stopped
 * @param attachedIndex the log entry with the definitions last read from MySQL, or 0 if there is
 *     none
 * @param databaseCollation the default for new tables, or empty if the database is not known
 * @param savedGtids the transactions that the shard's log covers
 * @param pendingGtids those that the primary has executed beyond them
 * @param pendingMillis how long the next transaction has waited for a replica
 * @param pendingDdl its statement, if it is a schema change
 */
public record SourceStatus(
    State state,
    @Nullable String problem,
    long attachedIndex,
    String databaseCollation,
    String savedGtids,
    String pendingGtids,
    long pendingMillis,
    @Nullable String pendingDdl,
    List<Server> servers) {

  public enum State {
    /** Reads the definitions of all tables. */
    ATTACHING,
    FOLLOWING,
    /** Has no connection to a primary. */
    WAITING,
    /** Has found something that it cannot follow. */
    STOPPED
  }

  /**
   * One MySQL server.
   *
   * @param role {@code primary}, {@code replica}, {@code detached} or {@code down}
   * @param executedGtids empty if it is down
   * @param missingCount the primary's transactions that it has not executed
   * @param lagSeconds the larger of its lag and its delay, or -1 if it does not replicate
   * @param discoveredUuid the {@code server_uuid} of a server that is not listed, or else null
   * @param verifiedOwnGtids its own transactions that the primary has too, or that change no value
   * @param hasOtherValues whether its tables may differ from the primary's by more than its lag
   */
  public record Server(
      String address,
      String role,
      String executedGtids,
      long missingCount,
      long lagSeconds,
      @Nullable String problem,
      @Nullable String discoveredUuid,
      String verifiedOwnGtids,
      boolean hasOtherValues) {
    /** Returns whether it may confirm transactions and serve replica reads. */
    public boolean isListed() {
      return discoveredUuid == null;
    }

    private void encode(ByteWriter writer) {
      writer.writeString(address);
      writer.writeString(role);
      writer.writeString(executedGtids);
      writer.writeVarLong(missingCount);
      writer.writeLong(lagSeconds);
      writer.writeNullableString(problem);
      writer.writeNullableString(discoveredUuid);
      writer.writeString(verifiedOwnGtids);
      writer.writeBoolean(hasOtherValues);
    }

    private static Server decode(ByteReader reader) {
      return new Server(
          reader.readString(),
          reader.readString(),
          reader.readString(),
          reader.readVarLong(),
          reader.readLong(),
          reader.readNullableString(),
          reader.readNullableString(),
          reader.readString(),
          reader.readBoolean());
    }
  }

  void encode(ByteWriter writer) {
    writer.writeString(state.name());
    writer.writeNullableString(problem);
    writer.writeVarLong(attachedIndex);
    writer.writeString(databaseCollation);
    writer.writeString(savedGtids);
    writer.writeString(pendingGtids);
    writer.writeVarLong(pendingMillis);
    writer.writeNullableString(pendingDdl);
    writer.writeList(servers, Server::encode);
  }

  static SourceStatus decode(ByteReader reader) {
    return new SourceStatus(
        State.valueOf(reader.readString()),
        reader.readNullableString(),
        reader.readVarLong(),
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readVarLong(),
        reader.readNullableString(),
        reader.readList(Server::decode));
  }
}
