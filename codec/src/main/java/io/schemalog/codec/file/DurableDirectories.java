package io.schemalog.codec.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;

/** Syncs directory entries, which {@code fsync} of the file or directory itself does not cover. */
public final class DurableDirectories {
  private DurableDirectories() {}

  /** Creates {@code directory} and its missing ancestors, and syncs the parent of each new one. */
  public static void createDirectories(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent, attributes);
      // Unlike createDirectory, this succeeds if another process has just created it.
      Files.createDirectories(directory, attributes);
      FileOwners.inheritOwner(directory);
      syncDirectory(parent);
    }
  }

  /** Makes every creation, rename and deletion in {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
