package io.schemalog.cli.adoption;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.JsonOutput;
import io.schemalog.protocol.cluster.MysqlFile;
import io.schemalog.protocol.cluster.MysqlSources;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cluster check}: the check before adoption. */
@Command(
    name = "check",
    description =
        "Checks MySQL's settings, grants, tables and logged statements, without a cluster and without changing anything. Exits with 1 on an error or a refused statement.",
    footer = "%nExample:%n  schemalog cluster check --mysql mysql.yaml --query-log general.log")
public final class CheckCommand implements Callable<Integer> {
  /** The values of the cluster's setting. */
  private enum TransactionMode {
    SINGLE,
    MULTI
  }

  @Option(
      names = "--mysql",
      required = true,
      paramLabel = "FILE",
      description = "The file for 'cluster up --mysql'; see docs/mysql-check.md.")
  private Path file = Path.of("");

  @Option(
      names = "--query-log",
      arity = "1..*",
      paramLabel = "FILE",
      description = "General query logs, plain or gzipped, or - for standard input.")
  private List<Path> logs = List.of();

  @Option(
      names = "--transaction-mode",
      paramLabel = "single|multi",
      description = "As for 'cluster up' (default: single).")
  private TransactionMode transactionMode = TransactionMode.SINGLE;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The number of accepted shapes to print for each outcome (default: 10).")
  private int limit = 10;

  @Mixin private JsonOutput json = new JsonOutput();

  private final Findings serverFindings = new Findings();
  private final Findings tableFindings = new Findings();
  private final ShapeReport statements = new ShapeReport();

  @Override
  public Integer call() throws SQLException {
    if (limit < 0) {
      throw new IllegalArgumentException("--limit must not be negative: " + limit);
    }
    for (Path log : logs) {
      if (!log.equals(QueryLogCheck.STANDARD_INPUT)
          && (Files.isDirectory(log) || !Files.isReadable(log))) {
        throw new IllegalArgumentException("--query-log " + log + " is not a readable file");
      }
    }
    MysqlFile.Content mysql = MysqlFile.read(file);
    MysqlSources sources = mysql.sources();
    ServerCheck servers = new ServerCheck(mysql, serverFindings);
    servers.checkServers();
    NavigableMap<Integer, ShardSchema> shards = servers.readShards(tableFindings);
    int tableCount = 0;
    if (!shards.isEmpty()) {
      try (FleetSchema schema = new FleetSchema(sources.placement(), shards)) {
        tableCount = schema.listTables().size();
        // History, rollouts and streams need no placement.
        if (!logs.isEmpty()
            || !sources.accounts().isEmpty()
            || !sources.placement().entries().isEmpty()) {
          new TableCheck(sources.placement(), schema, tableFindings).checkTables();
        }
        QueryLogCheck check =
            new QueryLogCheck(
                sources, schema, transactionMode == TransactionMode.MULTI, statements);
        logs.forEach(check::checkLog);
      }
    }
    long errorCount = serverFindings.countErrors() + tableFindings.countErrors();
    boolean lacksStatements = !logs.isEmpty() && statements.countStatements() == 0;
    boolean isReady = errorCount == 0 && statements.countRefused() == 0 && !lacksStatements;
    if (json.isEnabled()) {
      printJson(isReady, servers.listVersions(), tableCount);
    } else {
      printText(sources.listServers().size(), servers.listVersions(), tableCount);
      System.out.println(
          isReady
              ? "\nReady."
              : "\nNot ready: %d error(s)%s."
                  .formatted(
                      errorCount,
                      logs.isEmpty()
                          ? ""
                          : lacksStatements
                              ? ", and no logged statement was checked"
                              : ", " + statements.countRefused() + " refused statement(s)"));
    }
    return isReady ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
  }

  private void printText(int serverCount, List<String> versions, int tableCount) {
    System.out.println(
        "Servers: "
            + serverCount
            + (versions.isEmpty() ? "" : ", MySQL " + String.join(", ", versions)));
    serverFindings.print();
    System.out.println("Tables: " + tableCount);
    tableFindings.print();
    if (!logs.isEmpty()) {
      statements.print(limit);
    }
  }

  private void printJson(boolean isReady, List<String> versions, int tableCount) {
    ObjectNode result = JsonOutput.createObject().put("ready", isReady);
    versions.forEach(result.putArray("versions")::add);
    serverFindings.addJson(result.putArray("servers"));
    tableFindings.addJson(result.put("table_count", tableCount).putArray("tables"));
    if (!logs.isEmpty()) {
      statements.addJson(result.putObject("statements"));
    }
    System.out.println(result);
  }
}
