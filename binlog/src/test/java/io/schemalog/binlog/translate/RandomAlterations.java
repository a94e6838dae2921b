package io.schemalog.binlog.translate;

import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** A seeded table {@code t0} and changes of it, many at the limits of MySQL's algorithms. */
final class RandomAlterations {
  /** Types between which MySQL can convert in place, and their nearest neighbours. */
  private static final List<List<String>> SIMILAR_TYPES =
      List.of(
          List.of(
              "INT", "INT(5)", "INT UNSIGNED", "INT ZEROFILL", "BIGINT", "TINYINT(1)", "TINYINT"),
          List.of(
              "VARCHAR(30)",
              "VARCHAR(63)",
              "VARCHAR(64)",
              "VARCHAR(85)",
              "VARCHAR(300)",
              "CHAR(30)",
              "CHAR(40)"),
          List.of("TINYTEXT", "TEXT", "MEDIUMTEXT"),
          List.of("ENUM('a','b')", "ENUM('a','b','c')", "ENUM('b','a','c')", "ENUM('A','b')"),
          List.of("SET('a','b')", "SET('a','b','c')", "SET('a','b','c','d','e','f','g','h','i')"),
          List.of("VARBINARY(30)", "VARBINARY(255)", "VARBINARY(256)", "BINARY(30)", "BLOB"),
          List.of("DECIMAL(8,2)", "DECIMAL(9,2)", "DECIMAL(8,3)", "FLOAT", "FLOAT(7,2)", "DOUBLE"),
          List.of("DATETIME", "DATETIME(1)", "DATETIME(2)", "TIMESTAMP", "DATE"),
          List.of("BIT(3)", "BIT(4)", "JSON", "POINT", "POINT SRID 0", "GEOMETRY"));

  private final Random random;
  private final RandomValues values;
  private final RandomStatements statements;
  private final int[] typeGroups;

  RandomAlterations(long seed) {
    random = new Random(new Random(seed).nextLong());
    values = new RandomValues(random);
    statements = new RandomStatements(random.nextLong());
    typeGroups = random.ints(3, 0, SIMILAR_TYPES.size()).toArray();
  }

  String createTable() {
    return "CREATE TABLE t0 ("
        + values.pick(
            "id INT PRIMARY KEY", "id INT AUTO_INCREMENT KEY", "id INT NOT NULL UNIQUE", "id INT")
        + ", n INT, "
        + IntStream.range(0, typeGroups.length).mapToObj(this::createColumn).collect(joining(", "))
        + values.pick("", "", ", KEY (c0)", ", UNIQUE (c1)", ", KEY (n, c2(3))", ", KEY (n)")
        + (random.nextBoolean()
            ? ""
            : values.pick(
                ", v TEXT, FULLTEXT (v)",
                ", v TEXT",
                ", v BIGINT AS (n + 1) " + values.pick("VIRTUAL", "STORED"),
                ", v BIGINT AS (n + 1), KEY (v), w INT",
                ", KEY ((n + 1))",
                ", v POINT NOT NULL SRID 0, SPATIAL KEY (v)",
                ", CONSTRAINT k CHECK (n > 0)" + values.pick("", " NOT ENFORCED"),
                ", CONSTRAINT k FOREIGN KEY (n) REFERENCES t1 (id)"
                    + values.pick("", " ON DELETE CASCADE")))
        + ") CHARSET "
        + values.pick("utf8mb4", "utf8mb4", "utf8mb3", "latin1")
        + (random.nextInt(30) == 0 ? " ENGINE = MyISAM" : "");
  }

  String createPartitionedTable() {
    String table = createTable();
    return (random.nextBoolean()
            ? table
            : table.replaceFirst(
                "id INT[^,]*, n INT", "id INT, n INT NOT NULL, PRIMARY KEY (n, id)"))
        + " PARTITION BY "
        + values.pick(
            "KEY ()",
            "KEY (id, n)",
            "HASH (id) PARTITIONS 2",
            "RANGE (id) (PARTITION p0 VALUES LESS THAN (9))",
            "LIST (id) SUBPARTITION BY KEY (id, n) (PARTITION p0 VALUES IN (1))");
  }

  String createClauses(TableDefinition table) {
    return IntStream.range(0, values.pick(1, 1, 1, 2, 2, 3))
        .mapToObj(_ -> createClause(table))
        .collect(joining(", "));
  }

  private String createClause(TableDefinition table) {
    String column = values.pick(table.columns().stream().map(Column::name).toList());
    return switch (random.nextInt(10)) {
      case 0, 1, 2 -> "MODIFY " + createColumn(random.nextInt(typeGroups.length));
      case 3, 4 ->
          values.pick(
              "COMMENT 'c'",
              "AUTO_INCREMENT = 9",
              "ROW_FORMAT = COMPACT",
              "STATS_PERSISTENT = 1",
              "DROP PRIMARY KEY",
              "DROP PRIMARY KEY, ADD PRIMARY KEY (id, n)",
              "MODIFY id INT NOT NULL" + values.pick("", " AUTO_INCREMENT"),
              "MODIFY n INT AFTER " + column,
              "ADD a INT AUTO_INCREMENT UNIQUE",
              "ADD SPATIAL KEY (" + column + ")",
              "ADD UNIQUE (" + column + ")",
              "ALTER CHECK k ENFORCED");
      default -> {
        String clause = statements.createClause(table);
        yield clause.matches("(ALGORITHM|RENAME TO|TRUNCATE) .*") ? "FORCE" : clause;
      }
    };
  }

  private String createColumn(int index) {
    String type = values.pick(SIMILAR_TYPES.get(typeGroups[index]));
    String charset =
        values.pick(
            "",
            "",
            "",
            " CHARSET utf8mb4",
            " CHARSET utf8mb3",
            " COLLATE utf8mb4_bin",
            " CHARSET ascii");
    return "c"
        + index
        + " "
        + type
        + (type.matches("(VARCHAR|CHAR|ENUM|SET|.*TEXT).*") ? charset : "")
        + values.pick("", "", "", " NOT NULL")
        + values.pick("", "", "", " COMMENT 'c'");
  }
}
