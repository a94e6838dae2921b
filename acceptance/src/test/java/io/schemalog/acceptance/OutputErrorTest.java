package io.schemalog.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.launcher.JavaCommand;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OutputErrorTest {
  @Test
  void commandFailsIfItsOutputCannotBeWritten(@TempDir Path directory) throws Exception {
    Path file =
        Files.writeString(directory.resolve("a.sql"), "CREATE TABLE t (id INT PRIMARY KEY)");
    Process process =
        new ProcessBuilder(JavaCommand.createSchemalogCommand("schema", "replay", file.toString()))
            .redirectOutput(new File("/dev/full"))
            .start();

    assertThat(process.errorReader(UTF_8).lines())
        .contains("schemalog: cannot write to standard output");
    assertThat(process.waitFor()).isEqualTo(1);
  }
}
