package io.schemalog.protocol.query;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The version of one table that a statement was planned against.
 *
 * @param fingerprint identifies the definition, by the function that the executor's guard uses
 * @param minimumSchemaIndex the schema index that a server which checks its history must have
 *     applied. On MySQL, the saved change that a replica must have executed.
 * @param version null if any table with {@code fingerprint} will do. Otherwise MySQL's table must
 *     also be the version of {@link TableProvenance#computeVersion}, since equal definitions do not
 *     show that two columns or tables were not swapped.
 */
public record PlannedTable(
    String name, Fingerprint fingerprint, long minimumSchemaIndex, @Nullable Fingerprint version) {
  /** The fingerprint of a table that the router's view lacks. */
  public static final Fingerprint ABSENT = new Fingerprint(0, 0);

  public PlannedTable(String name, Fingerprint fingerprint, long minimumSchemaIndex) {
    this(name, fingerprint, minimumSchemaIndex, null);
  }

  /** Returns the version if one is required, and otherwise the fingerprint. */
  public Fingerprint getStrictestFingerprint() {
    return version == null ? fingerprint : version;
  }

  void encode(ByteWriter writer) {
    writer.writeString(name);
    fingerprint.encode(writer);
    writer.writeVarLong(minimumSchemaIndex);
    writer.writeNullable(version, Fingerprint::encode);
  }

  static PlannedTable decode(ByteReader reader) {
    return new PlannedTable(
        reader.readString(),
        Fingerprint.decode(reader),
        reader.readVarLong(),
        reader.readNullable(Fingerprint::decode));
  }
}
