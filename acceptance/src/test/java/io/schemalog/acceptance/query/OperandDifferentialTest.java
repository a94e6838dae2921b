package io.schemalog.acceptance.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.ReferenceMySql;
import io.schemalog.acceptance.RequiresTool;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs IN, BETWEEN and COALESCE with every type and constant, as text and prepared, in reads and in
 * writes. Each statement has the outcome that it has in MySQL 8.4, or is refused. {@code
 * -Dschemalog.pairPercent=100} tries every pair of constants, which takes several minutes.
 */
@RequiresTool(ExternalTool.MYSQL_8_4)
class OperandDifferentialTest {
  private static final StatementOutcome REFUSED = StatementOutcome.ofError(1235);
  private static final int PAIR_PERCENT = Integer.getInteger("schemalog.pairPercent", 2);

  /** MySQL 8.4 finds no row if such a list of a TIME has placeholders, so it gets literals. */
  private static final Pattern TIME_LIST = Pattern.compile("\\ba (NOT )?IN \\(\\?, \\?");

  /** The columns {@code a} and {@code b} have the type under test. {@code #} is a constant. */
  private static final List<String> CONDITIONS =
      """
      a IN (#)
      a IN (#, #)
      a NOT IN (#, #)
      a IN (#, b)
      a IN (#, #, NULL)
      # IN (a, b)
      # IN (a, #)
      a BETWEEN # AND #
      a NOT BETWEEN # AND b
      # BETWEEN a AND b
      # NOT BETWEEN a AND #
      # BETWEEN # AND b
      # BETWEEN a AND IFNULL(b, #)
      # BETWEEN IFNULL(a, #) AND IFNULL(b, a)
      a BETWEEN COALESCE(#, a) AND COALESCE(#, b)
      a BETWEEN COALESCE(#, NULL) AND COALESCE(NULL, #)
      COALESCE(a, b) IN (#, #)
      COALESCE(a, b) BETWEEN # AND #
      IFNULL(a, #) BETWEEN # AND b
      IFNULL(a, #) IN (b, #)
      IFNULL(a, #) = #
      IFNULL(a, #) < #
      IFNULL(a, #) <= b
      a >= COALESCE(#, a)
      a = COALESCE(#, #)
      COALESCE(#, a, #) > b
      COALESCE(#, COALESCE(a, b)) >= #
      COALESCE(#, a) LIKE '%0%'
      CONCAT(COALESCE(#, a), '') > #
      IFNULL(a, #) >= number
      IFNULL(a, #) >= day
      IFNULL(a, #) >= moment
      IFNULL(a, #) >= label
      COALESCE(a, number) >= #
      COALESCE(a, day) >= #
      COALESCE(label, a) >= #
      a BETWEEN number AND #
      a BETWEEN day AND #
      # BETWEEN a AND moment
      a IN (label, #)
      # BETWEEN a + 0 AND # + 1
      a + 0 IN (#, #)
      COALESCE(a, 0) > #
      COALESCE(#, 0) < #
      COALESCE(#, '2020-01-02') <= a
      COALESCE(#, a, '2020-01-02') <= b
      COALESCE(#, NULL, 0.5) < #
      a BETWEEN CONCAT(#, '') AND #
      # BETWEEN a AND CURDATE()
      IFNULL(a, #) <= CURDATE()
      NOW() BETWEEN a AND IFNULL(b, #)
      """
          .lines()
          .toList();

  private static final List<String> STATEMENTS =
      """
      UPDATE item SET a = COALESCE(#, a)
      UPDATE item SET a = IFNULL(b, #)
      UPDATE item SET a = COALESCE(#, b, #)
      UPDATE item SET a = COALESCE(#, #)
      UPDATE item SET label = IFNULL(a, #)
      UPDATE item SET number = IFNULL(a, #)
      UPDATE item SET moment = COALESCE(#, a)
      INSERT INTO item (id) VALUES (0) ON DUPLICATE KEY UPDATE a = COALESCE(#, a)
      INSERT INTO item (id, a) VALUES (100, COALESCE(#, 0))
      INSERT INTO item (id, a) VALUES (100, IFNULL(#, '2020-01-02'))
      SELECT id, IFNULL(a, #) AS value FROM item
      SELECT id, a IN (#, #) AS value FROM item
      SELECT id FROM item ORDER BY IFNULL(a, #), id LIMIT 9
      SELECT COALESCE(MAX(a), #) AS value FROM item WHERE id = 99
      SELECT MAX(a) BETWEEN # AND # AS value FROM item
      """
          .lines()
          .toList();

  /** Each is tried with every type. */
  private static final List<Object> CONSTANTS =
      List.of(
          0L,
          7L,
          -1L,
          2009L,
          20200102L,
          new BigDecimal("2009.5"),
          new BigDecimal("1.10"),
          3.0,
          1.1,
          "",
          "0",
          "7",
          "03",
          "-1",
          "1.10",
          "2009",
          "2009.5",
          "1e1",
          " 7",
          "7x",
          "b",
          "B ",
          "9007199254740993",
          "2020-01-02",
          "2020-1-2",
          "9999-12-31",
          "0000-00-00",
          "2020-02-30",
          "2020-01-02 00:00:00",
          "2020-01-02 10:30:00",
          "2020-01-02T10:30",
          "2020-01-02 10:29:59.999999",
          "2020-01-02 10:30:00+00:00",
          "2020-01-02 12:30:00+02:00",
          "9:00",
          "09:00:00",
          "-01:00:00",
          "100:00:00",
          "08:59:59.6",
          LocalDate.of(2020, 1, 2),
          LocalDateTime.of(2020, 1, 2, 10, 30),
          LocalTime.of(9, 0));

  private static ReferenceMySql mysql;
  private static Connection connection;
  private static Database reference;

  private final InMemoryCluster engine = new InMemoryCluster(1);
  private final List<String> differences = new ArrayList<>();
  private int acceptedCount;
  private boolean hasTimeColumns;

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
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INT                     | 0;3;7;-1;2009;10
          INT UNSIGNED            | 0;3;7;1;2009;2010
          BIGINT                  | 0;3;7;-1;9007199254740992;9007199254740993
          DECIMAL(12,2)           | 0;3;1.10;-1;2009.5;10
          DOUBLE                  | 0;3;1.1;-1;2009.5;10
          FLOAT                   | 0;3;1.1;-1;2009.5;10
          YEAR                    | 0;2003;2007;2000;2009;2010
          BIT(12)                 | 0;3;7;1;2009;10
          DATE                    | '2020-01-02';'2020-01-01';'2020-01-03';'9999-12-31';'2020-10-01';'1000-01-01'
          DATETIME                | '2020-01-02';'2020-01-02 10:30:00';'2020-01-02 10:29:59';'9999-12-31';'2020-10-01';'1000-01-01'
          TIMESTAMP(3) NULL       | '2020-01-02';'2020-01-02 10:30:00';'2020-01-02 10:29:59.999';'2030-12-31';'2020-10-01';'1980-01-01'
          TIME                    | '09:00:00';'17:00:00';'-01:00:00';'100:00:00';'00:00:07';'08:59:59'
          TIME(3)                 | '09:00:00';'17:00:00';'-01:00:00';'100:00:00';'00:00:07';'08:59:59.6'
          VARCHAR(30)             | '';'b';'7';'03';'2020-01-02';'9:00'
          VARBINARY(30)           | '';'b';'7';'03';'2020-01-02';'9:00'
          ENUM('b', '7', '0', 'a')| 'b';'7';'0';'a';'7';'b'
          """,
      quoteCharacter = '"')
  void acceptedStatementsHaveTheOutcomeOfMySql(String type, String values) throws Exception {
    String insert = createTable(type, List.of(values.split(";")));
    hasTimeColumns = type.matches("TIME\\b.*");
    Random random = new Random(1);
    for (String condition : CONDITIONS) {
      for (List<Object> constants :
          chooseConstants("SELECT id FROM item WHERE " + condition, random)) {
        compare("SELECT id FROM item WHERE " + condition, constants, insert);
        compare("UPDATE item SET id = id WHERE " + condition, constants, insert);
      }
    }
    for (String statement : STATEMENTS) {
      for (List<Object> constants : chooseConstants(statement, random)) {
        compare(statement, constants, insert);
      }
    }
    for (Object constant : CONSTANTS) {
      compare("UPDATE item SET id = id WHERE id = 99 AND # < a", List.of(constant), insert);
    }

    assertThat(differences).isEmpty();
    assertThat(acceptedCount).isGreaterThan(500);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          id IN (#, #)                                    | 1;2
          id IN (#, #)                                    | 1;9007199254740993
          id IN (#, NULL)                                 | -1
          fee BETWEEN # AND #                             | 0;19.90
          state IN (#, #)                                 | new;unknown
          built BETWEEN # AND #                           | 2000;2020
          day BETWEEN # AND #                             | 2020-01-01;2020-01-31 23:59:59
          added BETWEEN # AND #                           | 2020-01-01;2020-01-31 23:59:59.999999
          added BETWEEN # AND NOW()                       | 2020-01-01T00:00:00
          added BETWEEN # AND CONCAT(#, ' 23:59:59')      | 2020-01-01;2020-01-02
          opens BETWEEN # AND #                           | 9:00;17:00
          (# BETWEEN opens AND closes)                    | 09:00:00
          (# BETWEEN opens AND closes)                    | 9:00
          (# IN (opens, closes))                          | 9:00
          (# BETWEEN day AND IFNULL(day, '9999-12-31'))   | 2020-01-02
          NOW() BETWEEN day AND IFNULL(added, #)          | 9999-12-31
          IFNULL(day, '9999-12-31') >= #                  | 2020-01-02
          IFNULL(day, #) >= CURDATE()                     | 9999-12-31
          IFNULL(added, #) > NOW()                        | 9999-12-31
          day >= COALESCE(#, day)                         | 2020-01-02 00:00:00
          day BETWEEN COALESCE(#, day) AND COALESCE(#, day) | 2020-01-01;2020-02-01
          COALESCE(fee, 0) > #                            | 5
          IFNULL(fee, '') = #                             | 19.90
          id = COALESCE(#, id)                            | 1
          COALESCE(#, built) = 2009                       | 2009
          COALESCE(#, day) LIKE '2020%'                   | 2020-03-04
          COALESCE(label, '') <> #                        | x
          """)
  void everydayConditionsAreAccepted(String condition, String strings) throws SQLException {
    createOffers();
    List<Object> constants = List.of((Object[]) strings.split(";"));
    compare("SELECT id FROM offer WHERE " + condition, constants, "");
    compare("UPDATE offer SET id = id WHERE " + condition, constants, "");

    assertThat(differences).isEmpty();
    assertThat(acceptedCount).isEqualTo(4);
  }

  /** The row with id 2 has only NULLs, and no row has id 3. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "day BETWEEN '2020-01-01' AND 5",
        "day IN (5, 'b')",
        "id IN ('2', 'all')",
        "fee = 'all'",
        "built = 2009.5",
        "day >= COALESCE('2020-01-02 10:30:00', day)",
        "'2020-01-02' BETWEEN '0000-00-00' AND added",
        "'2020-01-02' BETWEEN '' AND added",
        "IFNULL(day, 0) < '2021-03-04'",
        "COALESCE(fee, 0) <> ''",
        "COALESCE(fee, label) = '3'",
        "label BETWEEN '5' AND IFNULL(fee, 0)",
        "state BETWEEN 1 AND '2'",
        "'03' IN (id, IFNULL(fee, '9'))",
        "0x35 BETWEEN id AND '5'",
        "id IN (1, '9007199254740993')"
      })
  void writeIsRefusedWhicheverRowsItReads(String condition) {
    createOffers();
    for (int id = 1; id <= 3; id++) {
      assertThat(engine.execute("DELETE FROM offer WHERE id = " + id + " AND " + condition))
          .isEqualTo(REFUSED);
    }
  }

  /** The row with id 2 has only NULLs, and no row has id 3. */
  @ParameterizedTest
  @ValueSource(strings = {"day = '2020-02-30'", "added < '2020-13-01'", "'' >= day"})
  void readWithAnInvalidDateFailsWhicheverRowsItReads(String condition) {
    createOffers();
    for (int id = 1; id <= 3; id++) {
      String sql = "SELECT id FROM offer WHERE id = " + id + " AND " + condition;
      assertThat(engine.execute(sql))
          .isEqualTo(StatementOutcome.ofError(1525))
          .isEqualTo(reference.execute(sql));
    }
  }

  private void createOffers() {
    engine.assertSameOutcomes(
        """
        DROP TABLE IF EXISTS offer
        CREATE TABLE offer (id BIGINT UNSIGNED PRIMARY KEY, fee DECIMAL(12,2), built YEAR, day DATE, added DATETIME, opens TIME, closes TIME, label VARCHAR(9), state ENUM('new', 'paid'))
        INSERT INTO offer VALUES (1, 19.90, 2009, '2020-01-02', '2020-01-02 10:30:00', '09:00:00', '17:00:00', 'x', 'new')
        INSERT INTO offer (id) VALUES (2), (9007199254740992), (9007199254740993)
        """,
        reference);
  }

  private String createTable(String type, List<String> values) {
    List<String> rows = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      String value = values.get(index);
      String next = values.get((index + 1) % values.size());
      for (String pair :
          List.of(value + ", " + next, next + ", " + value, value + ", NULL", "NULL, " + value)) {
        rows.add(
            "(%d, %s, 7, '2020-01-02', '2020-01-02 10:30:00', '7')".formatted(rows.size(), pair));
      }
    }
    rows.add("(99, NULL, NULL, NULL, NULL, NULL, NULL)");
    String insert = "INSERT INTO item VALUES " + String.join(", ", rows);
    String create =
        "CREATE TABLE item (id INT PRIMARY KEY, a %1$s, b %1$s, number INT, day DATE, moment DATETIME, label VARCHAR(40)%2$s)";
    reference.execute("DROP TABLE IF EXISTS item");
    reference.execute(create.formatted(type, ""));
    // MySQL rounds some constants if it uses an index, whereas results here do not depend on one.
    engine.execute(create.formatted(type, ", KEY (a)"));
    engine.assertSameOutcomes(insert, reference);
    return insert;
  }

  private static List<List<Object>> chooseConstants(String template, Random random) {
    List<List<Object>> choices = new ArrayList<>();
    for (Object first : CONSTANTS) {
      if (template.indexOf('#') == template.lastIndexOf('#')) {
        choices.add(List.of(first));
      } else {
        for (Object second : CONSTANTS) {
          if (first.equals(second) || random.nextInt(100) < PAIR_PERCENT) {
            choices.add(List.of(first, second));
          }
        }
      }
    }
    return choices;
  }

  private void compare(String template, List<Object> constants, String insert) throws SQLException {
    if (constants.stream().noneMatch(Temporal.class::isInstance)) {
      compareStatement(insertLiterals(template, constants), null, insert);
    }
    compareStatement(template.replace('#', '?'), constants, insert);
  }

  private void compareStatement(String sql, List<Object> arguments, String insert)
      throws SQLException {
    List<Object> engineArguments =
        arguments == null
            ? null
            : arguments.stream()
                .map(value ->
                    value instanceof LocalTime time ? Duration.ofNanos(time.toNanoOfDay()) : value)
                .toList();
    StatementOutcome actual = engine.execute(sql, engineArguments).sortRows();
    if (actual.equals(REFUSED)) {
      return;
    }
    acceptedCount++;
    boolean changesRows = !sql.startsWith("SELECT") && !sql.contains("WHERE");
    if (changesRows) {
      connection.setAutoCommit(false);
    }
    StatementOutcome expected =
        (arguments != null && hasTimeColumns && TIME_LIST.matcher(sql).find()
                ? reference.execute(insertLiterals(sql.replace('?', '#'), arguments))
                : reference.execute(sql, arguments))
            .sortRows();
    if (changesRows) {
      if (actual.equals(expected)) {
        actual = engine.execute("SELECT a, number, moment, label FROM item ORDER BY id");
        expected = reference.execute("SELECT a, number, moment, label FROM item ORDER BY id");
      }
      connection.rollback();
      connection.setAutoCommit(true);
      engine.execute("DELETE FROM item");
      engine.execute(insert);
    }
    // A write that fails has no effect, so any error is a refusal.
    if (!actual.equals(expected)
        && !(actual.errorNumber() != 0
            && (expected.errorNumber() != 0 || !sql.startsWith("SELECT")))) {
      differences.add(
          "%s with %s gave %s instead of %s".formatted(sql, arguments, actual, expected));
    }
  }

  private static String insertLiterals(String template, List<Object> constants) {
    String text = template;
    for (Object constant : constants) {
      text = text.replaceFirst("#", formatLiteral(constant));
    }
    return text;
  }

  private static String formatLiteral(Object constant) {
    return switch (constant) {
      case String text -> "'" + text + "'";
      case LocalTime time -> "'" + time + "'";
      case Double number -> number + "e0";
      default -> constant.toString();
    };
  }
}
