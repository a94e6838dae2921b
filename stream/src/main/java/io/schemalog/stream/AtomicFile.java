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
  private static final int MAX_LINK_COUNT = 40;

  private AtomicFile() {}

  /**
   * Writes {@code content} to {@code path} or its link's target, through a sibling with the suffix
   * {@code .tmp}.
   */
  public static void write(Path path, byte[] content) throws IOException {
    Path file = resolveLinks(path);
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(temporaryFile, content);
    try (FileChannel channel = FileChannel.open(temporaryFile, WRITE)) {
      channel.force(true);
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    DurableDirectories.syncDirectory(requireNonNull(file.toAbsolutePath().getParent()));
  }

  /** {@link Path#toRealPath} fails for a link whose target is yet to be created. */
  static Path resolveLinks(Path path) throws IOException {
    Path file = path;
    for (int linkCount = 0; Files.isSymbolicLink(file); linkCount++) {
      if (linkCount == MAX_LINK_COUNT) {
        throw new IOException(path + " is a loop of symbolic links");
      }
      file = file.resolveSibling(Files.readSymbolicLink(file));
    }
    return file;
  }
}
