package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.binlog.schema.TableInspector;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.render.CreateTableText;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * The history's text of a seeded expression gives MySQL the expression that the original statement
 * did in its own session. {@code -Dbinlog.statements=N} selects the seeds.
 */
@ExtendWith(MysqlExtension.class)
final class SeededExpressionTest {
  private static final List<String> OPERANDS =
      List.of(
          """
          a; b; s; d; t.a; end; lcase; _x; `q``\\'`; 1; 2.5; NULL; TRUE; 'x'; 'it''s' '\\\\'; N'x'; x''; b'1'; \
          _utf8mb4 0x41; DATE '2020-01-02'; j->>'$.a'; GET_FORMAT(DATE, 'ISO'); LENGTH('é'); ! !a; !!a\
          """
              .split("; "));

  /** Each {@code #} stands for an expression. */
  private static final List<String> OPERATIONS =
      List.of(
          """
          (#); (#); (#); # + #; # - #; # * #; # DIV #; # MOD #; # ^ #; # | #; # << #; -#; ~#; !#; NOT #; BINARY #; \
          # = #; # != #; # <=> #; # AND #; # OR #; # XOR #; # && #; # || #; # || #; # IS NULL; # IS NOT UNKNOWN; \
          # BETWEEN # AND #; # NOT IN (#, #); (#, #) = (1, 2); # NOT LIKE # ESCAPE '!'; # RLIKE #; # SOUNDS LIKE #; \
          # MEMBER OF (j); CASE # WHEN # THEN # END; CASE WHEN # THEN # ELSE # END; IF(#, #, #); CONCAT(#, #); \
          CAST(# AS REAL); CAST(# AS CHAR(9)); CAST(# AS SIGNED); CONVERT(#, DATE); CONVERT(# USING utf8mb4); \
          CONVERT(s USING 'latin1'); s COLLATE 'utf8mb4_bin'; CAST(s AS CHAR CHARSET 'latin1'); \
          CAST(s AS CHAR(3) CHARACTER SET 'ascii'); CHAR(a USING "ascii"); CONVERT(s USING `latin1`); \
          s COLLATE utf8mb4_bin; d + INTERVAL # DAY; DATE_SUB(d, INTERVAL # HOUR_MINUTE); EXTRACT(YEAR FROM #); \
          TIMESTAMPDIFF(DAY, #, d); POSITION(# IN #); TRIM(LEADING # FROM #); SUBSTRING(# FROM # FOR #); \
          JSON_VALUE(j, '$.a' RETURNING SIGNED DEFAULT -1 ON EMPTY ERROR ON ERROR)\
          """
              .split("; "));

  @Test
  void recordedTextRestoresTheExpression(FollowedDatabase database) throws Exception {
    int seedCount = Integer.getInteger("binlog.statements", 400);
    int validCount = 0;
    List<String> failures = new ArrayList<>();
    for (int seed = 0; seed < seedCount; seed++) {
      RandomValues values = new RandomValues(new Random(new Random(seed).nextLong()));
      String settings =
          "SET sql_mode = '%s', character_set_client = %s, character_set_connection = %2$s"
              .formatted(
                  values.pick(
                      "", "PIPES_AS_CONCAT,REAL_AS_FLOAT", "HIGH_NOT_PRECEDENCE,PIPES_AS_CONCAT"),
                  values.pick("utf8mb4", "utf8mb4", "latin1"));
      String expression = createExpression(values, values.pick(1, 2, 2, 3));
      database.execute("DROP TABLE IF EXISTS t", settings);
      try {
        database.execute(
            "CREATE TABLE t (a INT, b INT, s TEXT, d DATETIME, j JSON, end INT, lcase INT, _x INT, `q``\\'` INT, CHECK ((%s) <> 7))"
                .formatted(expression));
      } catch (SQLException _) {
        continue;
      }
      validCount++;
      database.execute("SET sql_mode = DEFAULT, NAMES utf8mb4");
      String expected = readCheck(database);
      database.follow(Integer.MAX_VALUE);
      TableDefinition recorded = database.history.catalog().find("t");
      if (!new TableInspector(database.session, database.mysql, "orders")
          .inspectTable("t", recorded)
          .differingParts()
          .isEmpty()) {
        failures.add(
            "Seed %d: %s is taken to differ from %s"
                .formatted(seed, recorded.constraints(), expected));
      }
      String actual;
      try {
        database.execute("DROP TABLE t", CreateTableText.format("t", recorded));
        actual = readCheck(database);
      } catch (SQLException failure) {
        actual = failure.getMessage();
      }
      if (!actual.equals(expected)) {
        failures.add(
            "Seed %d: %s; %s\n  recorded %s\n  expected %s\n  actual   %s"
                .formatted(
                    seed,
                    settings,
                    expression,
                    recorded.constraints().getFirst().sql(),
                    expected,
                    actual));
      }
    }
    assertThat(String.join("\n", failures)).isEmpty();
    assertThat(validCount).isGreaterThan(seedCount / 2);
  }

  private static String createExpression(RandomValues values, int depth) {
    if (depth == 0) {
      return values.pick(OPERANDS);
    }
    return Pattern.compile("#")
        .matcher(values.pick(OPERATIONS))
        .replaceAll(_ ->
            Matcher.quoteReplacement(
                createExpression(values, values.pick(0, depth - 1, depth - 1))));
  }

  private static String readCheck(FollowedDatabase database) throws SQLException {
    return database.session.queryValue(
        "SELECT check_clause FROM information_schema.check_constraints WHERE constraint_schema = 'orders'");
  }
}
