package io.schemalog.router.forwarding;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.catalog.placement.ShardFunction;
import io.schemalog.mysql.query.GuardFingerprint;
import io.schemalog.mysql.server.CharacterSet;
import io.schemalog.plan.PlanKind;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.text.TableText;
import io.schemalog.sql.merge.MergePlanner;
import io.schemalog.sql.parser.SqlDialect;
import io.schemalog.sql.routing.RoutingPlan;
import java.util.List;
import java.util.Map;

/**
 * Parses, routes and plans statements for MySQL on a scratch table, so that the first clients do
 * not wait for the JVM to load and link that code; see journal/fault-harness-on-mysql.md.
 */
public final class ForwardingWarmUp {
  private static final int ROUND_COUNT = 30;
  private static final String DATABASE = "scratch";
  private static final String CREATE_TABLE =
      """
      CREATE TABLE `t` (`id` bigint NOT NULL AUTO_INCREMENT, `n` int DEFAULT '0', `price` decimal(10,2),
        `name` varchar(20), `at` datetime(3) DEFAULT NULL, `note` text, PRIMARY KEY (`id`), KEY `n` (`n`)
      ) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COLLATE=utf8mb4_0900_ai_ci\
      """;
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT * FROM t WHERE id = 1",
          "SELECT name, price FROM t WHERE id = 1 FOR UPDATE",
          "SELECT * FROM t WHERE id IN (1, 2, 3)",
          "SELECT n, COUNT(*) FROM t WHERE id > 1 GROUP BY n ORDER BY n LIMIT 5",
          "UPDATE t SET n = n + 1, name = 'a' WHERE id = 1",
          "INSERT INTO t (id, n, price, name, at) VALUES (1, 2, 3.5, 'a', '2020-01-01 00:00:00')",
          "DELETE FROM t WHERE id = 1");

  private ForwardingWarmUp() {}

  public static void run() {
    TableDefinition definition = TableText.resolveDefinition(CREATE_TABLE, DdlRules.OFFLINE);
    var _ = GuardFingerprint.compute(definition);
    PlacementRule rule = new PlacementRule.ByColumn("id", new ShardFunction.Modulo());
    Placement placement = new Placement(List.of(new Placement.Entry(List.of("*"), rule)), 2);
    ForwardingParser parser =
        new ForwardingParser(DATABASE, SqlDialect.DEFAULT, CharacterSet.UTF8MB4, false);
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (String statement : STATEMENTS) {
        byte[] text = statement.getBytes(UTF_8);
        ForwardedSql sql = (ForwardedSql) new ShapeCache().parseStatement(parser, text);
        var _ =
            RoutingPlan.create(sql.getStatement(), DATABASE, placement, _ -> definition)
                .findDestination(new Object[0]);
        if (sql.getKind() == PlanKind.SELECT) {
          var _ =
              new MergePlanner(sql.getStatement(), text, DATABASE, placement)
                  .getPlan(Map.of("t", definition));
        }
      }
    }
  }
}
