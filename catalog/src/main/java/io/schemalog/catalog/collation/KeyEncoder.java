package io.schemalog.catalog.collation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.codec.ByteWriter;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the weights of a string as an index key or a shard key. Immutable.
 *
 * <p>In an index key, the weight of an ASCII character is a one-byte code. Any other weight is the
 * code of its gap between two such weights, followed by the weight itself. Without padding, 0 ends
 * the key. With padding, the end has to sort like infinitely many spaces: trailing spaces are
 * dropped, and any other space has the code just below or just above the terminator, depending on
 * whether the first weight after the spaces is below or above theirs.
 */
final class KeyEncoder {
  private static final int ASCII_COUNT = 128;

  /** Exceeds the length of any key column, and bounds the shard key of a longer constant. */
  private static final int MAX_SHARD_WEIGHT_COUNT = 4096;

  private final @Nullable CodePointMap weights;
  private final boolean padsSpaces;

  /** The distinct weights of ASCII characters, ascending. Indexes the next three arrays. */
  private final int[] asciiWeights;

  private final int[] codes;

  /** The code of the gap before each ASCII weight, and of the one after the last. */
  private final int[] gapCodes;

  /** The highest ASCII character of each weight, which for a letter is its lower case. */
  private final byte[] shardCharacters;

  /** For each ASCII character its index in {@link #asciiWeights}, or -1 if it needs more work. */
  private final int[] weightIndexes = new int[ASCII_COUNT];

  private final int spaceWeight;
  private final int terminator;

  KeyEncoder(@Nullable CodePointMap weights, boolean padsSpaces) {
    this.weights = weights;
    this.padsSpaces = padsSpaces;
    int[] characterWeights =
        IntStream.range(0, ASCII_COUNT)
            .map(ascii -> new WeightCursor(weights, Character.toString(ascii), 0).readWeight())
            .toArray();
    spaceWeight = characterWeights[' '];
    asciiWeights =
        Arrays.stream(characterWeights)
            .filter(weight -> weight != WeightCursor.END)
            .distinct()
            .sorted()
            .toArray();
    codes = new int[asciiWeights.length];
    gapCodes = new int[asciiWeights.length + 1];
    int code = 0;
    for (int index = 0; index < asciiWeights.length; index++) {
      boolean followsGap = index == 0 || asciiWeights[index] > asciiWeights[index - 1] + 1;
      gapCodes[index] = followsGap ? ++code : code;
      int reservedCodeCount = isPadding(asciiWeights[index]) ? 1 : 0;
      codes[index] = code + reservedCodeCount + 1;
      code = codes[index] + reservedCodeCount;
    }
    gapCodes[asciiWeights.length] = code + 1;
    terminator = padsSpaces ? codes[Arrays.binarySearch(asciiWeights, spaceWeight)] : 0;
    shardCharacters = new byte[asciiWeights.length];
    for (int ascii = 0; ascii < ASCII_COUNT; ascii++) {
      int index = Arrays.binarySearch(asciiWeights, characterWeights[ascii]);
      weightIndexes[ascii] = isPadding(characterWeights[ascii]) ? -1 : index;
      if (index >= 0) {
        shardCharacters[index] = (byte) ascii;
      }
    }
  }

  int getSpaceWeight() {
    return spaceWeight;
  }

  /** Appends the index key of the first {@code maxWeightCount} weights of UTF-8 text. */
  void writeKey(byte[] utf8, int offset, int length, int maxWeightCount, ByteWriter writer) {
    int count = 0;
    for (int limit = Math.min(length, maxWeightCount); count < limit; count++) {
      byte next = utf8[offset + count];
      int index = next < 0 ? -1 : weightIndexes[next];
      if (index < 0) {
        String remainder = new String(utf8, offset + count, length - count, UTF_8);
        writeWeights(remainder, maxWeightCount - count, writer);
        break;
      }
      writer.writeByte(codes[index]);
    }
    writer.writeByte(terminator);
  }

  /**
   * Returns the leading weights of {@code text}, with that of an ASCII character as its lower case.
   */
  byte[] encodeShardKey(String text) {
    int maxAsciiCount = Math.min(text.length(), MAX_SHARD_WEIGHT_COUNT);
    ByteWriter key = new ByteWriter(maxAsciiCount);
    int asciiCount = 0;
    for (; asciiCount < maxAsciiCount; asciiCount++) {
      char next = text.charAt(asciiCount);
      int index = next < ASCII_COUNT ? weightIndexes[next] : -1;
      if (index < 0) {
        break;
      }
      key.writeByte(shardCharacters[index]);
    }
    int unpaddedSize = key.size();
    WeightCursor cursor = new WeightCursor(weights, text, asciiCount);
    for (int count = asciiCount; count < MAX_SHARD_WEIGHT_COUNT; count++) {
      int weight = cursor.readWeight();
      if (weight == WeightCursor.END) {
        break;
      }
      int index = Arrays.binarySearch(asciiWeights, weight);
      if (index >= 0) {
        key.writeByte(shardCharacters[index]);
      } else if (weights == null) {
        key.writeRaw(Character.toString(weight).getBytes(UTF_8));
      } else {
        writeWeight(weight, key);
      }
      unpaddedSize = isPadding(weight) ? unpaddedSize : key.size();
    }
    key.truncate(unpaddedSize);
    return key.toByteArray();
  }

  private void writeWeights(String text, int maxWeightCount, ByteWriter writer) {
    WeightCursor cursor = new WeightCursor(weights, text, 0);
    int spaceCount = 0;
    for (int count = 0; count < maxWeightCount; count++) {
      int weight = cursor.readWeight();
      if (weight == WeightCursor.END) {
        return;
      } else if (isPadding(weight)) {
        spaceCount++;
        continue;
      }
      for (; spaceCount > 0; spaceCount--) {
        writer.writeByte(weight < spaceWeight ? terminator - 1 : terminator + 1);
      }
      int index = Arrays.binarySearch(asciiWeights, weight);
      if (index >= 0) {
        writer.writeByte(codes[index]);
      } else {
        writer.writeByte(gapCodes[-index - 1]);
        writeWeight(weight, writer);
      }
    }
  }

  private void writeWeight(int weight, ByteWriter writer) {
    if (weights == null) {
      writer.writeByte(weight >>> Character.SIZE);
    }
    writer.writeByte(weight >>> Byte.SIZE);
    writer.writeByte(weight);
  }

  private boolean isPadding(int weight) {
    return padsSpaces && weight == spaceWeight;
  }
}
