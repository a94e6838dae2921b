package io.schemalog.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.launcher.JavaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code schema check}, through the command. */
final class SchemaCheckTest {
  private static final String SCHEMA =
      """
      CREATE TABLE invoice (id BIGINT PRIMARY KEY, state VARCHAR(9) DEFAULT 'new');
      CREATE TABLE line (invoice_id BIGINT, FOREIGN KEY (invoice_id) REFERENCES invoice (id));
      INSERT INTO invoice VALUES (1, 'paid');
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          ALTER TABLE line ADD note TEXT                     |                  | 0 | no breaking change
          ALTER TABLE invoice MODIFY state VARCHAR(20)       |                  | 1 | breaking: changes the default of column invoice.state from 'new' to NULL
          ALTER TABLE invoice RENAME COLUMN state TO status  |                  | 1 | breaking: renames column
          ALTER TABLE invoice RENAME COLUMN state TO status  | --keep-old-names | 0 | no breaking change
          ALTER TABLE invoice ADD UNIQUE (state)             |                  | 1 | breaking: adds the unique key state
          ALTER TABLE invoice ADD c INT; CREATE UNIQUE INDEX u ON invoice (c) | --shards=1 | 0 | incompatible: rolls back
          ALTER TABLE invoice ADD c INT, ADD KEY (c)         |                  | 0 | rebuilding: MySQL rebuilds table invoice while writes continue, because of adding column c
          ALTER TABLE invoice MODIFY state VARCHAR(64) DEFAULT 'new' |          | 0 | blocking: MySQL copies table invoice while writes wait, because of changing column state from varchar(9) to varchar(64)
          ALTER TABLE invoice DROP PARTITION p0              |                  | 1 | breaking: removes or replaces rows of table invoice
          ALTER TABLE invoice ADD c INT DEFAULT 0; CREATE UNIQUE INDEX u ON invoice (c) | | 1 | breaking: adds the unique key u
          ALTER TABLE invoice ADD c INT, ADD UNIQUE u (c); ALTER TABLE invoice ALTER c SET DEFAULT 0 | | 1 | breaking: changes the default
          CREATE TABLE tag (c INT); CREATE UNIQUE INDEX u ON tag (c); ALTER TABLE tag ALTER c SET DEFAULT 0 | | 0 | no breaking change
          ALTER TABLE invoice ADD UNIQUE (state)             | --shards=4       | 1 | line 2:
          CREATE INDEX i ON invoice (state); /* Down */ DROP INDEX i ON invoice | | 1 | breaking: line 2 undoes the statements before it
          CREATE INDEX i ON invoice (state); DROP INDEX i ON invoice; ALTER TABLE line ADD c INT | | 0 | no breaking change
          ALTER TABLE invoice DROP missing                   |                  | 1 | line 2:
          """)
  void checksTheUpSection(
      String sql, @Nullable String option, int exitStatus, String message, @TempDir Path directory)
      throws IOException {
    Path schema = Files.writeString(directory.resolve("schema.sql"), SCHEMA);
    Path migration =
        Files.writeString(
            directory.resolve("042.sql"),
            "-- +goose Up\n" + sql + ";\n-- +goose Down\nDROP TABLE line;\n");
    List<String> command = new ArrayList<>(JavaCommand.createSchemalogCommand());
    command.addAll(List.of("schema", "check", "--schema", schema.toString(), migration.toString()));
    Stream.ofNullable(option).forEach(command::add);

    CommandResult result = CommandResult.run(command);

    assertThat(result.output() + result.errors()).contains(migration + ": " + message);
    assertThat(result.exitStatus()).isEqualTo(exitStatus);
  }

  @Test
  void manualShowsTheOutputOfItsCommands(@TempDir Path directory) throws IOException {
    String page =
        Files.readString(Path.of(System.getProperty("schemalog.home"), "docs/schema-check.md"));
    String[] parts = page.split("```\\w*\n", -1);
    List<String> command = new ArrayList<>(JavaCommand.createSchemalogCommand());
    command.add("$@");

    CommandResult result = ManualShell.create(directory, command).run(parts[1]);

    assertThat(result.output()).isEqualTo(parts[3]);
    assertThat(result.exitStatus()).isEqualTo(1);
  }

  @Test
  void replayRefusesDownFileThatSortsBeforeItsUpFile(@TempDir Path directory) throws IOException {
    Path down = Files.writeString(directory.resolve("1.down.sql"), "DROP TABLE IF EXISTS line;");
    Path up = Files.writeString(directory.resolve("1.up.sql"), SCHEMA);
    List<String> command = new ArrayList<>(JavaCommand.createSchemalogCommand());
    command.addAll(List.of("schema", "replay", down.toString(), up.toString()));

    assertThat(CommandResult.run(command).errors()).contains(down + " undoes " + up);
  }
}
