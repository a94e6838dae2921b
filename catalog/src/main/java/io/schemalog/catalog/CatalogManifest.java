package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;

/**
 * One node of a {@link Catalog}, with hashes in place of references. Its digest is the node's hash.
 *
 * @param names a leaf's table names in order; empty for a branch
 * @param references a leaf's definition fingerprints, or a branch's child hashes
 */
public record CatalogManifest(List<String> names, List<Fingerprint> references) {
  public CatalogManifest {
    names = List.copyOf(names);
    references = List.copyOf(references);
    if (references.size() != names.size()
        && (!names.isEmpty() || references.size() != Catalog.FANOUT)) {
      throw new IllegalArgumentException(
          "manifest has " + names.size() + " names and " + references.size() + " references");
    }
  }

  public boolean isBranch() {
    return references.size() > names.size();
  }

  public Fingerprint computeHash() {
    ByteWriter writer = new ByteWriter(1024);
    encode(writer);
    return Fingerprint.digest(writer.toByteArray());
  }

  public void encode(ByteWriter writer) {
    writer.writeStrings(names);
    writer.writeList(references, Fingerprint::encode);
  }

  public static CatalogManifest decode(ByteReader reader) {
    return Decoding.check(
        () -> new CatalogManifest(reader.readStrings(), reader.readList(Fingerprint::decode)));
  }
}
