package io.schemalog.cli;

import io.schemalog.launcher.ClusterLock;
import io.schemalog.launcher.StateDirectory;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.protocol.transport.ConfigTransfer;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that names the cluster directory. */
public final class ClusterOption {
  private static final Duration NODE_LOOKUP_TIMEOUT = Duration.ofSeconds(30);

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description = "The cluster directory (default: .schemalog).")
  private Path path = Path.of(".schemalog");

  @Option(
      names = "--state",
      paramLabel = "DIR",
      defaultValue = "${env:SCHEMALOG_STATE}",
      description =
          "Where to write data and logs, if --cluster is read-only (default: $SCHEMALOG_STATE).")
  private @Nullable Path statePath;

  private boolean isLinked;

  private boolean isUpdated;

  private boolean hasUpdateTimedOut;

  /** Has what nodes have reported, which a read-only directory cannot keep. */
  private @Nullable ClusterDirectory latestDirectory;

  /** Returns the directory that has the cluster's files and this machine's state. */
  public Path getPath() {
    if (statePath == null) {
      return path;
    }
    if (!isLinked) {
      StateDirectory.linkFiles(path, statePath);
      isLinked = true;
    }
    return statePath;
  }

  /** Returns the directory of {@code --cluster}, which may be read-only. */
  public Path getConfigurationPath() {
    return path;
  }

  public void setStatePath(Path newPath) {
    statePath = newPath;
  }

  public ClusterDirectory open() {
    ClusterDirectory directory = ClusterDirectory.open(getPath());
    if (latestDirectory != null) {
      directory.adoptStoredConfig(latestDirectory.config());
    }
    return directory;
  }

  /**
   * Like {@link #open}, with the changes that the running cluster has made since its file was
   * copied.
   */
  public ClusterDirectory openCurrent() {
    Credential credential =
        Stream.of(Credential.ADMIN, Credential.NODE)
            .filter(held -> Files.isReadable(ClusterDirectory.getSecretFile(getPath(), held)))
            .findFirst()
            .orElse(null);
    if (credential != null) {
      startLoop(credential).close();
    }
    return open();
  }

  /** Asks the running cluster only if the directory does not list {@code node}. */
  public ClusterDirectory openWithNode(NodeName node) {
    Deadline deadline = Deadline.after(NODE_LOOKUP_TIMEOUT);
    ClusterDirectory directory = open();
    while (!directory.config().hasNode(node) && !deadline.hasPassed()) {
      isUpdated = false;
      hasUpdateTimedOut = false;
      directory = openCurrent();
      if (!hasUpdateTimedOut) {
        break;
      }
    }
    return directory;
  }

  /** Locks the existing cluster against other commands; {@link #open} then reads a stable file. */
  public ClusterLock lock() {
    return ClusterLock.lockDirectory(open().path());
  }

  /**
   * Starts an event loop that authenticates as an administrator, and has the current configuration.
   */
  public NettyEventLoop startAdminLoop() {
    return startLoop(Credential.ADMIN);
  }

  private NettyEventLoop startLoop(Credential credential) {
    NettyEventLoop loop = NettyEventLoop.start(open(), credential, "command");
    if (!isUpdated) {
      isUpdated = true;
      hasUpdateTimedOut = !ConfigTransfer.tryUpdateDirectory(loop);
      loop.getDirectory().saveStoredConfig();
    }
    latestDirectory = loop.getDirectory();
    return loop;
  }
}
