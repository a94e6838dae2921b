package io.schemalog.acceptance.stream;

import static io.schemalog.acceptance.stream.StreamReads.createOptions;
import static io.schemalog.acceptance.stream.StreamReads.parseJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.LogPosition;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.json.JsonEventWriter;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every column type, at its limits, through every kind of change, in snapshot and stream. */
class StreamTypesTest {
  /** A value as SQL and as JSON (with ' for "), before and after a change to {@code widerType}. */
  private record Case(
      String type, String literal, String json, String widerType, String widerJson) {
    Case(String type, String literal, String json, String widerType) {
      this(type, literal, json, widerType, json);
    }
  }

  private static final String DIGITS = "9".repeat(35) + "." + "0123456789".repeat(3);

  private static final List<Case> CASES =
      List.of(
          new Case("TINYINT", "-128", "-128", "SMALLINT"),
          new Case("TINYINT UNSIGNED", "255", "255", "SMALLINT"),
          new Case("SMALLINT", "-32768", "-32768", "MEDIUMINT"),
          new Case("SMALLINT UNSIGNED", "65535", "65535", "INT"),
          new Case("MEDIUMINT", "-8388608", "-8388608", "INT"),
          new Case("MEDIUMINT UNSIGNED", "16777215", "16777215", "BIGINT UNSIGNED"),
          new Case("INT", "-2147483648", "-2147483648", "VARCHAR(11)", "'-2147483648'"),
          new Case("INT UNSIGNED", "4294967295", "4294967295", "BIGINT"),
          new Case("INT(5) ZEROFILL", "42", "42", "BIGINT"),
          new Case(
              "BIGINT",
              "-9223372036854775808",
              "-9223372036854775808",
              "DECIMAL(20,1)",
              "'-9223372036854775808.0'"),
          new Case(
              "BIGINT UNSIGNED",
              "18446744073709551615",
              "18446744073709551615",
              "DECIMAL(20,0)",
              "'18446744073709551615'"),
          new Case("DECIMAL(6,2)", "-0.90", "'-0.90'", "DECIMAL(30,4)", "'-0.9000'"),
          new Case("DECIMAL(65,30)", "-" + DIGITS, "'-" + DIGITS + "'", "VARCHAR(70)"),
          new Case("FLOAT", "16777215", "1.6777215E7", "DOUBLE"),
          new Case("DOUBLE", "1.7976931348623157E308", "1.7976931348623157E308", "DOUBLE"),
          new Case("DOUBLE", "0.1", "0.1", "DOUBLE"),
          new Case("BIT(1)", "1", "1", "BIT(9)"),
          new Case("BIT(64)", "18446744073709551615", "18446744073709551615", "BIGINT UNSIGNED"),
          new Case("CHAR(3)", "'é😀'", "'é😀'", "VARCHAR(5)"),
          new Case("VARCHAR(20)", "'a\"b\\\\c\\n\\0 '", "'a\\'b\\\\c\\n\\u0000 '", "TEXT"),
          new Case(
              "VARCHAR(5) CHARACTER SET latin1", "'ñ'", "'ñ'", "VARCHAR(5) CHARACTER SET utf8mb4"),
          new Case("TINYTEXT", "''", "''", "TEXT"),
          new Case("TEXT", "'null'", "'null'", "MEDIUMTEXT"),
          new Case(
              "MEDIUMTEXT",
              "'" + "x".repeat(200_000) + "'",
              "'" + "x".repeat(200_000) + "'",
              "LONGTEXT"),
          new Case("LONGTEXT", "'007'", "'007'", "LONGBLOB", "'MDA3'"),
          new Case("BINARY(3)", "x'ff'", "'/wAA'", "VARBINARY(8)"),
          new Case("VARBINARY(4)", "x'00ff80'", "'AP+A'", "BLOB"),
          new Case("TINYBLOB", "x''", "''", "BLOB"),
          new Case("BLOB", "x'c328'", "'wyg='", "MEDIUMBLOB"),
          new Case("MEDIUMBLOB", "x'0a'", "'Cg=='", "LONGBLOB"),
          new Case("LONGBLOB", "x'22'", "'Ig=='", "LONGBLOB"),
          new Case("DATE", "'1000-01-01'", "'1000-01-01'", "DATETIME", "'1000-01-01T00:00:00'"),
          new Case("TIME", "'-838:59:59'", "'-838:59:59'", "TIME(3)", "'-838:59:59.000'"),
          new Case("TIME(6)", "'00:00:00.000001'", "'00:00:00.000001'", "TIME(6)"),
          new Case(
              "DATETIME(3)",
              "'1969-12-31 23:59:59.999'",
              "'1969-12-31T23:59:59.999'",
              "DATETIME(6)",
              "'1969-12-31T23:59:59.999000'"),
          new Case(
              "DATETIME(6)",
              "'9999-12-31 23:59:59.999999'",
              "'9999-12-31T23:59:59.999999'",
              "DATETIME(6)"),
          new Case(
              "TIMESTAMP",
              "'2038-01-19 03:14:07'",
              "'2038-01-19T03:14:07Z'",
              "DATETIME",
              "'2038-01-19T03:14:07'"),
          new Case("YEAR", "2155", "2155", "SMALLINT"),
          new Case("ENUM('b','a')", "'a'", "'a'", "ENUM('a','c','b')"),
          new Case("SET('x','y','z')", "'z,x'", "'x,z'", "SET('z','w','y','x')", "'z,x'"),
          new Case("JSON", "'[1, \"é\", null]'", "'[1, \\'é\\', null]'", "LONGTEXT"));

  private TestCluster cluster;
  private String table = "every";
  private String prefix = "c";
  private boolean widened;
  private int updateCount;

  @Test
  void valuesSurviveEveryChange() throws Exception {
    try (TestCluster started = TestCluster.start(1, 1)) {
      cluster = started;
      // Row 1 is never rewritten, so it is converted through every step. Row 2 is updated after
      // each.
      cluster.execute(
          "orders",
          "CREATE TABLE every (id INT PRIMARY KEY, spare INT, n INT, "
              + joinColumns("c%1$d %2$s")
              + ")",
          "INSERT INTO every VALUES (1, 0, 0, "
              + joinColumns("%3$s")
              + "), (2, 0, 0, "
              + joinColumns("%3$s")
              + ")",
          "INSERT INTO every (id) VALUES (3)");
      checkAfter("ALTER TABLE every ADD added INT NOT NULL DEFAULT 7 FIRST");
      checkAfter("ALTER TABLE every DROP spare");
      checkAfter("ALTER TABLE every " + joinColumns("MODIFY c%1$d %2$s FIRST"));
      checkAfter(
          "ALTER TABLE every ADD INDEX by_c0 (c0), ALTER c0 SET DEFAULT 5, ALTER added SET DEFAULT 8");
      prefix = "d";
      checkAfter("ALTER TABLE every " + joinColumns("RENAME COLUMN c%1$d TO d%1$d"));
      table = "renamed";
      checkAfter("RENAME TABLE every TO renamed");
      widened = true;
      checkAfter("ALTER TABLE renamed " + joinColumns("MODIFY d%1$d %4$s"));
      checkAfter("ALTER TABLE renamed DROP INDEX by_c0");

      List<JsonNode> inserts =
          readJson(createOptions("every")).stream()
              .filter(event -> event.path("op").asText().equals("c"))
              .toList();
      assertThat(inserts).hasSize(3);
      checkImage(inserts.getFirst().get("after"), "c", Case::json);
      checkImage(inserts.getLast().get("after"), "c", _ -> "null");
    }
  }

  private void checkAfter(String ddl) throws Exception {
    cluster.execute("orders", ddl);
    Function<Case, String> expected = widened ? Case::widerJson : Case::json;
    List<JsonNode> snapshot =
        readJson(createOptions(table).from(StartPoint.SNAPSHOT)).stream()
            .filter(event -> event.has("op"))
            .toList();
    assertThat(snapshot).as(ddl).hasSize(3);
    checkImage(snapshot.get(0).get("after"), prefix, expected);
    checkImage(snapshot.get(2).get("after"), prefix, _ -> "null");
    assertThat(snapshot.get(0).at("/after/added").asInt()).isEqualTo(7);

    cluster.execute("orders", "UPDATE " + table + " SET n = " + ++updateCount + " WHERE id = 2");
    LogPosition position = LogPosition.parse(snapshot.get(0).at("/source/position").asText());
    List<JsonNode> updates = readJson(createOptions(table).fromPositions(List.of(position)));
    assertThat(updates).hasSize(1);
    assertThat(updates.getFirst().get("before")).isEqualTo(snapshot.get(1).get("after"));
    checkImage(updates.getFirst().get("after"), prefix, expected);
  }

  private static void checkImage(JsonNode image, String prefix, Function<Case, String> expected) {
    for (int index = 0; index < CASES.size(); index++) {
      assertThat(image.get(prefix + index))
          .as(CASES.get(index).type())
          .isEqualTo(parseJson(expected.apply(CASES.get(index)).replace('\'', '"')));
    }
  }

  private List<JsonNode> readJson(ReaderOptions options) throws Exception {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new JsonEventWriter(output).write(StreamReads.readAll(cluster, options));
    return StreamReads.parseJsonLines(output.toString(UTF_8));
  }

  /** Formats each case's index, type, literal and wider type, and joins the results. */
  private static String joinColumns(String format) {
    return IntStream.range(0, CASES.size())
        .mapToObj(index ->
            String.format(
                format,
                index,
                CASES.get(index).type(),
                CASES.get(index).literal(),
                CASES.get(index).widerType()))
        .collect(Collectors.joining(", "));
  }
}
