package io.schemalog.cli.backup;

import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.LogPosition;
import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.codec.file.FileOwners;
import io.schemalog.launcher.FileTrees;
import io.schemalog.launcher.PrivateFiles;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.ClusterFile;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.MysqlSources;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.transport.NettyEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code backup}: copies a running cluster over the network. */
@Command(
    name = "backup",
    description = "Copies a running cluster, each shard at one position, and prints the positions.",
    footer = "%nExample:%n  schemalog backup backups/monday")
public final class BackupCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Parameters(paramLabel = "DIR", description = "A new or empty directory.")
  private Path backup = Path.of("");

  @Option(
      names = "--verify",
      description = "Checks the existing backup in DIR instead. Needs no cluster.")
  private boolean verifiesOnly;

  @Override
  public void run() {
    try {
      if (verifiesOnly) {
        Manifest.read(backup).verifyFiles(backup);
      } else {
        writeBackup(backup.toAbsolutePath());
      }
      Manifest manifest = Manifest.read(backup);
      System.err.printf(
          "%s is a complete backup of %d shard(s) at %s.%n",
          backup, manifest.positions().size(), manifest.time());
      System.out.println(
          manifest.positions().stream().map(LogPosition::toString).collect(joining(",")));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot access " + backup + ": " + e, e);
    }
  }

  private void writeBackup(Path output) throws IOException {
    if (cluster.open().config().findMysql() != null) {
      throw new CommandException(ExitStatus.FAILURE, MysqlSources.describeRefusal("backups"));
    }
    if (Files.exists(output) && !FileTrees.isEmptyDirectory(output)) {
      throw new CommandException(
          ExitStatus.FAILURE, output + " is not an empty directory; a backup needs its own");
    }
    try (NettyEventLoop loop = cluster.startAdminLoop();
        ClusterCopy copy = new ClusterCopy(loop)) {
      // Fails, with nothing written, if a shard has no primary.
      List<NodeName> sources = copy.selectSources();
      Files.setPosixFilePermissions(
          PrivateFiles.createDirectories(output), PosixFilePermissions.fromString("rwx------"));
      // Fails for all but one of several commands that have found the directory empty.
      FileOwners.inheritOwner(Files.createDirectory(Manifest.getShardDirectory(output, 0)));
      copyConfiguration(loop.getDirectory(), output);
      List<LogPosition> positions = copy.copyShards(sources, output);
      Manifest.write(output, Instant.now().truncatedTo(ChronoUnit.SECONDS), positions);
    }
  }

  /** Omits the nodes' secret, so that a cluster restored elsewhere cannot reach the original. */
  private static void copyConfiguration(ClusterDirectory source, Path output) throws IOException {
    PrivateFiles.write(
        ClusterDirectory.getClusterFile(output), ClusterFile.format(source.config()));
    for (Credential credential : Credential.values()) {
      if (credential != Credential.NODE
          && Files.isReadable(ClusterDirectory.getSecretFile(source.path(), credential))) {
        PrivateFiles.write(
            ClusterDirectory.getSecretFile(output, credential),
            source.getSecret(credential) + "\n");
      }
    }
  }
}
