package io.schemalog.launcher;

import io.schemalog.codec.file.DurableDirectories;
import io.schemalog.protocol.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The servers' directories in a cluster's {@code data}. */
public final class ServerDirectories {
  /** The directory in which a restore prepares its files. */
  public static final String STAGING_NAME = "restoring";

  private ServerDirectories() {}

  public static List<Path> listDirectories(Path data) throws IOException {
    return listWithPrefixes(data, "shard");
  }

  /** Includes the write-ahead logs, which after a crash hold the servers' last entries. */
  public static List<Path> listDirectoriesAndSharedLogs(Path data) throws IOException {
    return listWithPrefixes(data, "shard", ClusterDirectory.SHARED_LOG_PREFIX);
  }

  private static List<Path> listWithPrefixes(Path data, String... prefixes) throws IOException {
    if (Files.notExists(data)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(data)) {
      return entries
          .filter(entry -> Stream.of(prefixes).anyMatch(entry.getFileName().toString()::startsWith))
          .sorted()
          .toList();
    }
  }

  /** Returns whether a server has ever started in {@code data}. */
  public static boolean hasData(Path data) throws IOException {
    for (Path server : listDirectories(data)) {
      if (Files.isRegularFile(server)
          || (Files.isDirectory(server)
              && listEntries(server).stream()
                  .map(entry -> entry.getFileName().toString())
                  .anyMatch(name ->
                      !name.equals(ClusterDirectory.CREATION_MARKER_NAME)
                          && !name.startsWith(ClusterDirectory.SHARD_COUNT_PREFIX)
                          && !name.startsWith(PrivateFiles.TEMPORARY_PREFIX)
                          && !name.endsWith(".lock")
                          && !name.equals("lost+found")
                          && !name.equals(STAGING_NAME)))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether {@code server} is a link, as to a disk of its own, and so cannot be renamed.
   */
  public static boolean isLinked(Path server) {
    return Files.isSymbolicLink(server) && Files.isDirectory(server);
  }

  /** Throws if {@code server} is a link without a target, as to a disk that is not mounted. */
  public static void requireLinkTarget(Path server) {
    if (Files.isSymbolicLink(server) && !Files.isDirectory(server)) {
      throw new LaunchException(
          server + " is a link to no directory; mount or create its target, or delete the link");
    }
  }

  /** Moves the files of {@code source} other than {@code retained}, and none of its directories. */
  public static void moveFiles(Path source, Path destination, Set<Path> retained)
      throws IOException {
    List<Path> files =
        listEntries(source).stream()
            .filter(entry -> !Files.isDirectory(entry) && !retained.contains(entry))
            .toList();
    if (files.isEmpty()) {
      return;
    }
    PrivateFiles.createDirectories(destination);
    for (Path file : files) {
      Files.move(file, destination.resolve(file.getFileName()));
    }
    DurableDirectories.syncDirectory(destination);
    DurableDirectories.syncDirectory(source);
  }

  private static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.toList();
    }
  }
}
