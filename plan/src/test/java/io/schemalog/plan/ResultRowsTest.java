package io.schemalog.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.codec.ByteChunks;
import io.schemalog.codec.ByteWriter;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ResultRowsTest {
  @Test
  void keepsALargeResultInSmallArrays() {
    ResultRows rows = new ResultRows(null, 0, Long.MAX_VALUE, StatementMemory.UNACCOUNTED);
    ByteWriter expected = new ByteWriter();
    Random random = new Random(1);
    for (int index = 0; index < 2000; index++) {
      byte[] row = new byte[random.nextInt(2000)];
      random.nextBytes(row);
      rows.addRow(row, 0, row.length);
      expected.writeBytes(row);
    }

    ByteChunks content = rows.finish();

    assertThat(content.size()).isEqualTo(expected.size());
    assertThat(Arrays.equals(content.toByteArray(), expected.toByteArray())).isTrue();
    assertThat(content.arrays()).allMatch(array -> array.length < 65 << 10);
  }
}
