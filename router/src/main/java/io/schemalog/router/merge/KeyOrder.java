package io.schemalog.router.merge;

import static io.schemalog.sql.routing.SpreadQuery.createRefusal;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.schemalog.sql.merge.MergePlan.RowKey;
import io.schemalog.sql.merge.MergePlan.SortKey;
import io.schemalog.sql.merge.MergePlanner;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the keys of rows, and compares them as MySQL does. NULL is the least value. */
final class KeyOrder implements Comparator<@Nullable Object[]> {
  /** The weights of a text that compares as if spaces, each with {@code padding}, followed it. */
  private record PaddedText(byte[] weights, byte[] padding) {}

  /** One key's indexes in a row, which are -1 for the fields that it lacks. */
  private static final class Part {
    final int value;
    final int weight;
    final int padding;
    final int collation;
    final boolean isDescending;
    final boolean comparesLabels;
    byte @Nullable [] firstCollation;

    Part(Layout layout, SortKey sortKey) {
      RowKey key = sortKey.key();
      value = layout.getIndex(key.value());
      weight = layout.findIndex(key.weight());
      padding = layout.findIndex(key.padding());
      collation = layout.findIndex(key.collation());
      comparesLabels = key.type().equals(RowKey.LABEL_TEXT);
      isDescending = sortKey.isDescending();
    }
  }

  private final Layout layout;
  private final Part[] parts;

  KeyOrder(Layout layout, List<SortKey> keys) {
    this.layout = layout;
    this.parts = keys.stream().map(key -> new Part(layout, key)).toArray(Part[]::new);
  }

  static KeyOrder createAscending(Layout layout, List<RowKey> keys) {
    return new KeyOrder(layout, keys.stream().map(key -> new SortKey(key, false)).toList());
  }

  @Nullable Object[] readKeys(byte[] @Nullable [] row) {
    @Nullable Object[] keys = new Object[parts.length];
    for (int index = 0; index < parts.length; index++) {
      byte[] value = row[parts[index].value];
      keys[index] = value == null ? null : readKey(parts[index], value, row);
    }
    return keys;
  }

  @Override
  public int compare(@Nullable Object[] first, @Nullable Object[] second) {
    for (int index = 0; index < parts.length; index++) {
      int order = compareValues(first[index], second[index]);
      if (order != 0) {
        return parts[index].isDescending == (order < 0) ? 1 : -1;
      }
    }
    return 0;
  }

  private Object readKey(Part part, byte[] value, byte[] @Nullable [] row) {
    ResultColumn column = layout.getColumn(part.value);
    return switch (column.getFamily()) {
      case EXACT, DOUBLE -> layout.protocol.decodeNumber(column, value);
      case DATE, DATETIME, TIME -> Temporals.decode(layout.protocol, column, value);
      case STRING -> readText(part, column, value, row);
      case FLOAT -> {
        if (layout.protocol == Protocol.TEXT) {
          throw createRefusal("by an expression of the type FLOAT");
        }
        yield layout.protocol.decodeNumber(column, value);
      }
      case NULL, OTHER -> throw createRefusal("by JSON, a geometry or an expression of BIT values");
    };
  }

  private Object readText(Part part, ResultColumn column, byte[] value, byte[] @Nullable [] row) {
    if ((column.hasLabels() && !part.comparesLabels) || (part.weight < 0 && !column.isBinary())) {
      throw createRefusal("by '%s', whose order it cannot tell".formatted(column.label()));
    } else if (part.weight < 0) {
      return value;
    }
    byte[] collation = part.collation < 0 ? null : row[part.collation];
    if (collation != null && !Arrays.equals(collation, part.firstCollation)) {
      String name = new String(collation, US_ASCII);
      if (part.firstCollation != null) {
        throw MergePlanner.createMismatch("only some compare a key in the collation " + name);
      } else if (name.endsWith("_czech_cs")) {
        throw createRefusal("by the collation " + name);
      }
      part.firstCollation = collation;
    }
    byte[] weights = row[part.weight];
    byte[] padding = part.padding < 0 ? null : row[part.padding];
    if (weights == null) {
      throw createRefusal("by a text whose weights exceed max_allowed_packet");
    }
    return padding == null || padding.length == 0 ? weights : new PaddedText(weights, padding);
  }

  private static int compareValues(@Nullable Object first, @Nullable Object second) {
    if (first == null || second == null) {
      return Boolean.compare(first != null, second != null);
    }
    return switch (first) {
      case Long left when second instanceof Long right -> Long.compare(left, right);
      case byte[] left -> Arrays.compareUnsigned(left, (byte[]) second);
      case PaddedText left -> comparePadded(left, ((PaddedText) second).weights);
      // The sum makes -0 equal to 0.
      case Double left -> Double.compare(left + 0.0, (Double) second + 0.0);
      default -> Protocol.toDecimal((Number) first).compareTo(Protocol.toDecimal((Number) second));
    };
  }

  private static int comparePadded(PaddedText first, byte[] second) {
    int start = Arrays.mismatch(first.weights, second);
    int end = start < 0 ? 0 : Math.max(first.weights.length, second.length);
    for (int offset = Math.max(start, 0); offset < end; offset++) {
      byte space = first.padding[offset % first.padding.length];
      int order =
          Byte.compareUnsigned(
              offset < first.weights.length ? first.weights[offset] : space,
              offset < second.length ? second[offset] : space);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
