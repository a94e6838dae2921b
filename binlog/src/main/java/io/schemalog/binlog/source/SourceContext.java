package io.schemalog.binlog.source;

import io.schemalog.catalog.Collation;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.change.Gtid;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What reading a transaction depends on, besides its events and the table definitions.
 *
 * @param databaseCollation the default for new tables
 * @param preparedXa by XA identifier, the {@code XA PREPARE} of each transaction that has not ended
 * @param attachedSet includes the end of each XA transaction that was prepared before the first
 *     definitions were read
 */
public record SourceContext(
    Collation databaseCollation,
    Map<String, Gtid> preparedXa,
    GtidSet attachedSet,
    ScannedTables scannedTables) {

  public SourceContext(
      Collation databaseCollation, Map<String, Gtid> preparedXa, GtidSet attachedSet) {
    this(databaseCollation, preparedXa, attachedSet, ScannedTables.EMPTY);
  }

  public SourceContext withScannedTables(ScannedTables tables) {
    return tables.equals(scannedTables)
        ? this
        : new SourceContext(databaseCollation, preparedXa, attachedSet, tables);
  }

  public SourceContext withDatabaseCollation(Collation collation) {
    return new SourceContext(collation, preparedXa, attachedSet, scannedTables);
  }

  /** Returns the context in which {@code xid} is prepared by {@code gtid}, or ended if null. */
  public SourceContext withPreparedXa(String xid, @Nullable Gtid gtid) {
    Map<String, Gtid> prepared = new HashMap<>(preparedXa);
    prepared.compute(xid, (_, _) -> gtid);
    return new SourceContext(databaseCollation, Map.copyOf(prepared), attachedSet, scannedTables);
  }

  public byte[] toBytes() {
    ByteWriter writer = new ByteWriter();
    writer.writeString(databaseCollation.name());
    writer.writeList(
        new TreeMap<>(preparedXa).entrySet(),
        (entry, _) -> {
          writer.writeString(entry.getKey());
          entry.getValue().encode(writer);
        });
    writer.writeString(attachedSet.toString());
    scannedTables.encode(writer);
    return writer.finish();
  }

  static SourceContext decode(ByteReader reader) {
    Collation collation = new Collation(reader.readString());
    Map<String, Gtid> prepared = new HashMap<>();
    for (int count = reader.readLength(); count > 0; count--) {
      prepared.put(reader.readString(), Gtid.decode(reader));
    }
    return new SourceContext(
        collation,
        Map.copyOf(prepared),
        GtidSet.parse(reader.readString()),
        reader.remaining() > 0 ? ScannedTables.decode(reader) : ScannedTables.EMPTY);
  }
}
