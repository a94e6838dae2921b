package io.schemalog.binlog.translate;

import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.Constraint;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.TableDefinition;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Seeded DDL, writes and session settings. MySQL refuses some of the statements. */
final class RandomStatements {
  private static final List<String> TABLES = List.of("t0", "t1", "t2", "t3");

  private final Random random;
  private final RandomValues values;

  RandomStatements(long seed) {
    random = new Random(seed);
    values = new RandomValues(random);
  }

  String createStatement(Catalog catalog) {
    String table = values.pick(TABLES);
    TableDefinition definition = catalog.find(table);
    if (definition == null) {
      return random.nextInt(4) == 0 ? createCopy(table) : createTable(table);
    }
    int choice = random.nextInt(100);
    if (choice < 10) {
      return createSetting();
    } else if (choice < 45) {
      return createWrite(table, definition);
    } else if (choice < 94) {
      String sql =
          IntStream.range(0, random.nextInt(4) == 0 ? 2 : 1)
              .mapToObj(_ -> createClause(definition))
              .collect(
                  joining(
                      ", ",
                      "ALTER TABLE "
                          + values.pick("", "orders.", "/* tool */ `orders`.")
                          + table
                          + " ",
                      ""));
      // createConversionWithTextColumn generates these, without the form that crashes mysqld.
      return sql.contains("CONVERT TO") && sql.matches("(?s).*ADD .*CHAR\\(.*")
          ? createStatement(catalog)
          : sql;
    }
    String other = values.pick(TABLES);
    return values.pick(
        "DROP TABLE IF EXISTS " + table + ", other.absent",
        "TRUNCATE " + table,
        "RENAME TABLE " + table + " TO " + other,
        "RENAME TABLE %s TO other.swap, %s TO %1$s, other.swap TO %2$s".formatted(table, other),
        "ALTER DATABASE orders " + values.createCharset(),
        "OPTIMIZE TABLE " + table);
  }

  /** Separate from {@link #createStatement}, since a revert does not restore storage options. */
  String createRowFormatChange() {
    return "ALTER TABLE "
        + values.pick(TABLES)
        + " ROW_FORMAT = "
        + values.pick("COMPACT", "REDUNDANT", "DYNAMIC");
  }

  /** Omits a long unique column, at which mysqld 8.4.2 can end with a segmentation fault. */
  String createConversionWithTextColumn() {
    String column = createColumn();
    if (!column.contains("CHAR(") || column.matches("(VAR)?CHAR\\(\\d{3,}\\).* UNIQUE")) {
      return createConversionWithTextColumn();
    }
    return values
        .pick(
            "ALTER TABLE %s CONVERT TO %s, ADD c%d %s",
            "ALTER TABLE %s ADD c%3$d %4$s, CONVERT TO %2$s")
        .formatted(values.pick(TABLES), values.createCharset(), random.nextInt(20), column);
  }

  private String createSetting() {
    return values.pick(
        "SET sql_mode = DEFAULT",
        "SET sql_mode = ''",
        "SET sql_mode = 'ALLOW_INVALID_DATES'",
        "SET sql_mode = 'ANSI,STRICT_ALL_TABLES'",
        "SET sql_mode = 'NO_BACKSLASH_ESCAPES,STRICT_TRANS_TABLES'",
        "SET time_zone = " + values.pick("'+05:30'", "'-08:00'", "'+00:00'", "SYSTEM"),
        "SET explicit_defaults_for_timestamp = " + random.nextInt(2),
        "SET old_alter_table = " + random.nextInt(2),
        "SET div_precision_increment = " + random.nextInt(20),
        "SET default_storage_engine = " + values.pick("InnoDB", "InnoDB", "MyISAM"),
        "SET default_collation_for_utf8mb4 = "
            + values.pick("utf8mb4_general_ci", "utf8mb4_0900_ai_ci"),
        "SET sql_generate_invisible_primary_key = " + random.nextInt(2),
        "SET binlog_transaction_compression = " + random.nextInt(2),
        "SET binlog_rows_query_log_events = " + random.nextInt(2),
        "SET binlog_row_value_options = " + values.pick("''", "PARTIAL_JSON"),
        "SET gtid_next = " + values.pick("'AUTOMATIC'", "'AUTOMATIC:batch_job'"),
        "SET character_set_client = " + values.pick("latin1", "utf8mb4", "utf8mb4"));
  }

  private String createCopy(String table) {
    return "CREATE TABLE "
        + table
        + values.pick(" LIKE ", " LIKE ", " AS SELECT * FROM ", " COMMENT 'c' SELECT * FROM ")
        + values.pick(TABLES);
  }

  private String createTable(String table) {
    String key =
        values.pick(
            "", "id INT PRIMARY KEY, ", "id INT AUTO_INCREMENT KEY, ", "id INT NOT NULL UNIQUE, ");
    return IntStream.range(0, 1 + random.nextInt(5))
            .mapToObj(index -> "c" + index + " " + createColumn())
            .collect(joining(", ", "CREATE TABLE " + table + " (" + key + "n INT, ", ") "))
        + values.pick(
            "",
            "",
            "",
            values.createCharset(),
            "COMMENT 'it''s'",
            "PARTITION BY HASH (id) PARTITIONS 2");
  }

  private String createColumn() {
    if (random.nextInt(12) == 0) {
      return values.pick(
              "BIGINT AS (n * 2 + 1)",
              "VARCHAR(40) GENERATED ALWAYS AS (CONCAT(n, 'x'))",
              "INT AS (n IS NULL OR n IN (1, 2))",
              "TEXT AS (IF(n > 0 AND n IS NOT NULL, 'a', 'b'))")
          + values.pick("", " STORED", " VIRTUAL");
    }
    if (random.nextInt(50) == 0) {
      return "VARCHAR(60) AS (n / 3) STORED";
    }
    RandomValues.Type type = values.pickType();
    String defaultValue = values.pick(type.defaults());
    return type.sql()
        + values.pick("", "", " NOT NULL", " NULL")
        + (random.nextInt(2) == 0 && !defaultValue.isEmpty() ? " DEFAULT " + defaultValue : "")
        + values.pick(
            "", "", "", "", "", "", " COMMENT 'é \\\\ x'", " /*!80023 INVISIBLE */", " UNIQUE");
  }

  String createClause(TableDefinition table) {
    String column = values.pick(table.columns()).name();
    String otherColumn = values.pick(table.columns()).name();
    String newName =
        values.pick(
            "c" + random.nextInt(9), "c" + random.nextInt(9), "`é " + random.nextInt(2) + "`");
    String index =
        table.indexes().isEmpty()
            ? "i"
            : values.pick(table.indexes().stream().map(IndexDefinition::name).toList());
    String constraint =
        table.constraints().isEmpty()
            ? "k"
            : values.pick(table.constraints().stream().map(Constraint::name).toList());
    String position = values.pick("", "", " FIRST", " AFTER `" + otherColumn + "`");
    String definition = createColumn();
    return switch (random.nextInt(20)) {
      case 0, 1, 2, 3 -> "ADD " + newName + " " + createColumn() + position;
      case 4, 5 -> "DROP COLUMN `" + column + "`";
      case 6, 7 -> "MODIFY `" + column + "` " + definition + position;
      case 8 -> "CHANGE `" + column + "` " + newName + " " + definition;
      case 9 -> "RENAME COLUMN `" + column + "` TO " + newName;
      case 10 ->
          "ALTER `"
              + column
              + "` "
              + values.pick(
                  "SET DEFAULT 1", "SET DEFAULT 0", "DROP DEFAULT", "SET VISIBLE", "SET INVISIBLE");
      case 11, 12 ->
          values.pick(
              "ADD INDEX (`" + column + "`)",
              "ADD KEY (n, `" + column + "` DESC) INVISIBLE",
              "ADD UNIQUE (`" + column + "`(3)) COMMENT 'u'",
              "ADD FULLTEXT (`" + column + "`)",
              "ADD INDEX ((n + 1))",
              "ADD INDEX ((CAST(`" + column + "`->'$.list' AS UNSIGNED ARRAY)))",
              "ADD PRIMARY KEY (`" + column + "`)");
      case 13 ->
          values.pick(
              "DROP KEY `" + index + "`",
              "RENAME INDEX `" + index + "` TO " + newName,
              "ALTER INDEX `" + index + "` INVISIBLE");
      case 14, 15 ->
          "ADD "
              + values.pick("", "CONSTRAINT k" + random.nextInt(9))
              + " FOREIGN KEY (n) REFERENCES "
              + values.pick(TABLES)
              + " (id)"
              + values.pick("", " ON DELETE RESTRICT", " ON UPDATE NO ACTION");
      case 16 ->
          "ADD "
              + values.pick("", "CONSTRAINT k" + random.nextInt(9))
              + " CHECK (n <> 77)"
              + values.pick("", " NOT ENFORCED");
      case 17 ->
          values
              .pick(
                  "DROP CONSTRAINT `%s`", "DROP FOREIGN KEY `%s`", "ALTER CHECK `%s` NOT ENFORCED")
              .formatted(constraint);
      case 18 -> values.pick("", "CONVERT TO ") + values.createCharset();
      default ->
          values.pick(
              "RENAME TO " + values.pick(TABLES),
              "FORCE",
              "ENGINE = MyISAM",
              "ENGINE = InnoDB",
              "ALGORITHM = COPY",
              "TRUNCATE PARTITION p0");
    };
  }

  private String createWrite(String table, TableDefinition definition) {
    List<Column> columns =
        definition.columns().stream().filter(column -> column.generation() == null).toList();
    Column column = values.pick(definition.columns());
    String name = "`" + column.name() + "`";
    return switch (random.nextInt(10)) {
      case 0 -> "DELETE FROM " + table + " LIMIT 2";
      case 1, 2 ->
          "UPDATE IGNORE "
              + table
              + " SET "
              + name
              + " = "
              + values.createValue(column)
              + " LIMIT 3";
      case 3 -> "UPDATE IGNORE " + table + " SET " + name + " = " + values.createJsonUpdate(name);
      default ->
          IntStream.range(0, 1 + random.nextInt(4))
              .mapToObj(
                  _ -> columns.stream().map(values::createValue).collect(joining(", ", "(", ")")))
              .collect(
                  joining(
                      ", ",
                      "INSERT IGNORE "
                          + table
                          + columns.stream()
                              .map(Column::name)
                              .collect(joining("`, `", " (`", "`) VALUES ")),
                      ""));
    };
  }
}
