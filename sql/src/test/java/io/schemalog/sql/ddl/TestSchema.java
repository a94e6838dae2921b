package io.schemalog.sql.ddl;

import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.sql.ddl.render.CreateTableText;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Tables in memory that a test changes with SQL text. */
final class TestSchema {
  static final Instant NOW = Instant.parse("2025-03-04T05:06:07.987654321Z");

  private final InMemorySchema schema = new InMemorySchema(Map.of());
  private final DdlRules rules;

  TestSchema(int shardCount, String... statements) {
    rules = DdlRules.forCluster(shardCount);
    Stream.of(statements).forEach(this::execute);
  }

  List<TableChange> resolve(String sql) {
    return DdlResolver.parse(sql, rules).resolve(schema.getTables(), NOW);
  }

  void execute(String sql) {
    schema.applyChanges(resolve(sql));
  }

  Map<String, TableVersion> getTables() {
    return schema.getTables();
  }

  TableDefinition getDefinition(String table) {
    return getTables().get(table).definition();
  }

  String showCreateTable(String table) {
    return CreateTableText.format(table, getDefinition(table));
  }
}
