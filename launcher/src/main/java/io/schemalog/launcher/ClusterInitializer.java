package io.schemalog.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.ClusterFile;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.MysqlFile;
import io.schemalog.protocol.cluster.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes the files of a cluster directory. */
public final class ClusterInitializer {
  private static final SecureRandom RANDOM = new SecureRandom();

  private ClusterInitializer() {}

  /** Creates a cluster in {@code path}, which must not hold one. Starts nothing. */
  public static ClusterDirectory create(Path path, ClusterLayout layout) {
    return create(path, layout, null);
  }

  /** Does the same for a cluster that follows {@code mysql}, unless that is null. */
  public static ClusterDirectory create(
      Path path, ClusterLayout layout, MysqlFile.@Nullable Content mysql) {
    ClusterConfig config = layout.createConfig(UUID.randomUUID().toString());
    try (var _ = ClusterLock.lockDirectory(path)) {
      ClusterDirectory cluster =
          writeFiles(path, config.withMysql(mysql == null ? null : mysql.sources()), Map.of());
      if (mysql != null) {
        writeMysqlLogin(cluster, mysql);
      }
      for (NodeConfig server : cluster.config().servers()) {
        // Without its marker, a server waits to recover from peers that have no log either.
        PrivateFiles.write(cluster.getCreationMarker(server.name()), "");
      }
      return cluster;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create a cluster in " + path + ": " + e, e);
    }
  }

  /** Writes all files but the servers' data. Generates the secrets that {@code secrets} lacks. */
  public static ClusterDirectory createWithoutData(
      Path path, ClusterConfig config, Map<Credential, String> secrets) {
    try (var _ = ClusterLock.lockDirectory(path)) {
      return writeFiles(path, config, secrets);
    }
  }

  private static ClusterDirectory writeFiles(
      Path path, ClusterConfig config, Map<Credential, String> secrets) {
    Path directory = path.toAbsolutePath();
    Path data = directory.resolve("data");
    for (Path existing : List.of(ClusterDirectory.getClusterFile(directory), data)) {
      if (Files.exists(existing) && !FileTrees.isEmptyDirectory(existing)) {
        throw new LaunchException(
            existing + " already exists; a new cluster needs a directory of its own");
      }
    }
    try {
      for (Credential credential : Credential.values()) {
        byte[] secret = new byte[16];
        RANDOM.nextBytes(secret);
        PrivateFiles.write(
            ClusterDirectory.getSecretFile(directory, credential),
            secrets.getOrDefault(credential, HexFormat.of().formatHex(secret)) + "\n");
      }
      if (config.usesTls()) {
        Certificates.generate(directory, config, List.of());
      }
      PrivateFiles.write(ClusterDirectory.getClusterFile(directory), ClusterFile.format(config));
      ClusterDirectory cluster = ClusterDirectory.open(directory);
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
        Certificates.generate(cluster.path(), config, List.of());
      }
      PrivateFiles.write(file, text);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file + ": " + e, e);
    }
    return ClusterDirectory.open(cluster.path());
  }

  /** Replaces the servers and the credentials of a cluster that follows MySQL. */
  public static ClusterDirectory updateMysql(ClusterDirectory cluster, MysqlFile.Content mysql) {
    ClusterConfig config = cluster.config().withMysql(mysql.sources());
    try {
      writeMysqlLogin(cluster, mysql);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write to " + cluster.path() + ": " + e, e);
    }
    return update(cluster, config);
  }

  private static void writeMysqlLogin(ClusterDirectory cluster, MysqlFile.Content mysql)
      throws IOException {
    PrivateFiles.write(ClusterDirectory.getMysqlPasswordFile(cluster.path()), mysql.password());
    PrivateFiles.write(
        ClusterDirectory.getMysqlSslModeFile(cluster.path()), mysql.sslMode().name());
    Path authorityFile = ClusterDirectory.getMysqlAuthorityFile(cluster.path());
    if (mysql.authority() == null) {
      Files.deleteIfExists(authorityFile);
    } else {
      PrivateFiles.write(authorityFile, mysql.authority());
    }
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
