package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;

/** A named constraint that is recorded as SQL and never enforced. Only offline replay has any. */
public record Constraint(String name, Kind kind, String sql) {
  /** The kinds of constraint. Names are stored. */
  public enum Kind {
    FOREIGN_KEY,
    CHECK
  }

  void encode(ByteWriter writer) {
    writer.writeString(name);
    writer.writeString(kind.name());
    writer.writeString(sql);
  }

  static Constraint decode(ByteReader reader) {
    return new Constraint(
        reader.readString(), Decoding.readEnum(Kind.class, reader), reader.readString());
  }
}
