package io.schemalog.binlog.row;

import io.schemalog.catalog.value.CharacterSets;
import java.util.List;
import java.util.stream.IntStream;

/** A replica applies a row by the ordinals of its columns and labels, and ignores their names. */
public record RowLayout(List<Field> fields) {
  /**
   * {@code labels} is empty unless the column is an ENUM or SET, and {@code charset} unless it has
   * text. {@code type} is what limits its other values.
   */
  public record Field(String name, String type, List<String> labels, String charset) {
    private boolean canReadTextOf(Field other) {
      return charset.equals(other.charset)
          || (charset.equals("utf8mb4") && CharacterSets.isUtf8Subset(other.charset));
    }
  }

  /**
   * Returns the columns whose values a replica with the layout {@code applied} may drop or misread.
   */
  public List<String> listMisappliedColumns(RowLayout applied) {
    if (applied.startsWithGeneratedKey() && !startsWithGeneratedKey()) {
      return listMisappliedColumns(new RowLayout(applied.fields.subList(1, applied.fields.size())));
    }
    return IntStream.range(0, fields.size())
        .filter(ordinal -> !applied.hasField(ordinal, fields.get(ordinal)))
        .mapToObj(ordinal -> fields.get(ordinal).name())
        .toList();
  }

  /** An applier skips a primary key that it has generated itself. */
  private boolean startsWithGeneratedKey() {
    return !fields.isEmpty() && fields.getFirst().name().equals("my_row_id");
  }

  private boolean hasField(int ordinal, Field expected) {
    if (ordinal >= fields.size()) {
      return false;
    }
    Field actual = fields.get(ordinal);
    return (actual.name().equalsIgnoreCase(expected.name())
            || fields.stream().noneMatch(other -> other.name().equalsIgnoreCase(expected.name())))
        && actual.type().equals(expected.type())
        && actual.canReadTextOf(expected)
        && actual.labels().stream()
            .limit(expected.labels().size())
            .toList()
            .equals(expected.labels());
  }
}
