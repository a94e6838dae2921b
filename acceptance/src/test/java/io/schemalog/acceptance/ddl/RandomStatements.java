package io.schemalog.acceptance.ddl;

import static io.schemalog.acceptance.ddl.RandomColumns.splitAlternatives;

import io.schemalog.sql.ddl.render.ColumnDescription;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;

/**
 * Random DDL and writes. Names come from small pools, so the clauses of one statement often refer
 * to each other.
 */
final class RandomStatements {
  static final List<String> TABLES = List.of("t0", "t1", "t2");

  private static final List<String> COLUMNS = splitAlternatives("a|b|c|d|e|f|g|h|i|j|A|B");
  private static final List<String> INDEXES = splitAlternatives("k1|k2|k3|a|b|a_2|c");
  private static final List<String> KEY_TYPES =
      splitAlternatives("INT|BIGINT|INT UNSIGNED|VARCHAR(20)|INT NOT NULL|DECIMAL(12,2)");
  private static final List<String> CHARACTER_SETS =
      splitAlternatives(
          "latin1|utf8mb4|utf8mb4 COLLATE utf8mb4_0900_bin|utf8mb4 COLLATE utf8mb4_bin|utf8|ascii");
  private static final Pattern INDEX_NAME = Pattern.compile("KEY `(\\w+)`");

  private final Random random;
  private final RandomColumns values;
  private final ArrayDeque<String> followUps = new ArrayDeque<>();
  private int nextKey;

  RandomStatements(long seed, boolean usesClock) {
    random = new Random(seed);
    values = new RandomColumns(random, usesClock);
  }

  String generateDdl(Map<String, TableState> tables) {
    if (!followUps.isEmpty()) {
      return followUps.remove();
    }
    String table = values.pickElement(TABLES);
    String other = values.pickElement(TABLES);
    TableState state = tables.get(table);
    if (state == null) {
      return values.hasChance(20)
          ? "CREATE TABLE " + table + " LIKE " + other
          : generateCreate(table);
    }
    return switch (random.nextInt(60)) {
      case 0 -> "DROP TABLE " + (values.hasChance(50) ? "IF EXISTS " + other + ", " : "") + table;
      case 1 -> "TRUNCATE TABLE " + table;
      case 2 ->
          "RENAME TABLE %s TO hold, %s TO %s, hold TO %s".formatted(table, other, table, other);
      case 3 -> "RENAME TABLE " + table + " TO " + other;
      case 4 ->
          "CREATE TABLE "
              + (values.hasChance(50) ? "IF NOT EXISTS " : "")
              + other
              + " (id INT PRIMARY KEY)";
      case 5 ->
          "CREATE INDEX %s ON %s %s"
              .formatted(values.pickElement(INDEXES), table, generateKeyParts(listNames(state)));
      case 6 -> "DROP INDEX " + pickIndex(state) + " ON " + table;
      case 7, 8, 9, 10, 11 -> startRoundTrip(table, state);
      default -> "ALTER TABLE " + table + " " + generateClauses(state);
    };
  }

  /** Every table has the column {@code id} in its primary key, and no write uses a key twice. */
  String generateWrite(String table, TableState state) {
    List<ColumnDescription> columns =
        state.columns().stream().filter(column -> !column.field().equals("id")).toList();
    String recentKeys = " WHERE id = '" + (nextKey - random.nextInt(12)) + "'";
    if (state.rows().size() > 4) {
      return "DELETE FROM " + table + (values.hasChance(20) ? "" : recentKeys);
    }
    if (!columns.isEmpty() && values.hasChance(25)) {
      ColumnDescription column = values.pickElement(columns);
      return "UPDATE %s SET %s = %s%s"
          .formatted(table, column.field(), values.generateValue(column.type()), recentKeys);
    }
    StringBuilder names = new StringBuilder("id");
    StringBuilder row = new StringBuilder().append(++nextKey);
    for (ColumnDescription column : columns) {
      if (values.hasChance(
          column.nullable().equals("NO") && column.defaultValue() == null ? 97 : 60)) {
        names.append(", ").append(column.field());
        row.append(", ").append(values.generateValue(column.type()));
      }
    }
    return "INSERT INTO %s (%s) VALUES (%s)".formatted(table, names, row);
  }

  private String generateCreate(String table) {
    List<String> names = new ArrayList<>(List.of("id"));
    List<String> elements = new ArrayList<>();
    elements.add(
        "id " + (values.hasChance(15) ? "BIGINT AUTO_INCREMENT" : values.pickElement(KEY_TYPES)));
    for (String name : COLUMNS.subList(0, 1 + random.nextInt(4))) {
      names.add(name);
      elements.add(name + " " + values.generateDefinition());
    }
    elements.add(values.hasChance(85) ? "PRIMARY KEY (id)" : "PRIMARY KEY (id, a)");
    while (values.hasChance(35)) {
      elements.add(generateIndex(names));
    }
    return "CREATE TABLE %s (%s)".formatted(table, String.join(", ", elements));
  }

  /** Starts a chain of statements whose last one returns the table to its current shape. */
  private String startRoundTrip(String table, TableState state) {
    ColumnDescription column = values.pickElement(state.columns());
    String name = column.field();
    String original =
        state
            .createTable()
            .lines()
            .filter(line -> line.startsWith("  `" + name + "`"))
            .findFirst()
            .orElseThrow()
            .replaceFirst(",$", "");
    int ordinal = state.columns().indexOf(column);
    String position =
        ordinal == 0 ? " FIRST" : " AFTER " + state.columns().get(ordinal - 1).field();
    String alter = "ALTER TABLE " + table + " ";
    if (name.equals("id") || values.hasChance(30)) {
      followUps.add(alter + "DROP extra");
      return alter + "ADD extra " + values.generateDefinition() + position;
    }
    if (values.hasChance(50)) {
      followUps.add(alter + "ADD " + original + position);
      return alter + "DROP " + name;
    }
    followUps.add(alter + "CHANGE extra " + original + position);
    return alter + "CHANGE " + name + " extra " + values.generateDefinition() + " FIRST";
  }

  private String generateClauses(TableState state) {
    List<String> names = listNames(state);
    List<String> clauses = new ArrayList<>();
    do {
      clauses.add(generateClause(state, names));
    } while (values.hasChance(45));
    return String.join(", ", clauses);
  }

  /** Adds the names that the clause introduces to {@code names}, for later clauses to refer to. */
  private String generateClause(TableState state, List<String> names) {
    String old = pickColumn(names);
    String newName = values.hasChance(15) ? pickColumn(names) : values.pickElement(COLUMNS);
    int choice = random.nextInt(state.columns().size() > 7 ? 36 : 32);
    String clause =
        switch (choice) {
          case 0, 1, 2, 3, 4, 5 ->
              "ADD " + newName + " " + values.generateDefinition() + generatePosition(names);
          case 6, 7 ->
              "CHANGE %s %s %s".formatted(old, newName, values.generateDefinition())
                  + generatePosition(names);
          case 8, 9 -> "RENAME COLUMN " + old + " TO " + newName;
          case 10 ->
              "RENAME COLUMN %1$s TO %2$s, RENAME COLUMN %2$s TO %1$s"
                  .formatted(old, pickColumn(names));
          case 11 -> "DROP %1$s, ADD %1$s %2$s".formatted(old, values.generateDefinition());
          case 12, 13, 14, 15, 16, 17 ->
              "MODIFY " + old + " " + values.generateDefinition() + generatePosition(names);
          case 18, 19 ->
              "ALTER " + old + " SET DEFAULT " + values.generateValue(findType(state, old));
          case 20 -> "ALTER COLUMN " + old + " DROP DEFAULT";
          case 21, 22, 23 -> "ADD " + generateIndex(names);
          case 24 -> "DROP INDEX " + pickIndex(state);
          case 25 -> "RENAME INDEX " + pickIndex(state) + " TO " + values.pickElement(INDEXES);
          case 26 ->
              (values.hasChance(50) ? "CONVERT TO" : "DEFAULT")
                  + " CHARACTER SET "
                  + values.pickElement(CHARACTER_SETS);
          case 27 -> "MODIFY id " + values.pickElement(KEY_TYPES) + generatePosition(names);
          case 28 ->
              "DROP PRIMARY KEY, ADD PRIMARY KEY (id"
                  + (values.hasChance(50) ? ")" : ", " + old + ")");
          case 29 ->
              values.hasChance(50) ? "COMMENT = 'v" + random.nextInt(2) + "'" : "ENGINE = InnoDB";
          default -> "DROP COLUMN " + old;
        };
    if (choice < 10) {
      names.add(newName);
    }
    return clause;
  }

  private String generateIndex(List<String> names) {
    return (values.hasChance(30) ? "UNIQUE " : "INDEX ")
        + (values.hasChance(50) ? values.pickElement(INDEXES) + " " : "")
        + generateKeyParts(names);
  }

  private String generateKeyParts(List<String> names) {
    List<String> parts = new ArrayList<>();
    do {
      String prefix =
          values.hasChance(20) ? "(" + values.pickElement(List.of(2, 4, 30, 100)) + ")" : "";
      parts.add(values.pickElement(names) + prefix + (values.hasChance(10) ? " DESC" : ""));
    } while (values.hasChance(30));
    return "(" + String.join(", ", parts) + ")";
  }

  private String generatePosition(List<String> names) {
    return values.hasChance(10)
        ? " FIRST"
        : values.hasChance(30) ? " AFTER " + values.pickElement(names) : "";
  }

  private String pickColumn(List<String> names) {
    String name = values.pickElement(names);
    String second = name.equals("id") ? values.pickElement(names) : name;
    return second.equals("id") || values.hasChance(2) ? values.pickElement(COLUMNS) : second;
  }

  private String pickIndex(TableState state) {
    List<String> names =
        INDEX_NAME.matcher(state.createTable()).results().map(match -> match.group(1)).toList();
    return values.pickElement(names.isEmpty() || values.hasChance(10) ? INDEXES : names);
  }

  private static List<String> listNames(TableState state) {
    return new ArrayList<>(state.columns().stream().map(ColumnDescription::field).toList());
  }

  private static String findType(TableState state, String name) {
    return state.columns().stream()
        .filter(column -> column.field().equalsIgnoreCase(name))
        .map(ColumnDescription::type)
        .findFirst()
        .orElse("INT");
  }
}
