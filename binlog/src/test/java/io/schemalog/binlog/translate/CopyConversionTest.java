package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.binlog.copy.CopyObstacles;
import io.schemalog.binlog.copy.CopyPlan;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.sql.ddl.text.TableText;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * For each conversion that an online copy accepts, a value that passes its verification is the one
 * that ALTER TABLE gives. {@code -Dbinlog.conversionStep=1} runs all pairs of types.
 */
@ExtendWith(MysqlExtension.class)
final class CopyConversionTest {
  private static final List<String> TYPES =
      List.of(
          """
          TINYINT; INT(5) ZEROFILL; BIGINT UNSIGNED; BIGINT; DECIMAL(8,2); DECIMAL(30,0) ZEROFILL; DECIMAL(9,4); \
          FLOAT; DOUBLE; FLOAT(7,2); YEAR; BIT(3); BIT(16); CHAR(6); CHAR(4) CHARSET latin1; VARCHAR(30); \
          VARCHAR(9) CHARSET cp1250; VARCHAR(9) CHARSET utf16; TINYTEXT CHARSET utf8mb3; LONGTEXT; BINARY(4); \
          VARBINARY(30); BLOB; ENUM('a','2','é'); ENUM('3','2','1'); ENUM('','A','a','1') COLLATE utf8mb4_bin; \
          SET('a','2','é'); SET('1','é','A','a','2') COLLATE latin1_bin; JSON; DATE; DATETIME; DATETIME(3); TIME; TIME(2)\
          """
              .split("; "));
  private static final List<String> VALUES =
      List.of(
          """
          NULL; 0; 1; 3; -1; 1.5; 1.2345678; 69; 18446744073709551615; ''; ' '; 'a '; 'a'; 'A'; 'é'; '2'; '007'; \
          ' 1e1 '; '1.0'; 'a,2'; x'3700'; x'81'; '{"a":1.0}'; '"é"'; '2021-02-28'; '2021-02-28 10:11:12.5'; '0000-00-00'; \
          '10:11:12.25'; '-00:00:01'\
          """
              .split("; "));

  @Test
  void verifiedValueIsThatOfTheStatement(FollowedDatabase database) throws SQLException {
    MysqlSession session = database.session;
    session.execute("USE other");
    session.execute("SET sql_mode = ''");
    Map<String, TableDefinition> definitions = new HashMap<>();
    for (String type : TYPES) {
      createTable(session, "original", type);
      String text = session.queryRows("SHOW CREATE TABLE original").getFirst().getLast();
      definitions.put(type, new TableText(text).getDefinition());
    }
    int step = Integer.getInteger("binlog.conversionStep", 7);
    int pairCount = 0;
    int valueCount = 0;
    List<String> failures = new ArrayList<>();
    for (String from : TYPES) {
      for (String to : TYPES) {
        TableDefinition source = definitions.get(from);
        TableDefinition target = definitions.get(to);
        if (CopyObstacles.convertsAsAlter(
                source.columnTypes().getLast(), target.columnTypes().getLast())
            && pairCount++ % step == 0) {
          fillTables(session, from, to);
          CopyPlan plan = new CopyPlan("", "", "", source, target, List.of());
          for (List<String> row : convertVerifiedRows(session, plan, to)) {
            valueCount++;
            if (!row.get(1).equals(row.get(2)) || !row.get(1).equals(row.get(3))) {
              failures.add("%s to %s: %s".formatted(from, to, row));
            }
          }
        }
      }
    }
    assertThat(failures).isEmpty();
    assertThat(valueCount).isGreaterThan(5 * pairCount / step);
  }

  private static void createTable(MysqlSession session, String name, String type)
      throws SQLException {
    session.execute("DROP TABLE IF EXISTS " + name);
    session.execute("CREATE TABLE %s (id INT PRIMARY KEY, c %s)".formatted(name, type));
  }

  private static void fillTables(MysqlSession session, String from, String to) throws SQLException {
    createTable(session, "original", from);
    createTable(session, "chunked", to);
    createTable(session, "triggered", to);
    session.execute(
        "CREATE TRIGGER copy AFTER INSERT ON original FOR EACH ROW INSERT triggered VALUES (NEW.id, NEW.c)");
    for (int index = 0; index < VALUES.size(); index++) {
      try {
        session.execute("INSERT original VALUES (%d, %s)".formatted(index, VALUES.get(index)));
      } catch (SQLException _) {
        // Even outside strict mode, JSON takes only valid text.
      }
    }
    session.execute("INSERT IGNORE chunked SELECT * FROM original");
  }

  /** Returns each value's index, and its bytes after the statement, the chunk and the trigger. */
  private static List<List<String>> convertVerifiedRows(
      MysqlSession session, CopyPlan plan, String type) throws SQLException {
    session.execute(
        "DELETE IGNORE FROM original WHERE %s OR %s"
            .formatted(plan.formatMismatch("chunked", ""), plan.formatMismatch("triggered", "")));
    session.execute("ALTER TABLE original MODIFY c " + type);
    return session.queryRows(
        "SELECT id, %s, %s, %s FROM original JOIN chunked USING (id) JOIN triggered USING (id)"
            .formatted(formatBytes("original"), formatBytes("chunked"), formatBytes("triggered")));
  }

  private static String formatBytes(String table) {
    return "IFNULL(HEX(CAST(%s.c AS BINARY)), 'NULL')".formatted(table);
  }
}
