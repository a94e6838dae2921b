package io.schemalog.sql.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.ShardHash;
import io.schemalog.plan.Expression;
import io.schemalog.plan.Parameters;
import io.schemalog.plan.Plan;
import io.schemalog.plan.PlanCodec;
import io.schemalog.sql.query.syntax.ShapeScanner;
import io.schemalog.sql.query.syntax.Statement;
import io.schemalog.sql.query.syntax.StatementClass;
import java.math.BigDecimal;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryParserTest {
  private static final Column ID = Column.of(1, "id", ColumnType.BIGINT, false);
  private static final Column A = Column.of(2, "a", ColumnType.INT, false);
  private static final Column B = Column.of(3, "b", ColumnType.varchar(9), true);
  private static final TableDefinition TABLE = defineTable(ID, A, B);

  private final PlanCache cache = new PlanCache();
  private final QueryParser parser = new QueryParser(cache, InstantSource.system());

  @ParameterizedTest
  @CsvSource({
    "/* c */ select 1, QUERY",
    "/*!40000 ALTER TABLE t FORCE */, SCHEMA_CHANGE",
    "BEGIN, OTHER",
    "selection, OTHER"
  })
  void classifiesByTheFirstKeyword(String sql, StatementClass expected) {
    assertThat(QueryParser.classify(sql.getBytes(UTF_8), 0, sql.length())).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT a FROM x JOIN y ON x.a = y.a            | joins
          UPDATE x, y SET a = 1                          | joins
          SELECT a FROM x GROUP BY a                     | GROUP BY
          SELECT a FROM x UNION SELECT a FROM y          | UNION
          SELECT a FROM x WHERE a IN (SELECT a FROM y)   | subqueries
          SELECT a FROM (SELECT 1) y                     | subquery
          SELECT a FROM x FOR UPDATE SKIP LOCKED         | SKIP LOCKED
          SELECT a FROM x FOR SHARE                      | FOR SHARE
          SELECT a FROM x FORCE INDEX (a)                | index hints
          SELECT AVG(a) FROM x                           | the function AVG
          SELECT COUNT(DISTINCT a) FROM x                | COUNT(DISTINCT
          SELECT SUM(a) OVER () FROM x                   | OVER
          SELECT a FROM x WHERE a & 1                    | the operator &
          SELECT a FROM x WHERE a = @v                   | variables
          SELECT a FROM x WHERE (a, b) = (1, 2)          | row constructors
          SELECT a FROM x WHERE a < NOW() - INTERVAL 1 DAY | INTERVAL
          SELECT a FROM x WHERE a = 'b' 'c'              | adjacent
          SELECT a FROM x WHERE a = {d '2020-01-02'}     | ODBC
          SELECT UTC_TIMESTAMP FROM x                    | UTC_TIMESTAMP
          SELECT a FROM x WHERE a < LOCALTIME            | LOCALTIME
          SELECT SQL_BUFFER_RESULT a FROM x              | SQL_BUFFER_RESULT
          SELECT SQL_SMALL_RESULT a FROM x               | SQL_SMALL_RESULT
          SELECT ? FROM x                                | select list
          INSERT IGNORE INTO x VALUES (1)                | IGNORE
          INSERT INTO x SELECT * FROM y                  | INSERT ... SELECT
          INSERT INTO x VALUES (1, id)                   | a column among the values
          REPLACE INTO x VALUES (1)                      | REPLACE
          """)
  void refusesUnsupportedSqlByName(String sql, String feature) {
    assertThatThrownBy(() -> parse(sql))
        .hasMessageStartingWith("Schemalog does not support")
        .hasMessageContaining(feature);
  }

  @Test
  void boundsNestingButNotLists() {
    String select = "SELECT a FROM x WHERE ";
    for (String nesting : List.of("a + ", "NOT ", "(", "- ", "a BETWEEN a AND ", "a = ", "NOT -")) {
      assertThatThrownBy(() -> parse(select + nesting.repeat(10_000) + "a"))
          .isInstanceOf(SqlException.class);
    }
    Query query =
        parse(select + "id = 1 OR ".repeat(5_000) + "id IN (1" + ", 1".repeat(5_000) + ")");
    assertThat(query.route(TABLE, 16)).isInstanceOf(Route.OneShard.class);
    assertThat(cache.getPlan(query, TABLE).columns()).hasSize(1);
    assertThat(cache.countShapes() + cache.countPlans()).as("too long to cache").isZero();
  }

  @Test
  void refusesStatementsBeyondItsLimits() {
    assertThatThrownBy(() ->
            parse(
                "SELECT a FROM x WHERE a IN (1"
                    + ",1".repeat(ShapeScanner.MAX_SHAPE_BYTES / 2)
                    + ")"))
        .hasMessageContaining("262144 bytes");
    assertThatThrownBy(() ->
            parse("INSERT x VALUES (1,1)" + ",(1,1)".repeat(ShapeScanner.MAX_VALUE_COUNT / 2)))
        .hasMessageContaining("500000 values");
    assertThatThrownBy(
            () -> cache.getPlan(parse("SELECT *" + ", x.*".repeat(2000) + " FROM x"), TABLE))
        .hasMessageContaining("4096 columns");
  }

  @Test
  void routesByTheFirstKeyColumnAlone() {
    Route expected = new Route.OneShard(ShardHash.computeShard(7L, ColumnType.INT, 16));
    for (String sql :
        List.of(
            "SELECT missing FROM x WHERE b = 'c' AND 7 = ID",
            "UPDATE x SET a = 1 WHERE id IN ('7', 7.0, 7e0, 7.5, NULL)",
            "DELETE FROM x WHERE id = 3 + 4",
            "INSERT INTO x (a, id) VALUES (1, 6.5), (2, '7')")) {
      assertThat(parse(sql).route(TABLE, 16)).as(sql).isEqualTo(expected);
    }
    assertThat(parse("DELETE FROM x WHERE id = NULL").route(TABLE, 16))
        .isEqualTo(new Route.AnyShard());
    assertThat(
            ((Route.ManyShards) parse("DELETE FROM x WHERE id = 7 OR a = 7").route(TABLE, 16))
                .parts())
        .hasSize(16);
  }

  @Test
  void knowsWhenAnotherDefinitionRoutesDifferently() {
    TableDefinition reordered = defineTable(A, ID.withType(ColumnType.INT), B);
    assertThat(parse("INSERT INTO x (id) VALUES (1)").routesAlike(TABLE, reordered)).isTrue();
    assertThat(parse("INSERT INTO x VALUES (1, 2, 3)").routesAlike(TABLE, reordered)).isFalse();
    assertThat(parse("DELETE FROM x").routesAlike(TABLE, defineTable(ID.withName("key"))))
        .isFalse();
  }

  @Test
  void runsOnAnOlderDefinitionOnlyIfEveryColumnReadIsTheSame() {
    QueryPlan plan = cache.getPlan(parse("SELECT id FROM x WHERE a = 1"), TABLE);
    TableDefinition renamed = defineTable(A.withName("old"), ID);

    assertThat(plan.canRunOn(renamed)).isTrue();
    assertThat(
            ((Plan.Select) PlanCodec.decode(plan.encoded(), renamed))
                .outputs()
                .getFirst()
                .expression())
        .isEqualTo(Expression.Field.of(Expression.Source.TABLE, renamed, 1));
    assertThat(plan.canRunOn(defineTable(ID, A.withType(ColumnType.BIGINT)))).isFalse();
    assertThat(plan.canRunOn(defineTable(ID, A.withNullable(true)))).isFalse();
    assertThat(plan.canRunOn(defineTable(ID, Column.of(9, "a", ColumnType.INT, false)))).isFalse();
    assertThat(cache.getPlan(parse("SELECT * FROM x"), TABLE).canRunOn(renamed)).isFalse();
  }

  @Test
  void sharesAPlanBetweenTextAndPreparedStatements() {
    byte[] sql = "SELECT a FROM y WHERE id = ? LIMIT 1".getBytes(UTF_8);
    PreparedQuery prepared = parser.prepare(sql, 0, sql.length);

    assertThat(prepared.parameterCount()).isOne();
    assertThat(cache.getPlan(prepared.bind(new Object[] {5L}), TABLE))
        .isSameAs(cache.getPlan(parse("SELECT a FROM x WHERE id = 9 LIMIT 2"), TABLE));
    for (Object invalid : List.of(Double.NaN, new BigDecimal("1e999999999"))) {
      assertThatThrownBy(() -> prepared.bind(new Object[] {invalid}))
          .isInstanceOf(SqlException.class);
    }
  }

  /** Whatever the text, the only failure is a SqlException, and a plan decodes. */
  @Property(tries = 20_000)
  void survivesMutatedStatements(@ForAll long seed) {
    List<String> statements =
        List.of(
            "SELECT DISTINCT x.a , - b AS c , NOW ( 3 ) FROM x WHERE id IN ( 1 , '2' ) AND NOT a BETWEEN 1 AND 2.5 ORDER BY 1 DESC , c LIMIT 1 , 2 FOR UPDATE",
            "SELECT COUNT( * ) , COALESCE ( SUM( a ) , 0 ) / 1e0 FROM x u WHERE b LIKE 'a' IS NOT NULL ORDER BY MAX( a ) ;",
            "INSERT INTO x ( id , a ) VALUES ( - 1 , DEFAULT ) , ( 0x02 , 1 + 1 ) AS n ON DUPLICATE KEY UPDATE a = VALUES ( a ) + n.a + 1",
            "INSERT x SET id = 1 , b = _binary 'a' , a = NULL",
            "UPDATE x SET a = DEFAULT , b = CONCAT ( b , 'c' ) WHERE id = 1 ORDER BY a LIMIT 1",
            "DELETE FROM orders . x WHERE id = 1 DIV 2");
    SplittableRandom random = new SplittableRandom(seed);
    String[] vocabulary = String.join(" ", statements).split(" ", -1);
    List<String> words =
        new ArrayList<>(List.of(statements.get(random.nextInt(statements.size())).split(" ", -1)));
    for (int count = random.nextInt(4); count > 0; count--) {
      String word = random.nextBoolean() ? "" : vocabulary[random.nextInt(vocabulary.length)];
      words.add(random.nextInt(words.size()), word);
      words.remove(random.nextInt(2 * words.size()) % words.size());
    }
    try {
      Query query = parse(String.join(random.nextInt(20) == 0 ? "" : " ", words));
      if (query != null) {
        query.route(TABLE, 4);
        assertThat(Parameters.fromBytes(query.encodeParameters(true)).countFoundRows()).isTrue();
        assertThat(PlanCodec.decode(cache.getPlan(query, TABLE).encoded(), TABLE).kind())
            .isEqualTo(query.getKind());
        assertThat(PlanCodec.decode(cache.getPartialPlan(query, TABLE).encoded(), TABLE).kind())
            .isEqualTo(query.getKind());
      }
    } catch (SqlException refusal) {
      assertThat(refusal).message().isNotBlank();
    }
  }

  private Query parse(String sql) {
    byte[] text = sql.getBytes(UTF_8);
    return parser.parse(text, 0, text.length);
  }

  private static TableDefinition defineTable(Column... columns) {
    return TableDefinition.of(List.of(columns), List.of(IndexDefinition.primaryKey(ID.id())));
  }

  @Test
  void comparedColumnDoesNotDependOnTheScaleOfAQuotient() {
    byte[] sql = "SELECT SUM((due >= '2021-03-04') / 100) FROM invoice".getBytes(UTF_8);
    Statement.Select select =
        (Statement.Select) parser.parse(sql, 0, sql.length).getShape().getStatement();
    assertThat(OperandWidening.listOperands(select))
        .containsExactly(new OperandWidening.Operand("due", false));
  }
}
