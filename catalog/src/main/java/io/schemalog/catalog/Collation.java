package io.schemalog.catalog;

import io.schemalog.catalog.collation.Collator;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A MySQL collation by its lower-case name, whose prefix is its character set. */
public record Collation(String name) {
  /** The collation of a type that names none, which is encoded as an empty name. */
  public static final Collation DEFAULT = new Collation("utf8mb4_0900_bin");

  /** The collation of a new table that declares none, as in MySQL 8.4. */
  public static final Collation SERVER_DEFAULT = new Collation("utf8mb4_0900_ai_ci");

  /** The order of binary strings. */
  public static final Collation BINARY = new Collation("binary");

  /** Returns the character set, such as {@code utf8mb4}. */
  public String charset() {
    int separator = name.indexOf('_');
    return separator < 0 ? name : name.substring(0, separator);
  }

  public int maxBytesPerCharacter() {
    return switch (charset()) {
      case "utf8mb4", "utf16", "utf16le", "utf32", "gb18030" -> 4;
      case "utf8mb3", "ujis", "eucjpms" -> 3;
      case "ucs2", "big5", "cp932", "euckr", "gb2312", "gbk", "sjis" -> 2;
      default -> 1;
    };
  }

  public boolean isUtf8mb4() {
    return name.startsWith("utf8mb4_");
  }

  /** Returns the order of strings in this collation, or null if it is not implemented. */
  public @Nullable Collator findCollator() {
    return Collator.find(name);
  }

  /** Returns whether strings in this collation can be compared, and be part of a unique key. */
  public boolean isComparable() {
    return findCollator() != null;
  }

  /** Returns the order in which ENUM and SET labels are equal; by case alone if not comparable. */
  public Comparator<String> getLabelOrder() {
    Collator collator = findCollator();
    if (collator != null) {
      return collator::compareWithoutPadding;
    }
    return name.endsWith("_ci") ? String.CASE_INSENSITIVE_ORDER : Comparator.naturalOrder();
  }

  void encode(ByteWriter writer) {
    writer.writeString(equals(DEFAULT) ? "" : name);
  }

  static Collation decode(ByteReader reader) {
    String name = reader.readString();
    return name.isEmpty() ? DEFAULT : new Collation(name.intern());
  }
}
