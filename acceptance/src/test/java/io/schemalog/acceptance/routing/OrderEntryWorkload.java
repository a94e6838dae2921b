package io.schemalog.acceptance.routing;

import static io.schemalog.acceptance.routing.SqlAssertions.execute;
import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** One terminal of a small workload with the tables and five transactions of TPC-C. */
final class OrderEntryWorkload {
  /** Each query has a row for each violation of one invariant, and needs only one shard's rows. */
  static final List<String> CONSISTENCY_VIOLATIONS =
      List.of(
          "SELECT w_id FROM warehouse AS w WHERE ytd <> (SELECT SUM(ytd) FROM district WHERE w_id = w.w_id)",
          "SELECT w_id FROM warehouse AS w WHERE ytd <> (SELECT IFNULL(SUM(amount), 0) FROM history WHERE w_id = w.w_id)",
          "SELECT d_id FROM district AS d WHERE next_o_id - 1 <> (SELECT IFNULL(MAX(o_id), 0) FROM orders WHERE (w_id, d_id) = (d.w_id, d.d_id))",
          "SELECT d_id FROM new_order GROUP BY w_id, d_id HAVING MAX(o_id) - MIN(o_id) + 1 <> COUNT(*)",
          "SELECT o_id FROM orders LEFT JOIN new_order AS n USING (w_id, d_id, o_id) WHERE (carrier_id IS NULL) = (n.o_id IS NULL)",
          "SELECT o_id FROM orders AS o WHERE line_count <> (SELECT COUNT(*) FROM order_line WHERE (w_id, d_id, o_id) = (o.w_id, o.d_id, o.o_id))",
          "SELECT i_id FROM stock AS s WHERE ytd <> (SELECT IFNULL(SUM(quantity), 0) FROM order_line WHERE (w_id, i_id) = (s.w_id, s.i_id))",
          """
          SELECT c_id FROM customer AS c WHERE balance + ytd_payment <> (SELECT IFNULL(SUM(amount), 0)
            FROM orders JOIN order_line USING (w_id, d_id, o_id)
            WHERE (w_id, d_id, c_id) = (c.w_id, c.d_id, c.c_id) AND delivered IS NOT NULL)\
          """);

  private static final int WAREHOUSE_COUNT = 4;
  private static final int DISTRICT_COUNT = 3;
  private static final int CUSTOMER_COUNT = 10;
  private static final int ITEM_COUNT = 50;
  private static final int DEADLOCK_ERROR = 1213;

  private final Connection connection;
  private final Random random;
  private final int warehouse;
  private int district;
  private int customer;
  private int statementCount;

  OrderEntryWorkload(Connection connection, int seed) {
    this.connection = connection;
    this.random = new Random(seed);
    this.warehouse = seed % WAREHOUSE_COUNT;
  }

  static void load(Connection connection) throws SQLException {
    execute(
        connection,
        "CREATE TABLE item (i_id INT PRIMARY KEY, price INT)",
        "CREATE TABLE warehouse (w_id INT PRIMARY KEY, ytd INT DEFAULT 0)",
        "CREATE TABLE district (w_id INT, d_id INT, ytd INT DEFAULT 0, next_o_id INT DEFAULT 1, PRIMARY KEY (w_id, d_id))",
        "CREATE TABLE customer (w_id INT, d_id INT, c_id INT, balance INT DEFAULT 0, ytd_payment INT DEFAULT 0, PRIMARY KEY (w_id, d_id, c_id))",
        "CREATE TABLE history (id INT AUTO_INCREMENT PRIMARY KEY, w_id INT, d_id INT, c_id INT, amount INT)",
        "CREATE TABLE orders (w_id INT, d_id INT, o_id INT, c_id INT, line_count INT, carrier_id INT, PRIMARY KEY (w_id, d_id, o_id))",
        "CREATE TABLE new_order (w_id INT, d_id INT, o_id INT, PRIMARY KEY (w_id, d_id, o_id))",
        "CREATE TABLE order_line (w_id INT, d_id INT, o_id INT, i_id INT, quantity INT, amount INT, delivered DATETIME, PRIMARY KEY (w_id, d_id, o_id, i_id))",
        "CREATE TABLE stock (w_id INT, i_id INT, quantity INT DEFAULT 50, ytd INT DEFAULT 0, PRIMARY KEY (w_id, i_id), FOREIGN KEY (i_id) REFERENCES item (i_id))",
        "INSERT INTO item VALUES " + formatRows("(%1$d, %1$d + 1)", ITEM_COUNT),
        "INSERT INTO warehouse (w_id) VALUES " + formatRows("(%d)", WAREHOUSE_COUNT),
        "INSERT INTO stock (w_id, i_id) SELECT w_id, i_id FROM warehouse JOIN item",
        "INSERT INTO district (w_id, d_id) SELECT w_id, i_id FROM warehouse JOIN item ON i_id < "
            + DISTRICT_COUNT,
        "INSERT INTO customer (w_id, d_id, c_id) SELECT w_id, d_id, i_id FROM district JOIN item ON i_id < "
            + CUSTOMER_COUNT);
  }

  /** Returns the number of statements. Only a deadlock may fail one. */
  int runTransactions(int count) throws SQLException {
    connection.setAutoCommit(false);
    for (int index = 0; index < count; index++) {
      district = random.nextInt(DISTRICT_COUNT);
      customer = random.nextInt(CUSTOMER_COUNT);
      try {
        switch (index % 10) {
          case 0, 2, 4, 6 -> enterOrder(/* isAbandoned= */ index % 20 == 6);
          case 1, 3, 5 -> recordPayment();
          case 7 -> deliverOrder();
          case 8 -> readOrderStatus();
          default -> readStockLevel();
        }
        connection.commit();
      } catch (SQLException e) {
        if (e.getErrorCode() != DEADLOCK_ERROR) {
          throw e;
        }
        connection.rollback();
      }
    }
    return statementCount;
  }

  private void enterOrder(boolean isAbandoned) throws SQLException {
    int order =
        run("SELECT next_o_id FROM district WHERE w_id = ? AND d_id = ? FOR UPDATE", district)
            .getFirst();
    run("UPDATE district SET next_o_id = next_o_id + 1 WHERE w_id = ? AND d_id = ?", district);
    int[] items =
        random.ints(0, ITEM_COUNT).distinct().limit(3 + random.nextInt(3)).sorted().toArray();
    run("INSERT INTO orders VALUES (?, ?, ?, ?, ?, NULL)", district, order, customer, items.length);
    run("INSERT INTO new_order VALUES (?, ?, ?)", district, order);
    for (int item : items) {
      int quantity = 1 + random.nextInt(9);
      int price =
          run(
                  "SELECT price FROM stock JOIN item USING (i_id) WHERE w_id = ? AND i_id = ? FOR UPDATE OF stock",
                  item)
              .getFirst();
      run(
          "UPDATE stock SET quantity = MOD(quantity + 91 - %1$d, 91), ytd = ytd + %1$d WHERE w_id = ? AND i_id = ?"
              .formatted(quantity),
          item);
      run(
          "INSERT INTO order_line VALUES (?, ?, ?, ?, ?, ?, NULL)",
          district,
          order,
          item,
          quantity,
          quantity * price);
    }
    if (isAbandoned) {
      connection.rollback();
    }
  }

  private void recordPayment() throws SQLException {
    int amount = 1 + random.nextInt(500);
    run("UPDATE warehouse SET ytd = ytd + %d WHERE w_id = ?".formatted(amount));
    run(
        "UPDATE district SET ytd = ytd + %d WHERE w_id = ? AND d_id = ?".formatted(amount),
        district);
    run(
        "UPDATE customer SET balance = balance - %1$d, ytd_payment = ytd_payment + %1$d WHERE w_id = ? AND d_id = ? AND c_id = ?"
            .formatted(amount),
        district,
        customer);
    run(
        "INSERT INTO history (w_id, d_id, c_id, amount) VALUES (?, ?, ?, ?)",
        district,
        customer,
        amount);
  }

  private void deliverOrder() throws SQLException {
    String condition = " WHERE w_id = ? AND d_id = ? AND o_id = ?";
    for (int order :
        run(
            "SELECT o_id FROM new_order WHERE w_id = ? AND d_id = ? ORDER BY o_id LIMIT 1 FOR UPDATE",
            district)) {
      run("DELETE FROM new_order" + condition, district, order);
      run("UPDATE orders SET carrier_id = 1" + condition, district, order);
      run("UPDATE order_line SET delivered = NOW()" + condition, district, order);
      int amount =
          run("SELECT SUM(amount) FROM order_line" + condition, district, order).getFirst();
      int buyer = run("SELECT c_id FROM orders" + condition, district, order).getFirst();
      run(
          "UPDATE customer SET balance = balance + %d WHERE w_id = ? AND d_id = ? AND c_id = ?"
              .formatted(amount),
          district,
          buyer);
    }
  }

  private void readOrderStatus() throws SQLException {
    for (int order :
        run(
            "SELECT o_id FROM orders WHERE w_id = ? AND d_id = ? AND c_id = ? ORDER BY o_id DESC LIMIT 1",
            district,
            customer)) {
      run(
          "SELECT amount FROM order_line WHERE w_id = ? AND d_id = ? AND o_id = ?",
          district,
          order);
    }
  }

  private void readStockLevel() throws SQLException {
    run(
        """
        SELECT COUNT(DISTINCT s.i_id) FROM district AS d, order_line AS l, stock AS s
        WHERE d.w_id = ? AND d.d_id = ? AND l.w_id = d.w_id AND l.d_id = d.d_id
          AND l.o_id >= d.next_o_id - 20 AND s.w_id = l.w_id AND s.i_id = l.i_id AND s.quantity < 45\
        """,
        district);
  }

  /** Runs {@code sql} with the warehouse before {@code arguments}, and returns its first column. */
  private List<Integer> run(String sql, int... arguments) throws SQLException {
    statementCount++;
    List<Integer> values = new ArrayList<>();
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setInt(1, warehouse);
      for (int index = 0; index < arguments.length; index++) {
        statement.setInt(index + 2, arguments[index]);
      }
      if (statement.execute()) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          values.add(rows.getInt(1));
        }
      }
    }
    return values;
  }

  private static String formatRows(String template, int count) {
    return IntStream.range(0, count).mapToObj(template::formatted).collect(joining(", "));
  }
}
