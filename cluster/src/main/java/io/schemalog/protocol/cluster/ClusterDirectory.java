package io.schemalog.protocol.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.schemalog.catalog.Catalog;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The files of one cluster on one machine. Secrets and keys are read when used, so a machine needs
 * only those of its own role. Thread-safe.
 */
public final class ClusterDirectory {
  public static final String DATABASE = Catalog.DATABASE_NAME;
  public static final String APPLICATION_USER = "app";
  public static final String CREATION_MARKER_NAME = "new-log";

  /** With its id, names the directory of a packed process's write-ahead log in the data root. */
  public static final String SHARED_LOG_PREFIX = "wal-";

  /** With the shard count, names an empty file in each server's data directory. */
  public static final String SHARD_COUNT_PREFIX = "shards-";

  private final Path path;
  private final Map<Credential, String> secrets = new EnumMap<>(Credential.class);
  private final boolean usesTls;
  private final Routes routes;
  private final LearnedAddresses learnedAddresses = new LearnedAddresses();

  /** Not this object's monitor, which event loops take. */
  private final Object reloadLock = new Object();

  /** Guards the two sources of {@link #config}, and is never held during I/O. */
  private final Object configLock = new Object();

  private final List<Runnable> configListeners = new CopyOnWriteArrayList<>();

  /**
   * Every server that was listed before a change, so that this process can still dial a retired
   * one.
   */
  private final Map<NodeName, NodeConfig> formerServers = new ConcurrentHashMap<>();

  private ClusterConfig fileConfig;
  private @Nullable ClusterConfig storedConfig;
  private volatile ClusterConfig config;
  private FileTime configModifiedTime;
  private List<String> reloadProblems = List.of();
  private volatile long authorityModifiedMillis;
  private @Nullable SslContext serverSslContext;
  private volatile @Nullable SslContext clientSslContext;
  private volatile @Nullable Instant certificateExpiry;

  private ClusterDirectory(Path path) throws IOException {
    this.path = path;
    this.configModifiedTime = Files.getLastModifiedTime(getClusterFile(path));
    this.fileConfig = readConfig(path);
    this.config = fileConfig;
    ClusterConfig stored = new StoredConfigFile(path).read();
    if (stored != null) {
      adoptStoredConfig(stored);
    }
    this.usesTls = config.usesTls();
    this.routes = Routes.read(path);
  }

  /**
   * Reads the cluster file in {@code path}; throws {@link ClusterConfigException} if it is invalid.
   */
  public static ClusterDirectory open(Path path) {
    try {
      return new ClusterDirectory(path.toRealPath());
    } catch (NoSuchFileException e) {
      throw new ClusterConfigException(
          getClusterFile(path)
              + " does not exist; run 'schemalog cluster up', or pass --cluster DIR",
          e);
    } catch (IOException e) {
      throw new ClusterConfigException("cannot read " + getClusterFile(path) + ": " + e, e);
    }
  }

  public static Path getClusterFile(Path directory) {
    return directory.resolve("cluster.yaml");
  }

  public static Path getSecretFile(Path directory, Credential credential) {
    return directory
        .resolve("secrets")
        .resolve(credential.name().toLowerCase(Locale.ROOT) + ".secret");
  }

  public static Path getAuthorityCertificateFile(Path directory) {
    return directory.resolve("ca.pem");
  }

  public static Path getNodeCertificateFile(Path directory) {
    return directory.resolve("secrets/node.pem");
  }

  public static Path getNodeKeyFile(Path directory) {
    return directory.resolve("secrets/node.key");
  }

  public static Path getMysqlPasswordFile(Path directory) {
    return directory.resolve("secrets/mysql.secret");
  }

  /** Returns the file with the password of one of {@link MysqlSources#accounts}. */
  public static Path getAccountPasswordFile(Path directory, String account) {
    return directory.resolve("secrets/account-" + URLEncoder.encode(account, UTF_8) + ".secret");
  }

  /** Returns the file that, if it exists, has a second password that routers accept. */
  public static Path getFormerPasswordFile(Path directory, String account) {
    return directory.resolve("secrets/former-" + URLEncoder.encode(account, UTF_8) + ".secret");
  }

  /** Returns the file that, if it exists, has the authorities of MySQL's certificates. */
  public static Path getMysqlAuthorityFile(Path directory) {
    return directory.resolve("mysql-ca.pem");
  }

  /** Holds a {@link MysqlSslMode}. Without the file, everything is verified. */
  public static Path getMysqlSslModeFile(Path directory) {
    return directory.resolve("mysql-ssl-mode");
  }

  private static ClusterConfig readConfig(Path directory) throws IOException {
    Path file = getClusterFile(directory);
    return ClusterFile.parse(file.toString(), Files.readAllBytes(file));
  }

  /** Returns the real path, which is the same however the directory was named. */
  public Path path() {
    return path;
  }

  /** Returns the cluster file as last read, with the latest known changes of the cluster. */
  public ClusterConfig config() {
    return config;
  }

  /** Applies a configuration that the cluster has stored, unless a later one is known. */
  public void adoptStoredConfig(ClusterConfig stored) {
    synchronized (configLock) {
      int version = stored.revision().version();
      if (!stored.hasIdentityOf(fileConfig)
          || version == 0
          || (storedConfig != null
              && storedConfig.hasIdentityOf(stored)
              && storedConfig.revision().version() >= version)) {
        return;
      }
      storedConfig = stored;
      mergeConfigs();
    }
    configListeners.forEach(Runnable::run);
  }

  /** Runs {@code listener}, on any thread, after each change of {@link #config}. */
  public void addConfigListener(Runnable listener) {
    configListeners.add(listener);
  }

  /** Makes later processes of this machine start with the adopted configuration. Blocks. */
  public void saveStoredConfig() {
    ClusterConfig stored;
    synchronized (configLock) {
      stored = storedConfig;
    }
    if (stored != null) {
      new StoredConfigFile(path).write(stored);
    }
  }

  /** Calls {@link #saveStoredConfig} in the background after each change. */
  public void keepStoredConfigSaved() {
    addConfigListener(
        () -> Thread.ofPlatform().name("config-writer").daemon().start(this::saveStoredConfig));
  }

  private void mergeConfigs() {
    config.servers().forEach(server -> formerServers.put(server.name(), server));
    ClusterConfig stored =
        storedConfig != null
                && storedConfig.hasIdentityOf(fileConfig)
                && storedConfig.revision().version() >= fileConfig.revision().version()
            ? storedConfig
            : fileConfig;
    ClusterConfig merged = stored.equals(fileConfig) ? fileConfig : fileConfig.applyStored(stored);
    for (NodeConfig server : stored.servers()) {
      if (merged.getAddedVersion(server.name()) != config.getAddedVersion(server.name())) {
        learnedAddresses.removeReport(server.name());
      }
      learnedAddresses.addReport(merged.getNode(server.name()), server);
    }
    config = merged.keepRetiredSources(config);
  }

  /** Returns where to reach {@code node}, which a shard may know better than the cluster file. */
  public NodeConfig locateNode(NodeName node) {
    ClusterConfig current = config;
    NodeConfig retired = current.hasNode(node) ? null : formerServers.get(node);
    return learnedAddresses.getCurrent(retired != null ? retired : current.getNode(node));
  }

  public LearnedAddresses getLearnedAddresses() {
    return learnedAddresses;
  }

  public Routes getRoutes() {
    return routes;
  }

  /**
   * Rereads the cluster file and {@code ca.pem} if they have changed, as they do when a server gets
   * a new address and when certificates are renewed. Blocks; not for an event loop.
   */
  public ClusterConfig reloadConfig() {
    BlockingCalls.assertOffEventLoop();
    synchronized (reloadLock) {
      List<String> problems = new ArrayList<>();
      try {
        FileTime modifiedTime = Files.getLastModifiedTime(getClusterFile(path));
        if (!modifiedTime.equals(configModifiedTime)) {
          byte[] content = Files.readAllBytes(getClusterFile(path));
          // Only once it is readable: chmod and chown leave the time unchanged.
          configModifiedTime = modifiedTime;
          ClusterConfig parsed = ClusterFile.parse(getClusterFile(path).toString(), content);
          if (config.findMysql() != null && parsed.findMysql() == null) {
            throw new ClusterConfigException(getClusterFile(path) + " has no mysql section");
          }
          if (parsed.shardCount() != config.shardCount()
              && parsed.revision().version() == config.revision().version()) {
            throw new ClusterConfigException(
                getClusterFile(path) + " does not list " + config.shardCount() + " shards");
          }
          synchronized (configLock) {
            // An older file must not undo the changes that the previous one had.
            if (config.revision().version() > parsed.revision().version()) {
              storedConfig = config;
            }
            fileConfig = parsed;
            mergeConfigs();
          }
          configListeners.forEach(Runnable::run);
        }
      } catch (IOException | ClusterConfigException e) {
        problems.add(e.toString());
      }
      try {
        if (clientSslContext != null
            && getAuthorityCertificateFile(path).toFile().lastModified()
                != authorityModifiedMillis) {
          clientSslContext = createClientSslContext();
        }
      } catch (ClusterConfigException e) {
        problems.add(e.toString());
      }
      // A half-edited file must not take a running cluster down.
      if (!problems.isEmpty() && !problems.equals(reloadProblems)) {
        LoggerFactory.getLogger(ClusterDirectory.class)
            .warn("keeping the previous cluster file or ca.pem: {}", problems);
      }
      reloadProblems = problems;
    }
    return config;
  }

  /** Returns the directory that holds a server's log and checkpoints, and nothing else. */
  public Path getDataRoot() {
    return path.resolve("data");
  }

  public Path getDataDirectory(NodeName node) {
    return getDataDirectory(path, node);
  }

  public static Path getDataDirectory(Path directory, NodeName node) {
    return directory.resolve("data").resolve(node.toString());
  }

  /**
   * Returns the file that exists while a restore exchanges the files of {@code server} one by one.
   */
  public Path getUnfinishedRestoreMarker(NodeName server) {
    return getDataDirectory(server).resolve("restore-unfinished");
  }

  /**
   * Returns the file whose presence lets a server with an empty disk take part in starting a new
   * log. It is written when the cluster is created; the server deletes it once it has joined a log.
   */
  public static Path getCreationMarker(Path directory, NodeName node) {
    return getDataDirectory(directory, node).resolve(CREATION_MARKER_NAME);
  }

  /**
   * Returns the file that keeps an automatic replacement from voting. The server deletes it once it
   * has recovered.
   */
  public Path getNonVoterMarker(NodeName server) {
    return getDataDirectory(server).resolve("non-voter");
  }

  /** Returns the file that exists while the packed process of {@code server} has stopped it. */
  public Path getStopMarker(NodeName server) {
    return path.resolve("run").resolve(server + ".stopped");
  }

  /**
   * Reads the secret's file, so that a replaced secret applies to the next connection. While the
   * file is empty or unreadable, as during a copy, returns the secret that was read last.
   */
  public synchronized String getSecret(Credential credential) {
    try {
      secrets.put(credential, readSecret(credential));
    } catch (ClusterConfigException e) {
      if (!secrets.containsKey(credential)) {
        throw e;
      }
    }
    return requireNonNull(secrets.get(credential));
  }

  /**
   * Reads the password of {@code account}, so that a replaced one applies to the next connection.
   * Returns null if routers do not accept that account.
   */
  public @Nullable String findAccountPassword(String account) {
    MysqlSources mysql = config.findMysql();
    if (mysql == null || !mysql.accounts().contains(account)) {
      return null;
    }
    try {
      return Files.readString(getAccountPasswordFile(path, account));
    } catch (IOException e) {
      throw new ClusterConfigException(
          "cannot read the password of account '" + account + "': " + e, e);
    }
  }

  /** Reads the passwords that routers accept for {@code account}: two during a rotation. */
  public List<String> listAccountPasswords(String account) {
    // In this order, since a rotation writes the former password first.
    String current = findAccountPassword(account);
    if (current == null) {
      return List.of();
    }
    try {
      return List.of(current, Files.readString(getFormerPasswordFile(path, account)));
    } catch (NoSuchFileException _) {
      return List.of(current);
    } catch (IOException e) {
      throw new ClusterConfigException(
          "cannot read the former password of account '" + account + "': " + e, e);
    }
  }

  /** Forgets the secrets and loads the certificate again, for a server that a process restarts. */
  public void reloadCredentials() {
    BlockingCalls.assertOffEventLoop();
    SslContext context = usesTls ? createServerSslContext() : null;
    String nodeSecret = readSecret(Credential.NODE);
    synchronized (this) {
      serverSslContext = context;
      secrets.clear();
      secrets.put(Credential.NODE, nodeSecret);
    }
  }

  private String readSecret(Credential credential) {
    Path file = getSecretFile(path, credential);
    try {
      String secret = Files.readString(file).strip();
      if (secret.isEmpty()) {
        throw new ClusterConfigException(file + " is empty");
      }
      return secret;
    } catch (IOException e) {
      throw new ClusterConfigException("cannot read the " + credential + " credential: " + e, e);
    }
  }

  /** Returns whether every connection, MySQL and HTTP included, must use TLS. */
  public boolean usesTls() {
    return usesTls;
  }

  public synchronized SslContext getServerSslContext() {
    if (serverSslContext == null) {
      serverSslContext = createServerSslContext();
    }
    return serverSslContext;
  }

  /**
   * Returns a context that trusts only this cluster's authority. That authority has signed one
   * certificate, shared by all nodes, so a host name check would add nothing.
   */
  public synchronized SslContext getClientSslContext() {
    if (clientSslContext == null) {
      clientSslContext = createClientSslContext();
    }
    return clientSslContext;
  }

  /** Returns when the certificate of {@link #getServerSslContext} expires, if that is in use. */
  public @Nullable Instant findCertificateExpiry() {
    return certificateExpiry;
  }

  private SslContext createServerSslContext() {
    return buildSslContext(() -> {
      List<X509Certificate> chain = PemFiles.readCertificates(getNodeCertificateFile(path));
      SslContextBuilder builder =
          SslContextBuilder.forServer(
              PemFiles.readPrivateKey(getNodeKeyFile(path), chain.getFirst()), chain);
      certificateExpiry = chain.getFirst().getNotAfter().toInstant();
      return builder;
    });
  }

  private SslContext createClientSslContext() {
    Path file = getAuthorityCertificateFile(path);
    long modifiedMillis = file.toFile().lastModified();
    SslContext context =
        buildSslContext(() ->
            SslContextBuilder.forClient()
                .trustManager(new CachingTrustManager(PemFiles.readCertificates(file)))
                .endpointIdentificationAlgorithm(null));
    authorityModifiedMillis = modifiedMillis;
    return context;
  }

  private SslContext buildSslContext(Supplier<SslContextBuilder> builder) {
    try {
      return builder.get().build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new ClusterConfigException(
          "cannot load the TLS files of " + path + ": " + e.getMessage(), e);
    }
  }

  public Path getUsageFile(NodeName router) {
    return getDataDirectory(router).resolve("usage");
  }
}
