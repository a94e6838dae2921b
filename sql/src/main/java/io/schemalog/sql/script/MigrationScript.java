package io.schemalog.sql.script;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.plan.HeapLimits;
import io.schemalog.sql.script.ScriptStatement.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** The statements of a migration file or a dump, in order. */
public record MigrationScript(List<ScriptStatement> statements) {
  /** A parsed and resolved token takes up to 150 bytes. */
  private static final int MAX_TOKEN_COUNT = HeapLimits.MAX_STATEMENT_BYTES / 16;

  public MigrationScript {
    statements = List.copyOf(statements);
  }

  /**
   * Splits {@code text} into statements. Comments, versioned comments, {@code DELIMITER}, any line
   * ending and byte-order marks are accepted.
   *
   * @throws SqlException naming the line of an unterminated literal or an unknown statement, or the
   *     line at which a router could no longer hold the parsed statements
   */
  public static MigrationScript parse(String text) {
    return new MigrationScript(ScriptSplitter.splitStatements(text, MAX_TOKEN_COUNT));
  }

  /** Reads a UTF-8 file and splits it as {@link #parse} does, whatever its size. */
  public static MigrationScript readFile(Path file) throws IOException {
    String text = new String(Files.readAllBytes(file), UTF_8);
    return new MigrationScript(ScriptSplitter.splitStatements(text, Long.MAX_VALUE));
  }

  /** The table DDL, whatever else the script contains. */
  public List<ScriptStatement> getTableDdl() {
    return statements.stream().filter(statement -> statement.kind() == Kind.TABLE_DDL).toList();
  }

  /**
   * The table DDL of a script that is to be rolled out.
   *
   * @throws SqlException naming the first statement that is neither table DDL nor dump boilerplate,
   *     or whose result could depend on a setting that is not honoured
   */
  public List<ScriptStatement> requireOnlyTableDdl() {
    for (ScriptStatement statement : statements) {
      if (statement.kind() == Kind.OTHER) {
        String message = statement.name() + " is not table DDL and cannot be part of a rollout";
        throw statement.addLineTo(new SqlException(SqlError.NOT_SUPPORTED, message));
      }
      if (statement.kind() == Kind.TABLE_DDL) {
        try {
          SettingEffects.checkStatement(statement, /* isRollout= */ true);
        } catch (SqlException failure) {
          throw statement.addLineTo(failure);
        }
      }
    }
    return getTableDdl();
  }

  /** Counts the statements that are not table DDL, such as {@code "2 INSERT, 5 SET"}. */
  public Optional<String> describeSkippedStatements() {
    String counts =
        statements.stream()
            .filter(statement -> statement.kind() != Kind.TABLE_DDL)
            .collect(groupingBy(ScriptStatement::name, TreeMap::new, counting()))
            .entrySet()
            .stream()
            .map(entry -> entry.getValue() + " " + entry.getKey())
            .collect(joining(", "));
    return counts.isEmpty() ? Optional.empty() : Optional.of(counts);
  }
}
