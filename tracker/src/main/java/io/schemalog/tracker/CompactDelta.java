package io.schemalog.tracker;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.tracker.TrackerMessage.Delta;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Delta} of altered tables in ten bytes a table, for a subscriber that already has their
 * names and new definitions, as it does on every shard of a rollout but the first. The catalog hash
 * detects a wrong expansion.
 */
record CompactDelta(
    long previousIndex, LogPosition position, Fingerprint catalogHash, List<Table> tables)
    implements TrackerMessage {
  /** A smaller delta is sent in full, so that a small rollout never costs another round trip. */
  private static final int MIN_TABLE_COUNT = 16;

  /** {@code fingerprintPrefix} is a result of {@link #getPrefix}. */
  record Table(int nameHash, long fingerprintPrefix, long changedIndex) {}

  /** Returns the first 40 bits. */
  static long getPrefix(Fingerprint fingerprint) {
    return fingerprint.high() >>> 24;
  }

  /** Returns {@code delta} itself if it is small or replaces a table. */
  static TrackerMessage compact(Delta delta) {
    List<Table> tables = new ArrayList<>();
    for (TableDelta table : delta.tables()) {
      if (table.fingerprint() == null || table.replacedIndex() != 0) {
        return delta;
      }
      tables.add(
          new Table(table.name().hashCode(), getPrefix(table.fingerprint()), table.changedIndex()));
    }
    return tables.size() < MIN_TABLE_COUNT
        ? delta
        : new CompactDelta(delta.previousIndex(), delta.position(), delta.catalogHash(), tables);
  }

  /** Returns null unless every abbreviation is known. {@code view} is within this delta's range. */
  @Nullable Delta expand(ShardView view, ObjectStore store) {
    List<TableDelta> expanded = new ArrayList<>();
    for (Table table : tables) {
      String name = view.catalog().findName(table.nameHash());
      Fingerprint fingerprint = store.findFingerprint(table.fingerprintPrefix());
      if (name == null || fingerprint == null) {
        return null;
      }
      expanded.add(new TableDelta(name, fingerprint, table.changedIndex(), 0, null));
    }
    return new Delta(previousIndex, position, catalogHash, expanded);
  }

  void encode(ByteWriter writer) {
    writer.writeVarLong(previousIndex);
    position.encode(writer);
    catalogHash.encode(writer);
    writer.writeList(
        tables,
        (table, _) -> {
          writer.writeInt(table.nameHash());
          writer.writeByte((int) (table.fingerprintPrefix() >>> Integer.SIZE));
          writer.writeInt((int) table.fingerprintPrefix());
          writer.writeVarLong(table.changedIndex() - previousIndex);
        });
  }

  static CompactDelta decode(ByteReader reader) {
    long previousIndex = reader.readVarLong();
    return new CompactDelta(
        previousIndex,
        LogPosition.decode(reader),
        Fingerprint.decode(reader),
        reader.readList(_ ->
            new Table(
                reader.readInt(),
                (long) reader.readByte() << Integer.SIZE | Integer.toUnsignedLong(reader.readInt()),
                previousIndex + reader.readVarLong())));
  }
}
