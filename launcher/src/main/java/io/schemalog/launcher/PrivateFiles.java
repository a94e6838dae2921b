package io.schemalog.launcher;

import static java.util.Objects.requireNonNull;

import io.schemalog.codec.file.DurableDirectories;
import io.schemalog.codec.file.FileOwners;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes files that only their owner can read. */
public final class PrivateFiles {
  static final String TEMPORARY_PREFIX = ".writing";

  private PrivateFiles() {}

  /** Replaces {@code file} atomically and durably. */
  public static void write(Path file, String content) throws IOException {
    Path directory = createDirectories(requireNonNull(file.getParent()));
    Path temporary = Files.createTempFile(directory, TEMPORARY_PREFIX, null);
    FileOwners.inheritOwner(temporary);
    Files.writeString(temporary, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    DurableDirectories.syncDirectory(directory);
  }

  /** Synchronized, so that no thread uses a new directory before it has its final owner. */
  public static synchronized Path createDirectories(Path directory) throws IOException {
    DurableDirectories.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    return directory;
  }
}
