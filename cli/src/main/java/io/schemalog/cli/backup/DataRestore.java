package io.schemalog.cli.backup;

import static java.util.Objects.requireNonNull;

import io.schemalog.agent.replica.ReplicaHost;
import io.schemalog.codec.file.DurableDirectories;
import io.schemalog.launcher.ClusterInitializer;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.PrivateFiles;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.replication.storage.MemberFile;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replaces the {@code data} directory of a stopped cluster. An interrupted run can be repeated. */
record DataRestore(Path backup, Manifest manifest, ClusterDirectory target) {
  private static final int MAX_CONCURRENT_SERVERS = 8;

  /** More elections than the original cluster can have had after the backup. */
  private static final long TERM_GAP = 1_000_000;

  private static final Instant TERM_EPOCH = Instant.parse("2026-01-01T00:00:00Z");

  /** Returns whether a server has ever started in the target. */
  boolean hasExistingData() throws IOException {
    if (Files.notExists(getDataPath())) {
      return false;
    }
    try (Stream<Path> paths = Files.walk(getDataPath(), FileVisitOption.FOLLOW_LINKS)) {
      return paths.anyMatch(
          path -> Files.isRegularFile(path) && !path.endsWith(MemberFile.CREATION_FLAG_NAME));
    }
  }

  /** Saves {@code config} and the data of {@code servers}. Returns the previous data's new path. */
  @Nullable Path restoreServers(ClusterConfig config, List<NodeName> servers) throws IOException {
    // Beside the real directory, so that it stays on the same file system if data is a link.
    Path data = Files.exists(getDataPath()) ? getDataPath().toRealPath() : getDataPath();
    Path staging = data.resolveSibling(data.getFileName() + ".restoring");
    if (Files.exists(staging)) {
      FileTrees.delete(staging);
    }
    PrivateFiles.createDirectories(staging);
    Futures.forEachConcurrently(
        servers,
        MAX_CONCURRENT_SERVERS,
        server -> stageServer(config, server, staging.resolve(server.toString())));

    // From here on, servers refuse the previous data, which has an earlier generation.
    ClusterInitializer.update(target, config);
    Path previous = null;
    if (hasExistingData()) {
      previous = Files.move(data, findUnusedPath(data));
    } else if (Files.exists(data)) {
      FileTrees.delete(data);
    }
    Files.move(staging, data);
    DurableDirectories.syncDirectory(requireNonNull(data.getParent()));
    return previous;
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
    ReplicaHost.adoptCopy(config, server, directory, computeTerm(server.shard()));
  }

  /**
   * Returns a term that the original cluster never had, so that no lost position is used again,
   * also for a reader that stores no checksum. The clock separates two restores of one backup.
   */
  private long computeTerm(int shard) {
    return Math.max(
        manifest.positions().get(shard).term() + TERM_GAP,
        Duration.between(TERM_EPOCH, Instant.now()).toSeconds());
  }

  private Path getDataPath() {
    return target.path().resolve("data");
  }

  private static Path findUnusedPath(Path data) {
    for (int number = 1; ; number++) {
      Path path = data.resolveSibling(data.getFileName() + ".before-restore-" + number);
      if (Files.notExists(path)) {
        return path;
      }
    }
  }
}
