package io.schemalog.binlog.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.schemalog.sql.ddl.render.ColumnsTable;
import io.schemalog.sql.script.MigrationScript;
import io.schemalog.sql.script.ScriptStatement;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Public migration histories, from the directory in the property {@code schemalog.schemas}. */
@ExtendWith(MysqlExtension.class)
final class RealHistoriesTest {
  @ParameterizedTest
  @ValueSource(strings = {"killbill", "sakila", "temporal"})
  void tracksEachMigrationExactly(String name, FollowedDatabase database) throws Exception {
    Path directory =
        Path.of(
            System.getProperty(
                "schemalog.schemas", System.getProperty("schemalog.home") + "/../shared/schemas"),
            name);
    assumeTrue(Files.isDirectory(directory), directory + " is absent");

    for (String file : Files.readAllLines(directory.resolve("files.txt"))) {
      String script =
          Files.readString(directory.resolve(file)).replaceAll("\\bsakila\\b", "orders");
      for (ScriptStatement statement : MigrationScript.parse(script).statements()) {
        database.execute(statement.sql());
        database.follow(Integer.MAX_VALUE);
      }
      SchemaOracle.checkHistory(database.mysql, database.history);
    }

    assertThat(
            ColumnsTable.format(database.history.getVersionsAt(database.history.knownIndex()))
                .lines())
        .containsExactlyElementsOf(Files.readAllLines(directory.resolve("expected-columns.tsv")));
  }
}
