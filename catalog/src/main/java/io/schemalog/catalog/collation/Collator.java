package io.schemalog.catalog.collation;

import io.schemalog.codec.ByteWriter;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The string order of a group of MySQL collations that differ only in their character sets.
 * Thread-safe, and compared by identity. A process loads a weight table when it first needs it.
 *
 * <p>The shard of a row depends on {@link #encodeShardKey}, so neither that method's results nor
 * the weight files may ever change.
 */
public final class Collator {
  /** {@code utf8mb4_0900_bin}: by code point, without padding. */
  public static final Collator CODE_POINT = new Collator(() -> null, false, false);

  private static final Collator PADDED_CODE_POINT = new Collator(() -> null, true, false);
  private static final Collator UCA_900 =
      new Collator(() -> WeightTable.load("utf8mb4_0900_ai_ci", 0x0B248118), false, true);
  private static final Collator UCA_400 =
      new Collator(() -> WeightTable.load("utf8mb4_unicode_ci", 0xE58F111A), true, true);
  private static final Collator GENERAL =
      new Collator(() -> WeightTable.load("utf8mb4_general_ci", 0xE8A504B3), true, false);
  private static final Collator LATIN1_SWEDISH =
      new Collator(() -> WeightTable.load("latin1_swedish_ci", 0xB47A5B80), true, false);
  private static final Collator LATIN1_BIN =
      new Collator(() -> WeightTable.load("latin1_bin", 0x60EFBB40), true, false);

  /** The most bytes that one character adds to an index key, which U+FDFA does. */
  public static final int MAX_KEY_BYTES_PER_CHARACTER = 24;

  /** Without a {@code table}, each code point is its own weight. */
  private record Loaded(@Nullable WeightTable table, KeyEncoder keys) {}

  private final Supplier<@Nullable WeightTable> loader;
  private final boolean padsSpaces;
  private final boolean hasExpansions;

  /** Threads may race to set this, which is safe since its content is final and always equal. */
  private @Nullable Loaded loaded;

  private Collator(
      Supplier<@Nullable WeightTable> loader, boolean padsSpaces, boolean hasExpansions) {
    this.loader = loader;
    this.padsSpaces = padsSpaces;
    this.hasExpansions = hasExpansions;
  }

  /** Returns the collator of the collation {@code name}, or null if it is not implemented. */
  public static @Nullable Collator find(String name) {
    return switch (name) {
      case "utf8mb4_0900_ai_ci" -> UCA_900;
      case "utf8mb4_0900_bin", "binary" -> CODE_POINT;
      case "utf8mb4_bin", "utf8mb3_bin", "ascii_bin" -> PADDED_CODE_POINT;
      case "utf8mb4_general_ci", "utf8mb3_general_ci", "ascii_general_ci" -> GENERAL;
      case "utf8mb4_unicode_ci", "utf8mb3_unicode_ci" -> UCA_400;
      case "latin1_swedish_ci" -> LATIN1_SWEDISH;
      case "latin1_bin" -> LATIN1_BIN;
      default -> null;
    };
  }

  /** Returns whether a character can have no weight or several, as {@code ß} has those of ss. */
  public boolean hasExpansions() {
    return hasExpansions;
  }

  public int compare(String left, String right) {
    return compare(left, right, padsSpaces);
  }

  /** Like {@link #compare}, but trailing spaces always count, as they do in ENUM and SET labels. */
  public int compareWithoutPadding(String left, String right) {
    return compare(left, right, false);
  }

  /** Two code points match in LIKE if their folds are equal. LIKE neither pads nor expands. */
  public int foldForLike(int codePoint) {
    WeightTable table = load().table();
    return table == null ? codePoint : table.foldForLike(codePoint);
  }

  /**
   * Appends an index key for the first {@code maxWeightCount} weights of a range of UTF-8 text.
   * Keys are prefix-free, and their unsigned byte order is that of {@link #compare}.
   */
  public void writeKey(byte[] utf8, int offset, int length, int maxWeightCount, ByteWriter writer) {
    load().keys().writeKey(utf8, offset, length, maxWeightCount, writer);
  }

  /**
   * Returns bytes that are the same for equal strings. For printable ASCII text without capital
   * letters and trailing spaces they are the text itself, so it has one shard in all collations.
   */
  public byte[] encodeShardKey(String text) {
    return load().keys().encodeShardKey(text);
  }

  private int compare(String left, String right, boolean padded) {
    int start = 0;
    int commonLength = Math.min(left.length(), right.length());
    while (start < commonLength && left.charAt(start) == right.charAt(start)) {
      start++;
    }
    if (start > 0 && Character.isHighSurrogate(left.charAt(start - 1))) {
      start--;
    }
    Loaded data = load();
    CodePointMap weights = getWeights(data.table());
    int padding = padded ? data.keys().getSpaceWeight() : WeightCursor.END;
    WeightCursor leftCursor = new WeightCursor(weights, left, start);
    WeightCursor rightCursor = new WeightCursor(weights, right, start);
    while (true) {
      int first = leftCursor.readWeight();
      int second = rightCursor.readWeight();
      int order =
          Integer.compare(
              first == WeightCursor.END ? padding : first,
              second == WeightCursor.END ? padding : second);
      if (order != 0 || (first == WeightCursor.END && second == WeightCursor.END)) {
        return order;
      }
    }
  }

  private Loaded load() {
    Loaded data = loaded;
    if (data == null) {
      WeightTable table = loader.get();
      data = new Loaded(table, new KeyEncoder(getWeights(table), padsSpaces));
      loaded = data;
    }
    return data;
  }

  private static @Nullable CodePointMap getWeights(@Nullable WeightTable table) {
    return table == null ? null : table.weights();
  }
}
