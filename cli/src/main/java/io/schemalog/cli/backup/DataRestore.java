package io.schemalog.cli.backup;

import static io.schemalog.launcher.ServerDirectories.STAGING_NAME;
import static java.util.Objects.requireNonNull;

import io.schemalog.agent.RestoreIdMarker;
import io.schemalog.agent.replica.ReplicaHost;
import io.schemalog.codec.file.DurableDirectories;
import io.schemalog.codec.file.FileOwners;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.PrivateFiles;
import io.schemalog.launcher.ServerDirectories;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.replication.storage.LocalDisk;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Replaces the servers' data in a stopped, locked cluster. An interrupted run can be repeated. */
record DataRestore(Path backup, Manifest manifest, ClusterDirectory target) {
  private static final int MAX_CONCURRENT_SERVERS = 8;

  /** Returns whether a server has ever started in the target. */
  boolean hasExistingData() throws IOException {
    return ServerDirectories.hasData(getDataPath());
  }

  /**
   * Saves {@code config} and the data of {@code servers}, and returns the previous data's new
   * paths. After a failure the cluster file and the previous data are as they were.
   */
  List<Path> restoreServers(ClusterConfig config, List<NodeName> servers) throws IOException {
    servers.stream().map(target::getDataDirectory).forEach(ServerDirectories::requireLinkTarget);
    // Only the entries of data are renamed, because data itself may be a mount point.
    Path data = PrivateFiles.createDirectories(getDataPath()).toRealPath();
    Path staging = data.resolve(STAGING_NAME);
    List<NodeName> linked =
        servers.stream()
            .filter(server -> ServerDirectories.isLinked(target.getDataDirectory(server)))
            .toList();
    if (Files.exists(staging)) {
      FileTrees.delete(staging);
    }
    Futures.forEachConcurrently(
        servers,
        MAX_CONCURRENT_SERVERS,
        server ->
            stageServer(
                config,
                server,
                linked.contains(server)
                    ? target.getDataDirectory(server).resolve(STAGING_NAME)
                    : staging.resolve(server.toString())));
    boolean keepsPrevious = hasExistingData();
    Path previous = createPreviousDirectory(data, staging);

    // From here on, servers refuse previous data of another restore.
    ClusterInitializer.update(target, config);
    try {
      moveServerDirectories(data, previous, linked);
    } catch (IOException e) {
      moveServerDirectories(previous, data, linked);
      ClusterInitializer.update(target, target.config());
      FileTrees.delete(staging);
      Files.delete(previous);
      throw new IOException(
          "nothing was changed, since a server's directory cannot be moved aside: "
              + e.getMessage(),
          e);
    }
    moveServerDirectories(staging, data, linked);
    FileTrees.delete(staging);
    if (!keepsPrevious || FileTrees.isEmptyDirectory(previous)) {
      FileTrees.delete(previous);
    }
    List<Path> previousPaths = new ArrayList<>(List.of(previous));
    for (NodeName server : linked) {
      PrivateFiles.write(target.getUnfinishedRestoreMarker(server), "");
    }
    for (NodeName server : linked) {
      previousPaths.add(exchangeLinkedFiles(server));
    }
    return previousPaths.stream().filter(Files::exists).toList();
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

  private static void moveServerDirectories(Path source, Path destination, List<NodeName> retained)
      throws IOException {
    for (Path server : ServerDirectories.listDirectoriesAndSharedLogs(source)) {
      if (retained.stream().noneMatch(name -> server.endsWith(name.toString()))) {
        Files.move(
            server, destination.resolve(server.getFileName()), StandardCopyOption.ATOMIC_MOVE);
      }
    }
    DurableDirectories.syncDirectory(destination);
    DurableDirectories.syncDirectory(source);
  }

  /**
   * A link's target may be a mount point, so its files are exchanged. Returns the previous ones'
   * path.
   */
  private Path exchangeLinkedFiles(NodeName server) throws IOException {
    Path directory = target.getDataDirectory(server);
    Path previous = findUnusedPath(directory.resolve("before-restore"));
    ServerDirectories.moveFiles(
        directory, previous, Set.of(target.getUnfinishedRestoreMarker(server)));
    ServerDirectories.moveFiles(directory.resolve(STAGING_NAME), directory, Set.of());
    Files.delete(directory.resolve(STAGING_NAME));
    Files.delete(target.getUnfinishedRestoreMarker(server));
    DurableDirectories.syncDirectory(directory);
    return previous;
  }

  private void stageServer(ClusterConfig config, NodeName server, Path directory) {
    try {
      if (Files.exists(directory)) {
        FileTrees.delete(directory);
      }
      ClusterInitializer.writeShardCount(directory, config);
      for (String name : manifest.listShardFiles(server.shard())) {
        Path file = FileOwners.createFileIfAbsent(directory.resolve(Path.of(name).getFileName()));
        try (FileOutputStream output = new FileOutputStream(file.toFile())) {
          manifest.copyVerified(backup, name, output);
          output.getFD().sync();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + directory + ": " + e, e);
    }
    try (LocalDisk copy = new LocalDisk(directory)) {
      RestoreIdMarker.writeId(copy, config.restoreIds().current());
      ReplicaHost.adoptCopy(config, server, copy);
    }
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
