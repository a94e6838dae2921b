package io.schemalog.acceptance.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.ReferenceMySql;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.catalog.ColumnType;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Numbers are rounded exactly where MySQL 8.4 rounds them. */
@RequiresTool(ExternalTool.MYSQL_8_4)
class NumericDifferentialTest {
  private static ReferenceMySql mysql;
  private static Connection connection;
  private static Database reference;

  @BeforeAll
  static void connectToMySql(@TempDir Path directory) throws Exception {
    mysql = ReferenceMySql.start(directory);
    mysql.connectToEmptyDatabase().close();
    connection = mysql.connect("orders", JdbcDatabase.OPTIONS);
    reference = new JdbcDatabase(connection);
  }

  @AfterAll
  static void closeMySql() throws SQLException {
    try (var _ = mysql;
        var _ = connection) {}
  }

  @ParameterizedTest
  @CsvSource({"'FLOAT(10,2)'", "'DOUBLE(10,2)'", "'FLOAT(10,0)'", "FLOAT"})
  void comparisonsUseTheFixedScale(String type) {
    InMemoryCluster engine = createOffers(1, type);
    List<String> operands =
        List.of("19.99", "1.10", "-0.07", "19.991", "1234567.89", "20", "'19.99'", "1.1e0");
    List<String> comparisons =
        Stream.concat(
                operands.stream()
                    .flatMap(value -> Stream.of("price # " + value, value + " # price")),
                """
                price # cost
                price # exact
                price # 59.97 / 3
                price # 1 + 0.14
                price * 3 # 59.97
                price * exact # 399.6
                price * 3 # '59.97'
                price / 3 # 6.663333
                price % 1 # 0.99
                -price # -19.99
                price - 19.99 # 0
                price + 0e0 # 19.99
                COALESCE(price, 0) # 19.99
                """
                    .lines())
            .toList();

    engine.assertSameOutcomes(
        String.join(
            "\n",
            Stream.of("=", "<>", "<", "<=", ">", ">=", "<=>")
                .flatMap(operator -> comparisons.stream().map(text -> text.replace("#", operator)))
                .map(condition -> "SELECT id FROM offer WHERE " + condition)
                .toList()),
        reference);
    engine.assertSameOutcomes(
        """
        SELECT id FROM offer WHERE price IN (19.99)
        SELECT id FROM offer WHERE price NOT IN (19.99, 1.10, 5)
        SELECT id FROM offer WHERE price BETWEEN 19.99 AND 30
        SELECT id, price = 19.99, price = 1.14, price = '19.99' FROM offer
        UPDATE offer SET cost = (price = 1.14) + (price = '19.99') + (price = 19.99)
        SELECT id, cost FROM offer
        DELETE FROM offer WHERE price <> 19.99
        """,
        reference);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void resultsHaveTheFixedScaleAndUnroundedValues(int shardCount) throws SQLException {
    InMemoryCluster engine = createOffers(shardCount, "FLOAT(10,2)");
    for (String items :
        List.of(
            "price + 1.12345, price * cost, price / 3, 3 / price, -price, price % 2, price + 1e0",
            "COALESCE(price, cost), COALESCE(price, 1.2345), price + exact / 3, price + NULL",
            "SUM(price), SUM(price * 0.125), MAX(price * 3), MIN(price) + 1, SUM(price) = 27.16",
            "DISTINCT price / 100000000")) {
      String sql = "SELECT " + items + " FROM offer WHERE id < 7";
      StatementOutcome actual = engine.execute(sql, List.of()).sortRows();
      try (PreparedStatement statement = connection.prepareStatement(sql)) {
        assertThat(actual).as(sql).isEqualTo(reference.execute(sql, List.of()).sortRows());
        for (int index = 0; index < actual.labels().size(); index++) {
          ColumnType type = engine.getLastColumns().get(index).type();
          assertThat(type.scale())
              .as("scale of %s", actual.labels().get(index))
              .isEqualTo(statement.getMetaData().getScale(index + 1));
        }
      }
    }
  }

  @Test
  void fixedScaleIndexAndMaximumAgreeWithMySql() {
    new InMemoryCluster(3)
        .assertSameOutcomes(
            """
            CREATE TABLE rate (id INT PRIMARY KEY, amount DOUBLE(10,2), KEY (amount), top FLOAT(8,2))
            INSERT INTO rate VALUES (1, 1.5, 999999.99), (2, 0.25, 1)
            SELECT id FROM rate WHERE amount = 1 + 0.5 OR amount = 1 / 4
            SELECT MAX(top) + 0, MAX(top) = 1000000 FROM rate
            """,
            reference);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void quotientsAreAggregatedExactlyAndSortedRounded(int shardCount) {
    new InMemoryCluster(shardCount)
        .assertSameOutcomes(
            """
            DROP TABLE IF EXISTS fee
            CREATE TABLE fee (id INT PRIMARY KEY, cents INT, rate DECIMAL(30,14))
            INSERT INTO fee VALUES (1, 14, 1), (2, 13, 3), (3, 12, 7), (4, 11, 9), (5, 10, 11), (6, 6, 13), (7, NULL, NULL)
            SELECT SUM(cents / 7), SUM(cents / 7) * 7, SUM(cents / 30000) * 30000 FROM fee
            SELECT MAX(cents / 3) * 3, MIN(cents / 7) * 7, MAX(cents / 3) * 1000000 FROM fee
            SELECT SUM(cents / 7 / 3) * 1000000, SUM(cents / 7) / 3 * 100000000000000000000 FROM fee
            SELECT SUM(COALESCE(cents / 7, 1)) * 7, COALESCE(SUM(cents / 7), 0) * 7 FROM fee
            SELECT SUM(rate / (rate + 3)) * 1000000000000000 FROM fee
            SELECT SUM(cents / 7), MAX(cents / 7) FROM fee WHERE cents > 99
            SELECT id FROM fee WHERE cents > 0 ORDER BY cents / 1000000, id LIMIT 1
            SELECT id FROM fee ORDER BY cents / 1000000, id LIMIT 2, 2
            SELECT id FROM fee ORDER BY cents / 1000000 DESC, id DESC LIMIT 2
            SELECT DISTINCT cents / 40000 FROM fee ORDER BY 1 DESC LIMIT 3
            """,
            reference);
  }

  @Test
  void assignmentsConvertOtherColumnsAsMySqlDoes() {
    InMemoryCluster engine = new InMemoryCluster(1);
    engine.assertSameOutcomes(
        """
        CREATE TABLE item (id INT PRIMARY KEY, weight FLOAT, price FLOAT(8,2), ratio DOUBLE(8,3), code INT(5) ZEROFILL, amount DECIMAL(6,2) ZEROFILL, digit VARCHAR(9), label VARCHAR(40), body TEXT, bytes VARBINARY(40), flags BIT(32), document JSON, grade ENUM('a', 'b', '2'))
        INSERT INTO item (id, weight, price, ratio, code, amount, digit) VALUES (1, 1234567.875, 123456.78, 2, 2, 2, '2')
        """,
        reference);
    assertSoftly(softly -> {
      Stream<String> copies =
          Stream.of("label", "body", "bytes", "flags", "document", "grade")
              .flatMap(target ->
                  Stream.of("weight", "price", "ratio", "code", "amount", "digit")
                      .map(source -> target + " = " + source));
      Stream<String> functions =
          Stream.of("price, 'none'", "weight, ''", "COALESCE(weight, weight), ''")
              .map(operands -> "label = COALESCE(" + operands + ")");
      for (String assignment : Stream.concat(copies, functions).toList()) {
        for (String sql :
            List.of(
                "UPDATE item SET " + assignment,
                "SELECT " + assignment.split(" ", -1)[0] + " FROM item")) {
          softly
              .assertThat(engine.execute(sql, List.of()))
              .as("%s: %s", assignment, sql)
              .isEqualTo(reference.execute(sql, List.of()));
        }
      }
    });
  }

  @Test
  void floatIsRoundedToTheLengthOfAString() {
    new InMemoryCluster(1)
        .assertSameOutcomes(
            """
            CREATE TABLE tag (id INT PRIMARY KEY, price FLOAT, a VARCHAR(6), b CHAR(12), c VARBINARY(8))
            INSERT INTO tag (id, price) VALUES (1, 19.99), (2, -3.14159), (3, 0.3), (4, 250), (5, 0.05), (6, -0.0123), (7, 12345.678), (8, 99999.99)
            UPDATE tag SET a = price, b = price, c = price
            SELECT a, b, c FROM tag ORDER BY id
            """,
            reference);
  }

  @Test
  void stringInLiteralIsNoAlias() {
    InMemoryCluster engine = new InMemoryCluster(1);
    engine.assertSameOutcomes(
        """
        CREATE TABLE visit (id INT PRIMARY KEY, date DATE)
        INSERT INTO visit VALUES (1, '2020-01-02')
        SELECT 'a' 'b', 'c' "d" 'e' AS 'f', id 'g', CONCAT('h' 'i') j, `date` 'k' FROM visit
        """,
        reference);
    assertThat(engine.execute("SELECT DATE '2001-01-01' FROM visit", List.of()).toString())
        .contains("1235");
  }

  @Test
  void preparedArgumentsKeepTheirDigits() {
    InMemoryCluster engine = new InMemoryCluster(1);
    engine.assertSameOutcomes(
        "CREATE TABLE account (id INT PRIMARY KEY, balance DECIMAL(34,8), serial BIGINT, ratio DOUBLE, note VARCHAR(90))",
        reference);
    String statements =
        """
        UPDATE account SET balance = balance + ?, serial = serial + ?
        UPDATE account SET balance = ? - balance, serial = serial + -?
        UPDATE account SET balance = balance * ?, serial = serial % ?
        UPDATE account SET balance = balance / ?
        UPDATE account SET balance = COALESCE(balance, 0) + ? * 2, serial = serial + COALESCE(?, 0)
        UPDATE account SET balance = ? + ?, serial = -?
        UPDATE account SET ratio = ratio + ? / (? + ? + ?)
        UPDATE account SET ratio = ? / (? + ? + ?), note = ? + ?
        UPDATE account SET balance = balance + '0.5' + ?
        UPDATE account SET note = ?
        UPDATE account SET note = 'found' WHERE serial + ? = 9007199254740995
        INSERT INTO account (id, balance, serial) VALUES (2, ? + 1, -?), (3, '2' + 1, -?)
        INSERT INTO account (id) VALUES (1) ON DUPLICATE KEY UPDATE serial = serial + ?
        """;
    List<Object> values =
        List.of("2", " 007", "0.00000001", "9007199254740993", "-1e1", 2.0, 123456.78f);

    assertSoftly(softly -> {
      for (String sql : statements.lines().toList()) {
        for (Object value : values) {
          softly
              .assertThat(executeOnAccount(engine, sql, value))
              .as("%s with %s", sql, value)
              .isEqualTo(executeOnAccount(reference, sql, value));
        }
      }
    });
  }

  private static List<StatementOutcome> executeOnAccount(
      Database database, String sql, Object value) {
    database.execute("DELETE FROM account");
    database.execute(
        "INSERT INTO account VALUES (1, 1234567890.12345678, 9007199254740993, 0, '')");
    return List.of(
        database.execute(sql, Collections.nCopies(sql.split("\\?", -1).length - 1, value)),
        database.execute("SELECT * FROM account"));
  }

  private static InMemoryCluster createOffers(int shardCount, String priceType) {
    InMemoryCluster engine = new InMemoryCluster(shardCount);
    engine.assertSameOutcomes(
        """
        DROP TABLE IF EXISTS offer
        CREATE TABLE offer (id INT PRIMARY KEY, price %s, cost DOUBLE(12,3), exact DECIMAL(10,2))
        INSERT INTO offer (id, exact) VALUES (1, 19.99), (2, 1.10), (3, 5), (4, 1.14), (5, -0.07), (6, NULL), (7, 1234567.89)
        UPDATE offer SET price = exact, cost = exact
        """
            .formatted(priceType),
        reference);
    return engine;
  }

  @Test
  void coalesceAndConcatConvertOperandsAsMySqlDoes() {
    createSamples(1)
        .assertSameOutcomes(
            """
            SELECT id FROM sample WHERE COALESCE(stock, '9') < '10'
            SELECT id FROM sample WHERE COALESCE(stock, '9') < 10
            SELECT id FROM sample WHERE IFNULL(fee, '') = '3'
            SELECT id FROM sample WHERE COALESCE(stock / 7, '') = '0.4286'
            SELECT id FROM sample WHERE COALESCE(day, '2000-01-01') >= '2020-01-02 00:00:00'
            SELECT id FROM sample WHERE COALESCE(day, '2000-01-01') > added
            SELECT id FROM sample WHERE COALESCE(day, '') <> ''
            SELECT id FROM sample WHERE COALESCE(added, '') = '2020-01-01 10:00:00'
            SELECT id FROM sample WHERE COALESCE(opens, '') IN ('1:00', '')
            SELECT id FROM sample WHERE COALESCE(stock, COALESCE(fee, 1e0)) / 7 = 3e0 / 7
            UPDATE sample SET label = COALESCE(COALESCE(day, added), '')
            SELECT grade, label FROM sample
            SELECT CONCAT('x', fee), CONCAT(fee / 7), CONCAT(stock / 7), CONCAT(fee * fee, 1.50) FROM sample
            SELECT CONCAT(weight), CONCAT(weight * 3), CONCAT(COALESCE(stock, fee)), CONCAT(1e0 / 3) FROM sample
            SELECT CONCAT(SUM(fee)), CONCAT(SUM(stock)), CONCAT(MAX(weight)), CONCAT(COUNT(*)) FROM sample
            """,
            reference);
  }

  @Test
  void stringArgumentOfCoalesceTakesTheTypeOfTheColumn() {
    InMemoryCluster engine = createSamples(1);
    Map.<String, List<Object>>of(
            "IFNULL(day, ?) > ?", List.of("2020-01-02 10:00:00", "2020-01-02"),
            "COALESCE(stock, ?) < ?", List.of("9", "10"),
            "IFNULL(IFNULL(fee + 1, stock), ?) < ?", List.of("9", "10"),
            "COALESCE(day, ?) >= ?", List.of("2000-01-01", "2020-01-02 00:00:00"),
            "COALESCE(added, ?) = ?", List.of("2000-01-01", "2020-01-01 10:00:00"))
        .forEach((condition, arguments) -> {
          String sql = "SELECT id FROM sample WHERE " + condition;
          assertThat(engine.execute(sql, arguments))
              .as(sql)
              .isEqualTo(reference.execute(sql, arguments));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void unusualStatementsAgreeWithMySql(int shardCount) {
    createSamples(shardCount)
        .assertSameOutcomes(
            """
            SELECT SUM(serial) * 2 FROM sample WHERE id = 1
            SELECT *, id AS stock FROM sample ORDER BY stock
            SELECT id AS STOCK, sample.* FROM sample ORDER BY (stock) DESC
            SELECT *, -id AS stock FROM sample ORDER BY stock LIMIT 1
            SELECT *, stock, id AS other FROM sample ORDER BY stock, other LIMIT 1
            INSERT INTO sample (id, stock) VALUES (1, 7) AS proposed ON DUPLICATE KEY UPDATE proposed.stock = 4
            SELECT id FROM sample WHERE added = '2020-01-01 12:00:00+02:00' OR added = '2021-01-01'
            SELECT id FROM sample WHERE added IN ('2020-01-01 10:00:00+00:00', '2021-01-01')
            SELECT id FROM sample WHERE (id = 1 AND stock = 4) OR stock IS NULL
            SELECT id FROM sample WHERE (id = 1 AND stock = 3) OR (stock IS NULL AND id <=> 2)
            SELECT id FROM sample WHERE NOT (id <=> 1) OR id <=> NULL
            UPDATE sample SET id = 1, label = 'b' WHERE id <=> 1
            DELETE FROM sample WHERE (id = 1 AND stock = 3) OR (stock = 4 AND ID = 1)
            """,
            reference);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "opens = ''",
        "opens > ' '",
        "added IN ('2020-01-01 12:00:00+02:00', '2021-01-01')",
        "added NOT IN ('2020-01-01 12:00:00+02:00', '2021-01-01')",
        "added > '2020-01-01T00:00:00.000Z'",
        "COALESCE(opens, day) IS NULL"
      })
  void unimplementedConversionsAreRefused(String condition) {
    assertThat(createSamples(1).execute("SELECT id FROM sample WHERE " + condition))
        .isEqualTo(StatementOutcome.ofError(1235));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ratio = ? / ?",
        "ratio = ? * ? * ratio",
        "note = CONCAT(? / ?)",
        "balance = ? / ?",
        "note = COALESCE(serial, ?) + ?"
      })
  void integerArgumentsTakeTheTypeOfTheirContext(String assignment) {
    InMemoryCluster engine = new InMemoryCluster(1);
    engine.assertSameOutcomes(
        """
        DROP TABLE IF EXISTS share
        CREATE TABLE share (id INT PRIMARY KEY, balance DECIMAL(34,8), serial BIGINT, ratio DOUBLE, note VARCHAR(90))
        INSERT INTO share VALUES (1, 0, 9007199254740993, 1, '')
        """,
        reference);
    for (Database database : List.of(engine, reference)) {
      database.execute("UPDATE share SET " + assignment, List.of(10_000_000_000L, 30_000_000_000L));
    }
    engine.assertSameOutcomes("SELECT * FROM share", reference);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE sample SET stock = ? / ?",
        "UPDATE sample SET stock = -? / ?",
        "UPDATE sample SET fee = ? / ?",
        "UPDATE sample SET label = ? / ?",
        "UPDATE sample SET fee = ? / ? + 1",
        "UPDATE sample SET fee = stock * ? / ?",
        "UPDATE sample SET fee = stock / 2 * (? / ?)",
        "UPDATE sample SET label = CONCAT(stock, ? / ?)",
        "DELETE FROM sample WHERE stock = ? / ?",
        "INSERT INTO sample (id) VALUES (? / ?)"
      })
  void quotientOfPlaceholdersHasTheTypeOfItsContext(String sql) {
    for (List<Object> arguments :
        List.<List<Object>>of(List.of(7L, 2L), List.of("7", "2"), List.of(7.0, 2L))) {
      InMemoryCluster engine = createSamples(1);
      assertSameOutcome(engine, sql, arguments);
      engine.assertSameOutcomes("SELECT id, stock, fee, label FROM sample", reference);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"COALESCE(?, 0)", "COALESCE(?, 0.5)", "COALESCE(?, '0')"})
  void stringArgumentIsANumberBesideANumericLiteral(String operand) {
    InMemoryCluster engine = new InMemoryCluster(1);
    engine.assertSameOutcomes(
        """
        DROP TABLE IF EXISTS house
        CREATE TABLE house (id INT PRIMARY KEY, built YEAR)
        INSERT INTO house VALUES (1, 2009), (2, NULL)
        """,
        reference);
    assertSameOutcome(engine, "SELECT id FROM house WHERE " + operand + " = ?", List.of("9", "9"));
    assertSameOutcome(engine, "SELECT id FROM house WHERE " + operand + " < ?", List.of("9", "10"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"id = ?", "id > ?", "? >= id", "copy = ?", "id + 0 = ?", "id = ratio + 0 * ?"})
  void constantDoubleIsComparedWithABigintExactly(String condition) {
    InMemoryCluster engine = new InMemoryCluster(3);
    engine.assertSameOutcomes(
        """
        DROP TABLE IF EXISTS event
        CREATE TABLE event (id BIGINT PRIMARY KEY, copy BIGINT UNSIGNED, ratio DOUBLE)
        INSERT INTO event (id) VALUES (9007199254740992), (9007199254740993), (1234567890123456768), (1234567890123456800)
        UPDATE event SET copy = id, ratio = id
        """,
        reference);
    String sql = "SELECT id FROM event WHERE " + condition;
    for (String number : List.of("9007199254740992e0", "1234567890123456800e0")) {
      assertSameOutcome(engine, sql.replace("?", number), List.of());
      assertSameOutcome(engine, sql, List.of(Double.valueOf(number)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void functionsOfAFloatHaveTheDigitsOfMySql(int shardCount) {
    createSamples(shardCount)
        .assertSameOutcomes(
            """
            SELECT COALESCE(weight, 0), COALESCE(weight, 16777217), COALESCE(weight, stock) FROM sample
            SELECT MAX(COALESCE(weight, 0)), COALESCE(MAX(weight), 0), SUM(COALESCE(weight, 0)) FROM sample
            SELECT COALESCE(serial, weight) FROM sample
            INSERT INTO sample (id) VALUES (3), (4), (5)
            SELECT id FROM sample ORDER BY COALESCE(weight, 1000000000 + id) DESC LIMIT 1
            SELECT id FROM sample ORDER BY COALESCE(weight, 1000000000 - id) DESC LIMIT 1
            """,
            reference);
    createOffers(shardCount, "FLOAT(10,2)")
        .assertSameOutcomes(
            "SELECT CONCAT(SUM(price)), CONCAT(MAX(price * 2)), CONCAT(SUM(price) + 1) FROM offer WHERE id < 3",
            reference);
  }

  @Test
  void doubleIsNotConvertedBesideAnAggregateOrOutOfRange() {
    new InMemoryCluster(1)
        .assertSameOutcomes(
            """
            CREATE TABLE digest (id INT PRIMARY KEY, hash BIGINT UNSIGNED, total BIGINT)
            INSERT INTO digest VALUES (1, 18446744073709551615, 9007199254740993)
            SELECT MAX(hash = 18446744073709551615e0), MAX(total) = 9007199254740993e0 FROM digest
            """,
            reference);
  }

  @ParameterizedTest
  @ValueSource(strings = {"= ?", "> ?", "BETWEEN 0 AND ?"})
  void stringBesideAComputedIntegerIsADoubleUnlessItIsAnArgument(String comparison) {
    InMemoryCluster engine = createSamples(3);
    String number = "9223372036854775806";
    for (String operand :
        List.of("MAX(serial)", "SUM(serial)", "MIN(serial) + 0", "COALESCE(serial, 0)")) {
      assertSameOutcome(
          engine,
          "SELECT %s %s FROM sample"
              .formatted(operand, comparison.replace("?", "'" + number + "'")),
          List.of());
    }
    for (String operand : List.of("serial + 0", "COALESCE(serial, 0)")) {
      assertSameOutcome(
          engine, "SELECT id FROM sample WHERE " + operand + " " + comparison, List.of(number));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'2020-01-02 00:00:00' BETWEEN day AND IFNULL(day, '9999-12-31')",
        "'2020-01-01 10:00:00' BETWEEN IFNULL(added, '1000-01-01') AND added",
        "'2020-1-2' BETWEEN day AND '2020-02-01'",
        "IFNULL(day, '1000-01-01') BETWEEN '2020-01-02 00:00:00' AND NOW()",
        "'5' BETWEEN stock AND IFNULL(stock + 7, '999')",
        "'5' NOT BETWEEN stock AND '10'",
        "'01:00:00' BETWEEN opens AND IFNULL(opens, '23:59:59')",
        "'1:00' BETWEEN opens AND IFNULL(opens, '23:59:59')"
      })
  void oneOperandOfBetweenTypesBothComparisons(String condition) {
    assertSameOutcome(createSamples(1), "SELECT id FROM sample WHERE " + condition, List.of());
  }

  private static void assertSameOutcome(Database engine, String sql, List<Object> arguments) {
    assertThat(engine.execute(sql, arguments).sortRows())
        .as("%s with %s", sql, arguments)
        .isEqualTo(reference.execute(sql, arguments).sortRows());
  }

  private static InMemoryCluster createSamples(int shardCount) {
    InMemoryCluster engine = new InMemoryCluster(shardCount);
    engine.assertSameOutcomes(
        """
        DROP TABLE IF EXISTS sample
        CREATE TABLE sample (id INT PRIMARY KEY, stock INT, fee DECIMAL(12,2), weight FLOAT, serial BIGINT, day DATE, added DATETIME(3), opens TIME, label VARCHAR(40), grade ENUM('a', 'b', '1'), KEY (added))
        INSERT INTO sample VALUES (1, 3, 3, 1.1, 9223372036854775807, '2020-01-02', '2020-01-01 10:00:00', '01:00:00', 'x', 'b')
        INSERT INTO sample (id) VALUES (2)
        """,
        reference);
    return engine;
  }
}
