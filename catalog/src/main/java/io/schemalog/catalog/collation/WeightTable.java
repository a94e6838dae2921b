package io.schemalog.catalog.collation;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/**
 * The content of a weight file, which {@code generate-weights.py} records from MySQL 8.4.
 *
 * @param weights the primary weights of each code point; none if it is ignorable
 * @param likeFolds the lowest code point that each one matches in LIKE, as two 16-bit halves
 */
record WeightTable(CodePointMap weights, CodePointMap likeFolds) {
  /** Refuses a file whose CRC-32 is not {@code expectedChecksum}, since it would misplace rows. */
  static WeightTable load(String name, int expectedChecksum) {
    String file = name + ".weights";
    byte[] content;
    try (InputStream input = requireNonNull(WeightTable.class.getResourceAsStream(file), file)) {
      content = input.readAllBytes();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    CRC32 checksum = new CRC32();
    checksum.update(content);
    if ((int) checksum.getValue() != expectedChecksum) {
      throw new IllegalStateException(
          "%s has CRC-32 %08X, expected %08X"
              .formatted(file, checksum.getValue(), expectedChecksum));
    }
    ByteBuffer buffer = ByteBuffer.wrap(content);
    return new WeightTable(new CodePointMap(buffer), new CodePointMap(buffer));
  }

  int foldForLike(int codePoint) {
    int run = likeFolds.findRun(codePoint);
    return likeFolds.getUnit(run, codePoint, 0) << Character.SIZE
        | likeFolds.getUnit(run, codePoint, 1);
  }
}
