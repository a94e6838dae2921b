package io.schemalog.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.ClusterFile;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/** Writes the files of a cluster directory. */
public final class ClusterInitializer {
  private static final SecureRandom RANDOM = new SecureRandom();

  private ClusterInitializer() {}

  /** Creates a cluster in {@code path}, which must not hold one. Starts nothing. */
  public static ClusterDirectory create(Path path, ClusterLayout layout) {
    Path directory = path.toAbsolutePath();
    if (Files.exists(directory) && !Files.isDirectory(directory)) {
      throw new LaunchException(directory + " is not a directory");
    }
    for (Path existing :
        List.of(ClusterDirectory.getClusterFile(directory), directory.resolve("data"))) {
      if (Files.exists(existing)) {
        throw new LaunchException(
            existing + " already exists; a new cluster needs a directory of its own");
      }
    }
    ClusterConfig config = layout.createConfig(UUID.randomUUID().toString());
    try {
      for (Credential credential : Credential.values()) {
        byte[] secret = new byte[16];
        RANDOM.nextBytes(secret);
        PrivateFiles.write(
            ClusterDirectory.getSecretFile(directory, credential),
            HexFormat.of().formatHex(secret) + "\n");
      }
      if (config.usesTls()) {
        Certificates.generate(directory, config);
      }
      PrivateFiles.write(ClusterDirectory.getClusterFile(directory), ClusterFile.format(config));
      ClusterDirectory cluster = ClusterDirectory.open(directory);
      for (NodeConfig server : config.servers()) {
        // Without its marker, a server waits to recover from peers that have no log either.
        PrivateFiles.write(cluster.getCreationMarker(server.name()), "");
      }
      writeClientOptions(cluster);
      return cluster;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create a cluster in " + directory + ": " + e, e);
    }
  }

  /**
   * Rewrites the cluster file, and generates certificates if {@code config} is the first to need
   * them.
   */
  public static ClusterDirectory update(ClusterDirectory cluster, ClusterConfig config) {
    String text = ClusterFile.format(config);
    Path file = ClusterDirectory.getClusterFile(cluster.path());
    requireValid(cluster, config);
    try {
      if (config.usesTls()
          && Files.notExists(ClusterDirectory.getAuthorityCertificateFile(cluster.path()))) {
        Certificates.generate(cluster.path(), config);
      }
      PrivateFiles.write(file, text);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file + ": " + e, e);
    }
    return ClusterDirectory.open(cluster.path());
  }

  /** Throws if nodes would refuse {@code config}, as when two of them use one port. */
  public static void requireValid(ClusterDirectory cluster, ClusterConfig config) {
    var _ =
        ClusterFile.parse(
            ClusterDirectory.getClusterFile(cluster.path()) + " after this change",
            ClusterFile.format(config).getBytes(UTF_8));
  }

  private static void writeClientOptions(ClusterDirectory cluster) throws IOException {
    Address router = cluster.config().routers().getFirst().address();
    PrivateFiles.write(
        cluster.path().resolve("client.cnf"),
        """
        [client]
        host=%s
        port=%d
        user=%s
        password=%s
        default-character-set=utf8mb4
        """
            .formatted(
                router.host(),
                router.port(),
                ClusterDirectory.APPLICATION_USER,
                cluster.getSecret(Credential.APPLICATION)));
  }
}
