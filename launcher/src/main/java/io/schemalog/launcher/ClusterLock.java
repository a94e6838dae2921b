package io.schemalog.launcher;

import io.schemalog.codec.file.FileOwners;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * Excludes other commands from a cluster directory until it is closed or its process exits. A
 * command reads the cluster file after it has the lock. Not reentrant.
 */
public final class ClusterLock implements AutoCloseable {
  private final FileChannel channel;

  private ClusterLock(Path directory, String fileName) {
    if (Files.exists(directory) && !Files.isDirectory(directory)) {
      throw new LaunchException(directory + " is not a directory");
    }
    try {
      Path file = PrivateFiles.createDirectories(directory.resolve("run")).resolve(fileName);
      boolean isNew = Files.notExists(file);
      channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (isNew) {
        // The directory is private, and its owner must be able to lock a file that root has
        // created.
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-rw-rw-"));
        FileOwners.inheritOwner(file);
      }
      if (channel.tryLock() == null) {
        System.err.println("Waiting: another command holds " + file);
        var _ = channel.lock();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot lock "
              + directory
              + ": "
              + e
              + "; if it is read-only, pass --state with a writable directory",
          e);
    }
  }

  /** Waits until no other command changes the files or processes of {@code directory}. */
  public static ClusterLock lockDirectory(Path directory) {
    return new ClusterLock(directory.toAbsolutePath(), "command.lock");
  }

  /** Waits for other rolling restarts only, since one may be waiting for a server to be started. */
  public static ClusterLock lockRestarts(Path directory) {
    return new ClusterLock(directory.toAbsolutePath(), "restart.lock");
  }

  /** Waits for no command that holds another lock, so that {@code status} never does. */
  static ClusterLock lockLinks(Path directory) {
    return new ClusterLock(directory.toAbsolutePath(), "links.lock");
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
