package io.schemalog.cli.backup;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.replica.ReplicaHost;
import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.file.DurableDirectories;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.PrivateFiles;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.replication.storage.MemberFile;
import io.schemalog.replication.storage.RestoreMarker;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replaces the servers' data in a stopped, locked cluster. An interrupted run can be repeated. */
record DataRestore(Path backup, Manifest manifest, ClusterDirectory target) {
  private static final int MAX_CONCURRENT_SERVERS = 8;

  private static final Instant TERM_EPOCH = Instant.parse("2026-01-01T00:00:00Z");

  /** Returns whether a server has ever started in the target. */
  boolean hasExistingData() throws IOException {
    for (Path server : listServerDirectories(getDataPath())) {
      try (Stream<Path> paths = Files.walk(server, FileVisitOption.FOLLOW_LINKS)) {
        if (paths.anyMatch(
            path -> Files.isRegularFile(path) && !path.endsWith(MemberFile.CREATION_FLAG_NAME))) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Saves {@code config} and the data of {@code servers}, and returns the previous data's new path.
   * After a failure the cluster file and the previous data are as they were.
   */
  @Nullable Path restoreServers(ClusterConfig config, List<NodeName> servers) throws IOException {
    // Only the entries of data are renamed, because data itself may be a mount point.
    Path data = PrivateFiles.createDirectories(getDataPath()).toRealPath();
    Path staging = data.resolve("restoring");
    if (Files.exists(staging)) {
      FileTrees.delete(staging);
    }
    Futures.forEachConcurrently(
        servers,
        MAX_CONCURRENT_SERVERS,
        server -> stageServer(config, server, staging.resolve(server.toString())));
    // Several machines keep their generations in a second restore, so routers would not notice it.
    for (NodeConfig router : config.routers()) {
      Files.deleteIfExists(target.getUsageFile(router.name()));
    }
    boolean keepsPrevious = hasExistingData();
    Path previous = createPreviousDirectory(data, staging);

    // From here on, servers refuse previous data of an earlier generation.
    ClusterInitializer.update(target, config);
    try {
      moveServerDirectories(data, previous);
    } catch (IOException e) {
      moveServerDirectories(previous, data);
      ClusterInitializer.update(target, target.config());
      FileTrees.delete(staging);
      Files.delete(previous);
      throw new IOException(
          "nothing was changed, since a server's directory cannot be moved aside: "
              + e.getMessage(),
          e);
    }
    moveServerDirectories(staging, data);
    FileTrees.delete(staging);
    if (!keepsPrevious) {
      FileTrees.delete(previous);
    }
    return keepsPrevious ? previous : null;
  }

  /** Creates it beside {@code data} if a rename can reach that path, and otherwise inside. */
  private static Path createPreviousDirectory(Path data, Path staging) throws IOException {
    Path empty = PrivateFiles.createDirectories(staging.resolve("previous"));
    try {
      Path sibling = findUnusedPath(data.resolveSibling(data.getFileName() + ".before-restore"));
      Files.move(empty, sibling, StandardCopyOption.ATOMIC_MOVE);
      DurableDirectories.syncDirectory(requireNonNull(data.getParent()));
      return sibling;
    } catch (FileSystemException _) {
      return Files.move(empty, findUnusedPath(data.resolve("before-restore")));
    }
  }

  private static void moveServerDirectories(Path source, Path destination) throws IOException {
    for (Path server : listServerDirectories(source)) {
      Files.move(server, destination.resolve(server.getFileName()), StandardCopyOption.ATOMIC_MOVE);
    }
    DurableDirectories.syncDirectory(destination);
    DurableDirectories.syncDirectory(source);
  }

  private static List<Path> listServerDirectories(Path directory) throws IOException {
    if (Files.notExists(directory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .filter(entry -> entry.getFileName().toString().startsWith("shard"))
          .sorted()
          .toList();
    }
  }

  private void stageServer(ClusterConfig config, NodeName server, Path directory) {
    try {
      PrivateFiles.createDirectories(directory);
      for (String name : manifest.listShardFiles(server.shard())) {
        try (FileOutputStream output =
            new FileOutputStream(directory.resolve(Path.of(name).getFileName()).toFile())) {
          manifest.copyVerified(backup, name, output);
          output.getFD().sync();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + directory + ": " + e, e);
    }
    LogPosition position = manifest.positions().get(server.shard());
    ReplicaHost.adoptCopy(
        config,
        server,
        directory,
        new RestoreMarker(
            position.index(),
            position.term(),
            computeTerm(position),
            ReplicaHost.readUsedTerm(target.getDataDirectory(server))));
  }

  /**
   * Returns a term that the original cluster never had, so that no lost position is used again,
   * also for a reader that stores no checksum. The clock, in microseconds so that it soon passes
   * the backup's term, orders two restores. The random part separates them if the clock is wrong.
   */
  private static long computeTerm(LogPosition position) {
    return Math.max(
            position.term() + RestoreMarker.TERM_GAP,
            ChronoUnit.MICROS.between(TERM_EPOCH, Instant.now()))
        + new SecureRandom().nextLong(RestoreMarker.TERM_GAP);
  }

  private Path getDataPath() {
    return target.path().resolve("data");
  }

  private static Path findUnusedPath(Path prefix) {
    for (int number = 1; ; number++) {
      Path path = prefix.resolveSibling(prefix.getFileName() + "-" + number);
      if (Files.notExists(path)) {
        return path;
      }
    }
  }
}
