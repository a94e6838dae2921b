package io.schemalog.cli.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.cli.ExitStatus;
import io.schemalog.launcher.FileTrees;
import io.schemalog.workload.mysql.MysqlFleet;
import io.schemalog.workload.mysql.ReplicaSet;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs temporary MySQL shards until it is stopped. */
@Command(
    name = "fleet",
    description = {
      "Runs temporary shards of 3 semi-synchronous mysqld from PATH until it is stopped, and prints the file for 'cluster up --mysql'.",
      "Each input line 'failover SHARD' kills that shard's primary and promotes a replica, 'rejoin SHARD' restarts the killed server, and 'switchover SHARD' moves the primary without a kill."
    },
    footer = "%nExample:%n  schemalog bench fleet --shards 16 --tables 5000 fleet")
final class FleetCommand implements Callable<Integer> {
  private static final Pattern INPUT_LINE =
      Pattern.compile("(failover|rejoin|switchover) (\\d{1,6})");

  @Parameters(paramLabel = "DIR", description = "A new or empty directory for the servers' data.")
  private Path directory = Path.of("");

  @Option(names = "--shards", paramLabel = "N", description = "Shards (default: 4).")
  private int shardCount = 4;

  @Option(
      names = "--tables",
      paramLabel = "N",
      description =
          "Starts with N of the benchmark's tables, which is faster than creating them on each shard (default: 0).")
  private int tableCount;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first of 3 ports for each shard (default: free ones).")
  private int basePort;

  @Option(
      names = "--mysqld-option",
      paramLabel = "NAME=VALUE",
      description = "A further option of every mysqld, such as sync-relay-log=1.")
  private List<String> serverOptions = List.of();

  private final Map<Integer, LocalMysql> killedServers = new HashMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Files.exists(directory) && !FileTrees.isEmptyDirectory(directory)) {
      throw new IllegalArgumentException(directory + " exists and is not an empty directory");
    }
    List<String> options = new ArrayList<>(MysqlFleet.BENCHMARK_OPTIONS);

    serverOptions.forEach(option -> options.add("--" + option));
    try (MysqlFleet fleet =
        new MysqlFleet(
            directory, new MysqlFleet.Layout(shardCount, basePort, tableCount, options))) {
      System.out.println(fleet.start());
      BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      for (String line; (line = input.readLine()) != null; ) {
        try {
          System.out.println(executeLine(fleet, line.strip()));
        } catch (IllegalArgumentException | SQLException exception) {
          System.out.println("error: " + exception.getMessage());
        }
      }
      // A background job may have no input, so only a signal ends the servers.
      Thread.currentThread().join();
    }
    return ExitStatus.SUCCESS;
  }

  private String executeLine(MysqlFleet fleet, String line)
      throws IOException, InterruptedException, SQLException {
    Matcher matcher = INPUT_LINE.matcher(line);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected failover, rejoin or switchover, and a shard number; got '" + line + "'");
    }
    int number = Integer.parseInt(matcher.group(2));
    ReplicaSet shard = fleet.getShard(number);
    if (matcher.group(1).equals("rejoin") != killedServers.containsKey(number)) {
      throw new IllegalArgumentException(
          "shard "
              + number
              + (killedServers.containsKey(number)
                  ? " needs a rejoin first"
                  : " has no killed server"));
    }
    long startNanos = System.nanoTime();
    switch (matcher.group(1)) {
      case "failover" -> killedServers.put(number, shard.failOver());
      case "switchover" -> shard.switchOver();
      default -> shard.rejoin(requireNonNull(killedServers.remove(number)));
    }
    return "%s took %d ms; the primary has port %d"
        .formatted(
            line, (System.nanoTime() - startNanos) / 1_000_000, shard.getPrimary().getPort());
  }
}
