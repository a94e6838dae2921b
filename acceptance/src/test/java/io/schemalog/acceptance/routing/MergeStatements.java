package io.schemalog.acceptance.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates the rows and queries of {@link MergeDifferentialTest}. */
final class MergeStatements {
  /** Each column's definition, and then the values of its rows, apart from NULL. */
  private static final List<List<String>> COLUMNS =
      """
      n INT | -7 | 0 | 1 | 2 | 3 | 1000 | 2147483647
      u BIGINT UNSIGNED | 0 | 5 | 9223372036854775808 | 18446744073709551615
      d DECIMAL(10,4) | -1.5 | 0 | 0.3333 | 2.25 | 10 | 999999.9999
      d5 DECIMAL(12,5) | 1 | 0.00002 | 7.77777
      r DOUBLE | -0.25 | 0 | 1.5 | 1e9 | 1024
      f FLOAT | 0.5 | 1048576.25 | 1048576.5 | -3
      ci VARCHAR(9) | 'Pear' | 'pear' | 'péar' | 'pear ' | 'apple' | '' | 'Zoo' | 'ß' | 'ss' | '😀'
      pad VARCHAR(9) COLLATE utf8mb4_unicode_ci | 'a' | 'A ' | 'a\\t' | 'a b' | '' | ' ' | 'ß' | 'ss' | 'Ä'
      bin VARCHAR(9) COLLATE utf8mb4_bin | 'Pear' | 'pear' | 'pear ' | 'pear\\n' | 'é' | '😀' | 'ｚ'
      de VARCHAR(3) COLLATE latin1_german2_ci | 'ää' | 'ae' | 'ä' | 'af' | 'ßßß' | 'ß' | 'ss' | 'z'
      tx TEXT COLLATE utf8mb4_0900_as_cs | 'a' | 'A' | 'á' | 'b' | 'a"\\\\'
      vb VARBINARY(4) | X'00' | X'0000' | X'7F' | X'80' | X'FF01' | ''
      e ENUM('small','large','medium') | 'small' | 'large' | 'medium'
      st SET('z','a') | '' | 'z' | 'a' | 'z,a'
      bt BIT(10) | 0 | 1 | 256 | 1023
      dt DATE | '2024-02-29' | '1000-01-01' | '2025-12-31' | '2025-01-05'
      dm DATETIME(3) | '2024-02-29 00:00:00' | '2024-02-29 00:00:00.001' | '2025-06-01 23:59:59.5'
      ts TIMESTAMP NULL | '2001-01-01 00:00:00' | '2030-05-06 07:08:09' | '2024-10-27 01:30:00'
      tm TIME(2) | '-838:59:59' | '-00:00:01.5' | '00:00:00' | '09:00:00' | '100:00:00.25'
      y YEAR | 1901 | 2000 | 2155\
      """
          .lines()
          .map(line -> List.of(line.split(" \\| ")))
          .toList();

  private static final List<String> NUMBERS = List.of("a.n", "a.d", "a.d5", "a.r", "a.u", "a.id");
  private static final int SELLER_COUNT = 7;

  private static final List<String> EXPRESSIONS =
      List.of(
          "a.n % 3",
          "a.n / 7",
          "-a.d",
          "a.d * a.d5",
          "a.n IS NULL",
          "YEAR(a.dt)",
          "DATE(a.dm)",
          "a.dt + INTERVAL 1 MONTH",
          "UPPER(a.ci)",
          "CONCAT(a.pad, ' ')",
          "LEFT(a.de, 1)",
          "a.ci COLLATE utf8mb4_0900_bin",
          "COALESCE(a.bin, 'none')",
          "IF(a.n > 1, 'many', 'Few')",
          "CASE WHEN a.n < 2 THEN a.d ELSE a.n END",
          "CAST(a.ci AS BINARY)",
          "CONCAT(a.e)",
          "a.seller_id");

  private static final List<String> SOURCES =
      List.of(
          "a",
          "a",
          "a",
          "a",
          "a JOIN b ON b.seller_id = a.seller_id AND b.n = a.n",
          "a LEFT JOIN b ON b.seller_id = a.seller_id AND b.id = a.id + 1",
          "b RIGHT JOIN a ON b.seller_id = a.seller_id AND b.n < 0",
          "a JOIN b USING (seller_id, e)",
          "a JOIN currency c ON c.n = a.n",
          "a LEFT JOIN currency c ON c.id = a.n",
          "(SELECT * FROM a WHERE id % 3 > 0) a",
          "b LEFT JOIN a ON a.seller_id = b.seller_id AND a.n = b.n",
          "a JOIN (SELECT seller_id, MAX(id) id FROM b GROUP BY seller_id) b USING (seller_id)",
          // No shard can compute its own rows of the rest.
          "a JOIN b ON b.n = a.n",
          "currency c LEFT JOIN a ON c.n = a.n",
          "a LEFT JOIN b ON b.seller_id = a.seller_id OR b.id = 1",
          "(SELECT * FROM a ORDER BY id LIMIT 9) a");

  private static final List<String> CONDITIONS =
      List.of(
          "a.id % 2 = 0",
          "a.id < 0",
          "a.id = 5",
          "a.n > 0",
          "a.ci <> 'pear'",
          "a.seller_id IN (1, 2, 4)",
          "a.seller_id BETWEEN 2 AND 3",
          "a.seller_id IN (SELECT seller_id FROM b WHERE n = 1)",
          "a.seller_id NOT IN (SELECT seller_id FROM b WHERE id < 3)",
          "EXISTS (SELECT 1 FROM b x WHERE x.seller_id = a.seller_id AND x.n = a.n)",
          "a.id > (SELECT AVG(id) FROM b x WHERE x.seller_id = a.seller_id)",
          "a.n IN (SELECT n FROM currency)",
          "a.n IN (SELECT n FROM b WHERE id = 2)",
          "a.id > (SELECT AVG(id) FROM b)");

  private final SplittableRandom random;

  MergeStatements(long seed) {
    this.random = new SplittableRandom(seed);
  }

  static String formatTable(String name) {
    return "CREATE TABLE %s (id INT PRIMARY KEY, seller_id INT NOT NULL, %s)"
        .formatted(name, COLUMNS.stream().map(List::getFirst).collect(Collectors.joining(", ")));
  }

  /** Returns a seller, of which the lower ones have more rows. */
  int generateSeller() {
    return random.ints(2, 0, SELLER_COUNT).min().orElseThrow();
  }

  String generateInsert(String table, int id, int seller) {
    return "INSERT INTO %s VALUES (%d, %d, %s)"
        .formatted(
            table,
            id,
            seller,
            COLUMNS.stream()
                .map(column ->
                    random.nextInt(8) == 0 ? "NULL" : choose(column.subList(1, column.size())))
                .collect(Collectors.joining(", ")));
  }

  /** Returns a query whose {@code ORDER BY}, if it has one, leaves only equal rows unordered. */
  String generateQuery() {
    List<String> items = new ArrayList<>();
    List<String> order = new ArrayList<>();
    String from =
        " FROM " + choose(SOURCES) + (random.nextBoolean() ? "" : " WHERE " + choose(CONDITIONS));
    int form = random.nextInt(5);
    List<String> keys =
        IntStream.rangeClosed(0, random.nextInt(2)).mapToObj(_ -> generateValue()).toList();
    if (form <= 1) {
      items.addAll(keys);
      if (form == 0) {
        order.add(generateValue());
        items.add("a.id");
      }
    } else {
      if (form > 2) {
        items.addAll(keys);
        from += " GROUP BY " + String.join(", ", nameItems(items));
      }
      int aggregateIndex = items.size();
      IntStream.rangeClosed(0, random.nextInt(3)).forEach(_ -> items.add(generateAggregateValue()));
      if (random.nextInt(3) == 0) {
        from +=
            " HAVING "
                + choose(
                    List.of(
                        "COUNT(*) > 2",
                        "c" + aggregateIndex + " IS NOT NULL",
                        "MAX(a.n) > 1 OR MIN(a.ci) = 'PEAR'"));
      }
      if (random.nextInt(3) == 0) {
        order.add(
            random.nextBoolean() || items.get(aggregateIndex).startsWith("CONCAT")
                ? generateTotal() + " % 5"
                : "c" + aggregateIndex);
      }
    }
    String select =
        IntStream.range(0, items.size())
            .mapToObj(index -> items.get(index) + " AS c" + index)
            .collect(Collectors.joining(", ", form == 1 ? "SELECT DISTINCT " : "SELECT ", ""));
    // MySQL 8.4.2 itself loses rows of a DISTINCT that is ordered by a COLLATE.
    if (random.nextInt(4) == 0 || (form == 1 && select.contains("COLLATE"))) {
      return select + from;
    }
    order.addAll(nameItems(form <= 2 ? items : keys));
    order.replaceAll(key -> key + (random.nextInt(3) == 0 ? " DESC" : ""));
    return select
        + from
        + " ORDER BY "
        + String.join(", ", order)
        + choose(
            List.of("", " LIMIT 99", " LIMIT 3", " LIMIT 2, 4", " LIMIT 1 OFFSET 1", " LIMIT 0"));
  }

  /** Refers to each item by its text, its alias or its position. */
  private List<String> nameItems(List<String> items) {
    return IntStream.range(0, items.size())
        .mapToObj(index -> choose(List.of(items.get(index), "c" + index, "" + (index + 1))))
        .toList();
  }

  private String generateValue() {
    return random.nextInt(3) == 0 ? choose(EXPRESSIONS) : generateColumn();
  }

  private String generateColumn() {
    return "a." + choose(COLUMNS).getFirst().replaceFirst(" .*", "");
  }

  private String generateAggregateValue() {
    if (random.nextInt(3) > 0) {
      return random.nextInt(3) == 0 ? generateExtremum() : generateNumericAggregate();
    }
    return switch (random.nextInt(8)) {
      // MySQL's plan decides the hidden digits of an average, and the text of a FLOAT.
      case 0 -> generateTotal() + " / " + generateTotal();
      case 1 -> generateTotal() + " * 1000 + COUNT(*)";
      case 2 -> "ROUND(" + generateNumericAggregate() + ", 2)";
      case 3 -> "COALESCE(" + generateNumericAggregate() + ", 0)";
      case 4 -> "CONCAT(" + generateExtremum().replace("a.f", "a.r") + ", ':', COUNT(*))";
      case 5 -> "TIMESTAMPDIFF(DAY, MIN(a.dt), MAX(a.dm))";
      case 6 -> "IF(COUNT(*) > 3, " + generateExtremum() + ", NULL)";
      default -> generateNumericAggregate() + " BETWEEN 1 AND 20";
    };
  }

  private String generateTotal() {
    return generateNumericAggregate().replaceAll("AVG|BIT_AND", "SUM");
  }

  private String generateExtremum() {
    return choose(List.of("MIN(", "MAX(")) + generateValue() + ")";
  }

  private String generateNumericAggregate() {
    return switch (random.nextInt(8)) {
      case 0 -> "COUNT(*)";
      case 1 -> "COUNT(" + generateValue() + ")";
      case 2 -> "COUNT(DISTINCT " + generateValue() + choose(List.of("", ", a.n")) + ")";
      case 3 -> choose(List.of("BIT_AND", "BIT_OR", "BIT_XOR")) + "(a.id)";
      case 4 -> choose(List.of("SUM", "AVG")) + "(DISTINCT " + choose(NUMBERS) + ")";
      case 5 -> choose(List.of("SUM(a.n > 1)", "SUM(a.d * a.n)", "AVG(a.f)", "SUM(a.n / 8)"));
      default -> choose(List.of("SUM(", "AVG(")) + choose(NUMBERS) + ")";
    };
  }

  private <T> T choose(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
