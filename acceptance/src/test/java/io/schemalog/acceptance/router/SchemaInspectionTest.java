package io.schemalog.acceptance.router;

import static io.schemalog.acceptance.TestCluster.queryRows;
import static io.schemalog.acceptance.router.RouterFixtures.assertFails;
import static io.schemalog.acceptance.router.RouterFixtures.connectWithMariaDb;
import static io.schemalog.acceptance.router.RouterFixtures.execute;
import static io.schemalog.acceptance.router.RouterFixtures.findScript;
import static io.schemalog.acceptance.router.RouterFixtures.formatRows;
import static io.schemalog.acceptance.router.RouterFixtures.getOptionFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.SqlError;
import io.schemalog.protocol.cluster.ClusterDirectory;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URISyntaxException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.hibernate.cfg.Configuration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.jdbc.core.simple.SimpleJdbcInsert;
import org.springframework.jdbc.datasource.SingleConnectionDataSource;

/** Frameworks that read the schema before they act, and what they see while shards differ. */
class SchemaInspectionTest {
  @Entity
  @Table(name = "invoice")
  static class Invoice {
    @Id long id;
    String customer;
    BigDecimal total;
  }

  @Entity
  @Table(name = "invoice")
  static class InvoiceWithCurrency {
    @Id long id;
    String currency;
  }

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = TestCluster.start(2, 2);
    cluster.execute(
        "orders",
        """
        CREATE TABLE invoice (id BIGINT AUTO_INCREMENT PRIMARY KEY, customer VARCHAR(40) NOT NULL,
          total DECIMAL(10,2), KEY by_customer (customer))\
        """);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"mysql, orders", "mysql, orders:1", "mariadb, orders"})
  void springSimpleJdbcInsertStoresEveryValue(String driver, String database) throws SQLException {
    try (Connection connection =
        driver.equals("mysql") ? cluster.connect(database) : connectWithMariaDb(cluster)) {
      Number key =
          new SimpleJdbcInsert(new SingleConnectionDataSource(connection, true))
              .withTableName("invoice")
              .usingGeneratedKeyColumns("id")
              .executeAndReturnKey(Map.of("customer", driver, "total", new BigDecimal("9.50")));
      assertThat(
              formatRows(
                  connection
                      .createStatement()
                      .executeQuery("SELECT customer, total FROM invoice WHERE id = " + key)))
          .containsExactly("customer=" + driver + " total=9.50");
    }
  }

  @Test
  void hibernateValidatesItsMapping() {
    validateWithHibernate(Invoice.class);
    assertThatThrownBy(() -> validateWithHibernate(InvoiceWithCurrency.class))
        .hasMessageContaining("missing column [currency]");
  }

  @Test
  @RequiresTool(ExternalTool.DJANGO)
  void djangoDerivesAModel() throws URISyntaxException {
    assertThat(runScript("python3", "inspect_django.py", ""))
        .contains(
            "    id = models.BigAutoField(primary_key=True)",
            "    customer = models.CharField(max_length=40)",
            "index PRIMARY id",
            "index by_customer customer");
  }

  @Test
  @RequiresTool(ExternalTool.SQLALCHEMY)
  void sqlAlchemyReflectsATable() throws URISyntaxException {
    assertThat(runScript("python3", "inspect_sqlalchemy.py", ""))
        .containsExactly(
            "True False", "id:BIGINT customer:VARCHAR total:DECIMAL", "id by_customer");
  }

  @Test
  @RequiresTool(ExternalTool.KNEX)
  void knexInspectsAndRenames() throws URISyntaxException {
    assertThat(runScript("node", "inspect_node.js", "knex"))
        .containsExactly("true false", "varchar 40 false", "false true");
  }

  @Test
  @RequiresTool(ExternalTool.SEQUELIZE)
  void sequelizeInspectsAndSynchronizes() throws URISyntaxException {
    assertThat(runScript("node", "inspect_node.js", "sequelize"))
        .containsExactly("true false", "PRIMARY by_customer", "id title createdAt updatedAt body");
  }

  @Test
  void showsTheFirstShardsDefinitionAndFlagsADifference() throws SQLException {
    String sql =
        """
        SELECT CONCAT_WS(' ', t.table_schema, GROUP_CONCAT(column_name ORDER BY ordinal_position),
          create_options)
        FROM information_schema.tables t JOIN information_schema.columns USING (table_name)
        WHERE t.table_schema = 'orders' AND t.table_name = ? GROUP BY t.table_schema, create_options\
        """;
    try (Connection all = cluster.connect(1, "orders", "useServerPrepStmts=true");
        PreparedStatement describe = all.prepareStatement(sql)) {
      describe.setString(1, "mixed");
      assertThat(formatRows(describe.executeQuery())).isEmpty();
      cluster.execute("orders:1", "CREATE TABLE mixed (id INT PRIMARY KEY, a INT)");
      assertThat(formatRows(describe.executeQuery()).getFirst())
          .endsWith("=orders id,a shards_differ");
      cluster.execute("orders:0", "CREATE TABLE mixed (id INT PRIMARY KEY)");
      assertThat(formatRows(describe.executeQuery()).getFirst())
          .endsWith("=orders id shards_differ");
      assertThat(cluster.queryRows("orders:1", sql.replace("?", "'mixed'")))
          .containsExactly("orders:1 id,a ");
      cluster.execute("orders:0", "ALTER TABLE mixed ADD a INT");
      assertThat(formatRows(describe.executeQuery()).getFirst()).endsWith("=orders id,a ");
    }
  }

  @Test
  void refusesWritesAndKeepsTheTransaction() throws SQLException {
    try (Connection connection = cluster.connect("orders")) {
      execute(connection, "BEGIN", "INSERT INTO invoice VALUES (-7, 'open', 1)");
      assertFails(
          SqlError.DATABASE_ACCESS_DENIED,
          () -> execute(connection, "DELETE FROM information_schema.tables"));
      assertThat(queryRows(connection, "SELECT COUNT(*) FROM information_schema.schemata"))
          .containsExactly("2");
      execute(connection, "COMMIT");
      assertThat(queryRows(connection, "SELECT customer FROM invoice WHERE id = -7"))
          .containsExactly("open");
    }
  }

  private static void validateWithHibernate(Class<?> entity) {
    new Configuration()
        .addAnnotatedClass(entity)
        .setJdbcUrl(cluster.getJdbcUrl(0, "orders"))
        .setCredentials(ClusterDirectory.APPLICATION_USER, cluster.getPassword())
        .setProperty("hibernate.hbm2ddl.auto", "validate")
        .buildSessionFactory()
        .close();
  }

  private static List<String> runScript(String interpreter, String script, String argument)
      throws URISyntaxException {
    return CommandResult.run(
            List.of(interpreter, findScript(script), getOptionFile(cluster), argument))
        .requireSuccess()
        .lines()
        .toList();
  }
}
