package io.schemalog.protocol.query;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.identity.TableIdentity;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;

/**
 * What a shard's log says about a table, apart from its definition. MySQL cannot show it.
 *
 * @param digest of the other components
 */
public record TableProvenance(
    TableIdentity identity, List<String> formerNames, Fingerprint digest) {
  public static TableProvenance of(TableIdentity identity, List<String> formerNames) {
    ByteWriter writer = new ByteWriter();
    encode(identity, formerNames, writer);
    return new TableProvenance(identity, formerNames, Fingerprint.digest(writer.toByteArray()));
  }

  /** Returns the {@link PlannedTable#version} of this table with {@code definition}. */
  public Fingerprint computeVersion(TableDefinition definition) {
    Fingerprint other = definition.fingerprint();
    return new Fingerprint(digest.high() ^ other.high(), digest.low() ^ other.low());
  }

  public void encode(ByteWriter writer) {
    encode(identity, formerNames, writer);
  }

  private static void encode(TableIdentity identity, List<String> formerNames, ByteWriter writer) {
    identity.encode(writer);
    writer.writeList(formerNames, (name, target) -> target.writeString(name));
  }

  public static TableProvenance decode(ByteReader reader) {
    return of(TableIdentity.decode(reader), reader.readList(ByteReader::readString));
  }
}
