package io.schemalog.binlog.translate;

import io.schemalog.catalog.Column;
import java.math.BigInteger;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;

/** Seeded column types and literals, with the extremes of each type. */
record RandomValues(Random random) {
  static final List<String> CHARSETS =
      List.of(
          ("armscii8 ascii big5 binary cp1250 cp1251 cp1256 cp1257 cp850 cp852 cp866 cp932 dec8 eucjpms euckr"
                  + " gb18030 gb2312 gbk geostd8 greek hebrew hp8 keybcs2 koi8r koi8u latin1 latin2 latin5 latin7"
                  + " macce macroman sjis swe7 tis620 ucs2 ujis utf16 utf16le utf32 utf8mb3 utf8mb4")
              .split(" "));

  record Type(String sql, String... defaults) {}

  @SafeVarargs
  final <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  String createCharset() {
    return "CHARACTER SET "
        + pick(pick(CHARSETS), "latin1", "utf8mb4", "utf8mb4 COLLATE utf8mb4_bin", "utf8");
  }

  Type pickType() {
    String sign = pick("", "", " UNSIGNED", " ZEROFILL");
    String charset = pick("", "", " " + createCharset(), " BINARY");
    String fraction = "(" + random.nextInt(7) + ")";
    int precision = 1 + random.nextInt(65);
    return switch (random.nextInt(17)) {
      case 0, 1 ->
          new Type(
              pick("TINYINT", "SMALLINT", "MEDIUMINT", "INT", "INT(5)", "BIGINT") + sign,
              "7",
              "'3'",
              "(1 + 2)");
      case 2 ->
          new Type(
              "DECIMAL(%d,%d)%s"
                  .formatted(precision, random.nextInt(Math.min(precision, 30) + 1), sign),
              "0",
              "0.5");
      case 3 ->
          new Type(pick("FLOAT", "DOUBLE", "REAL", "FLOAT(7,2)", "FLOAT(30)") + sign, "1.5", "1e2");
      case 4 -> new Type("BIT(" + (1 + random.nextInt(64)) + ")", "b'1'", "0");
      case 5, 6 ->
          new Type(
              pick("CHAR(9)", "CHAR(255)", "VARCHAR(30)", "VARCHAR(300)", "VARCHAR(20000)")
                  + charset,
              "'a\\\\b'",
              "''",
              "\"q\"",
              "'é'",
              "12");
      case 7 ->
          new Type(
              pick("TINYTEXT", "TEXT", "MEDIUMTEXT", "LONGTEXT") + charset, "('x')", "''", "NULL");
      case 8 -> new Type(pick("BINARY(6)", "VARBINARY(300)"), "'ab'", "0xFF41");
      case 9 -> new Type(pick("TINYBLOB", "BLOB", "MEDIUMBLOB", "LONGBLOB"), "");
      case 10 -> new Type("DATE", "'2020-02-29'", "'0000-00-00'", "'2020-00-15'", "0");
      case 11 -> new Type(pick("TIME" + fraction, "YEAR"), "0", "'12'");
      case 12, 13 ->
          new Type(
              pick("DATETIME", "TIMESTAMP") + fraction,
              "'2021-03-04 05:06:07'",
              "0",
              "CURRENT_TIMESTAMP" + fraction,
              "NOW" + fraction + " ON UPDATE NOW" + fraction);
      case 14 ->
          new Type(
              pick("ENUM", "SET")
                  + pick("('a','b','c')", "('b','é','a','it''s')", "('A','b ')")
                  + charset,
              "'a'",
              "'b'");
      case 15 -> new Type("JSON", "('{}')", "(JSON_ARRAY())");
      default -> new Type(pick("GEOMETRY", "POINT", "POINT SRID 0", "BOOL"), "");
    };
  }

  String createValue(Column column) {
    if (column.name().equals("id") || column.name().equals("n")) {
      return Integer.toString(random.nextInt(20));
    }
    if (random.nextInt(10) == 0) {
      return "NULL";
    }
    String digits = pick("", "-") + new BigInteger(random.nextInt(pick(8, 66, 200)), random);
    return switch (column.type().family()) {
      case INTEGER, BIT -> digits;
      case DECIMAL -> digits + "." + new BigInteger(random.nextInt(100), random);
      case FLOAT, DOUBLE -> pick(digits, "0.1", "-1.2345678912e-30", "3.4e38");
      case YEAR -> pick("0", "1901", "2155", "2024");
      case STRING ->
          pick(
              "'12'",
              "'plain  '",
              "'tab\t\t'",
              "''",
              "'Žluťoučký € ß Ж α א 漢字 ｶﾅ 한 😀 ~'",
              "REPEAT('é', 280)");
      case BYTES ->
          column.type().labels().isEmpty()
              ? "x'" + createHex() + pick("", "0000", "2020") + "'"
              : "POINT(1.5, " + random.nextInt(9) + ")";
      case DATE, DATETIME ->
          pick(
              "'0000-00-00'",
              "'2020-00-15 01:02:03.5'",
              "'2021-02-31'",
              "'0001-01-01 00:00:00.000001'",
              "'1582-10-10'",
              "'1969-12-31 23:59:59.25'",
              "'2024-02-29 12:34:56.654321'",
              "'2038-01-18 03:14:07'",
              "'9999-12-31 23:59:59.4'");
      case TIME ->
          pick(
              "'-838:59:59'",
              "'838:59:59'",
              "'-00:00:00.01'",
              "'-12:34:56.789012'",
              "'01:02:03.000004'",
              "0");
      case ENUM, SET -> Integer.toString(random.nextInt(8));
      case JSON -> createJson(2);
    };
  }

  String createJsonUpdate(String column) {
    return pick(
            "JSON_SET(%s, '$.list[1]', 5, '$.b', 'x', '$.\"a key\"', 1)",
            "JSON_REPLACE(%s, '$.long', 'short', '$[0]', true)",
            "JSON_REMOVE(%s, '$.list[0]', '$.b', '$[last]')",
            "JSON_SET(JSON_REMOVE(%s, '$.long', '$.list[0]'), '$.aa', 2, '$.list[7]', 3)")
        .formatted(column);
  }

  private String createJson(int depth) {
    if (depth > 0 && random.nextInt(3) > 0) {
      return random.nextBoolean()
          ? "JSON_ARRAY(%s, %s, %s)".formatted(createJson(depth - 1), createJson(0), createJson(0))
          : "JSON_OBJECT('long', REPEAT('z', %d), 'b', %s, 'a key', %s, 'list', JSON_ARRAY(1, 70000))"
              .formatted(pick(200, 200, 70_000), createJson(depth - 1), createJson(0));
    }
    return pick(
        "JSON_EXTRACT('[null, true, false, -1, 40000, -3000000000, 18446744073709551615, 1.0, 1e20, 1e-7, 0.1]', '$')",
        "JSON_QUOTE(CONCAT('é\"/😀', CHAR(1, 9, 10, 31, 92, 127 USING utf8mb4)))",
        "CAST(-12.3400 AS JSON)",
        "CAST(CAST(4000000000 AS UNSIGNED) AS JSON)",
        "CAST(DATE '2020-01-02' AS JSON)",
        "CAST(TIME '-100:02:03.4' AS JSON)",
        "CAST(TIMESTAMP '2020-01-02 03:04:05.06' AS JSON)",
        "CAST(x'%s' AS JSON)".formatted(createHex().repeat(12)),
        "JSON_OBJECT()");
  }

  private String createHex() {
    byte[] bytes = new byte[random.nextInt(7)];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
