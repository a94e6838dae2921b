package io.schemalog.acceptance.query;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates queries on {@link SampleColumn#CREATE_TABLE} whose outcome SQL defines. Expressions
 * that can fail appear only where the rows they are evaluated for do not depend on the optimizer.
 */
final class RandomQueries {
  /** One statement, as text and with its literals as the arguments of a prepared statement. */
  record Generated(String sql, String preparedSql, List<Object> arguments, boolean ordered) {}

  /** Encloses each literal until the two forms of the statement are made. */
  private static final Pattern LITERAL = Pattern.compile("«(.*?)»");

  private static final SampleColumn TENANT = SampleColumn.ALL.get(0);
  private static final SampleColumn ID = SampleColumn.ALL.get(1);
  private static final List<SampleColumn> VALUE_COLUMNS =
      SampleColumn.ALL.subList(2, SampleColumn.ALL.size());
  private static final List<String> COMPARISONS =
      List.of("=", "=", "=", "<>", "!=", "<", "<=", ">", ">=", "<=>");

  private final SplittableRandom random;
  private List<Object> arguments;

  RandomQueries(long seed) {
    random = new SplittableRandom(seed);
  }

  Generated generateQuery() {
    arguments = new ArrayList<>();
    int kind = random.nextInt(20);
    String sql =
        switch (kind) {
          case 0, 1, 2, 3, 4 -> generateInsert();
          case 5, 6, 7 ->
              "UPDATE item SET " + generateAssignments(false) + generateWriteSelection();
          case 8 -> "DELETE FROM item" + generateWriteSelection();
          case 9, 10, 11 -> generateComputedSelect();
          case 12, 13 -> generateAggregateSelect();
          case 14 ->
              "SELECT DISTINCT " + pickColumn().name() + " FROM item WHERE " + generateCondition(1);
          case 15, 16 -> "SELECT * FROM item WHERE " + generateCondition(2);
          default -> generateOrderedSelect();
        };
    Matcher literals = LITERAL.matcher(sql);
    return new Generated(literals.replaceAll("$1"), literals.replaceAll("?"), arguments, kind > 16);
  }

  private String generateInsert() {
    List<SampleColumn> columns = VALUE_COLUMNS.stream().filter(_ -> random.nextInt(3) > 0).toList();
    Object tenant = pick(TENANT.values());
    Supplier<String> row =
        () ->
            "("
                + render(tenant)
                + ", "
                + render(pick(ID.values()))
                + columns.stream()
                    .map(column -> ", " + generateStoredValue(column, 60))
                    .collect(Collectors.joining())
                + ")";
    String insert =
        "INSERT INTO item (tenant, id"
            + columns.stream().map(column -> ", " + column.name()).collect(Collectors.joining())
            + ") VALUES "
            + repeat(row, 3, ", ");
    return switch (random.nextInt(4)) {
      case 0 -> insert + " ON DUPLICATE KEY UPDATE " + generateAssignments(true);
      case 1 ->
          insert
              + " AS fresh ON DUPLICATE KEY UPDATE note = fresh.fixed, quantity = item.quantity + fresh.id";
      default -> insert;
    };
  }

  private String generateAssignments(boolean onDuplicateKey) {
    return repeat(
        () -> {
          SampleColumn column = pick(SampleColumn.ALL.subList(1, SampleColumn.ALL.size()));
          String value;
          if (onDuplicateKey && random.nextBoolean()) {
            value = "VALUES(" + column.name() + ")";
          } else if (isNumber(column)
              && column.group() != SampleColumn.Group.APPROXIMATE
              && random.nextBoolean()) {
            value =
                column.name()
                    + pick(List.of(" + ", " - ", " * ", " / ", " % "))
                    + render(random.nextLong(0, 4));
          } else if (random.nextInt(5) == 0 && column.group() != SampleColumn.Group.OTHER) {
            value = pickColumn(column.group()).name();
          } else {
            value = generateStoredValue(column, 5);
          }
          return column.name() + " = " + value;
        },
        3,
        ", ");
  }

  private String generateStoredValue(SampleColumn column, int edgeRarity) {
    if (random.nextInt(column.type().contains("NOT NULL") ? 4 * edgeRarity : 6) == 0) {
      return render(null);
    }
    return random.nextInt(4 * edgeRarity) == 0 ? "DEFAULT" : render(pickValue(column, edgeRarity));
  }

  private String generateWriteSelection() {
    String tenant = " WHERE tenant = " + render(pick(TENANT.values()));
    if (random.nextBoolean()) {
      return tenant + " AND id = " + render(pick(ID.values()));
    }
    return tenant
        + " AND ("
        + generateCondition(1)
        + ") ORDER BY id"
        + pickDirection()
        + " LIMIT "
        + render(random.nextLong(4));
  }

  private String generateComputedSelect() {
    return "SELECT "
        + repeat(() -> generateExpression(2), 2, ", ")
        + " FROM item WHERE tenant = "
        + render(pick(TENANT.values()))
        + " AND id = "
        + render(pick(ID.values()));
  }

  private String generateExpression(int depth) {
    int kind = random.nextInt(depth == 0 ? 4 : 12);
    return switch (kind) {
      case 0 -> pickColumn(SampleColumn.Group.SMALL_NUMBER).name();
      case 1 ->
          pickColumn(
                  pick(List.of(SampleColumn.Group.LARGE_NUMBER, SampleColumn.Group.SMALL_NUMBER)))
              .name();
      case 2 ->
          pick(List.of("0", "1", "3", "7", "0.5", "2.25", "NULL", "9223372036854775807", "TRUE"));
      case 3 -> pick(List.of("ratio", "weight", "2e0", "tiny", "price", "flags"));
      case 4 -> "-" + generateExpression(0);
      case 5 ->
          "COALESCE("
              + pick(List.of("quantity", "price", "stock", "ratio"))
              + ", "
              + pick(List.of("0", "tiny", "1.5"))
              + ")";
      case 6 -> "(" + generateExpression(depth - 1) + ")";
      case 8 ->
          "("
              + pick(List.of("quantity", "price", "huge", "ratio", "tiny * 3"))
              + " DIV "
              + generateExpression(0)
              + ")";
      case 7 ->
          "(" + generateExpression(0) + " " + pick(COMPARISONS) + " " + generateExpression(0) + ")";
      default ->
          generateExpression(depth - 1)
              + pick(List.of(" + ", " - ", " * ", " / ", " % "))
              + generateExpression(depth - 1);
    };
  }

  private String generateAggregateSelect() {
    Supplier<String> aggregate =
        () ->
            switch (random.nextInt(6)) {
              case 0 -> "COUNT(*)";
              case 1 -> "count(" + pickColumn().name() + ")";
              case 2 ->
                  "SUM("
                      + pick(SampleColumn.ALL.stream().filter(RandomQueries::isNumber).toList())
                          .name()
                      + ")";
              case 3 -> "COALESCE(SUM(quantity * price), 0) + COUNT(*)";
              default -> pick(List.of("MIN(", "MAX(")) + pickColumn().name() + ")";
            };
    return "SELECT " + repeat(aggregate, 3, ", ") + " FROM item WHERE " + generateCondition(1);
  }

  private String generateOrderedSelect() {
    String direction = pickDirection();
    String leadingKeys =
        switch (random.nextInt(4)) {
          case 0 -> "";
          case 1 -> pick(List.of("1", "picked", "quantity + tiny")) + pickDirection() + ", ";
          default -> repeat(() -> pickColumn().name() + pickDirection(), 2, ", ") + ", ";
        };
    return "SELECT "
        + pickColumn().name()
        + " AS picked, i.id, `tenant` FROM item i WHERE "
        + generateCondition(1)
        + " ORDER BY "
        + leadingKeys
        + "tenant"
        + direction
        + ", id"
        + direction
        + switch (random.nextInt(4)) {
          case 0 -> "";
          case 1 -> " LIMIT " + render(random.nextLong(6));
          case 2 -> " LIMIT " + render(random.nextLong(4)) + ", " + render(random.nextLong(6));
          default ->
              " LIMIT " + render(random.nextLong(6)) + " OFFSET " + render(random.nextLong(4));
        };
  }

  private String generateCondition(int depth) {
    SampleColumn column = random.nextInt(4) == 0 ? pick(List.of(TENANT, ID)) : pickColumn();
    Supplier<String> value = () -> render(random.nextInt(15) == 0 ? null : pickValue(column, 4));
    // MySQL 8.4 gets IN and BETWEEN wrong for a TIME column if one of the values is NULL.
    boolean nullAllowed = !column.type().equals("TIME");
    Supplier<String> plainValue =
        () -> render(nullAllowed && random.nextInt(15) == 0 ? null : pick(column.values()));
    String not = random.nextInt(4) == 0 ? " NOT" : "";
    return switch (random.nextInt(depth == 0 ? 9 : 15)) {
      case 0 -> column.name() + " IS" + not + " NULL";
      case 1 -> column.name() + not + " IN (" + repeat(plainValue, 4, ", ") + ")";
      case 2 -> column.name() + not + " BETWEEN " + plainValue.get() + " AND " + plainValue.get();
      case 3 -> value.get() + " " + pick(COMPARISONS) + " " + column.name();
      case 4 -> generateColumnComparison();
      case 5 ->
          pickColumn(SampleColumn.Group.TEXT).name()
              + not
              + " LIKE "
              + render(pick(List.of("a%", "%b%", "_", "a\\_c", "%", "%c", "a_")));
      case 6, 7, 8 -> column.name() + " " + pick(COMPARISONS) + " " + value.get();
      case 9 -> "NOT " + generateCondition(depth - 1);
      case 10 ->
          "("
              + generateCondition(depth - 1)
              + ") IS"
              + not
              + pick(List.of(" TRUE", " FALSE", " UNKNOWN"));
      case 11 ->
          "("
              + generateCondition(depth - 1)
              + pick(List.of(" OR ", " XOR "))
              + generateCondition(depth - 1)
              + ")";
      default ->
          generateCondition(depth - 1)
              + pick(List.of(" AND ", " AND ", " OR "))
              + generateCondition(depth - 1);
    };
  }

  private String generateColumnComparison() {
    SampleColumn.Group group = pick(List.of(SampleColumn.Group.values()).subList(0, 6));
    String addend = group == SampleColumn.Group.SMALL_NUMBER ? " / 2 + " + render(1L) : "";
    return pickColumn(group).name()
        + " "
        + pick(COMPARISONS)
        + " "
        + pickColumn(group).name()
        + addend;
  }

  private String render(Object value) {
    arguments.add(value);
    return "«" + formatLiteral(value) + "»";
  }

  private static String formatLiteral(Object value) {
    return switch (value) {
      case Double number -> number + "e0";
      case null -> "NULL";
      case Number _ -> StatementOutcome.formatValue(value);
      case byte[] bytes -> "x'" + HexFormat.of().formatHex(bytes) + "'";
      default ->
          "'"
              + StatementOutcome.formatValue(value)
                  .replace("\\", "\\\\")
                  .replace("'", "''")
                  .replace("\n", "\\n")
              + "'";
    };
  }

  private Object pickValue(SampleColumn column, int edgeRarity) {
    boolean edge = !column.edgeValues().isEmpty() && random.nextInt(edgeRarity) == 0;
    return pick(edge ? column.edgeValues() : column.values());
  }

  private SampleColumn pickColumn() {
    return pick(SampleColumn.ALL);
  }

  private SampleColumn pickColumn(SampleColumn.Group group) {
    return pick(SampleColumn.ALL.stream().filter(column -> column.group() == group).toList());
  }

  private String pickDirection() {
    return pick(List.of("", " ASC", " DESC"));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String repeat(Supplier<String> element, int maxCount, String separator) {
    return Stream.generate(element)
        .limit(1L + random.nextInt(maxCount))
        .collect(Collectors.joining(separator));
  }

  private static boolean isNumber(SampleColumn column) {
    return column.group().compareTo(SampleColumn.Group.APPROXIMATE) <= 0;
  }
}
