package io.schemalog.acceptance.query;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A column of the differential test's table.
 *
 * @param values values that fit, including the type's extremes
 * @param edgeValues values that are converted or refused when stored, but can be compared
 */
record SampleColumn(
    String name, String type, Group group, List<Object> values, List<Object> edgeValues) {
  /** Columns of one group can be compared with each other. */
  enum Group {
    SMALL_NUMBER,
    LARGE_NUMBER,
    APPROXIMATE,
    TEXT,
    BYTES,
    DATE,
    OTHER
  }

  static final List<SampleColumn> ALL =
      List.of(
          create("tenant", "INT NOT NULL", Group.SMALL_NUMBER, 1L, 2L, 3L, 4L, -5L),
          create(
                  "id",
                  "BIGINT NOT NULL",
                  Group.SMALL_NUMBER,
                  0L,
                  1L,
                  2L,
                  3L,
                  4L,
                  5L,
                  6L,
                  7L,
                  300L,
                  -2L)
              .withEdges("3", "4.0", toDecimal("2.5"), 5e0),
          create(
                  "code",
                  "VARCHAR(4)",
                  Group.TEXT,
                  "",
                  "a",
                  "A",
                  "a ",
                  "ab",
                  "abc",
                  "é",
                  "😀",
                  "\uFFEE",
                  "'\\%")
              .withEdges("abcde", "ab    "),
          create(
                  "tiny",
                  "TINYINT NOT NULL DEFAULT 7",
                  Group.SMALL_NUMBER,
                  -128L,
                  -1L,
                  0L,
                  1L,
                  3L,
                  127L)
              .withEdges(128L, toDecimal("2.5"), "3", 2.5),
          create("quantity", "INT", Group.SMALL_NUMBER, -70_000L, -3L, 0L, 1L, 2L, 10L, 65_536L)
              .withEdges(3_000_000_000L, toDecimal("-0.5"), " 10", "1e1"),
          create("stock", "INT UNSIGNED", Group.LARGE_NUMBER, 0L, 1L, 5L, 4_000_000_000L)
              .withEdges(-1L),
          create("big", "BIGINT", Group.LARGE_NUMBER, Long.MIN_VALUE, -1L, 0L, 9L, Long.MAX_VALUE)
              .withEdges(toDecimal("9223372036854775808")),
          create(
                  "huge",
                  "BIGINT UNSIGNED",
                  Group.LARGE_NUMBER,
                  0L,
                  2L,
                  Long.MAX_VALUE,
                  toDecimal("18446744073709551615"))
              .withEdges(toDecimal("-1.0"), toDecimal("18446744073709551616")),
          create(
                  "price",
                  "DECIMAL(8,2)",
                  Group.SMALL_NUMBER,
                  toDecimal("-0.01"),
                  0L,
                  toDecimal("1.50"),
                  toDecimal("19.90"),
                  toDecimal("9999.99"))
              .withEdges(toDecimal("1.505"), "19.9", 1_000_000L, 1.5),
          create("ratio", "DOUBLE", Group.APPROXIMATE, -2.25, 0.0, 0.5, 3L, 1024.125)
              .withEdges("0.5"),
          create("weight", "FLOAT", Group.APPROXIMATE, -1.5, 0L, 0.25, 96L),
          create("fixed", "CHAR(3) NOT NULL DEFAULT 'x'", Group.TEXT, "", "a", "ab", "B")
              .withEdges("a ", "abcd"),
          create(
              "note",
              "TEXT",
              Group.TEXT,
              "",
              "a",
              "abc",
              "abd",
              "ab",
              "a_c",
              "line\nbreak \"quoted\""),
          create(
                  "digest",
                  "VARBINARY(3)",
                  Group.BYTES,
                  new byte[0],
                  new byte[] {0},
                  new byte[] {0, -1},
                  new byte[] {97},
                  new byte[] {-1})
              .withEdges("a", new byte[] {1, 2, 3, 4}),
          create("day", "DATE", Group.DATE, LocalDate.of(1999, 12, 31), "2024-02-29", "2024-03-01")
              .withEdges("2024-02-29 10:00:00", "2024-03-01 00:00:00"),
          create(
                  "moment",
                  "DATETIME(3)",
                  Group.DATE,
                  "2024-02-29 10:00:00",
                  "2024-02-29 10:00:00.125",
                  LocalDateTime.of(2024, 3, 1, 0, 0))
              .withEdges("2024-02-29", "2024-02-29 10:00:00.1254"),
          create(
              "stamp", "TIMESTAMP NULL", Group.DATE, "2024-02-29 10:00:00", "2038-01-19 03:14:07"),
          create("span", "TIME", Group.OTHER, "-01:00:00", "00:00:00", "10:30:00", "800:00:01"),
          create("season", "YEAR", Group.OTHER, 1901L, 2024L, "2155").withEdges(2156L),
          create("state", "ENUM('new','paid','done') NOT NULL", Group.OTHER, "new", "paid", "done")
              .withEdges(2L, "lost", "NEW"),
          create("tags", "SET('z','a','m')", Group.OTHER, "", "z", "a", "z,m")
              .withEdges("m,z", 3L, "q"),
          create("flags", "BIT(9)", Group.OTHER, 0L, 1L, 256L).withEdges(512L));

  /** The first key column is {@code tenant}, so a write that fixes it stays on one shard. */
  static final String CREATE_TABLE =
      ALL.stream()
          .map(column -> column.name() + " " + column.type())
          .collect(
              Collectors.joining(
                  ", ",
                  "CREATE TABLE item (",
                  ", PRIMARY KEY (tenant, id), UNIQUE KEY (tenant, code))"));

  static final String ADD_INDEXES =
      Stream.of(
              "quantity, price",
              "note(2)",
              "day",
              "moment",
              "state",
              "huge",
              "digest",
              "price",
              "fixed",
              "ratio",
              "span")
          .collect(Collectors.joining("), ADD KEY (", "ALTER TABLE item ADD KEY (", ")"));

  private static SampleColumn create(String name, String type, Group group, Object... values) {
    return new SampleColumn(name, type, group, List.of(values), List.of());
  }

  private static BigDecimal toDecimal(String digits) {
    return new BigDecimal(digits);
  }

  private SampleColumn withEdges(Object... edges) {
    return new SampleColumn(name, type, group, values, List.of(edges));
  }
}
