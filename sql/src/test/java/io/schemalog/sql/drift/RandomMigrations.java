package io.schemalog.sql.drift;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.InMemorySchema;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;

/** Random DDL over so few table and column names that they are reused all the time. */
final class RandomMigrations {
  private static final List<String> TABLES = List.of("t", "u", "v", "w");
  private static final List<String> COLUMNS = List.of("a", "b", "c", "d", "e");

  private final Random random;

  RandomMigrations(Random random) {
    this.random = random;
  }

  static String formatCreation(String table) {
    return "CREATE TABLE " + table + " (id INT PRIMARY KEY, a INT, b INT, c INT)";
  }

  /** Returns one to three migrations that are valid on {@code tables}. */
  List<String> createScript(Map<String, TableVersion> tables) {
    InMemorySchema schema = new InMemorySchema(tables);
    List<String> script = new ArrayList<>();
    for (int remaining = 1 + random.nextInt(3); remaining > 0; ) {
      String migration = createMigration(schema.getTables());
      if (!migration.contains("?")) {
        remaining--;
        for (String sql : migration.split("; ", -1)) {
          script.add(sql);
          schema.applyChanges(
              DdlResolver.parse(sql, ModelShard.RULES).resolve(schema.getTables(), Instant.EPOCH));
        }
      }
    }
    return script;
  }

  /** The result has a question mark where it needs a name that is not available. */
  private String createMigration(Map<String, TableVersion> tables) {
    List<String> used = shuffle(new TreeSet<>(tables.keySet()));
    String table = used.getFirst();
    if (random.nextInt(3) == 0 || tables.isEmpty()) {
      String free = findFreeName(TABLES, used);
      String template =
          switch (random.nextInt(7)) {
            case 0 -> formatCreation("%3$s");
            case 1 -> "DROP TABLE %2$s";
            case 2 -> "ALTER TABLE %1$s RENAME TO %3$s";
            case 3 -> "RENAME TABLE %1$s TO tmp, %2$s TO %1$s, tmp TO %2$s";
            case 4 -> "RENAME TABLE %1$s TO %3$s, %2$s TO %1$s";
            case 5 -> "DROP TABLE %1$s; RENAME TABLE %2$s TO %1$s";
            default -> "RENAME TABLE %1$s TO %3$s; " + formatCreation("%1$s");
          };
      return template.formatted(table, used.get(1), free);
    }
    TableDefinition definition = tables.get(table).definition();
    List<String> columns =
        shuffle(definition.columns().stream().skip(1).map(Column::name).toList());
    String template =
        switch (random.nextInt(11)) {
          case 0 -> "ADD %3$s INT";
          case 1 -> "DROP %2$s";
          case 2 -> "RENAME COLUMN %1$s TO %3$s";
          case 3 -> "RENAME COLUMN %1$s TO %3$s, ADD %1$s INT";
          case 4 -> "DROP %1$s; RENAME COLUMN %2$s TO %1$s";
          case 5 -> "DROP %1$s, RENAME COLUMN %2$s TO %1$s";
          case 6 -> "RENAME COLUMN %1$s TO %2$s, RENAME COLUMN %2$s TO %1$s";
          case 7 -> "RENAME COLUMN %1$s TO x; RENAME COLUMN %2$s TO %1$s; RENAME COLUMN x TO %2$s";
          case 8 -> "MODIFY %1$s INT AFTER %2$s";
          case 9 -> "MODIFY %1$s BIGINT";
          default -> "ADD KEY (%1$s)";
        };
    return ("; " + template)
        .replace("; ", "; ALTER TABLE " + table + " ")
        .substring(2)
        .formatted(columns.getFirst(), columns.get(1), findFreeName(COLUMNS, columns));
  }

  private String findFreeName(List<String> names, List<String> used) {
    return shuffle(names.stream().filter(name -> !used.contains(name)).toList()).getFirst();
  }

  /** Returns {@code names} in random order, followed by two question marks. */
  private List<String> shuffle(Collection<String> names) {
    List<String> shuffled = new ArrayList<>(names);
    Collections.shuffle(shuffled, random);
    shuffled.addAll(List.of("?", "?"));
    return shuffled;
  }
}
