package io.schemalog.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.schemalog.sql.ddl.render.ColumnsTable;
import io.schemalog.sql.replay.SchemaReplay;
import io.schemalog.sql.script.MigrationScript;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RealSchemasTest {
  @ParameterizedTest
  @ValueSource(strings = {"killbill", "sakila", "temporal"})
  void replayReproducesMySqlColumns(String name) throws IOException {
    Path directory = Path.of(System.getProperty("schemalog.home"), "../shared/schemas", name);
    // Where tools are required, as under .ci/run, reading an absent directory fails the test.
    assumeTrue(
        Files.isDirectory(directory) || Boolean.getBoolean("schemalog.requireTools"),
        directory + " is absent");
    SchemaReplay replay = new SchemaReplay();
    for (String file : Files.readAllLines(directory.resolve("files.txt"))) {
      replay.applyScript(MigrationScript.readFile(directory.resolve(file)));
    }
    assertThat(ColumnsTable.format(replay.getTables()).lines())
        .containsExactlyElementsOf(Files.readAllLines(directory.resolve("expected-columns.tsv")));
  }
}
