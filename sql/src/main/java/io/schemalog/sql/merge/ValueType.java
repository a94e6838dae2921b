package io.schemalog.sql.merge;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.TypeKind;
import io.schemalog.sql.routing.SpreadQuery;
import java.util.List;

/**
 * What the definitions say about an expression's values. It only selects the hidden columns: the
 * merge goes by the types that MySQL reports, and refuses a value that it cannot compare.
 *
 * @param name equal on all shards whose values have one order
 * @param labels those of an {@code ENUM} or a {@code SET}
 * @param hasHiddenDigits whether it is a number that MySQL rounds for the client
 */
record ValueType(Kind kind, String name, List<String> labels, boolean hasHiddenDigits) {
  static final ValueType PLAIN = of(Kind.PLAIN);
  static final ValueType ROUNDED = new ValueType(Kind.PLAIN, "", List.of(), true);
  static final ValueType UNKNOWN = of(Kind.UNKNOWN);

  static final ValueType LABEL_EXTREMUM =
      new ValueType(Kind.UNKNOWN, MergePlan.RowKey.LABEL_TEXT, List.of(), false);

  enum Kind {
    /** A number, a time or bytes, which the client's value shows exactly. */
    PLAIN,
    /** A {@code TIME}, which is otherwise {@link #PLAIN}. */
    TIME,
    /** The text protocol shows six of its digits. */
    FLOAT,
    /** Its local time goes back at the end of daylight saving time. */
    TIMESTAMP,
    /** A {@code TIMESTAMP} that is compared by its local time. */
    LOCAL_TIMESTAMP,
    /** An {@code ENUM}, a {@code SET} or a {@code BIT}, which is ordered by its number. */
    NUMBERED,
    UNPADDED_TEXT,
    PADDED_TEXT,
    UNKNOWN
  }

  static ValueType of(Kind kind) {
    return new ValueType(kind, "", List.of(), false);
  }

  static ValueType of(ColumnType type) {
    return switch (type.family()) {
      case FLOAT -> of(Kind.FLOAT);
      case ENUM, SET, BIT -> new ValueType(Kind.NUMBERED, type.kind().name(), type.labels(), false);
      case TIME -> of(Kind.TIME);
      case JSON -> UNKNOWN;
      case STRING -> {
        String collation = requireNonNull(type.collation()).name();
        if (collation.endsWith("_czech_cs")) {
          throw SpreadQuery.createRefusal("by the collation " + collation);
        }
        Kind kind = collation.contains("_0900_") ? Kind.UNPADDED_TEXT : Kind.PADDED_TEXT;
        yield new ValueType(kind, collation, List.of(), false);
      }
      default -> type.kind() == TypeKind.TIMESTAMP ? of(Kind.TIMESTAMP) : PLAIN;
    };
  }

  /** Returns the type of {@code MIN} and {@code MAX}, which compare labels as text. */
  ValueType toExtremum() {
    return switch (kind) {
      case TIMESTAMP -> PLAIN;
      case NUMBERED -> LABEL_EXTREMUM;
      default -> this;
    };
  }

  /** Returns the type in MySQL's temporary tables, whose keys compare local times. */
  ValueType toTemporaryKey() {
    return kind == Kind.TIMESTAMP
        ? new ValueType(Kind.LOCAL_TIMESTAMP, MergePlan.RowKey.LOCAL_TIMESTAMP, List.of(), false)
        : this;
  }

  boolean mayBeTime() {
    return kind == Kind.TIME || kind == Kind.UNKNOWN;
  }

  boolean mayBeText() {
    return kind == Kind.UNPADDED_TEXT || kind == Kind.PADDED_TEXT || kind == Kind.UNKNOWN;
  }
}
