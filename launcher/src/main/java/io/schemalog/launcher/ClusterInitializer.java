package io.schemalog.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.codec.file.FileOwners;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.ClusterFile;
import io.schemalog.protocol.cluster.Credential;
import io.schemalog.protocol.cluster.MysqlFile;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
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
    ClusterConfig config =
        layout
            .createConfig(UUID.randomUUID().toString())
            .withMysql(mysql == null ? null : mysql.sources());
    Path directory = path.toAbsolutePath();
    try (var _ = ClusterLock.lockDirectory(path)) {
      prepareDirectory(directory);
      writeCredentials(directory, config, Map.of());
      if (mysql != null) {
        writeMysqlLogin(directory, mysql);
      }
      for (NodeConfig server : config.servers()) {
        writeShardCount(ClusterDirectory.getDataDirectory(directory, server.name()), config);
        writeCreationMarker(directory, server.name());
      }
      return finishCreation(directory, config);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create a cluster in " + path + ": " + e, e);
    }
  }

  /**
   * Makes a server refuse a cluster file with another shard count. The caller syncs the directory.
   */
  public static void writeShardCount(Path dataDirectory, ClusterConfig config) throws IOException {
    FileOwners.createFileIfAbsent(
        PrivateFiles.createDirectories(dataDirectory)
            .resolve(ClusterDirectory.SHARD_COUNT_PREFIX + config.shardCount()));
  }

  /** Without its marker, a server waits to recover from peers that have no log either. */
  public static void writeCreationMarker(Path directory, NodeName server) {
    writeMarker(ClusterDirectory.getCreationMarker(directory, server));
  }

  /** Keeps an empty server from voting until it has recovered. */
  public static void writeNonVoterMarker(ClusterDirectory directory, NodeName server) {
    writeMarker(directory.getNonVoterMarker(server));
  }

  private static void writeMarker(Path marker) {
    try {
      PrivateFiles.write(marker, "");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + marker + ": " + e, e);
    }
  }

  /** Writes all files but the servers' data. Generates the secrets that {@code secrets} lacks. */
  public static ClusterDirectory createWithoutData(
      Path path, ClusterConfig config, Map<Credential, String> secrets) {
    try (var _ = ClusterLock.lockDirectory(path)) {
      prepareDirectory(path.toAbsolutePath());
      writeCredentials(path.toAbsolutePath(), config, secrets);
      return finishCreation(path.toAbsolutePath(), config);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create a cluster in " + path + ": " + e, e);
    }
  }

  /** The cluster file comes last, so that an interrupted creation leaves no cluster. */
  private static ClusterDirectory finishCreation(Path directory, ClusterConfig config)
      throws IOException {
    PrivateFiles.write(ClusterDirectory.getClusterFile(directory), ClusterFile.format(config));
    return ClusterDirectory.open(directory);
  }

  /**
   * Throws if {@code directory} has a cluster or data. Deletes an interrupted creation's markers.
   */
  private static void prepareDirectory(Path directory) throws IOException {
    Path clusterFile = ClusterDirectory.getClusterFile(directory);
    Path data = directory.resolve("data");
    if (Files.notExists(clusterFile) && Files.isDirectory(data)) {
      List<Path> servers = ServerDirectories.listDirectories(data);
      if (servers.stream().noneMatch(Files::isSymbolicLink) && !ServerDirectories.hasData(data)) {
        servers.forEach(FileTrees::delete);
      }
    }
    for (Path existing : List.of(clusterFile, data)) {
      if (Files.exists(existing) && !FileTrees.isEmptyDirectory(existing)) {
        throw new LaunchException(
            existing + " already exists; a new cluster needs a directory of its own");
      }
    }
  }

  private static void writeCredentials(
      Path directory, ClusterConfig config, Map<Credential, String> secrets) throws IOException {
    for (Credential credential : Credential.values()) {
      byte[] randomBytes = new byte[16];
      RANDOM.nextBytes(randomBytes);
      String secret = secrets.getOrDefault(credential, HexFormat.of().formatHex(randomBytes));
      PrivateFiles.write(ClusterDirectory.getSecretFile(directory, credential), secret + "\n");
      if (credential == Credential.APPLICATION) {
        ClientOptionsFile.writeOptions(directory, config, secret);
      }
    }
    if (config.usesTls()) {
      Certificates.generate(directory, config, List.of());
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

  /** Writes the adopted configuration to the files that name nodes, unless they are read-only. */
  public static void recordStoredConfig(ClusterDirectory cluster) {
    if (!Files.isWritable(cluster.path())
        || Files.isSymbolicLink(ClusterDirectory.getClusterFile(cluster.path()))) {
      return;
    }
    try (var _ = ClusterLock.lockDirectory(cluster.path())) {
      ClientOptionsFile.updateRouter(
          cluster.path(), update(cluster, cluster.reloadConfig()).config());
    }
  }

  /**
   * Replaces the credentials of a cluster that follows MySQL. Replaces its sources too, unless the
   * cluster stores those or they have another shard count.
   */
  public static ClusterDirectory updateMysql(ClusterDirectory cluster, MysqlFile.Content mysql) {
    ClusterConfig config = cluster.config();
    try {
      writeMysqlLogin(cluster.path(), mysql);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write to " + cluster.path() + ": " + e, e);
    }
    return config.revision().version() == 0
            && config.shardCount() == mysql.sources().shards().size()
        ? update(cluster, config.withMysql(mysql.sources()))
        : cluster;
  }

  private static void writeMysqlLogin(Path directory, MysqlFile.Content mysql) throws IOException {
    PrivateFiles.write(ClusterDirectory.getMysqlPasswordFile(directory), mysql.password());
    PrivateFiles.write(ClusterDirectory.getMysqlSslModeFile(directory), mysql.sslMode().name());
    for (Map.Entry<String, String> account : mysql.accountPasswords().entrySet()) {
      Path formerFile = ClusterDirectory.getFormerPasswordFile(directory, account.getKey());
      String former = mysql.formerPasswords().get(account.getKey());
      if (former != null) {
        PrivateFiles.write(formerFile, former);
      }
      PrivateFiles.write(
          ClusterDirectory.getAccountPasswordFile(directory, account.getKey()), account.getValue());
      if (former == null) {
        Files.deleteIfExists(formerFile);
      }
    }
    Path authorityFile = ClusterDirectory.getMysqlAuthorityFile(directory);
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
}
