package io.schemalog.cli;

import io.schemalog.launcher.ClusterLock;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names the cluster directory. */
public final class ClusterOption {
  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description = "The cluster directory (default: .schemalog).")
  private Path path = Path.of(".schemalog");

  public Path getPath() {
    return path;
  }

  public ClusterDirectory open() {
    return ClusterDirectory.open(path);
  }

  /** Locks the existing cluster against other commands; {@link #open} then reads a stable file. */
  public ClusterLock lock() {
    return ClusterLock.lockDirectory(open().path());
  }

  /** Starts an event loop that authenticates as an administrator. */
  public NettyEventLoop startAdminLoop() {
    return NettyEventLoop.start(open(), Credential.ADMIN, "command");
  }
}
