package io.schemalog.codec.file;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;

/** Keeps a service user's directory usable after root has run a command or a node in it. */
public final class FileOwners {
  private static final Integer ROOT_UID = 0;

  private FileOwners() {}

  /**
   * Gives {@code created}, which this process has just created, the owner and group of its
   * directory if root owns it. A directory that everyone can write is excepted.
   */
  public static void inheritOwner(Path created) throws IOException {
    Path directory = requireNonNull(created.toAbsolutePath().getParent());
    try {
      Object owner = Files.getAttribute(directory, "unix:uid");
      if (!ROOT_UID.equals(owner)
          && ROOT_UID.equals(Files.getAttribute(created, "unix:uid", NOFOLLOW_LINKS))
          && !Files.getPosixFilePermissions(directory).contains(PosixFilePermission.OTHERS_WRITE)) {
        Files.setAttribute(
            created, "unix:gid", Files.getAttribute(directory, "unix:gid"), NOFOLLOW_LINKS);
        Files.setAttribute(created, "unix:uid", owner, NOFOLLOW_LINKS);
      }
    } catch (FileSystemException _) {
      // A container or file system that forbids chown leaves the file usable by this process.
    }
  }

  /** Creates {@code file} unless it exists, applies {@link #inheritOwner}, and returns it. */
  public static Path createFileIfAbsent(Path file) throws IOException {
    if (file.toFile().createNewFile()) {
      inheritOwner(file);
    }
    return file;
  }
}
