package io.schemalog.acceptance.routing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Unmodified frameworks and benchmarks create and use their tables on MySQL shards. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
class ShardedApplicationsTest {
  @TempDir private static Path directory;
  private static RoutedFleet fleet;

  @BeforeAll
  static void startFleet() throws Exception {
    fleet = createFleet(directory).withOptions("--transaction-mode=multi");
    fleet.start();
  }

  static RoutedFleet createFleet(Path fleetDirectory) {
    return new RoutedFleet(fleetDirectory)
        .withRules(
            "{tables: ['django_*', 'auth_*', schema_migrations, ar_internal_metadata, alembic_version], shard: 0}",
            "{tables: [market_country, plans, item], reference: true}",
            "{tables: [market_seller, stores], column: id, function: modulo}",
            "{tables: [products], column: store_id, function: modulo}",
            "{tables: ['sbtest*'], column: id, function: hash}",
            "{tables: [warehouse, district, customer, history, orders, new_order, order_line, stock], column: w_id, function: modulo}");
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @CsvSource({
    "DJANGO, python3, django_shop.py, 300",
    "RAILS, ruby, rails_shop.rb, 150",
    "ALEMBIC, python3, sqlalchemy_shop.py, 40"
  })
  void frameworkMigratesAndRunsWithoutARefusal(
      ExternalTool tool,
      String interpreter,
      String script,
      int minStatementCount,
      @TempDir Path project)
      throws Exception {
    tool.require();
    assertThat(runScript(fleet, interpreter, script, project, "multi"))
        .isGreaterThan(minStatementCount);
  }

  /** Returns the number of statements that {@code script} has run. */
  static int runScript(
      RoutedFleet target, String interpreter, String script, Path project, String transactionMode)
      throws URISyntaxException {
    Path file = Path.of(requireNonNull(ShardedApplicationsTest.class.getResource(script)).toURI());
    String output =
        CommandResult.run(
                List.of(
                    interpreter,
                    file.toString(),
                    "" + target.getRouterPort(),
                    RoutedFleet.PASSWORD,
                    project.toString(),
                    transactionMode))
            .requireSuccess();
    int statementCount = Integer.parseInt(output.lines().toList().getLast());
    System.out.println(script + ": " + statementCount + " statements");
    return statementCount;
  }

  @Test
  @RequiresTool(ExternalTool.SYSBENCH)
  void sysbenchRunsEachScript() throws Exception {
    runSysbench("oltp_read_write", "prepare");
    for (int shard = 0; shard < 2; shard++) {
      assertThat(fleet.queryDirectly(shard, "SELECT COUNT(*) BETWEEN 2000 AND 3000 FROM sbtest1"))
          .containsExactly("1");
    }
    for (String script :
        List.of(
            "oltp_point_select",
            "oltp_read_only",
            "oltp_read_write",
            "oltp_write_only",
            "oltp_update_index",
            "oltp_update_non_index",
            "oltp_delete",
            "oltp_insert",
            "select_random_points",
            "select_random_ranges")) {
      String report = runSysbench(script, "run");
      System.out.println(
          script + ": " + report.replaceFirst("(?s).*queries: +(\\d+).*", "$1 statements"));
      assertThat(report)
          .as(script)
          .containsPattern("transactions: +20 ")
          .containsPattern("ignored errors: +0 ");
    }
    runSysbench("oltp_read_write", "cleanup");
  }

  @Test
  void orderEntryWorkloadStaysConsistent() throws Exception {
    try (Connection connection = fleet.connectAs("owner", "orders")) {
      OrderEntryWorkload.load(connection);
    }
    List<Callable<Integer>> terminals =
        IntStream.range(0, 6)
            .<Callable<Integer>>mapToObj(seed ->
                () -> {
                  try (Connection connection =
                      fleet.connect("orders", "useServerPrepStmts=" + (seed % 2 == 0))) {
                    return new OrderEntryWorkload(connection, seed).runTransactions(40);
                  }
                })
            .toList();
    int statementCount = 0;
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Integer> terminal : threads.invokeAll(terminals)) {
        statementCount += terminal.get();
      }
    }
    System.out.println("order entry: " + statementCount + " statements");
    for (int shard = 0; shard < 2; shard++) {
      assertThat(fleet.queryDirectly(shard, "SELECT DISTINCT w_id % 2 FROM order_line"))
          .containsExactly("" + shard);
      for (String violations : OrderEntryWorkload.CONSISTENCY_VIOLATIONS) {
        assertThat(fleet.queryDirectly(shard, violations)).as(violations).isEmpty();
      }
    }
  }

  private static String runSysbench(String script, String command) {
    List<String> arguments =
        new ArrayList<>(List.of("sysbench", script, "--mysql-password=" + RoutedFleet.PASSWORD));
    arguments.addAll(
        List.of(
            "--mysql-host=127.0.0.1 --mysql-port=%d --mysql-user=owner --mysql-db=orders --auto_inc=off --table_size=5000 --events=20 --time=0 --rand-seed=1 %s"
                .formatted(fleet.getRouterPort(), command)
                .split(" ", -1)));
    return CommandResult.run(arguments).requireSuccess();
  }
}
