package io.schemalog.kafka.table;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one shard's records have left in the sinks of one table name. Not thread-safe. */
public final class TableState {
  /** Covers every row that the sinks have from this shard. Null if those are unknown. */
  public @Nullable RowHash hash;

  /** Whether a record may have been sent under this name. */
  public boolean hasRecords;

  /** Whether the shard no longer has the name. */
  public boolean isDropped;

  /** The last definition of a dropped name, which the columns of {@link #hash} follow. */
  public @Nullable TableDefinition droppedDefinition;

  /** In place of that, the digest of its key from an offset of release 0.4.1. */
  public @Nullable String droppedKeyDigest;

  /** Where the table was empty, if the later log has every row that the sinks have. */
  public @Nullable LogPosition emptySince;

  /** The replacement of the rows whose keys the next snapshot must show to be the former ones. */
  public @Nullable LogPosition unverifiedReplacement;

  /** Whether a replacement of the rows has passed without the operator. */
  public boolean hasPassedReplacement;

  /** Whether the table was sent again since it entered accept.ddl.changes, for that reason. */
  public boolean isResentForAcceptance;

  /** The log index of the last replacement that the operator has accepted, or 0. */
  public long acceptedIndex;

  /** The folded names of the added columns whose values in existing rows only sinks have filled. */
  public Set<String> filledColumns = Set.of();

  /** The folded names of the dropped columns whose values the sinks keep. */
  public Set<String> droppedColumns = Set.of();

  /** Returns the state of a table with unknown rows in its sinks. */
  public static TableState createUnknown() {
    TableState state = new TableState();
    state.hasRecords = true;
    return state;
  }

  public static TableState createEmpty() {
    TableState state = new TableState();
    state.hash = new RowHash();
    return state;
  }

  /** Returns whether the sinks are known to have no row from this shard. */
  public boolean isEmpty() {
    return hash != null && hash.isEmpty();
  }

  /** Returns whether the sinks have the keys of the table, and those are unknown. */
  public boolean needsHash() {
    return hash == null && !isDropped && unverifiedReplacement == null;
  }

  byte[] toBytes() {
    ByteWriter writer = new ByteWriter();
    writer.writeNullable(hash, RowHash::encode);
    writer.writeBoolean(hasRecords);
    writer.writeBoolean(isDropped);
    writer.writeNullable(droppedDefinition, TableDefinition::encode);
    writer.writeNullableString(droppedKeyDigest);
    writer.writeNullable(emptySince, LogPosition::encode);
    writer.writeNullable(unverifiedReplacement, LogPosition::encode);
    writer.writeBoolean(hasPassedReplacement);
    writer.writeBoolean(isResentForAcceptance);
    writer.writeVarLong(acceptedIndex);
    writer.writeStrings(filledColumns);
    writer.writeStrings(droppedColumns);
    return writer.toByteArray();
  }

  static TableState parse(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    TableState state = new TableState();
    state.hash = reader.readNullable(RowHash::decode);
    state.hasRecords = reader.readBoolean();
    state.isDropped = reader.readBoolean();
    state.droppedDefinition = reader.readNullable(TableDefinition::decode);
    state.droppedKeyDigest = reader.readNullableString();
    state.emptySince = reader.readNullable(LogPosition::decode);
    state.unverifiedReplacement = reader.readNullable(LogPosition::decode);
    state.hasPassedReplacement = reader.readBoolean();
    state.isResentForAcceptance = reader.readBoolean();
    state.acceptedIndex = reader.readVarLong();
    state.filledColumns = Set.copyOf(reader.readStrings());
    state.droppedColumns = Set.copyOf(reader.readStrings());
    return state;
  }
}
