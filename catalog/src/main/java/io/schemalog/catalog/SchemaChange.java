package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One DDL statement, resolved: the content of one log entry. Applying it needs no SQL parser.
 *
 * @param changeId unique per statement and shard; repeating it has no second effect
 * @param tables at most one element for each name; empty for a statement without effect
 */
public record SchemaChange(
    String changeId, String ddl, @Nullable String rolloutId, List<TableChange> tables) {
  /** Ends the id of a change from MySQL, with its GTID. A rollout's own id and a space precede. */
  public static final String GTID_PREFIX = "gtid=";

  public SchemaChange {
    tables = List.copyOf(tables);
    Set<String> names = new HashSet<>();
    Set<String> unclaimedSources = new HashSet<>();
    for (TableChange table : tables) {
      if (!names.add(table.name())) {
        throw new IllegalArgumentException("table " + table.name() + " is changed twice");
      }
      if (table.expectedIndex() != TableChange.ABSENT) {
        unclaimedSources.add(table.name());
      }
    }
    for (TableChange table : tables) {
      if (table instanceof TableChange.Alter alter
          && !unclaimedSources.remove(alter.sourceName())) {
        throw new IllegalArgumentException(
            "source table "
                + alter.sourceName()
                + " of "
                + alter.name()
                + " is absent from the change or is continued twice");
      }
    }
  }

  /** Returns the id that a rollout gave the change on all shards, or else {@code changeId}. */
  public static String getRequestedId(String changeId) {
    int index = changeId.indexOf(" " + GTID_PREFIX);
    return index < 0 ? changeId : changeId.substring(0, index);
  }

  public void encode(ByteWriter writer) {
    writer.writeString(changeId);
    writer.writeString(ddl);
    writer.writeNullableString(rolloutId);
    writer.writeList(tables, TableChange.CODEC::encode);
  }

  public static SchemaChange decode(ByteReader reader) {
    return Decoding.check(() ->
        new SchemaChange(
            reader.readString(),
            reader.readString(),
            reader.readNullableString(),
            reader.readList(TableChange.CODEC::decode)));
  }
}
