package io.schemalog.sql.routing;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.catalog.placement.PlacementRule;
import io.schemalog.catalog.placement.ShardFunction;
import io.schemalog.sql.ddl.DdlRules;
import io.schemalog.sql.ddl.text.TableText;
import io.schemalog.sql.parser.SqlDialect;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TriggerCheckTest {
  private static final Placement PLACEMENT =
      new Placement(
          List.of(
              new Placement.Entry(List.of("ref*"), new PlacementRule.Reference()),
              new Placement.Entry(List.of("home*"), new PlacementRule.OnShard(0)),
              new Placement.Entry(
                  List.of("hashed"), new PlacementRule.ByColumn("k", new ShardFunction.Hash(null))),
              new Placement.Entry(
                  List.of("t", "audit"),
                  new PlacementRule.ByColumn("k", new ShardFunction.Modulo()))),
          2);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          t    | SET NEW.changed = NOW(), NEW.name = REPLACE(NEW.name, 'insert', '')
          t    | IF (NEW.k = 0 OR OLD.k IN (1, 2)) THEN SIGNAL SQLSTATE '45000'; END IF
          t    | BEGIN DECLARE n DECIMAL(5, 2); SET NEW.v = NEW.k + 1; /* UPDATE t */ END
          t    | INSERT INTO audit VALUES (new.k, NEW.v)
          t    | BEGIN IF NEW.v <> OLD.v THEN REPLACE audit SET v = 1, k = `old`.k; END IF; END
          t    | INSERT INTO audit (k, v) SELECT k, v FROM t WHERE k = NEW.k
          t    | UPDATE audit SET v = v + 1 WHERE k = NEW.k AND v <= 9
          t    | DELETE FROM audit WHERE k = OLD.k
          t    | SET NEW.v = (SELECT COUNT(*) FROM audit JOIN ref USING (v) WHERE audit.k = NEW.k)
          t    | INSERT INTO unplaced VALUES (1, NEW.v)
          home | INSERT INTO home_log VALUES (1, (SELECT MAX(v) FROM home))
          ref  | DELETE FROM ref_child WHERE v = OLD.v
          """)
  void confinedTriggerIsProven(String table, String body) {
    assertThatCode(() -> checkTrigger(table, body)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          t    | SET NEW.k = NEW.k + 1                          | assigns k
          t    | SET NEW.v = 1, new.`K` := 2                    | assigns K
          t    | INSERT INTO audit VALUES (NEW.v, 1)            | literal or a parameter
          t    | INSERT INTO audit VALUES (1, 1)                | constant
          t    | REPLACE hashed SET k = NEW.k                   | literal or a parameter
          t    | SET NEW.v = (SELECT COUNT(*) FROM t)           | table 't'
          t    | DELETE FROM audit WHERE k = OLD.k OR v = 1     | table 'audit'
          t    | DELETE FROM hashed WHERE k = OLD.k             | table 'hashed'
          t    | UPDATE audit SET k = NEW.v WHERE k = NEW.k     | literal or a parameter
          t    | INSERT INTO home VALUES (NEW.k, 1)             | table 'home'
          t    | UPDATE ref SET v = 1                           | table 'ref'
          t    | SET NEW.v = (SELECT v FROM unplaced)           | table 'unplaced'
          ref  | INSERT INTO audit VALUES (NEW.k, 1)            | literal or a parameter
          t    | BEGIN DECLARE a, k INT; DELETE FROM audit WHERE k = OLD.k; END | hides
          t    | DELETE FROM audit AS new WHERE new.k = OLD.k   | alias
          ref  | SET NEW.v = RAND()                             | each copy
          t    | SET NEW.v = next_number()                      | calls next_number
          t    | INSERT INTO audit VALUES (NEW.k, rate())       | calls RATE
          t    | CALL record_change                             | calls record_change
          t    | SET NEW.v = orders.abs(1)                      | calls abs
          t    | SET NEW.v = @author                            | variable
          t    | SET NEW.v = LAST_INSERT_ID()                   | LAST_INSERT_ID
          """)
  void escapeIsNamed(String table, String body, String expected) {
    assertThatThrownBy(() -> checkTrigger(table, body))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(expected);
  }

  private static void checkTrigger(String table, String body) {
    new TriggerCheck(
            "orders",
            PLACEMENT,
            name ->
                TableText.resolveDefinition(
                    "CREATE TABLE " + name + " (k INT, v INT)", DdlRules.OFFLINE))
        .checkTrigger(table, TriggerBody.parse(body, SqlDialect.DEFAULT));
  }
}
