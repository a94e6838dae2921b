package io.schemalog.launcher;

import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/**
 * Prepares the data directories of a shard that is being added, on whichever machine starts them.
 */
final class JoiningServers {
  private JoiningServers() {}

  /**
   * Lets the stopped {@code node} start a new log, if it is such a server and has never started.
   */
  static void prepareDirectory(ClusterDirectory directory, NodeName node) {
    ClusterConfig config = directory.config();
    if (!node.isServer() || node.shard() < config.getJoinedShardCount()) {
      return;
    }
    int version = config.getAddedVersion(node);
    Path data = directory.getDataDirectory(node);
    Path marker = data.resolve("added-" + version);
    if (config.getNode(node).generation() > 0 || Files.exists(marker)) {
      return;
    }
    try {
      if (Files.exists(data)) {
        // The files of a retired shard with this number.
        ServerDirectories.moveFiles(data, data.resolve("retired-before-" + version), Set.of());
      }
      ClusterInitializer.writeCreationMarker(directory.path(), node);
      PrivateFiles.write(marker, "");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot prepare " + data + ": " + e, e);
    }
  }
}
