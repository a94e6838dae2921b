package io.schemalog.protocol.stream;

import static io.schemalog.protocol.stream.BatchCompression.MAX_RECORD_BYTES;
import static io.schemalog.protocol.stream.BatchCompression.MIN_RECORD_BYTES;
import static io.schemalog.protocol.stream.BatchCompression.compress;
import static io.schemalog.protocol.stream.BatchCompression.decompress;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.codec.MalformedDataException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchCompressionTest {
  private final Random random = new Random(1);

  @Test
  void restoresRecordsOfEveryPermittedLength() {
    for (int length = MIN_RECORD_BYTES; length <= MAX_RECORD_BYTES; length += length / 64) {
      byte[] records = createRecords(length, 1 + length % 16);
      assertThat(decompress(compress(records), length)).isEqualTo(records);
    }
  }

  @Test
  void skipsSmallLargeAndIncompressibleRecords() {
    assertThat(compress(new byte[MIN_RECORD_BYTES - 1])).isNull();
    assertThat(compress(new byte[MAX_RECORD_BYTES + 1])).isNull();
    assertThat(compress(createRecords(4096, 256))).isNull();
  }

  @Test
  void rejectsAWrongLengthAndInvalidData() {
    byte[] compressed = compress(createRecords(4096, 16));
    assertMalformed(compressed, 4095);
    assertMalformed(compressed, 4097);
    assertMalformed(compressed, Integer.MAX_VALUE);
    assertMalformed(Arrays.copyOf(compressed, compressed.length - 1), 4096);
    assertMalformed(new byte[] {-1, -1}, 4096);
  }

  private static void assertMalformed(byte[] compressed, int recordBytes) {
    assertThatThrownBy(() -> decompress(compressed, recordBytes))
        .isInstanceOf(MalformedDataException.class);
  }

  private byte[] createRecords(int length, int valueCount) {
    byte[] records = new byte[length];
    for (int index = 0; index < length; index++) {
      records[index] = (byte) random.nextInt(valueCount);
    }
    return records;
  }
}
