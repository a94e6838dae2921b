package io.schemalog.stream;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.schemalog.codec.file.DurableDirectories;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Replaces a file so that a crash or power loss leaves either the old or the new content. */
public final class AtomicFile {
  private AtomicFile() {}

  /** Writes {@code content} to {@code file}, through a sibling with the suffix {@code .tmp}. */
  public static void write(Path file, byte[] content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(temporaryFile, content);
    try (FileChannel channel = FileChannel.open(temporaryFile, WRITE)) {
      channel.force(true);
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    DurableDirectories.syncDirectory(requireNonNull(file.toAbsolutePath().getParent()));
  }
}
