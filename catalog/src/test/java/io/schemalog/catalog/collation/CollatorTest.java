package io.schemalog.catalog.collation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.Collation;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.row.KeyCodec;
import io.schemalog.catalog.row.ShardHash;
import io.schemalog.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/** Keys and shards agree with comparisons. {@code CollationDifferentialTest} has MySQL's order. */
class CollatorTest {
  static final List<String> COLLATIONS =
      List.of(
          "utf8mb4_0900_ai_ci",
          "utf8mb4_0900_bin",
          "utf8mb4_bin",
          "utf8mb4_general_ci",
          "utf8mb4_unicode_ci",
          "latin1_swedish_ci",
          "latin1_bin");

  private static final int[] ALPHABET =
      "   \t\0\u007faAsSßé\u0301\u00a0~€ж中\uffff😀😁".codePoints().toArray();

  @ParameterizedTest
  @FieldSource("COLLATIONS")
  void keysAndShardsFollowTheComparison(String collation) {
    ColumnType type = createType(collation);
    Random random = new Random(1);
    for (int iteration = 0; iteration < 50_000; iteration++) {
      String prefix = generateText(random);
      String left = prefix + generateText(random);
      String right = prefix + generateText(random);
      int order = Integer.signum(type.findCollator().compare(left, right));

      // The second part would reverse the order if one key were a prefix of the other.
      int keyOrder =
          Arrays.compareUnsigned(
              encodeKey(left, type, 0, -order * Long.MAX_VALUE), encodeKey(right, type, 0, 0));
      assertThat(Integer.signum(keyOrder)).as("%s, %s", left, right).isEqualTo(order);
      int prefixOrder =
          Arrays.compareUnsigned(encodeKey(left, type, 3, 0), encodeKey(right, type, 3, 0));
      assertThat(Integer.signum(prefixOrder)).as("%s, %s", left, right).isIn(0, order);
      if (order == 0) {
        assertThat(ShardHash.computeShard(left, type, 256))
            .isEqualTo(ShardHash.computeShard(right, type, 256));
      }
    }
  }

  @ParameterizedTest
  @FieldSource("COLLATIONS")
  void lowerCaseAsciiHasOneShardInEveryCollation(String collation) {
    for (char character = ' '; character <= '~'; character++) {
      String key = "key " + Character.toLowerCase(character) + "@1";
      assertThat(ShardHash.computeShard(key, createType(collation), 1 << 30))
          .isEqualTo(ShardHash.computeShard(key, ColumnType.varchar(9), 1 << 30));
    }
  }

  /** Stored rows depend on these values. Those of utf8mb4_0900_bin are from release 0.2.0. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          utf8mb4_0900_bin   | [233, 172, 30, 161, 179, 127]
          utf8mb4_0900_ai_ci | [233, 172, 241, 30, 80, 87]
          utf8mb4_bin        | [233, 172, 15, 161, 179, 127]
          utf8mb4_general_ci | [233, 172, 172, 184, 8, 107]
          utf8mb4_unicode_ci | [233, 172, 172, 30, 164, 154]
          latin1_swedish_ci  | [233, 172, 172, 177, 76, 60]
          latin1_bin         | [233, 172, 15, 24, 50, 60]
          """)
  void shardsNeverChange(String collation, String expectedShards) {
    assertThat(
            Stream.of("", "ann@x.io", "Ann@x.io ", "Straße", "Åsa\t€", "Жук 中 한 😀")
                .map(key -> ShardHash.computeShard(key, createType(collation), 256))
                .toList())
        .hasToString(expectedShards);
  }

  @Test
  void asciiKeyTakesOneBytePerCharacter() {
    assertThat(encodeKey("Ann@x.io", createType("utf8mb4_0900_ai_ci"), 0, 0))
        .hasSizeLessThanOrEqualTo(encodeKey("Ann@x.io", ColumnType.varchar(9), 0, 0).length);
  }

  @Test
  void keysOfLongTextAreBounded() {
    Collator collator = createType("utf8mb4_0900_ai_ci").findCollator();
    assertThat(collator.encodeShardKey("ﷺ".repeat(100_000))).hasSizeLessThanOrEqualTo(8192);
    assertThat(collator.encodeShardKey("ß".repeat(3000)))
        .isEqualTo(collator.encodeShardKey("S".repeat(6000)));
  }

  @Test
  void changedWeightFileIsRefused() {
    assertThatThrownBy(() -> WeightTable.load("latin1_bin", 1))
        .hasMessageContaining("expected 00000001");
  }

  private static ColumnType createType(String collation) {
    return ColumnType.varchar(20).withCollation(new Collation(collation));
  }

  private static byte[] encodeKey(String text, ColumnType type, int prefixLength, long secondPart) {
    ByteWriter key = new ByteWriter();
    KeyCodec.writePart(text, type, prefixLength, key);
    KeyCodec.writePart(secondPart, ColumnType.BIGINT, key);
    return key.toByteArray();
  }

  private static String generateText(Random random) {
    int[] codePoints =
        random.ints(random.nextInt(4), 0, ALPHABET.length).map(index -> ALPHABET[index]).toArray();
    return new String(codePoints, 0, codePoints.length);
  }
}
