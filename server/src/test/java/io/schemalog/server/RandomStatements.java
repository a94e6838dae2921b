package io.schemalog.server;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Seeded DDL and writes on the tables t0 to t3. The server may refuse any of them. */
final class RandomStatements {
  private static final List<String> NUMBER_TYPES =
      List.of("int", "bigint", "decimal(12,1)", "decimal(12,2)", "decimal(14,4)");
  private static final List<String> TIME_TYPES =
      List.of("date", "datetime", "datetime(3)", "datetime(6)", "timestamp(2)");
  private static final List<String> TEXT_TYPES = List.of("varchar(40)", "char(40)", "text");
  private static final List<String> BINARY_TYPES = List.of("varbinary(48)", "binary(48)", "blob");
  private static final List<String> ENUM_TYPES = List.of("enum('a','b')", "enum('b','c','a')");
  private static final List<String> OTHER_TYPES =
      List.of("double", "float", "bit(12)", "year", "time(1)", "json", "set('a','b')");

  private final Random random;
  private final boolean convertsAnyTypes;
  private final List<String> types = new ArrayList<>();

  /** Unless {@code convertsAnyTypes}, it keeps to the conversions of {@link EventValues}. */
  RandomStatements(Random random, boolean convertsAnyTypes) {
    this.random = random;
    this.convertsAnyTypes = convertsAnyTypes;
    List.of(NUMBER_TYPES, TIME_TYPES, TEXT_TYPES, BINARY_TYPES, ENUM_TYPES).forEach(types::addAll);
    if (convertsAnyTypes) {
      types.addAll(OTHER_TYPES);
    }
  }

  String createDdl(Map<String, TableDefinition> tables) {
    String anyName = "t" + random.nextInt(4);
    if (tables.size() < 2 || random.nextInt(12) == 0) {
      return "CREATE TABLE %s (id INT PRIMARY KEY, padding TEXT, c0 %s, c1 %s)"
          .formatted(anyName, createColumn(pick(types)), createColumn(pick(types)));
    }
    String table = pick(List.copyOf(tables.keySet()));
    return switch (random.nextInt(24)) {
      case 0 -> "DROP TABLE " + table;
      case 1 -> "TRUNCATE " + table;
      case 2, 3, 4, 5 -> createRename(new ArrayList<>(tables.keySet()));
      case 6 ->
          "ALTER TABLE %s %s, RENAME TO %s"
              .formatted(table, createClause(tables.get(table)), anyName);
      default ->
          IntStream.range(0, random.nextInt(1, 3))
              .mapToObj(_ -> createClause(tables.get(table)))
              .collect(Collectors.joining(", ", "ALTER TABLE " + table + " ", ""));
    };
  }

  String createWrite(Map<String, TableDefinition> tables) {
    String table = pick(List.copyOf(tables.keySet()));
    List<Column> columns = getModifiableColumns(tables.get(table));
    int id = random.nextInt(10);
    return switch (random.nextInt(8)) {
      case 0, 1 -> "DELETE FROM %s WHERE id = %d".formatted(table, id);
      case 2 -> "UPDATE %s SET id = id + 10 WHERE id = %d".formatted(table, id);
      case 3 -> {
        Column column = pick(columns);
        yield "UPDATE %s SET %s = %s WHERE id >= %d"
            .formatted(table, column.name(), createValue(column), id);
      }
      // The padding makes a snapshot span several batches, so that a restart can interrupt it.
      default ->
          "INSERT INTO %s (id, padding, %s) VALUES (%d, '%s', %s)"
              .formatted(
                  table,
                  columns.stream().map(Column::name).collect(Collectors.joining(", ")),
                  id,
                  "x".repeat(random.nextInt(2) * 2500),
                  columns.stream().map(this::createValue).collect(Collectors.joining(", ")));
    };
  }

  /** Returns a single rename, a chain or a rotation, of which a swap is the shortest. */
  private String createRename(List<String> names) {
    Collections.shuffle(names, random);
    List<String> moved = names.subList(0, random.nextInt(1, names.size() + 1));
    boolean rotates = moved.size() > 1 && random.nextBoolean();
    String target = rotates ? "spare" : "t" + random.nextInt(4);
    List<String> clauses = new ArrayList<>();
    for (String name : moved) {
      clauses.add(name + " TO " + target);
      target = name;
    }
    if (rotates) {
      clauses.add("spare TO " + target);
    }
    return "RENAME TABLE " + String.join(", ", clauses);
  }

  private String createClause(TableDefinition definition) {
    List<Column> columns = getModifiableColumns(definition);
    Column column = pick(columns);
    String name = column.name();
    String anyName = "c" + random.nextInt(6);
    String position = pick(List.of("", " FIRST", " AFTER id"));
    return switch (random.nextInt(12)) {
      case 0, 1, 2 -> "ADD " + anyName + " " + createColumn(pick(types)) + position;
      case 3 -> (columns.size() > 2 ? "DROP " + name : "ADD " + anyName + " INT");
      case 4 -> "DROP %1$s, ADD %1$s %2$s".formatted(name, createColumn(pick(types)));
      case 5 ->
          "RENAME COLUMN %1$s TO %2$s, RENAME COLUMN %2$s TO %1$s"
              .formatted(name, pick(columns).name());
      case 6 -> "CHANGE " + name + " " + anyName + " " + createColumn(pickTargetType(column));
      case 7 -> "DROP PRIMARY KEY, ADD PRIMARY KEY (id" + pick(List.of(")", ", " + name + ")"));
      default -> "MODIFY " + name + " " + createColumn(pickTargetType(column)) + position;
    };
  }

  private String pickTargetType(Column column) {
    if (convertsAnyTypes) {
      return pick(types);
    }
    return switch (column.type().family()) {
      case INTEGER, DECIMAL -> pick(random.nextInt(5) == 0 ? TEXT_TYPES : NUMBER_TYPES);
      case DATE, DATETIME -> pick(random.nextInt(5) == 0 ? TEXT_TYPES : TIME_TYPES);
      case ENUM -> pick(random.nextBoolean() ? TEXT_TYPES : ENUM_TYPES);
      case STRING -> pick(random.nextInt(3) == 0 ? BINARY_TYPES : TEXT_TYPES);
      default -> pick(BINARY_TYPES);
    };
  }

  private String createColumn(String type) {
    if (type.matches("text|blob|json")) {
      return type + pick(List.of("", " NOT NULL"));
    }
    String value =
        type.matches("(datetime|timestamp).*") && random.nextBoolean()
            ? type.replaceFirst("[a-z]+", "CURRENT_TIMESTAMP")
            : createLiteral(type);
    return type
        + pick(List.of(" NULL", " NOT NULL", " DEFAULT " + value, " NOT NULL DEFAULT " + value));
  }

  private String createValue(Column column) {
    return column.nullable() && random.nextInt(6) == 0
        ? "NULL"
        : createLiteral(column.type().toSql());
  }

  private String createLiteral(String type) {
    return switch (type.replaceFirst("\\(.*", "")) {
      case "int", "bigint", "decimal", "double", "float" ->
          pick(List.of("", "-"))
              + random.nextInt(50)
              + "."
              + pick(List.of("5", "55", "0449", "95"));
      case "date" -> "'2027-01-0" + random.nextInt(1, 10) + "'";
      case "datetime", "timestamp" ->
          "'2027-01-31 23:59:59." + pick(List.of("0", "4995", "5", "123456", "9996")) + "'";
      case "enum", "set" -> pick(List.of("'a'", "'b'"));
      case "bit", "year", "json" -> "2024";
      case "time" -> "'-12:00:01.25'";
      default ->
          pick(List.of("''", "'EUR'", "'eur'", "'12.5'", "'Zoë \"q\" '", "'b'", "'2027-01-07'"));
    };
  }

  private static List<Column> getModifiableColumns(TableDefinition definition) {
    List<Column> columns =
        definition.columns().stream().filter(column -> column.name().startsWith("c")).toList();
    return columns.isEmpty() ? List.of(definition.findColumn("id")) : columns;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
