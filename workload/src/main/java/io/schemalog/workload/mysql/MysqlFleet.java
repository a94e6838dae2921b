package io.schemalog.workload.mysql;

import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.catalog.MysqlVersion;
import io.schemalog.client.ParallelTasks;
import io.schemalog.launcher.FreePorts;
import io.schemalog.launcher.LaunchException;
import io.schemalog.launcher.PrivateFiles;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.rpc.Futures;
import io.schemalog.workload.dataset.DatasetLoader;
import io.schemalog.workload.dataset.Table;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Temporary shards of three semi-synchronous {@code mysqld} each, with the accounts and the file of
 * {@code cluster up --mysql} for the benchmark's tables. Its processes end with it or with the JVM.
 */
public final class MysqlFleet implements AutoCloseable {
  public static final String DATABASE = ClusterDirectory.DATABASE;
  public static final String ACCOUNT = "shop";

  /** Sizes for 5,000 tables under load, with every commit synced. */
  public static final List<String> BENCHMARK_OPTIONS =
      List.of(
          "--innodb-buffer-pool-size=512M",
          "--innodb-redo-log-capacity=100M",
          "--innodb-flush-method=fsync",
          // Also the capacity of the data dictionary's table cache.
          "--max-connections=6000",
          "--max-prepared-stmt-count=200000",
          "--table-definition-cache=8000",
          "--table-open-cache=32000",
          // The open-file limit reduces the cache, and each instance needs every table again.
          "--table-open-cache-instances=1");

  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--character-set-server=utf8mb4",
          "--collation-server=utf8mb4_0900_ai_ci",
          "--log-bin-trust-function-creators=ON",
          "--max-connections=1000");

  private static final int TABLE_CREATION_SESSION_COUNT = 8;

  /**
   * What to start.
   *
   * @param basePort the first of three ports for each shard, or 0 for free ports
   * @param tableCount how many of the benchmark's tables exist from the start, without rows
   * @param serverOptions further options of {@code mysqld}
   */
  public record Layout(int shardCount, int basePort, int tableCount, List<String> serverOptions) {
    public Layout {
      if (shardCount < 1 || tableCount < 0 || basePort < 0 || basePort + 3L * shardCount > 65_536) {
        throw new IllegalArgumentException(
            "expected at least 1 shard and 0 tables, and ports below 65536; got %d shards, %d tables and base port %d"
                .formatted(shardCount, tableCount, basePort));
      }
    }
  }

  private final Path directory;
  private final Layout layout;
  private final List<ReplicaSet> shards;
  private final Thread shutdownHook = new Thread(this::killServers);

  /** Starts nothing. {@code directory} must be empty. */
  public MysqlFleet(Path directory, Layout layout) {
    requireServerProgram();
    this.directory = directory.toAbsolutePath();
    this.layout = layout;
    List<String> options =
        Stream.concat(COMMON_OPTIONS.stream(), layout.serverOptions.stream()).toList();
    shards =
        Stream.generate(
                () -> new ReplicaSet(this.directory, /* isSemiSynchronous= */ true, options))
            .limit(layout.shardCount)
            .toList();
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Throws {@link LaunchException} unless {@code mysqld} is on {@code PATH}. */
  public static void requireServerProgram() {
    if (Stream.of(Objects.requireNonNullElse(System.getenv("PATH"), "").split(File.pathSeparator))
        .noneMatch(entry -> Files.isExecutable(Path.of(entry, "mysqld")))) {
      throw new LaunchException(
          "temporary MySQL shards need mysqld on PATH, of " + MysqlVersion.SUPPORTED_RELEASES);
    }
  }

  /** Returns the file for {@code cluster up --mysql}, once every shard replicates. */
  public Path start() throws IOException {
    int basePort =
        layout.basePort > 0
            ? layout.basePort
            : FreePorts.reservePorts(ReplicaSet.SERVER_COUNT * shards.size());
    if (layout.tableCount > 0) {
      MysqlAction.run(() -> createTemplate(basePort));
    }
    Futures.forEachConcurrently(
        IntStream.range(0, shards.size()).boxed().toList(),
        Runtime.getRuntime().availableProcessors(),
        shard ->
            MysqlAction.run(
                () -> startShard(shards.get(shard), basePort + ReplicaSet.SERVER_COUNT * shard)));
    PrivateFiles.write(directory.resolve("mysql.secret"), ReplicaSet.PASSWORD);
    return Files.writeString(
        directory.resolve("mysql.yaml"),
        """
        database: %s
        user: %s
        password_file: mysql.secret
        shards:
        %splacement:
          - {tables: ["*"], column: id, function: modulo}
        accounts:
          - {name: %s, password_file: mysql.secret}
        """
            .formatted(
                DATABASE,
                ReplicaSet.USER,
                shards.stream()
                    .map(shard -> "  - " + shard.getAddresses() + "\n")
                    .collect(Collectors.joining()),
                ACCOUNT));
  }

  public ReplicaSet getShard(int shard) {
    if (shard < 0 || shard >= shards.size()) {
      throw new IllegalArgumentException(
          "expected a shard from 0 to " + (shards.size() - 1) + "; got " + shard);
    }
    return shards.get(shard);
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    killServers();
  }

  /**
   * Thread-safe. Also finds the servers that are still starting, by the directory in their command
   * line.
   */
  public void killServers() {
    String option = "--datadir=" + directory + File.separator;
    List<ProcessHandle> servers =
        ProcessHandle.current()
            .children()
            .filter(child -> child.info().commandLine().orElse("").contains(option))
            .toList();
    servers.forEach(ProcessHandle::destroyForcibly);
    servers.forEach(server -> server.onExit().join());
  }

  private static void startShard(ReplicaSet shard, int firstPort)
      throws IOException, InterruptedException, SQLException {
    shard.start(DATABASE, firstPort);
    shard
        .getPrimary()
        .execute(
            "GRANT ALTER, CREATE, DROP, INDEX, INSERT, REFERENCES ON %s.* TO %s"
                .formatted(DATABASE, ReplicaSet.USER),
            "GRANT SESSION_VARIABLES_ADMIN ON *.* TO " + ReplicaSet.USER,
            "GRANT ALL ON schemalog_scratch.* TO " + ReplicaSet.USER,
            "GRANT ALL ON %s_schemalog_new.* TO %s".formatted(DATABASE, ReplicaSet.USER),
            "GRANT ALL ON %s_schemalog_old.* TO %s".formatted(DATABASE, ReplicaSet.USER),
            "CREATE USER %s IDENTIFIED BY '%s'".formatted(ACCOUNT, ReplicaSet.PASSWORD),
            "GRANT ALL ON %s.* TO %s".formatted(DATABASE, ACCOUNT));
    shard.waitForReplicas();
  }

  /** Creates the tables once, in the data that {@link LocalMysql} copies for each server. */
  private void createTemplate(int port) throws IOException, InterruptedException, SQLException {
    Path seed = directory.resolve("mysql-seed");
    try (LocalMysql server =
        LocalMysql.start(
            seed,
            port,
            "--skip-log-bin",
            "--innodb-buffer-pool-size=512M",
            "--innodb-redo-log-capacity=100M")) {
      String use = "USE " + DATABASE;
      server.execute(
          "CREATE DATABASE " + DATABASE + " COLLATE utf8mb4_0900_ai_ci",
          use,
          DatasetLoader.CREATE_PARAMETER_TABLE);
      ParallelTasks.runInParallel(
          TABLE_CREATION_SESSION_COUNT,
          first -> {
            List<String> statements = new ArrayList<>(List.of(use));
            for (int index = first;
                index < layout.tableCount;
                index += TABLE_CREATION_SESSION_COUNT) {
              statements.add(Table.ofIndex(index).buildCreate());
            }
            MysqlAction.run(() -> server.execute(statements.toArray(String[]::new)));
          });
      ProcessHandle process = ProcessHandle.of(server.getPid()).orElseThrow();
      server.execute("SHUTDOWN");
      process.onExit().join();
    }
    Files.delete(seed.resolve("data/auto.cnf"));
    Files.move(seed, directory.resolve("mysql-template"));
  }
}
