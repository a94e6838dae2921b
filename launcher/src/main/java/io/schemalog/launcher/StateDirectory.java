package io.schemalog.launcher;

import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;

/**
 * A writable cluster directory that links to the files of a read-only one. Nodes thus follow a
 * mounted secret when it is updated.
 */
public final class StateDirectory {
  /** A link to a file that does not exist yet reads as an absent file. */
  private static final List<String> LINKED_NAMES =
      List.of("secrets", "ca.pem", "mysql-ca.pem", "mysql-ssl-mode", "cluster.yaml");

  private StateDirectory() {}

  /** Creates {@code state} and its links to {@code configuration}, as far as they are missing. */
  public static void linkFiles(Path configuration, Path state) {
    String clusterId = ClusterDirectory.open(configuration).config().clusterId();
    try (var _ = ClusterLock.lockLinks(state)) {
      if (Files.isSameFile(configuration, state)) {
        return;
      }
      if (Files.exists(ClusterDirectory.getClusterFile(state))
          && !ClusterDirectory.open(state).config().clusterId().equals(clusterId)) {
        throw new LaunchException(
            state + " has the state of another cluster than " + configuration);
      }
      for (String name : LINKED_NAMES) {
        Path link = state.resolve(name);
        Path target = configuration.toAbsolutePath().resolve(name);
        if (Files.isSymbolicLink(link) && !Files.readSymbolicLink(link).equals(target)) {
          Files.delete(link);
        }
        // A command such as 'cluster replace' may have written a file in place of the link.
        if (Files.notExists(link, LinkOption.NOFOLLOW_LINKS)) {
          Files.createSymbolicLink(link, target);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create the state directory " + state + ": " + e, e);
    }
  }

  /** Returns whether {@code server} has neither data nor the permission to start a new log. */
  public static boolean isEmpty(ClusterDirectory directory, NodeName server) {
    Path data = directory.getDataDirectory(server);
    return Files.notExists(data) || FileTrees.isEmptyDirectory(data);
  }
}
