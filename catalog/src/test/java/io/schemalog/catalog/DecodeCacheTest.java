package io.schemalog.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class DecodeCacheTest {
  private final List<String> decodedValues = new ArrayList<>();
  private final DecodeCache<String> cache =
      new DecodeCache<>(
          reader -> {
            decodedValues.add(reader.readString());
            return decodedValues.getLast();
          },
          64);

  private static ByteReader encodeAll(List<String> values) {
    ByteWriter writer = new ByteWriter();
    values.forEach(writer::writeString);
    return new ByteReader(writer.toByteArray());
  }

  @Test
  void decodesARepeatedValueOnceWhateverFollowsIt() {
    List<String> values = List.of("ab", "ac", "ab", "aa", "ac", "ab");
    ByteReader reader = encodeAll(values);

    assertThat(values).allSatisfy(value -> assertThat(cache.decode(reader)).isEqualTo(value));
    assertThat(decodedValues).containsExactly("ab", "ac", "aa");
  }

  @Test
  void returnsEveryValueOfASequenceThatExceedsTheCache() {
    Random random = new Random(1);
    List<String> values =
        Stream.generate(() ->
                Integer.toBinaryString(random.nextInt(32))
                    .replace('0', 'é')
                    .repeat(random.nextInt(50) == 0 ? 20 : 1))
            .limit(5000)
            .toList();
    ByteReader reader = encodeAll(values);

    assertThat(values).allSatisfy(value -> assertThat(cache.decode(reader)).isEqualTo(value));
    assertThat(decodedValues).hasSizeBetween(100, values.size() - 100);
  }

  @Test
  void rejectsATruncatedCopyOfACachedValue() {
    ByteReader whole = encodeAll(List.of("abc"));
    assertThat(cache.decode(whole)).isEqualTo("abc");

    assertThatThrownBy(() -> cache.decode(new ByteReader(whole.array(), 0, 3)))
        .isInstanceOf(MalformedDataException.class);
  }
}
