package io.schemalog.router;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.TableChange;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.plan.PlanKind;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.query.PlanCache;
import io.schemalog.sql.query.Query;
import io.schemalog.sql.query.QueryParser;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;

/**
 * Parses and plans statements on a scratch table while the views arrive, so that the JVM has
 * compiled that code before the first client arrives. Every statement is new to a new router, which
 * would otherwise plan thousands in the interpreter; see journal/cold-start.md.
 */
final class PlannerWarmUp {
  private static final int TABLE_COUNT = 50;
  private static final int SHARD_COUNT = 4;
  private static final String CREATE_TABLE =
      "CREATE TABLE t (id BIGINT PRIMARY KEY, n INT, price DECIMAL(10,2), name VARCHAR(20),"
          + " at DATETIME(3), note TEXT)";
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT * FROM %s WHERE id = 1",
          "SELECT name, price, at, id FROM %s WHERE id = 1",
          "SELECT id, n FROM %s WHERE id IN (1, 2, 3)",
          "UPDATE %s SET n = n + 1, name = 'a' WHERE id = 1",
          "INSERT INTO %s (id, n, price, name, at) VALUES (1, 2, 3.5, 'a', '2020-01-01 00:00:00')",
          "DELETE FROM %s WHERE id = 1");

  private PlannerWarmUp() {}

  static void run() {
    TableChange change =
        DdlResolver.parse(CREATE_TABLE, DdlRules.forCluster(SHARD_COUNT))
            .resolve(Map.of(), Instant.EPOCH)
            .getFirst();
    TableDefinition definition = ((TableChange.Create) change).definition();
    PlanCache plans = new PlanCache();
    QueryParser parser = new QueryParser(plans, InstantSource.system());
    for (int index = 0; index < TABLE_COUNT; index++) {
      for (String statement : STATEMENTS) {
        byte[] sql = statement.replace("%s", "t" + index).getBytes(UTF_8);
        Query query = requireNonNull(parser.parse(sql, 0, sql.length));
        var _ = plans.getPlan(query, definition).encoded();
        if (query.getKind() == PlanKind.SELECT) {
          var _ = plans.getPartialPlan(query, definition).encoded();
        }
        var _ = query.route(definition, SHARD_COUNT);
        var _ = query.encodeParameters(false);
      }
    }
  }
}
