package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.catalog.Constraint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A later statement has replaced what MySQL did not log of a definition. */
@ExtendWith(MysqlExtension.class)
final class UnknownDefinitionTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t",
        "ALTER TABLE t MODIFY n BIGINT; INSERT t VALUES (3, 3)",
        "ALTER TABLE t DROP m; INSERT t VALUES (3); ALTER TABLE t CHANGE n o INT, RENAME u; INSERT u VALUES (4)",
        "RENAME TABLE t TO u; DROP INDEX m ON u; INSERT u VALUES (3, 3)",
        "TRUNCATE t; CREATE TABLE u LIKE t; INSERT u VALUES (3, 3); RENAME TABLE t TO other.gone",
        "CREATE TABLE child (n INT, FOREIGN KEY (n) REFERENCES t (n)); ALTER TABLE t DROP m, RENAME u",
        "OPTIMIZE TABLE t; DROP TABLE t; CREATE TABLE t (v TEXT); INSERT t VALUES ('new')"
      })
  void onlyReadersOfTheImportedTableAreRefused(String script, FollowedDatabase database)
      throws Exception {
    database.defersSnapshots = true;
    for (String sql : new String[] {"CREATE TABLE t LIKE other.t", "RENAME TABLE other.t TO t"}) {
      database.reset();
      database.executeAndCheck(
          "CREATE TABLE kept (n INT)",
          "CREATE TABLE other.t (n INT KEY, m INT, KEY (m))",
          "INSERT other.t VALUES (1, 1)");
      database.execute(sql, "BEGIN", "INSERT t VALUES (2, 2)", "INSERT kept VALUES (2)", "COMMIT");
      database.execute(script.split("; ", -1));

      while (!database.state.executed().equals(database.session.queryExecutedSet())) {
        database.follow(1);
        database.resume();
      }

      database.check();
      assertThat(database.unloggedCauses).isNotEmpty().noneMatch(cause -> cause.startsWith("kept"));
    }
  }

  @Test
  void unknownParentThatRenamesAColumnStopsTheShard(FollowedDatabase database) throws Exception {
    database.defersSnapshots = true;
    database.execute(
        "CREATE TABLE other.t (n INT KEY)",
        "CREATE TABLE t LIKE other.t",
        "CREATE TABLE child (n INT, FOREIGN KEY (n) REFERENCES t (n))",
        "ALTER TABLE t CHANGE n m INT");

    assertThatThrownBy(database::check).hasMessageContaining("comes from another database");
  }

  @ParameterizedTest
  @CsvSource({
    "InnoDB, MyISAM, (n INT), ENGINE=UNKNOWN",
    "InnoDB, MEMORY, (n INT), ENGINE=UNKNOWN",
    "InnoDB, InnoDB, SELECT 1 AS n, ''",
    "InnoDB, InnoDB, LIKE template, ''",
    "MyISAM, InnoDB, (n INT), ''",
    "MyISAM, MyISAM, (n INT), ENGINE=MYISAM"
  })
  void droppedTableGetsNoEngineThatItsEventContradicts(
      String globalEngine,
      String sessionEngine,
      String body,
      String expected,
      FollowedDatabase database)
      throws Exception {
    database.execute(
        "CREATE TEMPORARY TABLE template (n INT)",
        "SET default_storage_engine = " + sessionEngine,
        "CREATE TABLE t " + body,
        "DROP TABLE t",
        "SET GLOBAL default_storage_engine = " + globalEngine);
    try {
      database.follow(1);
    } finally {
      database.execute("SET GLOBAL default_storage_engine = DEFAULT");
    }

    assertThat(
            String.join(
                "",
                database.history.catalog().find("t").constraints().stream()
                    .map(Constraint::sql)
                    .toList()))
        .isEqualTo(expected);
  }
}
