package io.schemalog.acceptance.ddl;

import java.util.List;
import java.util.Locale;
import java.util.Random;

/** Random column definitions and values. Most are valid, and most values survive a conversion. */
final class RandomColumns {
  private static final List<String> TYPES =
      splitAlternatives(
          """
          INT|INT|BIGINT|INT UNSIGNED|TINYINT|TINYINT(1)|BOOL|SMALLINT(5) UNSIGNED|MEDIUMINT
          BIGINT UNSIGNED|INT(4) ZEROFILL|DECIMAL|DECIMAL(8,2)|NUMERIC(4,1)|DECIMAL(20,6) UNSIGNED
          FLOAT|DOUBLE|FLOAT(30)|DOUBLE(8,2)|BIT|BIT(12)|CHAR|CHAR(12)|VARCHAR(4)|VARCHAR(30)
          VARCHAR(30)|VARCHAR(700)|VARCHAR(9000)|VARCHAR(30) CHARACTER SET latin1
          VARCHAR(30) COLLATE utf8mb4_general_ci|CHAR(30) CHARSET ascii|TINYTEXT|TEXT|TEXT(70)
          MEDIUMTEXT|BINARY(6)|VARBINARY(30)|BLOB|TINYBLOB|DATE|TIME|TIME(3)|DATETIME|DATETIME(6)
          TIMESTAMP|TIMESTAMP(2)|YEAR|ENUM('x','y','z')|ENUM('z','y','x','7')|ENUM('x','y')
          SET('x','y','z')|SET('y','x')|JSON\
          """);
  private static final List<String> INVALID_TYPES =
      splitAlternatives(
          """
          VARCHAR|CHAR(256)|VARCHAR(20000)|DECIMAL(66,2)|DECIMAL(3,5)|DECIMAL(40,31)|BIT(65)|BIT(0)
          DATETIME(7)|YEAR(2)|ENUM('x','x')|SET('a,b')|INT(256)|FLOAT(54)|STRING|DOUBLE(5)
          CHAR(3) CHARSET latin1 COLLATE ascii_bin|CHAR(3) CHARSET none|INT CHARSET latin1\
          """);
  private static final List<String> INTEGERS = splitAlternatives("0|1|2|7|42|120|-3|300|70000");
  private static final List<String> FRACTIONS = splitAlternatives("0|1|2.5|19.99|-0.25|7.126|'3'");
  private static final List<String> STRINGS =
      splitAlternatives("''|'x'|'y'|'7'|'42'|'1.5'|'x '|'né'|'it''s'|'2020-02-03'|'x,y'");
  private static final List<String> DATES =
      splitAlternatives("'2020-02-03'|'1999-12-31 23:59:59'|'2024-02-29 10:11:12.345678'");
  private static final List<String> TIMES =
      splitAlternatives("'10:11:12'|'00:00:07.25'|'-01:00:00'");
  private static final List<String> LABELS = splitAlternatives("'x'|'y'|'y'|'z'");
  private static final List<String> DOCUMENTS =
      splitAlternatives("'7'|'[1,2]'|'{\"b\":1,\"a\":null}'");

  private final Random random;
  private final boolean usesClock;

  /** Rows can be compared only if no column takes its value from the clock. */
  RandomColumns(Random random, boolean usesClock) {
    this.random = random;
    this.usesClock = usesClock;
  }

  String generateDefinition() {
    String type = pickElement(hasChance(3) ? INVALID_TYPES : TYPES);
    StringBuilder text = new StringBuilder(type);
    text.append(hasChance(30) ? " NOT NULL" : hasChance(10) ? " NULL" : "");
    boolean takesDefault = !type.matches(".*(TEXT|BLOB|JSON).*") || hasChance(10);
    if (usesClock && hasChance(type.matches("(DATETIME|TIMESTAMP).*") ? 50 : 1)) {
      String now = "NOW(" + (hasChance(80) ? type.replaceAll("\\D", "") : "") + ")";
      text.append(hasChance(70) ? " DEFAULT " + now : "");
      text.append(hasChance(50) ? " ON UPDATE " + now : "");
    } else if (takesDefault && hasChance(40)) {
      text.append(" DEFAULT ").append(generateValue(type));
    }
    text.append(hasChance(4) ? " UNIQUE" : "");
    return text.append(hasChance(5) ? " COMMENT 'it''s a \\\\ comment'" : "").toString();
  }

  String generateValue(String type) {
    if (hasChance(8)) {
      return "NULL";
    }
    String name = type.toUpperCase(Locale.ROOT).replaceFirst("[ (].*", "");
    return pickElement(
        switch (hasChance(4) ? "CHAR" : name) {
          case "INT", "BIGINT", "MEDIUMINT" -> INTEGERS;
          case "TINYINT", "SMALLINT", "BOOL", "YEAR" -> INTEGERS.subList(0, 5);
          case "BIT" -> INTEGERS.subList(0, 2);
          case "DECIMAL", "NUMERIC", "FLOAT", "DOUBLE" -> FRACTIONS;
          case "DATE", "DATETIME", "TIMESTAMP" -> DATES;
          case "TIME" -> TIMES;
          case "ENUM", "SET" -> LABELS;
          case "JSON" -> DOCUMENTS;
          default -> STRINGS;
        });
  }

  boolean hasChance(int percent) {
    return random.nextInt(100) < percent;
  }

  <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  static List<String> splitAlternatives(String text) {
    return List.of(text.split("[|\n]"));
  }
}
