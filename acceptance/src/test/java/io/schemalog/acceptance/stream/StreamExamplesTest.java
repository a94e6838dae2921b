package io.schemalog.acceptance.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.examples.BillingLedger;
import io.schemalog.examples.SearchIndex;
import io.schemalog.launcher.JavaCommand;
import io.schemalog.protocol.admin.Rollout;
import io.schemalog.protocol.cluster.NodeName;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The example consumers, as processes, against a real cluster. */
class StreamExamplesTest {
  private static final int ACCOUNT_COUNT = 20;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(3, 1, "stream_batch_delay=20ms");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void billingTotalsEqualTheDatabasesAfterKillsDuringARollout(@TempDir Path directory)
      throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE invoice (id BIGINT PRIMARY KEY, account_id INT NOT NULL, amount DECIMAL(10,2) NOT NULL)");
    Path ledgerFile = directory.resolve("ledger");
    AtomicBoolean stopped = new AtomicBoolean();
    AtomicInteger writeCount = new AtomicInteger();
    Future<?> writer =
        CompletableFuture.runAsync(
            () -> writeInvoices(stopped, writeCount), task -> Thread.ofPlatform().start(task));
    try {
      TestCluster.waitUntil("the snapshot has rows", () -> writeCount.get() > 200);
      Rollout rollout =
          cluster.startRollout(
              "ALTER TABLE invoice ADD fee DECIMAL(10,2) NOT NULL DEFAULT 9.99 AFTER id, MODIFY amount DECIMAL(14,4) NOT NULL AFTER fee",
              Duration.ofSeconds(9),
              true);
      for (int round = 0; round < 6; round++) {
        String previous = readIfExists(ledgerFile);
        Process ledger =
            new ProcessBuilder(createCommand(BillingLedger.class, ledgerFile.toString()))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
          TestCluster.waitUntil(
              "the ledger commits", () -> !readIfExists(ledgerFile).equals(previous));
          NodeName primary = cluster.findPrimary(round % 3);
          cluster.getNodes().kill(primary);
          int target = writeCount.get() + 100;
          TestCluster.waitUntil("writes continue", () -> writeCount.get() > target);
          StreamReads.startAndRecover(cluster, primary);
        } finally {
          ledger.destroyForcibly().waitFor();
        }
      }
      cluster.getRollouts().waitForRollout(rollout.id(), _ -> {});
    } finally {
      stopped.set(true);
    }
    writer.get();

    assertThat(cluster.queryRows("orders", "SELECT MIN(fee) FROM invoice")).containsExactly("9.99");
    Map<String, BigDecimal> expected = new TreeMap<>();
    cluster
        .queryRows("orders", "SELECT account_id, amount FROM invoice")
        .forEach(row -> addAmount(expected, row.split("\\|", -1)));
    Map<String, BigDecimal> actual = new TreeMap<>();
    CommandResult.run(createCommand(BillingLedger.class, ledgerFile.toString(), "--until-now"))
        .requireSuccess()
        .lines()
        .forEach(line -> addAmount(actual, line.split("\t", -1)));
    assertThat(actual).hasSize(ACCOUNT_COUNT).isEqualTo(expected);
  }

  @Test
  void searchIndexFollowsRowsTruncationAndACutOver() throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE product (id INT PRIMARY KEY, title TEXT)",
        "INSERT INTO product VALUES (1, 'Horned melon')",
        "INSERT INTO product VALUES (2, 'Melon, sliced')");
    Process search =
        new ProcessBuilder(createCommand(SearchIndex.class, "product", "title")).start();
    try {
      waitForAnswer(search, "melon", "1 2");
      cluster.execute(
          "orders",
          "ALTER TABLE product ADD brand TEXT AFTER id",
          "UPDATE product SET title = 'Kiwano' WHERE id = 1");
      waitForAnswer(search, "KIWANO", "1");
      waitForAnswer(search, "melon", "2");
      cluster.execute("orders", "TRUNCATE product");
      waitForAnswer(search, "melon", "");
      cluster.execute(
          "orders",
          "CREATE TABLE shadow LIKE product",
          "INSERT INTO shadow VALUES (3, NULL, 'melon')",
          "RENAME TABLE product TO old, shadow TO product");
      waitForAnswer(search, "melon", "3");

      cluster.execute(
          "orders",
          "DROP TABLE product",
          "CREATE TABLE product (id INT, size DECIMAL(4,1), title TEXT, PRIMARY KEY (id, size))",
          "INSERT INTO product VALUES (4, 1.5, 'melon')");
      waitForAnswer(search, "melon", "4/1.5");
      cluster.execute(
          "orders",
          "ALTER TABLE product MODIFY size DECIMAL(5,2) NOT NULL",
          "UPDATE product SET title = 'ripe melon' WHERE id = 4");
      waitForAnswer(search, "melon", "4/1.50");
    } finally {
      search.destroyForcibly();
    }
  }

  @Test
  void searchIndexFollowsRenamesOfItsColumnAndExitsAtOneOfItsTable() throws Exception {
    cluster.execute(
        "orders",
        "CREATE TABLE article (id INT PRIMARY KEY, title TEXT, body TEXT)",
        "INSERT INTO article VALUES (1, 'melon', 'other')");
    Process search =
        new ProcessBuilder(createCommand(SearchIndex.class, "article", "title")).start();
    try {
      waitForAnswer(search, "melon", "1");
      cluster.execute(
          "orders",
          "ALTER TABLE article RENAME COLUMN title TO name",
          "INSERT INTO article VALUES (2, 'melon', 'other')");
      waitForAnswer(search, "melon", "1 2");
      cluster.execute(
          "orders",
          "ALTER TABLE article RENAME COLUMN name TO body, RENAME COLUMN body TO name",
          "INSERT INTO article VALUES (3, 'melon', 'other')");
      waitForAnswer(search, "melon", "1 2 3");
      // The renamed key makes it take a new snapshot.
      cluster.execute(
          "orders",
          "ALTER TABLE article RENAME COLUMN id TO number, RENAME COLUMN body TO heading",
          "INSERT INTO article VALUES (4, 'melon', 'other')");
      waitForAnswer(search, "melon", "1 2 3 4");

      cluster.execute("orders", "RENAME TABLE article TO post");
      TestCluster.waitUntil("the example exits", () -> !search.isAlive());
      assertThat(search.errorReader(UTF_8).lines())
          .anyMatch(line -> line.contains("renamed to post"));
    } finally {
      search.destroyForcibly();
    }
  }

  private static void waitForAnswer(Process search, String word, String keys) {
    BufferedReader answers = search.inputReader(UTF_8);
    TestCluster.waitUntil(
        word + " finds " + keys,
        () -> {
          search.outputWriter(UTF_8).append(word + "\n").flush();
          return answers.readLine().equals(word + ": " + keys);
        });
  }

  private static void writeInvoices(AtomicBoolean stopped, AtomicInteger writeCount) {
    Random random = new Random(1);
    try (Connection connection = cluster.connect("orders");
        Statement statement = connection.createStatement()) {
      while (!stopped.get()) {
        int id = random.nextInt(1000);
        statement.execute(
            random.nextInt(8) == 0
                ? "DELETE FROM invoice WHERE id = " + id
                : "INSERT INTO invoice (id, account_id, amount) VALUES (%1$d, %2$d, 19.90) ON DUPLICATE KEY UPDATE account_id = %2$d, amount = amount + 0.01"
                    .formatted(id, random.nextInt(ACCOUNT_COUNT)));
        writeCount.incrementAndGet();
      }
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private static void addAmount(Map<String, BigDecimal> totals, String[] accountAndAmount) {
    totals.merge(
        accountAndAmount[0], new BigDecimal(accountAndAmount[1]).setScale(4), BigDecimal::add);
  }

  private static String readIfExists(Path file) throws IOException {
    return Files.exists(file) ? Files.readString(file) : "";
  }

  private static List<String> createCommand(Class<?> example, String... arguments) {
    List<String> command = JavaCommand.createSchemalogCommand();
    command.set(command.size() - 1, example.getName());
    command.add(cluster.getDirectory().path().toString());
    command.addAll(List.of(arguments));
    return command;
  }
}
