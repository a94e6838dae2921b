package io.schemalog.acceptance.recovery;

import io.schemalog.launcher.FileTrees;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Inspects and damages the data directory of one server. */
record DataFiles(Path directory) {
  List<Path> listSegments() throws IOException {
    return listFiles().stream().filter(file -> file.toString().endsWith(".log")).toList();
  }

  boolean contains(String name) {
    return Files.exists(directory.resolve(name));
  }

  /** Returns the segment that contains {@code text}, or null. */
  @Nullable Path findSegmentWith(String text) throws IOException {
    for (Path segment : listSegments()) {
      if (findOffset(segment, text) >= 0) {
        return segment;
      }
    }
    return null;
  }

  static int findOffset(Path file, String text) throws IOException {
    return Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(text);
  }

  static void flipByte(Path file, long offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[(int) offset] ^= (byte) 0xFF;
    Files.write(file, content);
  }

  static void truncateFile(Path file, long size) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(size);
    }
  }

  void deleteAll() {
    FileTrees.delete(directory);
  }

  void copyTo(Path target) throws IOException {
    Files.createDirectories(target);
    for (Path file : listFiles()) {
      Files.copy(file, target.resolve(file.getFileName()));
    }
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }
}
