package io.schemalog.binlog.source;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Collation;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.change.Gtid;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What reading a transaction depends on, besides its events and the table definitions.
 *
 * @param databaseCollation the default for new tables
 * @param preparedXa by XA identifier, the {@code XA PREPARE} of each transaction that has not ended
 * @param emptyXa the keys of {@code preparedXa} whose transactions have no rows of the database
 * @param attachedSet includes the end of each XA transaction that was prepared before the first
 *     definitions were read
 * @param hasSmallBounds whether all partitions are known to have bounds below 2^63
 * @param viewNames the views of the database, or null if they are unknown
 */
public record SourceContext(
    Collation databaseCollation,
    Map<String, Gtid> preparedXa,
    Set<String> emptyXa,
    GtidSet attachedSet,
    ScannedTables scannedTables,
    boolean hasSmallBounds,
    @Nullable Set<String> viewNames) {
  private static final int SMALL_BOUNDS_FLAG = 1;
  private static final int VIEW_NAMES_FLAG = 2;

  public SourceContext(
      Collation databaseCollation, Map<String, Gtid> preparedXa, GtidSet attachedSet) {
    this(databaseCollation, preparedXa, Set.of(), attachedSet, ScannedTables.EMPTY, false, null);
  }

  public SourceContext withScannedTables(ScannedTables tables) {
    return tables.equals(scannedTables)
        ? this
        : new SourceContext(
            databaseCollation, preparedXa, emptyXa, attachedSet, tables, hasSmallBounds, viewNames);
  }

  public SourceContext withSmallBounds(boolean areSmall) {
    return areSmall == hasSmallBounds
        ? this
        : new SourceContext(
            databaseCollation,
            preparedXa,
            emptyXa,
            attachedSet,
            scannedTables,
            areSmall,
            viewNames);
  }

  public SourceContext withViewNames(@Nullable Set<String> names) {
    return new SourceContext(
        databaseCollation, preparedXa, emptyXa, attachedSet, scannedTables, hasSmallBounds, names);
  }

  public SourceContext withDatabaseCollation(Collation collation) {
    return new SourceContext(
        collation, preparedXa, emptyXa, attachedSet, scannedTables, hasSmallBounds, viewNames);
  }

  /** Returns the context in which {@code xid} is prepared by {@code gtid}, or ended if null. */
  public SourceContext withPreparedXa(String xid, @Nullable Gtid gtid, boolean isEmpty) {
    Map<String, Gtid> prepared = new HashMap<>(preparedXa);
    prepared.compute(xid, (_, _) -> gtid);
    Set<String> empty = new HashSet<>(emptyXa);
    var _ = isEmpty ? empty.add(xid) : empty.remove(xid);
    return new SourceContext(
        databaseCollation,
        Map.copyOf(prepared),
        Set.copyOf(empty),
        attachedSet,
        scannedTables,
        hasSmallBounds,
        viewNames);
  }

  public byte[] toBytes() {
    ByteWriter writer = new ByteWriter();
    writer.writeString(databaseCollation.name());
    // A second element marks a transaction as empty, and means nothing to release 0.4.0.
    writer.writeList(
        Stream.concat(preparedXa.keySet().stream(), emptyXa.stream()).sorted().toList(),
        (xid, _) -> {
          writer.writeString(xid);
          requireNonNull(preparedXa.get(xid)).encode(writer);
        });
    writer.writeString(attachedSet.toString());
    scannedTables.encode(writer);
    writer.writeByte(
        (hasSmallBounds ? SMALL_BOUNDS_FLAG : 0) | (viewNames == null ? 0 : VIEW_NAMES_FLAG));
    if (viewNames != null) {
      writer.writeStrings(viewNames.stream().sorted().toList());
    }
    return writer.finish();
  }

  static SourceContext decode(ByteReader reader) {
    Collation collation = new Collation(reader.readString());
    Map<String, Gtid> prepared = new HashMap<>();
    Set<String> empty = new HashSet<>();
    for (int count = reader.readLength(); count > 0; count--) {
      String xid = reader.readString();
      if (prepared.put(xid, Gtid.decode(reader)) != null) {
        empty.add(xid);
      }
    }
    GtidSet attached = GtidSet.parse(reader.readString());
    ScannedTables scanned =
        reader.remaining() > 0 ? ScannedTables.decode(reader) : ScannedTables.EMPTY;
    int flags = reader.remaining() > 0 ? reader.readByte() : 0;
    return new SourceContext(
        collation,
        Map.copyOf(prepared),
        Set.copyOf(empty),
        attached,
        scanned,
        (flags & SMALL_BOUNDS_FLAG) != 0,
        (flags & VIEW_NAMES_FLAG) == 0 ? null : Set.copyOf(reader.readStrings()));
  }
}
