package io.schemalog.acceptance.routing;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Generates writes that a router must accept, most of which span shards. */
final class WriteStatements {
  /** Each unique key has the sharding column, so one database enforces the same ones. */
  static final List<String> TABLES =
      List.of(
          "CREATE TABLE ref_rate (id INT PRIMARY KEY, rate INT)",
          "CREATE TABLE item (seller_id INT, id INT, amount INT CHECK (amount < 40), name VARCHAR(20), PRIMARY KEY (seller_id, id))",
          "CREATE TABLE line (seller_id INT, id INT, amount INT, PRIMARY KEY (seller_id, id))");

  /** Each {@code #} is a small number, and each {@code ~} a string, as a literal or a parameter. */
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO item VALUES {(#, #, #, ~)}",
          "INSERT /* é, (1) */ IGNORE item (name, id, seller_id) VALUE {(~, #, #)}",
          "REPLACE INTO item VALUES {ROW(#, #, (SELECT MAX(rate) % 9 FROM ref_rate WHERE id > #), ~)};",
          "INSERT INTO item VALUES {(#, #, #, ~)} AS new ON DUPLICATE KEY UPDATE amount = IFNULL(item.amount, 0) % 9 + new.amount + #, name = ~",
          "INSERT INTO line (seller_id, id) VALUES {(#, #)} /*!80000 ON DUPLICATE KEY UPDATE amount = # */",
          "REPLACE INTO line SELECT seller_id, id, amount FROM item WHERE <>",
          "INSERT INTO line SELECT seller_id, #, COUNT(*) FROM item WHERE <> GROUP BY seller_id",
          "INSERT IGNORE INTO item (seller_id, id) SELECT l.seller_id, r.id FROM line AS l JOIN ref_rate AS r ON r.id = l.id",
          "UPDATE item SET amount = amount + # * 3, name = ~ WHERE <>",
          "UPDATE item SET amount = (SELECT COUNT(*) FROM line WHERE line.seller_id = item.seller_id) WHERE <>",
          "UPDATE line LEFT JOIN item USING (seller_id, id) SET line.amount = IFNULL(item.amount, #)",
          "UPDATE line JOIN ref_rate USING (id) SET line.amount = rate WHERE <>",
          "WITH own AS (SELECT seller_id AS owner, id AS code FROM line WHERE <>) UPDATE item SET name = ~ WHERE (seller_id, id) IN (SELECT owner, code FROM own)",
          "DELETE FROM item WHERE <> ORDER BY name",
          "DELETE FROM line WHERE NOT EXISTS (SELECT 1 FROM item WHERE item.seller_id = line.seller_id AND item.id = line.id)",
          "DELETE i, l FROM item AS i JOIN line AS l ON l.seller_id = i.seller_id AND l.id = # WHERE i.amount > #",
          "INSERT INTO ref_rate VALUES {(#, #)} ON DUPLICATE KEY UPDATE rate = rate + 1",
          "INSERT INTO ref_rate VALUES (#, #)",
          "DELETE FROM ref_rate WHERE rate > # + 3");

  private static final List<String> CONDITIONS =
      List.of(
          "seller_id IN (#, #, #)",
          "id = #",
          "seller_id = # OR amount > # + 3",
          "seller_id > # AND id < #",
          "seller_id = #");

  private static final List<String> STRINGS = List.of("a", "), (", "naïve 😀", "?", "it's");

  record Statement(String sql, List<Object> arguments) {
    /** Returns the row count, or -1 after a violated constraint, of which shards may find any. */
    int executeOn(Connection connection) throws SQLException {
      try (PreparedStatement statement = connection.prepareStatement(sql)) {
        for (int index = 0; index < arguments.size(); index++) {
          statement.setObject(index + 1, arguments.get(index));
        }
        return statement.executeUpdate();
      } catch (SQLException e) {
        if (e.getErrorCode() == 1062 || e.getErrorCode() == 3819) {
          return -1;
        }
        throw new SQLException(this + ": " + e.getMessage(), e);
      }
    }
  }

  private final Random random;

  WriteStatements(long seed) {
    this.random = new Random(seed);
  }

  /** Returns some writes in autocommit, or a whole transaction with savepoints. */
  List<Statement> generateTransaction() {
    boolean isTransaction = random.nextBoolean();
    List<String> templates =
        new ArrayList<>(isTransaction ? List.of("BEGIN", "SAVEPOINT a", "SAVEPOINT b") : List.of());
    for (int count = 2 + random.nextInt(5); count > 0; count--) {
      templates.add(choose(WRITES));
      if (isTransaction && random.nextInt(3) == 0) {
        templates.addAll(
            choose(
                List.of(
                    List.of("SAVEPOINT b"),
                    List.of("ROLLBACK TO b"),
                    List.of("ROLLBACK TO a", "SAVEPOINT b"))));
      }
    }
    if (isTransaction) {
      templates.add(random.nextInt(4) == 0 ? "ROLLBACK" : "COMMIT");
    }
    return templates.stream().map(this::expand).toList();
  }

  private Statement expand(String template) {
    String text = template.replace("<>", "(" + choose(CONDITIONS) + ")");
    int start = text.indexOf('{');
    if (start >= 0) {
      String row = text.substring(start + 1, text.indexOf('}'));
      text =
          text.replace(
              "{" + row + "}",
              Stream.generate(() -> row).limit(1 + random.nextInt(5)).collect(joining(", ")));
    }
    StringBuilder sql = new StringBuilder();
    List<Object> arguments = new ArrayList<>();
    for (int offset = 0; offset < text.length(); offset++) {
      char unit = text.charAt(offset);
      if (unit != '#' && unit != '~') {
        sql.append(unit);
        continue;
      }
      Object value = unit == '#' ? random.nextInt(8) : choose(STRINGS);
      // Drivers do not look for placeholders in comments.
      if (random.nextBoolean() && sql.indexOf("/*!") < 0) {
        sql.append('?');
        arguments.add(value);
      } else {
        sql.append(value instanceof String string ? "'" + string.replace("'", "''") + "'" : value);
      }
    }
    return new Statement(sql.toString(), arguments);
  }

  private <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
