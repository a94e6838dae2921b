package io.schemalog.workload.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Damages the data directory of a stopped server. */
final class DiskDamage {
  private DiskDamage() {}

  /** Inverts one bit in one file, other than in the zeros that may be preallocated at its end. */
  static void damageOneFile(Path root, SplittableRandom random) {
    try (Stream<Path> paths = Files.walk(root)) {
      List<Path> files =
          paths
              .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
              .sorted()
              .toList();
      // Half of the time the newest file, since damage to an old segment may never be read.
      Path file =
          random.nextBoolean()
              ? files.get(random.nextInt(files.size()))
              : Collections.max(
                  files, Comparator.comparingLong(path -> path.toFile().lastModified()));
      byte[] content = Files.readAllBytes(file);
      int usedLength = content.length;
      while (usedLength > 1 && content[usedLength - 1] == 0) {
        usedLength--;
      }
      content[random.nextInt(usedLength)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      Files.write(file, content);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
