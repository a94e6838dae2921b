package io.schemalog.catalog;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;

/** A property of a MySQL table that is recorded as SQL. A stand-in table has none. */
public record Constraint(String name, Kind kind, String sql) {
  /** The kinds of constraint. Names are stored. */
  public enum Kind {
    FOREIGN_KEY,
    CHECK,
    /** A storage engine other than InnoDB. Its name is empty. */
    ENGINE
  }

  /** Returns whether this foreign key changes its table's rows, for which MySQL logs no events. */
  public boolean cascades() {
    return kind == Kind.FOREIGN_KEY && !sql.endsWith(")");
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
