package io.schemalog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.SqlException;
import io.schemalog.sql.ddl.render.ColumnsTable;
import io.schemalog.sql.replay.SchemaReplay;
import io.schemalog.sql.script.MigrationScript;
import io.schemalog.sql.script.ScriptStatement;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code schema replay}: the columns that migration files produce, without a cluster. */
@Command(
    name = "replay",
    description = "Applies the table DDL in the files offline, and prints the resulting columns.",
    footer = "%nExample:%n  schemalog schema replay migrations/*.sql > columns.tsv")
public final class SchemaReplayCommand implements Runnable {
  @Option(
      names = "--skip-calls",
      description = "Skip CALL and EXECUTE, instead of refusing those that may run DDL.")
  boolean skipsCalls;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "SQL files in UTF-8, in order.")
  List<Path> files = List.of();

  @Override
  public void run() {
    SchemaReplay replay = new SchemaReplay(skipsCalls);
    List<ScriptStatement> statements = new ArrayList<>();
    for (Path file : files) {
      Path upFile = Path.of(file.toString().replaceFirst("\\bdown\\.sql$", "up.sql"));
      if (files.indexOf(upFile) > files.indexOf(file)) {
        throw new CommandException(
            ExitStatus.FAILURE, file + " undoes " + upFile + "; pass only the up.sql files");
      }
      statements.addAll(replayFile(replay, file).statements());
    }
    MigrationScript all = new MigrationScript(statements);
    System.err.println("Applied " + all.getTableDdl().size() + " table DDL statements.");
    all.describeSkippedStatements()
        .ifPresent(counts -> System.err.println("Skipped other statements: " + counts + "."));
    System.out.writeBytes(ColumnsTable.format(replay.getTables()).getBytes(UTF_8));
    System.out.flush();
  }

  /** Applies {@code file} to {@code replay}, and returns its statements. */
  public static MigrationScript replayFile(SchemaReplay replay, Path file) {
    return processFile(
        file,
        script -> {
          replay.applyScript(script);
          return script;
        });
  }

  /** Passes the statements of {@code file} to {@code action}, and names the file in any error. */
  public static <T> T processFile(Path file, Function<MigrationScript, T> action) {
    try {
      return action.apply(MigrationScript.readFile(file));
    } catch (NoSuchFileException e) {
      throw new CommandException(ExitStatus.FAILURE, file + ": no such file");
    } catch (IOException | SqlException e) {
      throw new CommandException(ExitStatus.FAILURE, file + ": " + e.getMessage());
    }
  }
}
